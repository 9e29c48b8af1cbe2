package virtualclient

import (
	"crypto/ed25519"

	"korvel.example/korvel/internal/platform/assembly"
	"korvel.example/korvel/mls"
)

// NewAssembler is for Korvel's simulator. Other modules cannot call it.
func NewAssembler(token assembly.Token) assembler {
	token.Require()
	return assembler{}
}

// assembler exposes the steps that building a group without handshakes needs. See package assembly.
type assembler struct{}

// BuildInnerLeaf describes a device's leaf. Its extensions are also those of the inner GroupContext.
func (assembler) BuildInnerLeaf(deviceKey ed25519.PrivateKey) (mls.LeafOptions, error) {
	return buildInnerLeaf(deviceKey)
}

// EnterInnerGroup derives the derivation epoch of group.
func (assembler) EnterInnerGroup(group *mls.Group) (*Transition, error) {
	return newTransition(&mls.CommitResult{Group: group})
}

// BuildCommitLeaf describes the leaf that Keyring.Commit would install.
func (assembler) BuildCommitLeaf(k *Keyring, generation Generation, context *mls.GroupContext) (mls.LeafOptions, error) {
	info, secrets, err := k.beginLeafOperation(generation, context, mls.LeafSourceCommit)
	if err != nil {
		return mls.LeafOptions{}, err
	}
	return info.buildLeafOptions(secrets.EncryptionKey)
}

// DeriveKeyPackageSecrets returns the keys of the leaf of keyPackage, which epoch must retain.
func (assembler) DeriveKeyPackageSecrets(epoch *Epoch, keyPackage *mls.KeyPackage) mls.LeafSecrets {
	welcome := &mls.Welcome{Suite: keyPackage.Suite, Secrets: []mls.EncryptedGroupSecrets{{NewMember: keyPackage.Ref()}}}
	_, encryptionKey := epoch.findWelcomeMaterial(welcome).deriveKeys()
	return mls.LeafSecrets{EncryptionKey: encryptionKey, SignatureKey: epoch.signingKey}
}
