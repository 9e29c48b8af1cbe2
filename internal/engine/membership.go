package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxClaimsPerUser bounds how often AddMembers replaces one user's rejected KeyPackage.
const maxClaimsPerUser = 4

// Change is the content of one commit. A user may be in both lists, unless the KeyPackage has a lower
// credential epoch than the leaf (I3): see ReplaceMembers.
type Change struct {
	Add    []*KeyPackage
	Remove []string
	// UpdateLeaf gives an update path to a commit that only adds. Every other commit has one. By
	// itself it is Device.UpdateLeaf, but never shares another member's commit.
	UpdateLeaf bool
}

// Commit applies change in one commit, which it builds again after each lost epoch race. In a busy group
// another member's commit may carry it, and the Position is then that commit's.
//
// Removing a user whose stale leaf the service evicted ends their right to rejoin. If that is all that change
// does, the Position is zero. Each further KiB of such users' IDs takes another commit.
func (d *Device) Commit(ctx context.Context, id api.GroupID, change Change) (api.Position, error) {
	return d.runGroupCall(ctx, id, func(ctx context.Context) (api.Position, error) { return d.submitChange(ctx, id, change) })
}

// submitChange is Commit without runGroupCall.
func (d *Device) submitChange(ctx context.Context, id api.GroupID, change Change) (api.Position, error) {
	ctx = transport.WithStartTime(ctx, time.Now())
	if err := d.checkRemovedUsers(change.Remove); err != nil {
		return api.Position{}, err
	}
	g := d.acquireGroup(id)
	defer g.release()
	plan := handshake.Plan{NeedsPath: change.UpdateLeaf, Remove: slices.Compact(slices.Sorted(slices.Values(change.Remove)))}
	isAdded := map[string]bool{}
	for index, claimed := range change.Add {
		if claimed == nil {
			return api.Position{}, fmt.Errorf("%w: Change.Add[%d] is nil", failure.ErrInvalidArgument, index)
		}
		keyPackage, err := mls.ParseKeyPackage(claimed.Data)
		if err != nil {
			return api.Position{}, fmt.Errorf("%w: Change.Add[%d]: %w", failure.ErrInvalidArgument, index, err)
		}
		user := trust.ReadCredential(keyPackage.Leaf.Credential).User
		if isAdded[user] {
			return api.Position{}, fmt.Errorf("%w: Change.Add[%d] is a second KeyPackage of user %q", failure.ErrInvalidArgument, index, user)
		}
		plan.Add, isAdded[user] = append(plan.Add, keyPackage), true
	}
	if plan.CanPropose() {
		return g.updateLeaf(ctx)
	}
	if len(plan.Add) > 0 && !d.session.Clock().IsSet() { // The commit checks the KeyPackages' lifetimes.
		if err := d.session.WaitUntilResumed(ctx); err != nil {
			return api.Position{}, err
		}
	}
	position, err := g.commitChange(ctx, plan)
	if errors.Is(err, mls.ErrInvalidKeyPackage) {
		return api.Position{}, fmt.Errorf("%w: %w", failure.ErrKeyPackageRejected, err)
	}
	return position, err
}

func (d *Device) checkRemovedUsers(users []string) error {
	if slices.Contains(users, d.User()) {
		return fmt.Errorf("%w: user %q cannot remove their own leaf; use LeaveGroup", failure.ErrInvalidArgument, d.User())
	}
	return nil
}

// commitChange is commitEdit, but plan.remove may have evicted users and any spelling of an ID.
func (g *group) commitChange(ctx context.Context, plan handshake.Plan) (api.Position, error) {
	position, err := g.commitEdit(ctx, plan)
	missing, isMissing := errors.AsType[*api.MissingLeafError](err)
	if !isMissing || missing.User == g.device.User() || plan.AddsUser(missing.User) {
		return position, err
	}
	plan.Remove, err = g.resolveRemovedUsers(ctx, plan.Remove)
	if err := cmp.Or(err, g.device.checkRemovedUsers(plan.Remove)); err != nil {
		return api.Position{}, err
	}
	return g.commitCancellations(ctx, plan)
}

