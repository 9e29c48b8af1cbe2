package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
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

// errLostJoin reports a restore while the device was reading the records before a join.
var errLostJoin = fmt.Errorf("%w: a restore has lost it", failure.ErrUnusableJoin)

// join follows the user's next recovery entry, Welcome, creation or external commit, if the group is not active.
// If that is impossible it returns nil and leaves the group inactive. Calls share an attempt that starts after them.
func (g *group) join(ctx context.Context) error {
	if g.GetView().IsActive() {
		return nil
	}
	earlierJoins := g.startedJoins.Load()
	if err := g.logMutex.Lock(ctx); err != nil {
		return err
	}
	defer g.logMutex.Unlock()
	if g.completedJoin > earlierJoins {
		return nil
	}
	number := g.startedJoins.Add(1)
	err := g.attemptJoin(ctx)
	if err == nil {
		g.completedJoin = number
	}
	return err
}

func (g *group) attemptJoin(ctx context.Context) error {
	if err := g.resumeImport(ctx); err != nil {
		return err
	}
	view := g.GetView()
	if view.IsActive() {
		return nil
	}
	defer g.schedule()
	joined, err := g.findRecovery(ctx, view)
	if joined == nil && err == nil {
		joined, err = g.findEarliestJoin(ctx, view)
	}
	if err == nil {
		err = g.verifyJoinedTree(ctx, joined.Group)
	}
	if err == nil {
		err = g.readLateMessages(ctx, cmp.Or(joined.EvictionSequence, joined.Sequence))
	}
	if err == nil {
		err = g.readEvictedPeriod(ctx, joined)
	}
	if err == nil {
		return g.Update(func(t *replica.Transaction) error { return t.AdoptJoin(joined) })
	} else if !failure.IsUnusable(err) {
		return err
	}
	g.device.config.Logger.Info("join is unusable", "user", g.device.User(), "group", g.ID, "error", err)
	err = g.Update(func(t *replica.Transaction) error {
		t.RecordUnusableJoin(view.GetLatestJoin(), err)
		return nil
	})
	g.HandleEvent(groupstate.JoinFailed{Sequence: view.GetLatestJoin()})
	return err
}

