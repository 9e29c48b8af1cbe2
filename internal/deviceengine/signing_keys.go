package deviceengine

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
)

// A deposit opens with the escrow key of the evicted leaf, which is the signing key of a credential that names no
// other. The device keeps the latest such keys. They decrypt nothing without its device key.

const maxRetiredSigningKeys = 64

// dropEpoch deletes a derivation epoch, but keeps its signing key if that is an escrow key, or the fallback for one that
// the device lacks. The caller holds a.mutex.
func (a *account) dropEpoch(id []byte) {
	if epoch := a.device.keyring.FindEpoch(id); epoch != nil {
		if issued, err := credential.Parse(epoch.Credential()); err == nil && (isOwnEscrowKey(issued) || !a.holdsEscrowKey(issued)) {
			a.addRetiredSigningSeeds(epoch.ExportSigningKey().Private)
		}
	}
	a.device.keyring.DropEpoch(id)
}

// addRetiredSigningSeeds appends those of the concatenated seeds that are new. The caller holds a.mutex.
func (a *account) addRetiredSigningSeeds(seeds []byte) {
	retired := a.stored.RetiredSigningSeeds
	for seed := range slices.Chunk(seeds, ed25519.SeedSize) {
		if len(seed) == ed25519.SeedSize && !bytes.Contains(retired, seed) {
			retired = slices.Concat(retired[max(0, len(retired)-(maxRetiredSigningKeys-1)*ed25519.SeedSize):], seed)
		}
	}
	a.stored.RetiredSigningSeeds = retired
}

// listSigningKeys returns the escrow keys that a leaf of the user may have had. The caller holds a.mutex.
func (a *account) listSigningKeys() (keys []mls.KeyPair) {
	for _, epoch := range a.device.keyring.Epochs() {
		keys = append(keys, epoch.ExportSigningKey())
	}
	for seed := range slices.Chunk(a.stored.RetiredSigningSeeds, ed25519.SeedSize) {
		keys = append(keys, ciphersuite.Default().DeriveSigningKey(seed))
	}
	return keys
}

// holdsEscrowKey is false if the service may have put a key of its own into issued. The caller holds a.mutex.
func (a *account) holdsEscrowKey(issued *credential.Credential) bool {
	matches := func(key mls.KeyPair) bool { return bytes.Equal(key.Public, issued.EscrowKey) }
	return isOwnEscrowKey(issued) || slices.ContainsFunc(a.listSigningKeys(), matches)
}

func isOwnEscrowKey(issued *credential.Credential) bool {
	return bytes.Equal(issued.GetEscrowKey(), issued.SigningKey)
}
