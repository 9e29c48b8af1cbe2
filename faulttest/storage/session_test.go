//go:build faulttest

package storage

import (
	"crypto/ed25519"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// openSession authenticates at one node with the device key in the application's store, without the SDK's engine.
func (a *application) openSession(address string, handleUpdate func(*korvelv1.GroupUpdate)) *transport.Session {
	value, err := a.config.Store.Get("account")
	harness.RequireSuccess(a.t, "read the store", err)
	var account storepb.Account
	harness.RequireSuccess(a.t, "decode the account", account.UnmarshalVT(value))
	client := transport.Dial(transport.Config{Addresses: []string{address}, TLS: a.cluster.tls})
	a.t.Cleanup(client.Close)
	return client.OpenSession(account.User, ed25519.NewKeyFromSeed(account.DeviceKeySeed), transport.Handler{GroupUpdate: handleUpdate})
}
