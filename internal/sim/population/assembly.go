package population

import (
	"crypto/ed25519"

	"korvel.example/korvel/internal/assembly"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/virtualclient"
)

// mlsAssembler and groupAssembly are implemented in mls/assembly.go.
var mlsAssembler = assembly.MLS.(interface {
	SignLeaf(*ciphersuite.Suite, mls.LeafOptions) (*mls.LeafNode, error)
	StartGroup(config *mls.Config, options mls.CreateOptions, leafCount int, getLeaf func(int) (*mls.LeafNode, []byte)) any
})

type groupAssembly interface {
	FillPath(index mls.LeafIndex, options mls.LeafOptions, seed []byte) error
	Finish() error
	BuildMember(*mls.Config, mls.LeafIndex, mls.LeafSecrets) *mls.Group
}

// clientAssembler is implemented in virtualclient/assembly.go.
var clientAssembler = assembly.VirtualClient.(interface {
	BuildInnerLeaf(ed25519.PrivateKey) (mls.LeafOptions, error)
	EnterInnerGroup(*mls.Group) (*virtualclient.Transition, error)
	BuildCommitLeaf(*virtualclient.Keyring, virtualclient.Generation, *mls.GroupContext) (mls.LeafOptions, error)
	DeriveKeyPackageSecrets(*virtualclient.Epoch, *mls.KeyPackage) mls.LeafSecrets
})
