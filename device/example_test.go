package device_test

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
)

// The examples run against a local cluster. An application supplies its own addresses, TLS roots
// and sign-in, and uses store.OpenSQLite.
func dialService() *transport.Client {
	return transport.Dial(transport.Config{Addresses: cluster.ClientAddresses(), TLS: cluster.ClientTLSConfig()})
}

func buildConfig(client *transport.Client, user, name string) device.Config {
	return device.Config{User: user, Name: name, Client: client, Store: store.NewMemory(), SignIn: cluster.SignIn(user)}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func Example() {
	ctx, client := context.Background(), dialService()
	defer client.Close()
	ama := requireValue(device.Enrol(ctx, buildConfig(client, "ama", "phone")))
	defer ama.Close()
	yaw := requireValue(device.Enrol(ctx, buildConfig(client, "yaw", "phone")))
	defer yaw.Close()

	group := requireValue(ama.CreateGroup(ctx))
	requireValue(ama.AddMembers(ctx, group, "yaw"))
	requireValue(ama.Send(ctx, group, []byte("hello")))

	for range 2 {
		event := requireValue(yaw.Receive(ctx))
		fmt.Printf("%d %s %q %q\n", event.Sequence, event.Kind, event.Sender, event.Plaintext)
		if err := yaw.Acknowledge(event); err != nil {
			panic(err)
		}
	}
	// Output:
	// 2 joined "ama" ""
	// 3 message "ama" "hello"
}

// Devices of one process can share a connection and a cache, and need no store.
func ExampleNewShared() {
	ctx, client, shared := context.Background(), dialService(), device.NewShared(1000)
	defer client.Close()
	var bots []*device.Device
	for _, user := range []string{"bot1", "bot2"} {
		config := device.Config{User: user, Name: "server", Client: client, Shared: shared, DisableStore: true, SignIn: cluster.SignIn(user)}
		bot := requireValue(device.Enrol(ctx, config))
		defer bot.Close()
		bots = append(bots, bot)
	}

	group := requireValue(bots[0].CreateGroup(ctx))
	requireValue(bots[0].AddMembers(ctx, group, "bot2"))
	event := requireValue(bots[1].Receive(ctx))
	fmt.Println(event.Kind, event.Sender)
	// Output: joined bot1
}

func ExampleDevice_Revoke() {
	ctx, client := context.Background(), dialService()
	defer client.Close()
	laptop := requireValue(device.Enrol(ctx, buildConfig(client, "kofi", "laptop")))
	defer laptop.Close()
	group := requireValue(laptop.CreateGroup(ctx))

	// The phone shows a code, which the user enters on the laptop.
	link := requireValue(device.BeginLink(ctx, buildConfig(client, "kofi", "phone")))
	requireValue(laptop.ApproveLink(ctx, link.Code()))
	phone := requireValue(link.Wait(ctx))
	defer phone.Close()

	requireValue(phone.Revoke(ctx, laptop.ID()))
	status := requireValue(phone.WatchRevocation(ctx, laptop.ID(), nil))
	fmt.Println("refreshed:", status.RefreshedCount, "pending:", status.PendingCount)

	_, err := laptop.Send(ctx, group, []byte("hello"))
	fmt.Println("laptop is revoked:", errors.Is(err, device.ErrRevoked))
	// Output:
	// refreshed: 1 pending: 0
	// laptop is revoked: true
}
