package follow

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxJoinAttempts bounds the trees that a stolen sibling's unusable joins make the device download.
const maxJoinAttempts = 64

// Join follows the user's next recovery entry, Welcome, creation or external commit, if the group is not active.
// If that is impossible it returns nil and leaves the group inactive. Calls share an attempt that starts after them.
func (f *Follower) Join(ctx context.Context) error {
	if f.replica.GetView().IsActive() {
		return nil
	}
	earlierJoins := f.startedJoins.Load()
	if err := f.logMutex.Lock(ctx); err != nil {
		return err
	}
	defer f.logMutex.Unlock()
	if f.completedJoin > earlierJoins {
		return nil
	}
	number := f.startedJoins.Add(1)
	err := f.attemptJoin(ctx)
	if err == nil {
		f.completedJoin = number
	}
	return err
}

func (f *Follower) attemptJoin(ctx context.Context) error {
	if err := f.resumeImport(ctx); err != nil {
		return err
	}
	view := f.replica.GetView()
	if view.IsActive() {
		return nil
	}
	defer f.owner.Schedule()
	joined, err := f.findRecovery(ctx, view)
	if joined == nil && err == nil {
		joined, err = f.findEarliestJoin(ctx, view)
	}
	if err == nil {
		err = f.client.VerifyJoinedTree(ctx, joined.Group)
	}
	if err == nil {
		err = f.escrow.ReadLateMessages(ctx, cmp.Or(joined.EvictionSequence, joined.Sequence))
	}
	if err == nil {
		err = f.escrow.ReadEvictedPeriod(ctx, joined)
	}
	if err == nil {
		return f.replica.Update(func(t *replica.Transaction) error { return t.AdoptJoin(joined) })
	} else if !failure.IsUnusable(err) {
		return err
	}
	f.deps.Logger.Info("join is unusable", "user", f.deps.Session.User(), "group", f.replica.ID, "error", err)
	err = f.replica.Update(func(t *replica.Transaction) error {
		t.RecordUnusableJoin(view.GetLatestJoin(), err)
		return nil
	})
	f.replica.HandleEvent(groupstate.JoinFailed{Sequence: view.GetLatestJoin()})
	return err
}

// findUsableJoin tries the joins that the device has missed in order, since it can read the most messages from the
// earliest (P7). After maxJoinAttempts it tries the latest.
func (f *Follower) findUsableJoin(ctx context.Context, view groupstate.State) (*replica.JoinedState, error) {
	a, membership := f.deps.Account, view.Membership
	if membership != nil && view.NeedsJoin() && membership.JoinSequence == view.GetLatestJoin() &&
		membership.RevocationCount < a.GetRecoveryCount() {
		return nil, fmt.Errorf("%w: it precedes the account's recovery", failure.ErrUnusableJoin)
	}
	minSequence := max(view.Sequence, view.UnusableJoin+1)
	if membership.GetRevocationCount() <= a.GetRecoveryCount() { // A Replacement has overtaken the check above.
		minSequence = max(minSequence, view.StaleJoin+1)
	}
	for attemptCount := 1; ; attemptCount++ {
		join, err := f.downloadJoin(ctx, view, minSequence)
		if err != nil {
			return nil, err
		}
		joined, err := f.followJoin(ctx, view, join)
		if failure.IsAny(err, virtualclient.ErrUnknownKeyPackage, virtualclient.ErrUnknownEpoch) ||
			failure.IsUnusable(err) && a.HasMissedSecrets() {
			if err = f.deps.Account.SyncSecrets(ctx); err == nil {
				joined, err = f.followJoin(ctx, view, join)
			}
		}
		if minSequence == 0 || join.GetSequence() >= join.GetLatestSequence() || !failure.IsUnusable(err) {
			return joined, err
		}
		minSequence = join.GetSequence() + 1
		if attemptCount == maxJoinAttempts {
			minSequence = 0
		}
	}
}

func (f *Follower) downloadJoin(ctx context.Context, view groupstate.State, minSequence uint64) (*korvelv1.GetJoinResponse, error) {
	// The tree comes with the reply, which saves a round trip, only if it is likely to be used.
	needsTree := f.deps.MLSConfig.Cache == nil && view.NeedsJoin() && !view.IsStale(f.deps.Account.GetRevocationCount())
	request := &korvelv1.GetJoinRequest{OmitTree: !needsTree, MinSequence: minSequence}
	response, err := f.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetJoin{GetJoin: request}})
	f.replica.HandleEvent(groupstate.JoinReported{Sequence: response.GetJoin().GetLatestSequence()})
	return response.GetJoin(), err
}

