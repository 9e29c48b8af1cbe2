package account

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/virtualclient"
)

// A deposit opens with the escrow key of the evicted leaf, which is the signing key of a credential that names no
// other. The device keeps such keys. They decrypt nothing without its device key.

const (
	// maxRetiredSigningKeys does not apply to the keys that a retained credential names.
	maxRetiredSigningKeys = 64
	// maxTransferredSigningKeys bounds the key derivations for one transfer.
	maxTransferredSigningKeys = 1024
)

// keySet holds public keys.
type keySet map[string]bool

// holdsEscrowKey is false if the service may have put a key of its own into issued.
func (held keySet) holdsEscrowKey(issued *credential.Credential) bool {
	return isOwnEscrowKey(issued) || held[string(issued.EscrowKey)]
}

// dropEpochs deletes derivation epochs, but keeps each signing key that is an escrow key, or the fallback for one that
// the device lacks. The caller holds a.mutex.
func (a *Account) dropEpochs(ids [][]byte) {
	keyring, held, named := a.keyring, a.buildHeldKeySet(), a.buildNamedKeySet(nil)
	seeds := slices.Clone(a.stored.RetiredSigningSeeds)
	for _, id := range ids {
		if epoch := keyring.FindEpoch(id); epoch != nil {
			issued, err := credential.Parse(epoch.Credential())
			if err == nil && (named[string(issued.SigningKey)] || !held.holdsEscrowKey(issued)) {
				seeds = append(seeds, epoch.ExportSigningKey().Private[:ed25519.SeedSize]...)
			}
		}
		keyring.DropEpoch(id)
	}
	a.setRetiredSigningSeeds(seeds, nil)
}

// adoptSigningSeeds takes the concatenated seeds that a sibling has sent with transfer. That sibling may be stolen, so
// they count as older than the device's own. The caller holds a.mutex.
func (a *Account) adoptSigningSeeds(sent []byte, transfer *virtualclient.Transfer) {
	sent = sent[:min(len(sent)/ed25519.SeedSize, maxTransferredSigningKeys)*ed25519.SeedSize]
	if len(sent) > 0 {
		a.setRetiredSigningSeeds(slices.Concat(sent, a.stored.RetiredSigningSeeds), transfer)
	}
}

// setRetiredSigningSeeds stores those of the concatenated seeds that buildNamedKeySet lists, and the last
// maxRetiredSigningKeys others.
func (a *Account) setRetiredSigningSeeds(seeds []byte, transfer *virtualclient.Transfer) {
	named, seen, unnamedCount := a.buildNamedKeySet(transfer), keySet{}, 0
	var kept [][]byte
	for _, seed := range slices.Backward(slices.Collect(slices.Chunk(seeds, ed25519.SeedSize))) {
		key := string(ciphersuite.Default().DeriveSigningKey(seed).Public)
		if seen[key] || !named[key] && unnamedCount == maxRetiredSigningKeys {
			continue
		} else if !named[key] {
			unnamedCount++
		}
		seen[key], kept = true, append(kept, seed)
	}
	slices.Reverse(kept)
	a.stored.RetiredSigningSeeds = slices.Concat(kept...)
	a.keyring.SetIdentitySeeds(a.stored.RetiredSigningSeeds)
}

// buildNamedKeySet returns the escrow keys of the verified credentials of the device and of transfer, which may be nil.
func (a *Account) buildNamedKeySet(transfer *virtualclient.Transfer) keySet {
	named, epochs := keySet{string(a.stored.EndorsedEscrowKey): true}, a.keyring.Epochs()
	if a.credential != nil {
		named[string(a.credential.GetEscrowKey())] = true
	}
	if transfer != nil {
		isUncertified := func(epoch *virtualclient.Epoch) bool { return !a.isEpochCertified(epoch) }
		epochs = append(epochs, slices.DeleteFunc(transfer.Epochs(), isUncertified)...)
	}
	for _, epoch := range epochs {
		if issued, err := credential.Parse(epoch.Credential()); err == nil {
			named[string(issued.GetEscrowKey())] = true
		}
	}
	return named
}

// listSigningKeys returns the escrow keys that a leaf of the user may have had. The caller holds a.mutex.
func (a *Account) listSigningKeys() (keys []mls.KeyPair) {
	for _, epoch := range a.keyring.Epochs() {
		keys = append(keys, epoch.ExportSigningKey())
	}
	for seed := range slices.Chunk(a.stored.RetiredSigningSeeds, ed25519.SeedSize) {
		keys = append(keys, ciphersuite.Default().DeriveSigningKey(seed))
	}
	return keys
}

// buildHeldKeySet returns the public keys of listSigningKeys.
func (a *Account) buildHeldKeySet() keySet {
	held := keySet{}
	for _, key := range a.listSigningKeys() {
		held[string(key.Public)] = true
	}
	return held
}

// acceptsEscrowKey includes the key of the current credential, so that a lost private key costs at most deposits and
// never the refresh (P3). The caller holds a.mutex.
func (a *Account) acceptsEscrowKey(issued *credential.Credential) bool {
	return a.credential != nil && bytes.Equal(issued.GetEscrowKey(), a.credential.GetEscrowKey()) ||
		bytes.Equal(issued.GetEscrowKey(), a.stored.EndorsedEscrowKey) || a.buildHeldKeySet().holdsEscrowKey(issued)
}

func isOwnEscrowKey(issued *credential.Credential) bool {
	return bytes.Equal(issued.GetEscrowKey(), issued.SigningKey)
}

// GetSigningKeys returns the escrow keys that a leaf of the user may have had.
func (a *Account) GetSigningKeys() []mls.KeyPair { return readLocked(a, a.listSigningKeys) }

// GetIdentityKey returns the key of the user's safety number. The service cannot have chosen it: see acceptsEscrowKey.
func (a *Account) GetIdentityKey() []byte {
	return readLocked(a, func() []byte { return a.credential.GetEscrowKey() })
}

// copyEscrowSeed puts the escrow key into the account's row too. No other party may hold it, and without it the device
// could link no sibling after damage to the row of its derivation epoch. The caller holds the mutex.
func (a *Account) copyEscrowSeed() {
	for _, epoch := range a.keyring.Epochs() {
		if !bytes.Equal(epoch.SigningPublicKey(), a.credential.GetEscrowKey()) {
			continue
		}
		if seed := epoch.ExportSigningKey().Private[:ed25519.SeedSize]; !bytes.Contains(a.stored.RetiredSigningSeeds, seed) {
			a.stored.RetiredSigningSeeds = slices.Concat(a.stored.RetiredSigningSeeds, seed)
			a.keyring.SetIdentitySeeds(a.stored.RetiredSigningSeeds)
		}
	}
}