// AddMembers claims a KeyPackage of each user and adds them all in one commit.
func (d *Device) AddMembers(ctx context.Context, id api.GroupID, users ...string) (api.Position, error) {
	return d.runGroupCall(ctx, id, func(ctx context.Context) (api.Position, error) {
		return d.claimAndCommit(ctx, id, users, Change{}, nil)
	})
}

// ReplaceMembers removes users and adds them again in one commit. After a malformed commit, a
// desynchronized device does this by itself.
func (d *Device) ReplaceMembers(ctx context.Context, id api.GroupID, users ...string) (api.Position, error) {
	return d.runGroupCall(ctx, id, func(ctx context.Context) (api.Position, error) { return d.claimAndReplace(ctx, id, users) })
}

// claimAndReplace is ReplaceMembers without runGroupCall.
func (d *Device) claimAndReplace(ctx context.Context, id api.GroupID, users []string) (api.Position, error) {
	credentialEpochs, err := d.syncCredentialEpochs(ctx, id, users)
	for err == nil {
		position, commitErr := d.claimAndCommit(ctx, id, users, Change{Remove: users}, credentialEpochs)
		if !errors.Is(commitErr, mls.ErrInvalidKeyPackage) {
			return position, commitErr
		}
		// A leaf that was updated after the claim is newer than its KeyPackage (I3).
		claimedEpochs := credentialEpochs
		credentialEpochs, err = d.syncCredentialEpochs(ctx, id, users)
		if maps.Equal(credentialEpochs, claimedEpochs) {
			err = commitErr
		}
	}
	return api.Position{}, err
}

// syncCredentialEpochs returns the credential epoch of the current leaf of each of users.
func (d *Device) syncCredentialEpochs(ctx context.Context, id api.GroupID, users []string) (map[string]uint64, error) {
	if err := d.SyncGroup(ctx, id); err != nil {
		return nil, err
	}
	credentialEpochs := map[string]uint64{}
	err := d.findGroup(id).UpdateActive(func(t *replica.Transaction) error {
		for _, user := range users {
			_, leaf, err := t.MLS().Tree().FindLeaf([]byte(user))
			if leaf == nil {
				return cmp.Or[error](err, &api.MissingLeafError{User: user, Group: id})
			}
			credentialEpochs[user] = trust.ReadCredential(leaf.Credential).Epoch
		}
		return nil
	})
	return credentialEpochs, err
}

// claimAndCommit commits change with a KeyPackage of each of users.
func (d *Device) claimAndCommit(
	ctx context.Context, id api.GroupID, users []string, change Change, minCredentialEpochs map[string]uint64,
) (api.Position, error) {
	users = deleteDuplicates(slices.Clone(users), func(user string) string { return user })
	if len(users) == 0 || len(users) >= korvelv1.MaxGroupMembers {
		return api.Position{}, fmt.Errorf("%w: %d users, expected 1 to %d", failure.ErrInvalidArgument, len(users), korvelv1.MaxGroupMembers-1)
	}
	change.Add = make([]*KeyPackage, len(users))
	claimCounts := make([]int, len(users))
	claim := func(ctx context.Context, index int) (err error) {
		claimCounts[index]++
		change.Add[index], err = d.claimAfterUpload(ctx, users[index], minCredentialEpochs[users[index]])
		return err
	}
	if err := concurrency.RunParallel(ctx, len(users), concurrency.MaxSmallCalls, claim); err != nil {
		return api.Position{}, err
	}
	for {
		distinct := change // Several spellings can name one user.
		distinct.Add = deleteDuplicates(slices.Clone(change.Add), func(claimed *KeyPackage) string { return claimed.User })
		position, err := d.submitChange(ctx, id, distinct)
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		index := slices.IndexFunc(change.Add, func(claimed *KeyPackage) bool { return claimed.User == refusal.GetUser() })
		if !errors.Is(err, failure.ErrKeyPackageRejected) || index < 0 || claimCounts[index] == maxClaimsPerUser {
			return position, err
		} else if err := claim(ctx, index); err != nil {
			return api.Position{}, err
		}
	}
}

// deleteDuplicates keeps the first element of each user, in order.
func deleteDuplicates[T any](elements []T, getUser func(T) string) []T {
	isSeen := map[string]bool{}
	return slices.DeleteFunc(elements, func(element T) bool {
		wasSeen := isSeen[getUser(element)]
		isSeen[getUser(element)] = true
		return wasSeen
	})
}

