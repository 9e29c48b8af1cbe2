package population

import (
	"korvel.example/korvel/internal/platform/assembly"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

var (
	mlsAssembler    = mls.NewAssembler(assembly.NewToken())
	clientAssembler = virtualclient.NewAssembler(assembly.NewToken())
)

// groupAssembly is the result of mlsAssembler.StartGroup, whose type is not exported.
type groupAssembly interface {
	FillPath(index mls.LeafIndex, options mls.LeafOptions, seed []byte) error
	Finish() error
	BuildMember(*mls.Config, mls.LeafIndex, mls.LeafSecrets) *mls.Group
}
