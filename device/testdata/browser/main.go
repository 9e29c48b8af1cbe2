//go:build js

// This program is a device of the user abena in a web page. It links itself, shows each message, and
// revokes the user's other devices when a message says "revoke". Its arguments are the nodes' addresses.
package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall/js"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
)

func main() {
	appendText("log", fmt.Sprintln("error:", runDevice(context.Background(), os.Args[1:])))
}

func appendText(elementID, text string) {
	js.Global().Get("document").Call("getElementById", elementID).Call("append", text)
}

func runDevice(ctx context.Context, addresses []string) error {
	client := transport.Dial(transport.Config{Addresses: addresses, PreferredAddress: addresses[0]})
	config := device.Config{User: "abena", Name: "browser", Client: client, Store: store.NewMemory(), SignIn: fetchToken}
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return err
	}
	appendText("code", link.Code())
	d, err := link.Wait(ctx)
	for err == nil {
		err = handleNextEvent(ctx, d)
	}
	return err
}

func handleNextEvent(ctx context.Context, d *device.Device) error {
	event, err := d.Receive(ctx)
	if err != nil {
		return err
	}
	appendText("log", fmt.Sprintf("%s %s: %.20s (%d bytes)\n", event.Kind, event.Sender, event.Plaintext, len(event.Plaintext)))
	if string(event.Plaintext) == "revoke" {
		if err := revokeSiblings(ctx, d); err != nil {
			return err
		}
	}
	return d.Acknowledge(event)
}

func revokeSiblings(ctx context.Context, d *device.Device) error {
	siblings, err := d.ListDevices(ctx)
	if err != nil {
		return err
	}
	for _, sibling := range siblings {
		id := device.ID(sibling.Key)
		if id == d.ID() {
			continue
		}
		if _, err := d.Revoke(ctx, id); err != nil {
			return err
		}
		status, err := d.WatchRevocation(ctx, id, nil)
		if err != nil {
			return err
		}
		appendText("log", fmt.Sprintf("revoked %s, refreshed %d groups\n", sibling.Name, status.RefreshedCount))
	}
	return nil
}

func fetchToken(_ context.Context, nonce string) (string, error) {
	response, err := http.Post(js.Global().Get("origin").String()+"/token", "text/plain", strings.NewReader(nonce))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	token, err := io.ReadAll(response.Body)
	return string(token), err
}
