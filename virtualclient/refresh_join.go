package virtualclient

import (
	"crypto/subtle"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/mls"
)

// A revoked device may have made a commit that only some of its siblings could follow. The leaf that refreshes its own
// therefore has the group's init secret, masked by a value from that leaf's operation secret. Every sibling can join
// there, as at an external commit. See journal/refresh-join.md.

// maskedInitSecretComponent is from the range for private use.
const maskedInitSecretComponent mls.ComponentID = 0x8004

// HasMaskedInitSecret reports whether leaf is one at which [Keyring.JoinFromRefresh] can join.
func HasMaskedInitSecret(leaf *mls.LeafNode) bool {
	_, found := leaf.Extensions.FindComponent(maskedInitSecretComponent)
	return found
}

// maskInitSecret is its own inverse. Each operation secret masks one value (I7).
func maskInitSecret(context *mls.GroupContext, secrets *mls.LeafSecrets, value []byte) []byte {
	masked := context.Suite.DeriveSecret(secrets.EncryptionSeed, "Korvel Init Secret Mask")
	subtle.XORBytes(masked, masked, value)
	return masked
}

// buildUpdatedLeaf describes the leaf with secrets that replaces the own leaf of group.
func (info derivationInfo) buildUpdatedLeaf(group *mls.Group, secrets *mls.LeafSecrets) (mls.LeafOptions, error) {
	options, err := info.buildLeafOptions(secrets.EncryptionKey)
	if err != nil {
		return options, err
	}
	previous, err := group.OwnLeaf()
	if err == nil && isRefresh(previous.Credential.Identity, info.epoch.Credential()) {
		masked := maskInitSecret(group.Context(), secrets, group.ExportInitSecret())
		options.Extensions = options.Extensions.WithListedComponent(mls.ComponentAppComponents, maskedInitSecretComponent).
			WithComponent(maskedInitSecretComponent, masked)
	}
	return options, err
}

func isRefresh(previousIdentity, nextIdentity []byte) bool {
	previous, previousErr := credential.Parse(previousIdentity)
	next, nextErr := credential.Parse(nextIdentity)
	return previousErr == nil && nextErr == nil && next.Refreshes(previous)
}

// JoinFromRefresh applies a commit that refreshes the virtual client's leaf at ownIndex to the public state that preceded
// it. The device needs no earlier secret of the group. proposals holds the messages that the commit cites by reference.
func (k *Keyring) JoinFromRefresh(
	before *mls.PublicGroup, ownIndex mls.LeafIndex, commit *mls.Message, proposals []*mls.Message,
) (Processed, error) {
	resolver := leafResolver{keyring: k, context: before.Context()}
	deriveSecrets := func(leaf *mls.LeafNode, isExternal bool) (*mls.LeafSecrets, error) {
		masked, _ := leaf.Extensions.FindComponent(maskedInitSecretComponent)
		if size := before.Context().Suite.HashSize(); len(masked) != size {
			return nil, fmt.Errorf("%w: masked init secret has %d bytes, expected %d", ErrForeignLeaf, len(masked), size)
		}
		secrets, err := resolver.deriveSecrets(leaf, isExternal)
		if err == nil {
			secrets.InitSecret = maskInitSecret(before.Context(), secrets, masked)
		}
		return secrets, err
	}
	options := mls.ProcessOptions{Proposals: proposals, OwnLeafSecrets: deriveSecrets}
	return resolver.buildResult(before.JoinFromOwnUpdate(commit, ownIndex, options))
}
