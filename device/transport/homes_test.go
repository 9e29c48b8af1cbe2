package transport

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestDialerPrefersOnlyKnownHomes(t *testing.T) {
	d := newDialer(Config{Addresses: []string{"a", "b", "c", "d", "e", "f"}, PreferredAddress: "a"})
	if d.adoptHomes([]string{"unknown"}, "a") || d.adoptHomes([]string{"b", "a"}, "a") || d.preferredAddress != "a" {
		t.Fatalf("the preferred address is %q, expected a", d.preferredAddress)
	}
	if !d.adoptHomes([]string{"unknown", "e", "c"}, "a") || d.preferredAddress != "e" || slices.Contains(d.addresses, "unknown") {
		t.Fatalf("the dialer prefers %q of %v, expected e and no unknown address", d.preferredAddress, d.addresses)
	}
	d.resumeAfter("e")
	if next := d.addresses[d.nextIndex]; next != "c" {
		t.Errorf("the address after the failed home is %q, expected the other home c", next)
	}
	if len(d.addresses) != 2 {
		t.Errorf("the dialer cycles through %v, expected only the homes", d.addresses)
	}
	d.includeOtherNodes()
	if next := d.addresses[d.nextIndex]; len(d.addresses) != 6 || next == "c" || next == "e" {
		t.Errorf("the next of %v is %q, expected six addresses and no home", d.addresses, next)
	}
	d.skipToHome()
	if next := d.addresses[d.nextIndex]; next != "c" && next != "e" {
		t.Errorf("the address after a busy node is %q, expected a home", next)
	}
}

func TestClientMovesToItsHomeWithCallInFlight(t *testing.T) {
	homes := startFakeNode(t, fakeNode{handleSend: acceptSend}).Addresses
	config := startFakeNode(t, fakeNode{homes: homes})
	config.PreferredAddress, config.RebalancePeriod = config.Addresses[0], time.Second
	config.Addresses = append(config.Addresses, homes...)
	client := Dial(config)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := client.OpenSession("kofi", testKey, Handler{}).Call(ctx, sendRequest)
	if err != nil {
		t.Fatalf("the send, which only the home answers, failed: %v", err)
	}
}
