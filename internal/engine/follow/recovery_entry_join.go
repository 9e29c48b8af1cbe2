package follow

import (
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

// A desynchronized device treats a recovery entry like a Welcome. It applies the commits up to the entry's to its tree,
// and joins there with the leaf that it has. See journal/recovery-entries.md.

// findRecovery returns the state at the first recovery entry that works, or nil. An entry that follows a new leaf of the
// user does not, so the result precedes the user's next join.
func (f *Follower) findRecovery(ctx context.Context, view groupstate.State) (*replica.JoinedState, error) {
	if !view.IsLost() {
		return nil, nil
	}
	search := &recoverySearch{follower: f, afterSequence: max(view.Sequence, view.TriedKeyTable)}
	var joined *replica.JoinedState
	state, err := f.replica.LoadRecoveryState()
	if state != nil {
		joined, err = search.findEntry(ctx, state, true)
		if errors.Is(err, replica.ErrCommitAbridged) {
			joined, err = search.findEntry(ctx, state, false)
		}
	}
	if joined != nil {
		joined.UnconfirmedEpoch = view.Repair.UnconfirmedEpoch
		return joined, nil
	} else if err != nil && !failure.IsUnusable(err) {
		return nil, err
	} else if err != nil {
		f.deps.Logger.Info("recovery is impossible", "user", f.deps.Session.User(), "group", f.replica.ID, "error", err)
	}
	f.replica.HandleEvent(groupstate.KeyTablesTried{Sequence: max(search.afterSequence, view.GetLatestKeyTable())})
	return nil, nil
}

// recoverySearch tries the entries for a device's recovery key in order.
type recoverySearch struct {
	follower *Follower
	// afterSequence is the record up to which no entry works.
	afterSequence uint64
	tree          *mls.TreeFollower
	// lastCommit has started the epoch of follower, and committer has signed it.
	lastCommit *korvelv1.Record
	committer  string
}

// findEntry returns nil if no entry works. With allowsAbridged it also uses pushed commits, which lack the service's
// proposals, and returns ErrCommitAbridged if one does not apply.
func (s *recoverySearch) findEntry(
	ctx context.Context, state *replica.RecoveryState, allowsAbridged bool,
) (*replica.JoinedState, error) {
	f := s.follower
	for s.tree = state.Follower; ; {
		epoch := s.tree.Public().Epoch()
		var pushed []*korvelv1.Record
		if allowsAbridged {
			pushed = f.replica.ListPushedCommits(epoch)
		}
		response, err := f.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetRecovery{GetRecovery: &korvelv1.GetRecoveryRequest{
			KeyEpoch: state.Key.GetEpoch(), AfterSequence: s.afterSequence, FirstEpoch: epoch + uint64(len(pushed)),
			AllowAbridged: allowsAbridged,
		}}})
		reply := response.GetRecovery()
		if err != nil {
			return nil, err
		} else if reply.GetSequence() <= s.afterSequence {
			return nil, nil
		}
		if len(reply.Entry) > 0 {
			err := s.applyCommits(ctx, slices.Concat(pushed, reply.Commits), reply.Epoch)
			if failure.IsUnusable(err) && allowsAbridged && !isOwnLeafReplaced(err) {
				return nil, replica.ErrCommitAbridged
			} else if err != nil {
				return nil, err
			} else if s.tree.Public().Epoch() < reply.Epoch {
				continue
			} else if joined, err := s.openEntry(state, reply); joined != nil || err != nil {
				return joined, err
			}
		}
		if s.afterSequence = reply.Sequence; len(reply.Entry) == 0 && !reply.HasMore {
			return nil, nil
		}
	}
}

func isOwnLeafReplaced(err error) bool {
	return failure.IsAny(err, mls.ErrRemoved, mls.ErrMissingSecret)
}

// applyCommits applies at least one of commits, and none after the one that starts lastEpoch.
func (s *recoverySearch) applyCommits(ctx context.Context, commits []*korvelv1.Record, lastEpoch uint64) error {

	if epoch := s.tree.Public().Epoch(); len(commits) == 0 || epoch >= lastEpoch {
		return fmt.Errorf("%w: no commit leads from epoch %d to the entry's epoch %d", failure.ErrUnusableJoin, epoch, lastEpoch)
	}
	for _, record := range commits {
		if s.tree.Public().Epoch() == lastEpoch {
			break
		}
		err := s.follower.deps.Limiter.Run(ctx, func() error {
			commit, proposals, err := s.follower.deps.Commits.ParseCommitRecord(record, nil)
			if err != nil {
				return failure.MarkUnusable(err)
			}
			next, summary, err := s.tree.ProcessCommit(commit, mls.ProcessOptions{Proposals: proposals})
			if err == nil {
				s.tree, s.lastCommit, s.committer = next, record, trust.ReadCredential(summary.CommitterLeaf.Credential).User
			}
			return failure.MarkUnusable(err)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// openEntry returns nil if the entry is forged, or if the device lacks a key of another thief's path.
func (s *recoverySearch) openEntry(state *replica.RecoveryState, reply *korvelv1.GetRecoveryResponse) (*replica.JoinedState, error) {
	f, commit := s.follower, s.lastCommit
	if commit.Sequence != reply.Sequence {
		return nil, fmt.Errorf("%w: the entry is at sequence %d, but its commit at %d", failure.ErrUnusableJoin, reply.Sequence,
			commit.Sequence)
	}
	recovered, err := s.tree.RecoverGroup(mls.KeyPair{Private: state.Key.GetPrivateKey(), Public: state.Key.GetPublicKey()}, reply.Entry)
	if err != nil {
		s.follower.deps.Logger.Warn("recovery entry is unusable", "group", f.replica.ID, "sequence", reply.Sequence, "error", err)
		return nil, nil
	}
	return &replica.JoinedState{
		Joined: virtualclient.Joined{Group: recovered}, Sequence: commit.Sequence, Author: s.committer, UnixMs: commit.UnixMs,
		ExternalKey: commit.ExternalPub, EarlierRecoveryKey: state.Key,
	}, nil
}
