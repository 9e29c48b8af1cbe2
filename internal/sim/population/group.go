package population

import (
	"context"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// treeConfig lets a tree index its members as the service and the devices do.
var treeConfig = &mls.Config{Identity: engine.ReadIdentity}

// Group holds the secrets of all members of an outer group, in epoch 0.
type Group struct {
	assembly groupAssembly
	// clients and leafKeys are in leaf order.
	clients  []*virtualClient
	leafKeys []mls.LeafSecrets
	// The devices of a worker share these entries of the accounts' indexes.
	ownerMembership, otherMembership *korvelv1.Membership
}

// DeriveGroup returns a group whose tree has the shape that planned.ListSetupCommits leads to.
func (p *Population) DeriveGroup(planned *plan.Group) (_ *Group, err error) {
	id, memberCount := p.plan.BuildGroupID(planned.ID), len(planned.Members)
	g := &Group{clients: make([]*virtualClient, memberCount), leafKeys: make([]mls.LeafSecrets, memberCount)}
	for index, user := range planned.Members {
		if g.clients[index], err = p.getClients[user](); err != nil {
			return nil, err
		}
		g.leafKeys[index] = g.clients[index].leafKeys
	}
	g.ownerMembership, g.otherMembership = buildMembership(id[:], g.clients[0]), buildMembership(id[:], nil)
	creation := mls.CreateOptions{
		Suite: suite, GroupID: id[:], Extensions: p.groupExtensions, EpochSecret: p.deriveSecret("epoch", planned.ID),
	}
	g.assembly = mlsAssembler.StartGroup(treeConfig, creation, memberCount, func(index int) (*mls.LeafNode, []byte) {
		return g.clients[index].lastResort.KeyPackages[0].Leaf, g.clients[index].encodedLeaf
	})

	generations := p.getGenerations[p.plan.GetOrganization(int(planned.Members[0]))]()[planned.ID]
	for position, index := range planned.FillerIndexes {
		client, context := g.clients[index], &mls.GroupContext{Suite: suite, GroupID: id[:]}
		leaf, err := clientAssembler.BuildCommitLeaf(client.keyring, client.buildGeneration(generations[position]), context)
		if err != nil {
			return nil, err
		}
		g.leafKeys[index] = getLeafKeys(leaf)
		if err := g.assembly.FillPath(mls.LeafIndex(index), leaf, p.deriveSecret("parent keys", planned.ID)); err != nil {
			return nil, err
		}
	}
	return g, g.assembly.Finish()
}

// buildMembership returns an entry of an account's index. owner is nil unless that account created the group.
func buildMembership(groupID []byte, owner *virtualClient) *korvelv1.Membership {
	membership := &korvelv1.Membership{GroupId: groupID, State: korvelv1.Membership_MEMBER, Sequence: 1, JoinSequence: 1}
	if owner != nil {
		membership.CreatorTag = korvelv1.ComputeDeviceTag(owner.firstDevice)
	}
	return membership
}

func (g *Group) buildMember(config *mls.Config, index int) *mls.Group {
	return g.assembly.BuildMember(config, mls.LeafIndex(index), g.leafKeys[index])
}

// AddToDevice gives device the state of the member at index.
func (g *Group) AddToDevice(ctx context.Context, device *engine.Device, index int) error {
	membership := g.otherMembership
	if index == 0 {
		membership = g.ownerMembership
	}
	return device.ImportGroup(ctx, membership, func(config *mls.Config) *mls.Group { return g.buildMember(config, index) })
}
