package virtualclient

import (
	"bytes"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

// identityProofComponent is from the range for private use. Its data is the result of Credential.SignIdentityProof.
const identityProofComponent mls.ComponentID = 0x8010

// cachedProof is valid for one result of Epoch.Credential and one value of Keyring.identitySeeds.
type cachedProof struct {
	credential, proof []byte
	seeds             *[]byte
}

// FindIdentityProof returns nil if leaf has none.
func FindIdentityProof(leaf *mls.LeafNode) []byte {
	proof, _ := leaf.Extensions.FindComponent(identityProofComponent)
	return proof
}

// SetIdentitySeeds supplies concatenated Ed25519 seeds, which the caller must not modify. A new leaf has a proof if its
// credential's identity key is among them, or is the signing key of a retained epoch.
func (k *Keyring) SetIdentitySeeds(seeds []byte) { k.identitySeeds.Store(&seeds) }

// addIdentityProof signs once for all the leaves of e.
func (e *Epoch) addIdentityProof(extensions mls.Extensions) (_ mls.Extensions, err error) {
	k := e.keyring.Load()
	if k == nil {
		return extensions, nil
	}
	cached, identity, seeds := e.identityProof.Load(), e.Credential(), k.identitySeeds.Load()
	if cached == nil || cached.seeds != seeds || !bytes.Equal(cached.credential, identity) {
		cached = &cachedProof{credential: identity, seeds: seeds}
		if cached.proof, err = k.signIdentityProof(identity, seeds); err != nil {
			return nil, err
		}
		e.identityProof.Store(cached)
	}
	if cached.proof == nil {
		return extensions, nil
	}
	return extensions.WithListedComponent(mls.ComponentAppComponents, identityProofComponent).
		WithComponent(identityProofComponent, cached.proof), nil
}

// signIdentityProof returns nil if the credential needs no proof, or the device lacks the key.
func (k *Keyring) signIdentityProof(identity []byte, seeds *[]byte) ([]byte, error) {
	issued, _ := credential.Parse(identity) // Another kind of identity has no identity key.
	if issued == nil || !issued.NeedsIdentityProof() {
		return nil, nil
	}
	var keys []mls.KeyPair
	for _, epoch := range k.Epochs() {
		keys = append(keys, epoch.signingKey)
	}
	if seeds != nil {
		for seed := range slices.Chunk(*seeds, innerSuite.SeedSize()) {
			keys = append(keys, innerSuite.DeriveSigningKey(seed))
		}
	}
	index := slices.IndexFunc(keys, func(key mls.KeyPair) bool { return bytes.Equal(key.Public, issued.EscrowKey) })
	if index < 0 {
		return nil, nil
	}
	return issued.SignIdentityProof(keys[index])
}
