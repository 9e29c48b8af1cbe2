package engine

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
)

// CountReplacedLeaves returns the number of replaced leaves, including those from a sibling's transfer.
func (d *Device) CountReplacedLeaves() (count int) {
	d.account.EditStored(func(stored *storepb.Account) { count = len(stored.ReplacedLeaves) })
	return count
}

// HasSigningKey reports whether the device has the private key of a derivation epoch's publicKey.
func (d *Device) HasSigningKey(publicKey []byte) bool {
	keys := d.account.GetSigningKeys()
	return slices.ContainsFunc(keys, func(key mls.KeyPair) bool { return bytes.Equal(key.Public, publicKey) })
}
