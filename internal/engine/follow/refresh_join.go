package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A sibling that can follow a group refreshes the leaf by an ordinary commit or Update, which the service does not list
// as a join. A device that has lost the group's secrets before then finds it in the log, and joins there (P7).
// See journal/refresh-join.md.

// findEarliestJoin is findUsableJoin, but prefers a refresh that precedes its result.
func (f *Follower) findEarliestJoin(ctx context.Context, view groupstate.State) (*replica.JoinedState, error) {
	joined, joinErr := f.findUsableJoin(ctx, view)
	a, membership := f.deps.Account, view.Membership
	// No refresh up to a recovery of the account is from a derivation epoch that the device has.
	knownCount := max(view.RevocationCount, a.GetRecoveryCount())
	if !view.IsLost() || membership.GetRevocationCount() <= knownCount || joinErr != nil && !failure.IsUnusable(joinErr) {
		return joined, joinErr
	}
	endSequence := membership.Sequence + 1
	if joinErr == nil {
		endSequence = min(endSequence, cmp.Or(joined.EvictionSequence, joined.Sequence))
	}
	refreshed, err := f.findRefresh(ctx, view, endSequence, knownCount)
	if refreshed != nil || err != nil && !failure.IsUnusable(err) {
		return refreshed, err
	}
	return joined, joinErr
}

// findRefresh returns the state at the first usable refresh above knownCount before endSequence, or nil. It tries one
// for each revocation count, so a stolen sibling cannot make it download many trees.
func (f *Follower) findRefresh(
	ctx context.Context, view groupstate.State, endSequence, knownCount uint64,
) (*replica.JoinedState, error) {
	var serviceProposals [][]byte
	for records, err := range f.client.FetchPages(ctx, &korvelv1.FetchRequest{AfterSequence: view.Sequence}, endSequence) {
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			if groupstate.IsLaterIncarnation(record.Sequence, view.Sequence) {
				return nil, nil // A restore rebuilds the group from Welcomes.
			} else if record.Kind == korvelv1.Record_PROPOSAL {
				serviceProposals = append(serviceProposals, record.Body)
			}
			if record.Kind != korvelv1.Record_COMMIT {
				continue
			}
			if count := f.readRefreshCount(record); count > knownCount && view.AcceptsJoin(record.Sequence, record.Epoch+1) {
				joined, err := f.followRefresh(ctx, record, serviceProposals)
				if errors.Is(err, virtualclient.ErrUnknownEpoch) {
					if err = f.deps.Account.SyncEpochs(ctx); err == nil {
						joined, err = f.followRefresh(ctx, record, serviceProposals)
					}
				}
				if err == nil {
					joined.UnconfirmedEpoch = view.Repair.UnconfirmedEpoch
				}
				if !failure.IsUnusable(err) {
					return joined, err
				}
				f.deps.Logger.Info("refresh is unusable", "group", f.replica.ID, "sequence", record.Sequence, "error", err)
				knownCount = count
			}
			serviceProposals = nil
		}
	}
	return nil, nil
}

// readRefreshCount returns the unverified revocation count of the user's new leaf in the commit of record, if that leaf
// has a masked init secret. Otherwise it returns zero.
func (f *Follower) readRefreshCount(record *korvelv1.Record) uint64 {
	encoded := record.Proposals
	if record.User == f.deps.Session.User() {
		encoded = [][]byte{record.Body}
	}
	messages, _ := replica.ParseMessages(encoded) // An invalid record has no refresh.
	for _, message := range messages {
		var leaf *mls.LeafNode
		if public := message.Public; public != nil && public.Commit != nil && public.Commit.Path != nil {
			leaf = public.Commit.Path.Leaf
		} else if public != nil && public.Proposal != nil && public.Proposal.Type == mls.ProposalUpdate {
			leaf = public.Proposal.Leaf
		}
		if leaf != nil && virtualclient.HasMaskedInitSecret(leaf) && trust.ReadCredential(leaf.Credential).User == f.deps.Session.User() {
			return trust.ReadCredential(leaf.Credential).RevocationCount
		}
	}
	return 0
}

func (f *Follower) followRefresh(
	ctx context.Context, record *korvelv1.Record, serviceProposals [][]byte,
) (*replica.JoinedState, error) {
	before, err := f.client.DownloadEpoch(ctx, record.Epoch)
	if err != nil {
		return nil, err
	}
	ownIndex, _, err := before.Tree().FindLeaf([]byte(f.deps.Session.User()))
	if err != nil {
		return nil, err
	}
	messages, err := replica.ParseMessages(slices.Concat([][]byte{record.Body}, serviceProposals, record.Proposals))
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	var processed virtualclient.Processed
	err = f.deps.Limiter.Run(ctx, func() (err error) {
		processed, err = f.deps.Keyring.JoinFromRefresh(before, ownIndex, messages[0], messages[1:])
		return failure.MarkUnusable(err)
	})
	if err != nil {
		return nil, fmt.Errorf("joining at sequence %d: %w", record.Sequence, err)
	}
	return &replica.JoinedState{
		Joined:   virtualclient.Joined{Group: processed.Group, Operation: processed.Operation},
		Sequence: record.Sequence, ExternalKey: record.ExternalPub, Author: f.deps.Session.User(), UnixMs: record.UnixMs,
	}, nil
}
