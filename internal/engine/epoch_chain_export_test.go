package engine

import (
	"bytes"
	"slices"

	"korvel.example/korvel/mls"
)

// CountReplacedLeaves returns the number of replaced leaves, including those from a sibling's transfer.
func (d *Device) CountReplacedLeaves() int {
	return readLocked(d.account, func() int { return len(d.account.stored.ReplacedLeaves) })
}

// HasSigningKey reports whether the device has the private key of a derivation epoch's publicKey.
func (d *Device) HasSigningKey(publicKey []byte) bool {
	keys := readLocked(d.account, d.account.listSigningKeys)
	return slices.ContainsFunc(keys, func(key mls.KeyPair) bool { return bytes.Equal(key.Public, publicKey) })
}
