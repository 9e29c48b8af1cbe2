package outergroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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

// Commit applies change in one commit, which it builds again after each lost epoch race.
func (g *Group) Commit(ctx context.Context, change Change) (api.Position, error) {
	return g.runCall(ctx, func(ctx context.Context) (api.Position, error) { return g.submitChange(ctx, change) })
}

// submitChange is Commit without runCall.
func (g *Group) submitChange(ctx context.Context, change Change) (api.Position, error) {
	ctx = transport.WithStartTime(ctx, time.Now())
	if err := g.pool.checkRemovedUsers(change.Remove); err != nil {
		return api.Position{}, err
	}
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
	} else if len(plan.Add) == 0 && plan.IsEdit() {
		return g.commitRemoval(ctx, plan)
	}
	if len(plan.Add) > 0 && !g.pool.session.Clock().IsSet() { // The commit checks the KeyPackages' lifetimes.
		if err := g.pool.session.WaitUntilResumed(ctx); err != nil {
			return api.Position{}, err
		}
	}
	position, err := g.commitChange(ctx, plan)
	if errors.Is(err, mls.ErrInvalidKeyPackage) {
		return api.Position{}, fmt.Errorf("%w: %w", failure.ErrKeyPackageRejected, err)
	}
	return position, err
}

func (p *Pool) checkRemovedUsers(users []string) error {
	if slices.Contains(users, p.session.User()) {
		return fmt.Errorf("%w: user %q cannot remove their own leaf; use LeaveGroup", failure.ErrInvalidArgument, p.session.User())
	}
	return nil
}

// commitChange is commitEdit, but plan.remove may have evicted users and any spelling of an ID.
func (g *Group) commitChange(ctx context.Context, plan handshake.Plan) (api.Position, error) {
	position, err := g.commitEdit(ctx, plan)
	missing, isMissing := errors.AsType[*api.MissingLeafError](err)
	if !isMissing || missing.User == g.pool.session.User() || plan.AddsUser(missing.User) {
		return position, err
	}
	plan.Remove, err = g.resolveRemovedUsers(ctx, plan.Remove)
	if err := cmp.Or(err, g.pool.checkRemovedUsers(plan.Remove)); err != nil {
		return api.Position{}, err
	}
	return g.commitCancellations(ctx, plan)
}

// AddMembers claims a KeyPackage of each user and adds them all in one commit.
func (g *Group) AddMembers(ctx context.Context, users ...string) (api.Position, error) {
	return g.runCall(ctx, func(ctx context.Context) (api.Position, error) {
		return g.claimAndCommit(ctx, users, Change{}, nil)
	})
}

// ReplaceMembers removes users and adds them again in one commit.
func (g *Group) ReplaceMembers(ctx context.Context, users ...string) (api.Position, error) {
	return g.runCall(ctx, func(ctx context.Context) (api.Position, error) { return g.claimAndReplace(ctx, users) })
}

// claimAndReplace is ReplaceMembers without runCall.
func (g *Group) claimAndReplace(ctx context.Context, users []string) (api.Position, error) {
	credentialEpochs, err := g.syncCredentialEpochs(ctx, users)
	for err == nil {
		position, commitErr := g.claimAndCommit(ctx, users, Change{Remove: users}, credentialEpochs)
		if !errors.Is(commitErr, mls.ErrInvalidKeyPackage) {
			return position, commitErr
		}
		// A leaf that was updated after the claim is newer than its KeyPackage (I3).
		claimedEpochs := credentialEpochs
		credentialEpochs, err = g.syncCredentialEpochs(ctx, users)
		if maps.Equal(credentialEpochs, claimedEpochs) {
			err = commitErr
		}
	}
	return api.Position{}, err
}

// syncCredentialEpochs returns the credential epoch of the current leaf of each of users.
func (g *Group) syncCredentialEpochs(ctx context.Context, users []string) (map[string]uint64, error) {
	if err := g.Sync(ctx); err != nil {
		return nil, err
	}
	credentialEpochs := map[string]uint64{}
	err := g.UpdateActive(func(t *replica.Transaction) error {
		for _, user := range users {
			_, leaf, err := t.MLS().Tree().FindLeaf([]byte(user))
			if leaf == nil {
				return cmp.Or[error](err, &api.MissingLeafError{User: user, Group: g.ID})
			}
			credentialEpochs[user] = trust.ReadCredential(leaf.Credential).Epoch
		}
		return nil
	})
	return credentialEpochs, err
}

// claimAndCommit commits change with a KeyPackage of each of users.
func (g *Group) claimAndCommit(
	ctx context.Context, users []string, change Change, minCredentialEpochs map[string]uint64,
) (api.Position, error) {
	users = deleteDuplicates(slices.Clone(users), func(user string) string { return user })
	if len(users) == 0 || len(users) >= korvelv1.MaxGroupMembers {
		return api.Position{}, fmt.Errorf("%w: %d users, expected 1 to %d", failure.ErrInvalidArgument, len(users),
			korvelv1.MaxGroupMembers-1)
	}
	change.Add = make([]*KeyPackage, len(users))
	claimCounts := make([]int, len(users))
	claim := func(ctx context.Context, index int) (err error) {
		claimCounts[index]++
		change.Add[index], err = g.pool.claimAfterUpload(ctx, users[index], minCredentialEpochs[users[index]])
		return err
	}
	if err := concurrency.RunParallel(ctx, len(users), concurrency.MaxSmallCalls, claim); err != nil {
		return api.Position{}, err
	}
	for {
		distinct := change // Several spellings can name one user.
		distinct.Add = deleteDuplicates(slices.Clone(change.Add), func(claimed *KeyPackage) string { return claimed.User })
		position, err := g.submitChange(ctx, distinct)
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

// Sync applies the log up to the service's head. It joins or resyncs if necessary.
func (g *Group) Sync(ctx context.Context) error {
	defer g.Schedule()
	return g.syncLog(ctx)
}

// SkipRefusal returns nil if err is a refusal that concerns only g, which must not fail a call for the whole account.
func (g *Group) SkipRefusal(err error) error {
	if failure.HasCode(err, korvelv1.Error_TOO_LARGE) {
		g.pool.config.Logger.Warn("the group refuses the user's leaf", "group", g.ID, "error", err)
		g.isRejoinRefused.Store(true)
		return nil
	} else if errors.Is(err, failure.ErrNotMember) {
		return nil
	}
	return err
}

// Create creates the group, with the user as its only member.
func (g *Group) Create(ctx context.Context) error {
	err := g.Follower.SubmitCreation(ctx)
	if failure.HasCode(err, korvelv1.Error_ALREADY_EXISTS) {
		return fmt.Errorf("%w: %w", failure.ErrGroupExists, err)
	} else if err != nil {
		return err
	} else if view := g.GetView(); groupstate.IsLaterIncarnation(view.Sequence, view.CredentialEpoch) {
		// A restore may have lost an earlier copy of the request, whose secrets a sibling has used and deleted.
		return g.Resync(ctx)
	}
	return nil
}
