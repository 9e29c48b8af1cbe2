package device

import (
	"context"

	"korvel.example/korvel/internal/engine"
)

// GroupID identifies a group. It is a byte array whose String and text encoding are hexadecimal.
type GroupID = engine.GroupID

// NewGroupID returns a random GroupID.
func NewGroupID() GroupID { return engine.NewGroupID() }

// ParseGroupID decodes the result of GroupID.String.
func ParseGroupID(text string) (GroupID, error) { return engine.ParseGroupID(text) }

// Position locates an accepted record in its group's log. Its fields are:
//
//	Sequence uint64 // the record's index, from 1
//	Epoch    uint64 // the epoch in which it was sent
type Position = engine.Position

// GroupState is the device's current view of a group. Its fields are:
//
//	ID                 GroupID
//	Sequence, Epoch    uint64 // after the last record that the device has applied
//	EpochAuthenticator []byte // equal for all members at Epoch
//	MemberCount        int
//	RevocationCount    uint64 // of the credential in the user's leaf
//	NeedsResync        bool   // the device lacks the secrets: no EpochAuthenticator or MemberCount
type GroupState = engine.GroupState

// Change is the content of one commit. Its fields are:
//
//	Add        []*KeyPackage
//	Remove     []string // users
//	UpdateLeaf bool     // gives an update path to a commit that only adds; all others have one
//
// A user may be in both lists, unless the KeyPackage is older than the leaf: see [Device.ReplaceMembers].
type Change = engine.Change

// KeyPackage is a claimed KeyPackage, with which a user can be added to one group. Its fields are:
//
//	User            string
//	Data, Reference []byte // the encoding, which is all that Commit reads, and its hash
//	LastResort      bool
//	RevocationCount uint64
type KeyPackage = engine.KeyPackage

// CreateGroup creates a group whose only member is the user.
func (d *Device) CreateGroup(ctx context.Context) (GroupID, error) {
	return d.engine.CreateGroup(ctx)
}

// CreateGroupWithID is CreateGroup with an ID that the caller chose. It returns ErrGroupExists if the ID is taken.
func (d *Device) CreateGroupWithID(ctx context.Context, id GroupID) error {
	return d.engine.CreateGroupWithID(ctx, id)
}

// ListGroups returns the user's groups, sorted, as far as the device knows them.
func (d *Device) ListGroups() (ids []GroupID) {
	return d.engine.ListGroups()
}

// GroupSummary describes a group for a list of conversations. Its fields are:
//
//	ID          GroupID
//	Sequence    uint64   // the last record that the device has applied
//	Epoch       uint64
//	MemberCount int      // without evicted users, whom ListMembers includes
//	SomeMembers []string // up to five of them, possibly the own user
//	NeedsResync bool     // as in GroupState; the members are then outdated or unset
type GroupSummary = engine.GroupSummary

// ListGroupSummaries describes the groups of ListGroups. It makes no request, and reads no group's state, except once
// after an upgrade from release 0.3.0.
func (d *Device) ListGroupSummaries() ([]GroupSummary, error) {
	return d.engine.ListGroupSummaries()
}

// GetGroup returns the local state of a group, with no request.
func (d *Device) GetGroup(id GroupID) (state GroupState, err error) {
	return d.engine.GetGroup(id)
}

// ListMembers returns the group's users in leaf order, and then its evicted users, who also read the next message.
// It returns none while GroupState.NeedsResync is set. A connected device asks the service for the evicted users,
// and waits at most 5 s. Without an answer, it lists those that it has reported as MemberEvicted.
func (d *Device) ListMembers(id GroupID) (users []string, err error) {
	return d.engine.ListReaders(id)
}

// AddMembers claims a KeyPackage of each user and adds them all in one commit.
// It waits up to 10 s for the KeyPackage of a user who has a connected device.
func (d *Device) AddMembers(ctx context.Context, id GroupID, users ...string) (Position, error) {
	return d.engine.AddMembers(ctx, id, users...)
}

// RemoveMembers removes users in one commit. If one of them is neither a member nor evicted, it returns
// ErrNotMember and removes nobody. Concurrent calls may share the commit.
func (d *Device) RemoveMembers(ctx context.Context, id GroupID, users ...string) (Position, error) {
	return d.engine.RemoveMembers(ctx, id, users...)
}

// ReplaceMembers removes users and adds them again in one commit. After a malformed commit, a
// desynchronized device does this by itself.
func (d *Device) ReplaceMembers(ctx context.Context, id GroupID, users ...string) (Position, error) {
	return d.engine.ReplaceMembers(ctx, id, users...)
}

// UpdateLeaf replaces the keys of the user's leaf and of its path. If many updates are waiting in the
// group, another member's commit may carry this one, and the Position is then that commit's.
// Concurrent calls of the user's devices may share an update, whose keys are derived after each of them began.
func (d *Device) UpdateLeaf(ctx context.Context, id GroupID) (Position, error) {
	return d.engine.UpdateLeaf(ctx, id)
}

// Commit applies change in one commit, which it builds again after each lost epoch race.
//
// Removing a user whose stale leaf the service evicted ends their right to rejoin. If that is all that change
// does, the Position is zero. Each further KiB of such users' IDs takes another commit.
func (d *Device) Commit(ctx context.Context, id GroupID, change Change) (Position, error) {
	return d.engine.Commit(ctx, id, change)
}

// LeaveGroup makes the service propose the user's removal. EventRemoved follows when another member
// has committed it, or at once if there is no other member.
func (d *Device) LeaveGroup(ctx context.Context, id GroupID) error {
	return d.engine.LeaveGroup(ctx, id)
}

// ClaimKeyPackage takes one of user's KeyPackages. A revocation by that user voids it.
func (d *Device) ClaimKeyPackage(ctx context.Context, user string) (*KeyPackage, error) {
	return d.engine.ClaimKeyPackage(ctx, user)
}

// UploadKeyPackages adds count single-use KeyPackages to the user's pool.
func (d *Device) UploadKeyPackages(ctx context.Context, count int) error {
	return d.engine.UploadKeyPackages(ctx, count)
}

// SyncGroup applies the group's log up to the service's head. It joins or resyncs if necessary.
func (d *Device) SyncGroup(ctx context.Context, id GroupID) error {
	return d.engine.SyncGroup(ctx, id)
}

// ResyncGroup replaces the user's leaf by external commit. The device does this by itself when it
// cannot follow the group.
func (d *Device) ResyncGroup(ctx context.Context, id GroupID) error {
	return d.engine.ResyncGroup(ctx, id)
}