// RemoveMembers removes users in one commit.
func (d *Device) RemoveMembers(ctx context.Context, id api.GroupID, users ...string) (api.Position, error) {
	return d.Commit(ctx, id, Change{Remove: users})
}

// UpdateLeaf replaces the keys of the user's leaf and of its path. If many updates are waiting in the
// group, another member's commit may carry this one, and the Position is then that commit's.
// Concurrent calls for one group may share an update, whose keys are derived after each of them began.
func (d *Device) UpdateLeaf(ctx context.Context, id api.GroupID) (api.Position, error) {
	return d.Commit(ctx, id, Change{})
}

// LeaveGroup makes the service propose the user's removal. EventRemoved follows when another member
// has committed it, or at once if there is no other member.
func (d *Device) LeaveGroup(ctx context.Context, id api.GroupID) error {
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

// SyncGroup applies the group's log up to the service's head. It joins or resyncs if necessary.
func (d *Device) SyncGroup(ctx context.Context, id api.GroupID) error {
	g := d.acquireGroup(id)
	defer g.release()
	defer g.Schedule()
	return g.sync(ctx)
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

// skipRefusal returns nil if err is a refusal that concerns only g, which must not fail a call for the whole account.
func (g *group) skipRefusal(err error) error {
	if failure.HasCode(err, korvelv1.Error_TOO_LARGE) {
		g.device.config.Logger.Warn("the group refuses the user's leaf", "group", g.ID, "error", err)
		g.isRejoinRefused.Store(true)
		return nil
	} else if errors.Is(err, failure.ErrNotMember) {
		return nil
	}
	return err
}

// Sync reads the account, calls SyncGroup for each of its groups and waits for the store. A
// connected device stays current without this; Sync is for a caller that must know that it is.
// The account lists a group a moment after the commit that adds the user; SyncGroup has no such lag.
func (d *Device) Sync(ctx context.Context) error {
	if err := d.account.Sync(ctx); err != nil {
		return err
	} else if err := d.account.ReportDeviceChanges(ctx); err != nil {
		return err
	}
	groups := slices.DeleteFunc(d.getGroups(), func(g *group) bool { return !g.GetView().IsMember() && !g.GetView().NeedsJoin() })
	isConfirmed, err := d.confirmHeads(ctx)
	if err != nil {
		return err
	}
	// Most groups are current, and need no goroutine.
	groups = slices.DeleteFunc(groups, func(g *group) bool {
		isCurrent := isConfirmed[g] && g.GetView().IsCurrent()
		if isCurrent {
			g.Schedule()
		}
		return isCurrent
	})
	err = concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		g := groups[index]
		syncGroup := g.sync
		if isConfirmed[g] {
			syncGroup = g.ensureCurrent
		}
		defer g.Schedule()
		return cmp.Or(g.skipRefusal(syncGroup(ctx)), d.writer.WaitForCapacity(ctx))
	})
	if err == nil {
		err = d.finishAccountWork(ctx)
	}
	return cmp.Or(err, d.writer.Flush(ctx))
}

// CreateGroup creates a group whose only member is the user.
func (d *Device) CreateGroup(ctx context.Context) (api.GroupID, error) {
	id := api.NewGroupID()
	return id, d.CreateGroupWithID(ctx, id)
}

// CreateGroupWithID is CreateGroup with an ID that the caller chose.
func (d *Device) CreateGroupWithID(ctx context.Context, id api.GroupID) error {
	g := d.acquireGroup(id)
	defer g.release()
	err := g.follower.SubmitCreation(ctx)
	if failure.HasCode(err, korvelv1.Error_ALREADY_EXISTS) {
		return fmt.Errorf("%w: %w", failure.ErrGroupExists, err)
	} else if err != nil {
		return err
	} else if view := g.GetView(); groupstate.IsLaterIncarnation(view.Sequence, view.CredentialEpoch) {
		// A restore may have lost an earlier copy of the request, whose secrets a sibling has used and deleted.
		return d.ResyncGroup(ctx, id)
	}
	return nil
}