// findUsableJoin tries the joins that the device has missed in order, since it can read the most messages from the
// earliest (P7). After maxJoinAttempts it tries the latest.
func (g *group) findUsableJoin(ctx context.Context, view groupstate.State) (*replica.JoinedState, error) {
	a, membership := g.device.account, view.Membership
	if membership != nil && view.NeedsJoin() && membership.JoinSequence == view.GetLatestJoin() &&
		membership.RevocationCount < a.GetRecoveryCount() {
		return nil, fmt.Errorf("%w: it precedes the account's recovery", failure.ErrUnusableJoin)
	}
	minSequence := max(view.Sequence, view.UnusableJoin+1)
	for attemptCount := 1; ; attemptCount++ {
		join, err := g.downloadJoin(ctx, view, minSequence)
		if err != nil {
			return nil, err
		}
		joined, err := g.followJoin(ctx, view, join)
		if failure.IsAny(err, virtualclient.ErrUnknownKeyPackage, virtualclient.ErrUnknownEpoch) ||
			failure.IsUnusable(err) && a.HasMissedSecrets() {
			if err = g.device.account.SyncSecrets(ctx); err == nil {
				joined, err = g.followJoin(ctx, view, join)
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

func (g *group) downloadJoin(ctx context.Context, view groupstate.State, minSequence uint64) (*korvelv1.GetJoinResponse, error) {
	// The tree comes with the reply, which saves a round trip, only if it is likely to be used.
	needsTree := g.device.mlsConfig.Cache == nil && view.NeedsJoin() && !view.IsStale(g.device.account.GetRevocationCount())
	request := &korvelv1.GetJoinRequest{OmitTree: !needsTree, MinSequence: minSequence}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetJoin{GetJoin: request}})
	g.HandleEvent(groupstate.JoinReported{Sequence: response.GetJoin().GetLatestSequence()})
	return response.GetJoin(), err
}

func (g *group) followJoin(ctx context.Context, view groupstate.State, join *korvelv1.GetJoinResponse) (*replica.JoinedState, error) {
	epoch := join.GetTreeEpoch()
	if join.GetKind() == korvelv1.GetJoinResponse_EXTERNAL_COMMIT {
		epoch++
	}
	if !view.AcceptsJoin(join.GetSequence(), epoch) {
		return nil, fmt.Errorf("%w: epoch %d is not after epoch %d", failure.ErrUnusableJoin, epoch, view.Epoch)
	}
	if !view.IsNew() {
		if err := g.device.account.VerifyIncarnation(ctx, join.GetSequence()); err != nil {
			return nil, err
		}
	}
	follow := g.followSibling
	if join.GetKind() == korvelv1.GetJoinResponse_WELCOME {
		follow = g.followWelcome
	}
	joined, err := follow(ctx, join)
	if err == nil {
		joined.Sequence, joined.PreviousMemberSequence, joined.ExternalKey = join.Sequence, join.PreviousMemberSequence, join.ExternalPub
		joined.Author, joined.UnixMs = cmp.Or(joined.Author, g.device.User()), join.UnixMs
		joined.EvictionSequence, joined.UnconfirmedEpoch = join.EvictionSequence, join.UnconfirmedEpoch
	} else if join.GetKind() == korvelv1.GetJoinResponse_WELCOME && replica.IsSecretDefect(err) {
		err = &replica.MalformedWelcomeError{Cause: err, Epoch: epoch}
	}
	return joined, err
}

func (g *group) followWelcome(ctx context.Context, join *korvelv1.GetJoinResponse) (*replica.JoinedState, error) {
	message, err := parseWelcome(join.Message)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	welcome, err := g.device.keyring.OpenWelcome(message)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	} else if len(join.ConfirmationTag) > 0 && !bytes.Equal(welcome.GroupInfo.ConfirmationTag, join.ConfirmationTag) {
		// The tag is a MAC of the transcript hash, under a key of the epoch. Only a node of release 0.2.0 omits it.
		return nil, fmt.Errorf("%w: %w: the Welcome's is not the commit's", failure.ErrUnusableJoin, mls.ErrConfirmationTag)
	}
	tree, err := g.obtainTree(ctx, &welcome.GroupInfo.Context, join.Tree)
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
	return &replica.JoinedState{Joined: *joined, Author: cmp.Or(inviter, trust.ReadCredential(signer.Credential).User), IsWelcome: true}, nil
}

func parseWelcome(data []byte) (*mls.Welcome, error) {
	message, err := mls.ParseMessage(data)
	if err != nil {
		return nil, err
	} else if message.Welcome == nil {
		return nil, fmt.Errorf("%w: MLSMessage is not a Welcome", mls.ErrMalformed)
	}
	return message.Welcome, nil
}

// buildPublicGroup validates groupInfo and its tree, which it downloads if encodedTree is empty.
func (g *group) buildPublicGroup(ctx context.Context, groupInfo, encodedTree []byte) (*mls.PublicGroup, error) {
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	tree, err := g.obtainTree(ctx, &info.Context, encodedTree)
	if err != nil {
		return nil, err
	}
	public, err := mls.NewPublicGroup(g.device.mlsConfig, info, tree)
	return public, failure.MarkUnusable(err)
}

// followSibling derives the state after a creation or external commit by any device of the user.
func (g *group) followSibling(ctx context.Context, join *korvelv1.GetJoinResponse) (*replica.JoinedState, error) {
	public, err := g.buildPublicGroup(ctx, join.GetGroupInfo(), join.GetTree())
	if err != nil {
		return nil, err
	}
	if join.Kind == korvelv1.GetJoinResponse_CREATION {
		joined, err := g.device.keyring.JoinCreatedGroup(public)
		if err != nil {
			return nil, failure.MarkUnusable(err)
		}
		return &replica.JoinedState{Joined: *joined}, nil
	}
	commit, err := mls.ParseMessage(join.Message)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	processed, err := g.device.keyring.JoinFromExternalCommit(public, commit)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	return &replica.JoinedState{Joined: virtualclient.Joined{Group: processed.Group, Operation: processed.Operation}}, nil
}

// obtainTree returns the validated tree of groupContext from the cache, encoded or the service.
func (g *group) obtainTree(ctx context.Context, groupContext *mls.GroupContext, encoded []byte) (tree *mls.Tree, err error) {
	d := g.device
	if err := api.CheckContext(g.ID, groupContext); err != nil {
		return nil, failure.MarkUnusable(err)
	}
	if cache := d.mlsConfig.Cache; cache != nil {
		if tree = cache.FindTree(groupContext); tree != nil {
			return tree, nil
		}
		// Thousands of devices that one commit added would otherwise all download the same tree.
		mutex := &d.config.Shared.downloadMutexes[crc32.ChecksumIEEE(g.ID[:])%downloadMutexCount]
		if err := mutex.Lock(ctx); err != nil {
			return nil, err
		}
		defer mutex.Unlock()
		if tree = cache.FindTree(groupContext); tree != nil {
			return tree, nil
		}
	}
	if len(encoded) == 0 {
		request := &korvelv1.GetTreeRequest{Epoch: groupContext.Epoch}
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetTree{GetTree: request}})
		if err != nil {
			return nil, err
		}
		encoded = response.GetTree().GetTree()
	}
	err = d.config.Shared.limiter.Run(ctx, func() (err error) {
		tree, err = mls.ParseTree(d.mlsConfig, groupContext, encoded)
		return failure.MarkUnusable(err)
	})
	return tree, err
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
	err := g.submitCreation(ctx)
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

func (g *group) submitCreation(ctx context.Context) error {
	d, id := g.device, g.ID
	if err := g.logMutex.Lock(ctx); err != nil {
		return err
	}
	defer g.logMutex.Unlock()
	if view := g.GetView(); !view.IsNew() && !view.IsRemoved() { // A restore may have lost the group.
		return fmt.Errorf("%w: %w: group %s", failure.ErrGroupExists, failure.ErrAlreadyMember, id)
	}
	defer g.schedule()
	return d.account.UseGeneration(ctx, virtualclient.OperationKeyPackage, func(generation account.Generation) error {
		extensions := mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: d.account.GetExternalSenders()}}
		created, err := d.keyring.CreateGroup(generation.Generation, id[:], extensions)
		if err != nil {
			return err
		}
		info, err := created.Group.SignGroupInfo(mls.GroupInfoOptions{})
		if err != nil {
			return err
		}
		request := &korvelv1.CreateGroupRequest{GroupInfo: info.Marshal()}
		if request.Tree, err = created.Group.Tree().Marshal(); err != nil {
			return err
		}
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_CreateGroup{CreateGroup: request}})
		if err != nil {
			d.account.ConsumeIfRefused(created.Operation, err)
			return err
		}
		joined := &replica.JoinedState{
			Joined: *created, Sequence: response.GetCommit().GetSequence(), Author: d.User(), UnixMs: d.session.Clock().ReadTime().UnixMilli(),
		}
		return g.Update(func(t *replica.Transaction) error { return t.AdoptJoin(joined) })
	})
}
