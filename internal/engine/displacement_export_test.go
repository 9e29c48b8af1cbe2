package engine

import "korvel.example/korvel/mls"

// ListEndorsingKeys returns the keys that would endorse a Replacement after the next revocation.
func (d *Device) ListEndorsingKeys() []mls.KeyPair {
	return d.account.ListStaleSigningKeys(d.account.GetRevocationCount() + 1)
}
