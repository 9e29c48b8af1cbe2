package outergroup

import (
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
)

// State is the device's current view of a group.
type State struct {
	ID api.GroupID
	// Sequence is the last record that the device has applied.
	Sequence, Epoch uint64
	// EpochAuthenticator is equal for all members at Epoch.
	EpochAuthenticator []byte
	MemberCount        int
	// RevocationCount is that of the credential in the user's leaf.
	RevocationCount uint64
	// NeedsResync reports that the device has no secrets of the group yet, or has lost them.
	// EpochAuthenticator and MemberCount are then not set.
	NeedsResync bool
}

// readState calls read with the state, if the user is a member.
func (g *Group) readState(read func(*replica.Transaction) error) error {
	if !g.GetView().IsMember() {
		return &api.MissingLeafError{User: g.pool.session.User(), Group: g.ID}
	}
	return g.Update(read)
}

// GetState returns the local state of a group, with no request.
func (g *Group) GetState() (state State, err error) {
	err = g.readState(func(t *replica.Transaction) error {
		state = State{
			ID: g.ID, Sequence: t.Sequence, Epoch: t.Epoch, RevocationCount: t.RevocationCount, NeedsResync: t.MLS() == nil,
		}
		if t.MLS() != nil {
			state.EpochAuthenticator, state.MemberCount = slices.Clone(t.MLS().EpochAuthenticator()), t.MLS().Tree().MemberCount()
		}
		return nil
	})
	return state, err
}

// ListMembers returns the group's users in leaf order, or none while State.NeedsResync is set.
func (g *Group) ListMembers() (users []string, err error) {
	err = g.readState(func(t *replica.Transaction) error {
		if t.MLS() == nil {
			return nil
		}
		return t.MLS().Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
			users = append(users, trust.ReadCredential(leaf.Credential).User)
			return nil
		})
	})
	return users, err
}
