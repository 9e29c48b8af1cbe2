package account

import (
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/virtualclient"
)

// ReadKeyring returns the derivation epochs of the device in source. Unlike ReadSecrets, it loads no group.
func ReadKeyring(source store.Store) (*virtualclient.Keyring, error) {
	keyring := virtualclient.NewKeyring(nil)
	return keyring, source.Scan(persist.KeyringPrefix, func(_ string, value []byte) error { return keyring.Load(value) })
}