func (f *Follower) followJoin(
	ctx context.Context, view groupstate.State, join *korvelv1.GetJoinResponse,
) (*replica.JoinedState, error) {
	epoch := join.GetTreeEpoch()
	if join.GetKind() == korvelv1.GetJoinResponse_EXTERNAL_COMMIT {
		epoch++
	}
	if !view.AcceptsJoin(join.GetSequence(), epoch) {
		return nil, fmt.Errorf("%w: epoch %d is not after epoch %d", failure.ErrUnusableJoin, epoch, view.Epoch)
	}
	if !view.IsNew() {
		if err := f.deps.Account.VerifyIncarnation(ctx, join.GetSequence()); err != nil {
			return nil, err
		}
	}
	follow := f.followSibling
	if join.GetKind() == korvelv1.GetJoinResponse_WELCOME {
		follow = f.followWelcome
	}
	joined, err := follow(ctx, join)
	if err == nil {
		joined.Sequence, joined.PreviousMemberSequence, joined.ExternalKey = join.Sequence, join.PreviousMemberSequence, join.ExternalPub
		joined.Author, joined.UnixMs = cmp.Or(joined.Author, f.deps.Session.User()), join.UnixMs
		joined.EvictionSequence, joined.UnconfirmedEpoch = join.EvictionSequence, join.UnconfirmedEpoch
	} else if join.GetKind() == korvelv1.GetJoinResponse_WELCOME && replica.IsSecretDefect(err) {
		err = &replica.MalformedWelcomeError{Cause: err, Epoch: epoch}
	}
	return joined, err
}

func (f *Follower) followWelcome(ctx context.Context, join *korvelv1.GetJoinResponse) (*replica.JoinedState, error) {
	message, err := ParseWelcome(join.Message)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	welcome, err := f.deps.Keyring.OpenWelcome(message)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	} else if len(join.ConfirmationTag) > 0 && !bytes.Equal(welcome.GroupInfo.ConfirmationTag, join.ConfirmationTag) {
		// The tag is a MAC of the transcript hash, under a key of the epoch. Only a node of release 0.2.0 omits it.
		return nil, fmt.Errorf("%w: %w: the Welcome's is not the commit's", failure.ErrUnusableJoin, mls.ErrConfirmationTag)
	}
	tree, err := f.client.ObtainTree(ctx, &welcome.GroupInfo.Context, join.Tree)
	if err != nil {
		return nil, err
	}
	joined, err := welcome.Join(tree)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	} else if joined.Group.Epoch() != join.TreeEpoch {
		return nil, fmt.Errorf("%w: Welcome has epoch %d, expected %d", failure.ErrUnusableJoin, joined.Group.Epoch(), join.TreeEpoch)
	}
	signer, err := tree.Leaf(welcome.GroupInfo.Signer) // Join has verified its signature.
	if err != nil {
		return nil, err
	}
	inviter := pendingchange.FindInviter(
		joined.Group.Public(), korvelv1.GetIncarnation(join.Sequence), welcome.GroupInfo.Extensions, welcome.KeyPackageRef())
	return &replica.JoinedState{
		Joined: *joined, Author: cmp.Or(inviter, trust.ReadCredential(signer.Credential).User), IsWelcome: true,
	}, nil
}

// ParseWelcome decodes an MLSMessage, which must be a Welcome.
func ParseWelcome(data []byte) (*mls.Welcome, error) {
	message, err := mls.ParseMessage(data)
	if err != nil {
		return nil, err
	} else if message.Welcome == nil {
		return nil, fmt.Errorf("%w: MLSMessage is not a Welcome", mls.ErrMalformed)
	}
	return message.Welcome, nil
}

// followSibling derives the state after a creation or external commit by any device of the user.
func (f *Follower) followSibling(ctx context.Context, join *korvelv1.GetJoinResponse) (*replica.JoinedState, error) {
	public, err := f.client.BuildPublicGroup(ctx, join.GetGroupInfo(), join.GetTree())
	if err != nil {
		return nil, err
	}
	if join.Kind == korvelv1.GetJoinResponse_CREATION {
		joined, err := f.deps.Keyring.JoinCreatedGroup(public)
		if err != nil {
			return nil, failure.MarkUnusable(err)
		}
		return &replica.JoinedState{Joined: *joined}, nil
	}
	commit, err := mls.ParseMessage(join.Message)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	processed, err := f.deps.Keyring.JoinFromExternalCommit(public, commit)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	return &replica.JoinedState{
		Joined: virtualclient.Joined{Group: processed.Group, Operation: processed.Operation}, PreviousEpoch: public,
	}, nil
}
