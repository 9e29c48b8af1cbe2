//go:build faulttest

package device_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/test/browsertest"
)

// TestFaultLoneBrowserRefreshesTooSlowly covers P3 with a hundredth of 3,000 groups, and of the 60 s. No other member is
// online, so WebAssembly encrypts a path secret for each leaf of each blank tree.
func TestFaultLoneBrowserRefreshesTooSlowly(t *testing.T) {
	const groupCount, colleagueCount, maxDuration = 30, 100, 600 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	page := browsertest.OpenChromium(ctx, t, cluster.ClientTLSConfig(), cluster.ClientAddresses()...)
	client := dialService()
	defer client.Close()
	colleagues := make([]string, colleagueCount)
	for index := range colleagues {
		colleagues[index] = fmt.Sprint("colleague-", index)
		config := buildConfig(client, colleagues[index], "phone")
		config.KeyPackageCount = -1
		if err := requireValue(device.Enrol(ctx, config)).Close(); err != nil {
			t.Fatal(err)
		}
	}
	laptop := requireValue(device.Enrol(ctx, buildConfig(client, "abena", "laptop")))
	defer laptop.Close()
	var group device.GroupID
	for range groupCount {
		group = requireValue(laptop.CreateGroup(ctx))
		requireValue(laptop.AddMembers(ctx, group, colleagues...))
	}
	page.NavigateTo(serveBrowserDevice(t))
	page.WaitForText("#code", "-")
	requireValue(laptop.ApproveLink(ctx, page.EvaluateScript(`document.getElementById("code").innerText`)))
	requireValue(laptop.Send(ctx, group, []byte("linked")))
	page.WaitForText("#log", "message abena: linked")

	// The revocation can overtake the reply.
	if _, err := laptop.Send(ctx, group, []byte("revoke")); err != nil && !errors.Is(err, device.ErrRevoked) {
		t.Fatal(err)
	}
	start := time.Now()
	page.WaitForText("#log", fmt.Sprintf("revoked laptop, refreshed %d groups", groupCount))
	if duration := time.Since(start); duration > maxDuration {
		t.Errorf("the refresh took %v, expected at most %v", duration, maxDuration)
	}
}
