package virtualclient

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"korvel.example/korvel/mls"
)

const (
	// resyncSeedComponent is the private-use SafeAAD item that holds an HPKECiphertext
	// of the seed of a resync's leaf and path.
	resyncSeedComponent mls.ComponentID = 0x8001
	resyncSeedLabel                     = "korvel resync seed"
)

// Resync creates an external commit that replaces the device's leaf in the epoch
// of info, which g could not reach. A nil tree selects the ratchet_tree extension
// of info. The device has missed derivation epochs; a sibling sends them with
// SealTransfer.
//
// If that leaf is not the one in g, a copy of this device made it. The commit then
// carries its secrets encrypted to that leaf, so that both copies hold the new one.
// Otherwise they would replace each other's leaf without end (P4).
func (g *InnerGroup) Resync(info *mls.GroupInfo, tree *mls.Tree, deviceKey ed25519.PrivateKey) (*Transition, error) {
	leaf, err := buildInnerLeaf(deviceKey)
	if err != nil {
		return nil, err
	}
	if err := checkInnerSuite(info.Context.Suite); err != nil {
		return nil, err
	}
	public, err := mls.NewPublicGroup(innerConfig, info, tree)
	if err != nil {
		return nil, err
	}
	removal, err := newDeviceRemoval(public.Tree(), leaf.SignatureKey.Public)
	if err != nil {
		return nil, err
	}
	seed := innerSuite.RandomSecret()
	authenticatedData, err := g.buildResyncAAD(public, removal.Removed, seed)
	if err != nil {
		return nil, err
	}
	secrets := expandResyncSeed(seed)
	leaf.EncryptionKey = secrets.EncryptionKey
	result, err := public.CommitExternally(mls.ExternalCommitOptions{
		Leaf: leaf, PathSecret: secrets.PathSecret, Proposals: []*mls.Proposal{removal}, AuthenticatedData: authenticatedData,
	})
	if err != nil {
		return nil, err
	}
	return newOwnTransition(result)
}

func expandResyncSeed(seed []byte) *mls.LeafSecrets {
	return &mls.LeafSecrets{
		EncryptionKey: innerSuite.DeriveKeyPair(innerSuite.DeriveSecret(seed, "Encryption Key")),
		PathSecret:    innerSuite.DeriveSecret(seed, "Path Generation"),
	}
}

// buildResyncAAD encrypts seed to the leaf at replacedIndex, unless g holds that leaf.
// The tree is validated, so the device's own key has signed the leaf (I1).
func (g *InnerGroup) buildResyncAAD(public *mls.PublicGroup, replacedIndex mls.LeafIndex, seed []byte) ([]byte, error) {
	replaced, err := public.Tree().Leaf(replacedIndex)
	if err != nil {
		return nil, err
	}
	if own, err := g.group.OwnLeaf(); err != nil || bytes.Equal(own.EncryptionKey, replaced.EncryptionKey) {
		return newEpochAAD, err
	}
	sealed, err := sealForLeaf(replaced.EncryptionKey, resyncSeedLabel, public.Context().Marshal(), seed)
	return newEpochItems.With(resyncSeedComponent, sealed).Marshal(), err
}

// openResyncSeed reverses buildResyncAAD.
func (g *InnerGroup) openResyncSeed(commit *mls.Message) (*mls.LeafSecrets, error) {
	var items mls.Components
	if commit.Public != nil {
		items, _ = mls.ParseComponents(commit.Public.AuthenticatedData) // A malformed list has no seed.
	}
	data, found := items.Find(resyncSeedComponent)
	if !found {
		return nil, fmt.Errorf("%w: a copy of this device replaced its leaf", mls.ErrMissingSecret)
	}
	seed, err := openForLeaf(g.ExportLeafKey(), resyncSeedLabel, g.group.Context().Marshal(), data)
	if err != nil {
		return nil, err
	}
	return expandResyncSeed(seed), nil
}
