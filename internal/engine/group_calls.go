package engine

import (
	"context"
	"math"

	"korvel.example/korvel/internal/engine/api"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Send encrypts plaintext for the group and returns once the message is durable in its log.
func (d *Device) Send(ctx context.Context, id GroupID, plaintext []byte) (Position, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.Send(ctx, plaintext)
}

// SendWithKey is Send, but the calls with one group and key log one message.
func (d *Device) SendWithKey(ctx context.Context, id GroupID, plaintext []byte, key string) (Position, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.SendWithKey(ctx, plaintext, key)
}

// Commit applies change in one commit, which it builds again after each lost epoch race. In a busy group
// another member's commit may carry it, and the Position is then that commit's.
//
// Removing a user whose stale leaf the service evicted ends their right to rejoin. If that is all that change
// does, the Position is zero. Each further KiB of such users' IDs takes another commit.
func (d *Device) Commit(ctx context.Context, id GroupID, change Change) (Position, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.Commit(ctx, change)
}

// AddMembers claims a KeyPackage of each user and adds them all in one commit.
func (d *Device) AddMembers(ctx context.Context, id GroupID, users ...string) (Position, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.AddMembers(ctx, users...)
}

// ReplaceMembers removes users and adds them again in one commit. After a malformed commit, a
// desynchronized device does this by itself.
func (d *Device) ReplaceMembers(ctx context.Context, id GroupID, users ...string) (Position, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.ReplaceMembers(ctx, users...)
}

// SyncGroup applies the group's log up to the service's head. It joins or resyncs if necessary.
func (d *Device) SyncGroup(ctx context.Context, id GroupID) error {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.Sync(ctx)
}

// CreateGroupWithID is CreateGroup with an ID that the caller chose.
func (d *Device) CreateGroupWithID(ctx context.Context, id GroupID) error {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.Create(ctx)
}

// ResyncGroup replaces the user's leaf by external commit. The device does this by itself when it
// cannot follow the group.
func (d *Device) ResyncGroup(ctx context.Context, id GroupID) error {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.Resync(ctx)
}

// ListReaders returns the result of ListMembers, and then the sorted evicted users, who read the next message from escrow.
func (d *Device) ListReaders(id GroupID) ([]string, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.ListReaders()
}

// GetGroup returns the local state of a group, with no request.
func (d *Device) GetGroup(id GroupID) (GroupState, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.GetState()
}

// ListMembers returns the group's users in leaf order, or none while GroupState.NeedsResync is set.
func (d *Device) ListMembers(id GroupID) ([]string, error) {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.ListMembers()
}

// VerifyImportedGroup downloads a group's GroupInfo and tree, validates them as a joiner does, and checks
// that they describe the device's epoch.
func (d *Device) VerifyImportedGroup(ctx context.Context, id GroupID) error {
	g := d.groups.Acquire(id)
	defer d.groups.Release(g)
	return g.VerifyImportedState(ctx)
}

// RemoveMembers removes users in one commit.
func (d *Device) RemoveMembers(ctx context.Context, id GroupID, users ...string) (Position, error) {
	return d.Commit(ctx, id, Change{Remove: users})
}

// UpdateLeaf replaces the keys of the user's leaf and of its path. If many updates are waiting in the
// group, another member's commit may carry this one, and the Position is then that commit's.
// Concurrent calls of the user's devices may share an update, whose keys are derived after each of them began.
func (d *Device) UpdateLeaf(ctx context.Context, id GroupID) (Position, error) {
	return d.Commit(ctx, id, Change{})
}

// LeaveGroup makes the service propose the user's removal. EventRemoved follows when another member
// has committed it, or at once if there is no other member.
func (d *Device) LeaveGroup(ctx context.Context, id GroupID) error {
	// The head names the current membership, which the local cursor may precede. The fetch returns no record.
	fetch := &korvelv1.FetchRequest{AfterSequence: math.MaxInt64}
	response, err := d.session.Call(ctx, &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Fetch{Fetch: fetch}})
	if err != nil {
		return err
	}
	leave := &korvelv1.LeaveRequest{AfterSequence: response.GetFetch().GetHeadSequence()}
	_, err = d.session.Call(ctx, &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Leave{Leave: leave}})
	return err
}

// CreateGroup creates a group whose only member is the user.
func (d *Device) CreateGroup(ctx context.Context) (GroupID, error) {
	id := api.NewGroupID()
	return id, d.CreateGroupWithID(ctx, id)
}

// SyncAccount reads the account, after which ListGroups has every group that the account lists.
// It also refills a low pool of KeyPackages.
func (d *Device) SyncAccount(ctx context.Context) error {
	if err := d.account.Sync(ctx); err != nil {
		return err
	}
	d.account.FinishUpload(ctx)
	return context.Cause(ctx)
}

// Sync reads the account, calls SyncGroup for each of its groups and waits for the store. A
// connected device stays current without this; Sync is for a caller that must know that it is.
// The account lists a group a moment after the commit that adds the user; SyncGroup has no such lag.
func (d *Device) Sync(ctx context.Context) error { return d.groups.Sync(ctx) }

// ClaimKeyPackage takes one of user's KeyPackages. A revocation by that user voids it.
func (d *Device) ClaimKeyPackage(ctx context.Context, user string) (*KeyPackage, error) {
	return d.groupPool.ClaimKeyPackage(ctx, user)
}

// UploadKeyPackages adds count single-use KeyPackages to the user's pool.
func (d *Device) UploadKeyPackages(ctx context.Context, count int) error {
	return d.account.AddKeyPackages(ctx, count)
}

// ListGroups returns the user's groups, sorted, as far as the device knows them.
func (d *Device) ListGroups() []GroupID { return d.groups.ListIDs() }
