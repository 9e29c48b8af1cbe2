package rafthost

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/archive"
)

// Where too few voters are intact to vouch for a disk, the archive does: the best log must contain its head.
// A start number makes each term unique, so the order of Raft elections decides that. See journal/archive-chunks.md.

// errArchiveMismatch keeps a shard without a leader, and its disks and chain unchanged, until RestartShard.
var errArchiveMismatch = errors.New("until the nodes start on the right volumes and archive, or the operator runs korvel recover")

// errOldDisk is the errArchiveMismatch that proves a node's volume to be old.
var errOldDisk = fmt.Errorf("%w", errArchiveMismatch)

func (r *replica) openChain() archive.Chain { return r.host.config.OpenChain(r.id) }

func getCommittedEntry(head archive.Chunk) EntryID {
	return EntryID{head.GetCommittedTerm(), head.GetCommittedIndex()}
}

func getArchivedEpochs(head archive.Chunk) verificationEpochs {
	epochs := verificationEpochs{}
	for id, epoch := range head.GetEpochs() {
		epochs[ReplicaID(id)] = epoch
	}
	return epochs
}

// needsArchive reports whether the intact voters are no quorum. Half of them would not suffice: the quorum of the
// preceding membership, which may have committed the last entries, need not include any of those.
func (p peerPoll) needsArchive() bool {
	return slices.ContainsFunc(p.voterSets, func(voters []ReplicaID) bool {
		return 2*countMembers(voters, p.intact) <= len(voters)
	})
}

// compareWithArchive returns an errArchiveMismatch if the logs or the archive have been rolled back. bestTail must be
// from after the read of head, and archivedTerm from before it.
func compareWithArchive(head archive.Chunk, bestTail EntryID, archivedTerm uint64) error {
	if committed := getCommittedEntry(head); committed.Compare(bestTail) > 0 {
		return fmt.Errorf("fenced (its data is older than the archive, which has entry %d of term %d) %w",
			committed.Index, committed.Term, errOldDisk)
	} else if head.GetTerm() < archivedTerm {
		return fmt.Errorf("fenced (the archive is older than its data, and lacks term %d) %w", archivedTerm, errArchiveMismatch)
	}
	return nil
}

// compareDisks is compareWithArchive, and also checks the chain's owner and the commit marks.
func (r *replica) compareDisks(head archive.Chunk, poll peerPoll, archivedTerm uint64) error {
	if r.isSupersededBy(head, poll.membership) {
		return fmt.Errorf("fenced (%s) %w", r.openChain().ExplainOwner(head, poll.membership.CountRecoveries()), errOldDisk)
	} else if err := compareWithArchive(head, poll.bestTail, archivedTerm); err != nil {
		return err
	} else if mark := poll.commitMark; mark.Compare(poll.bestTail) > 0 {
		return fmt.Errorf("fenced (its data is older than a commit mark, which names entry %d of term %d) %w", mark.Index, mark.Term, errOldDisk)
	}
	return nil
}

// isSupersededBy is false for an empty replica, which belongs to no recovery yet.
func (r *replica) isSupersededBy(head archive.Chunk, membership Membership) bool {
	return membership.Version != 0 && r.openChain().HasOtherOwner(head, membership.CountRecoveries())
}

// appendStartChunk ends a verification that needs the archive. It raises poll to the chunk's term and epochs.
func (r *replica) appendStartChunk(ctx context.Context, head archive.Chunk, poll *peerPoll) error {
	epochs := map[uint64]uint64{}
	for id, epoch := range poll.epochs {
		epochs[uint64(id)] = epoch
	}
	next := head.NewStartChunk(max(poll.maxTerm, poll.archivedTerm), epochs)
	next.RecoveryCount = poll.membership.CountRecoveries()
	start, err := r.openChain().AppendChunk(ctx, next)
	if err == nil {
		poll.maxTerm, poll.archivedTerm, poll.epochs = start.Term, start.Term, getArchivedEpochs(start)
	}
	return err
}

func (r *replica) contradictsArchive() bool {
	return r.record.Trust == TrustUnverified && errors.Is(r.archiveFailure, errArchiveMismatch)
}

// acceptArchiveHead stores the epochs of head, and a term that it proves. A later term deposes a leader.
func (r *replica) acceptArchiveHead(head archive.Chunk, term uint64) {
	if r.isStopped || r.isRestoring || r.isSupersededBy(head, r.membership) {
		return
	}
	r.learnEpochs(getArchivedEpochs(head), term)
	r.stepDownIfDeposed()
}

func (r *replica) stepDownIfDeposed() {
	if l := r.leadership.Load(); l != nil && r.record.ArchivedTerm > l.term {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(r.record.ArchivedTerm)})
	}
}

// checkArchiveIfDue makes a follower read each new term from the archive. A node with wrong credentials or a directory
// that is not shared is then reported before it leads or reboots.
func (r *replica) checkArchiveIfDue() {
	r.stepDownIfDeposed()
	isDue := r.record.ArchivedTerm > r.checkedArchivedTerm
	if r.archiveFailure != nil {
		isDue = r.host.loop.tickCount%archiveRefreshTicks == 0
	}
	if isDue && !r.isCheckingArchive {
		r.isCheckingArchive = true
		r.readArchiveHead(func(*archive.Chunk) { r.isCheckingArchive = false })
	}
}

// readArchiveHead calls done on the event loop. It passes nil if the read fails, or lacks a term that the replica knows.
func (r *replica) readArchiveHead(done func(head *archive.Chunk)) {
	h, archivedTerm, membership := r.host, r.record.ArchivedTerm, r.membership
	h.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(h.ctx, pollTimeout)
		defer cancel()
		head, err := r.openChain().ReadHead(ctx)
		if err == nil && head.GetTerm() < archivedTerm && !r.isSupersededBy(head, membership) {
			err = fmt.Errorf("the archive lacks term %d, which a leader has written; all data nodes need the same archive", archivedTerm)
		}
		h.events.push(func() {
			if r.leadership.Load() == nil {
				r.hasSharedArchive.Store(err == nil && archivedTerm != 0 && head.GetTerm() == archivedTerm && !r.isSupersededBy(head, membership))
			}
			if r.archiveFailure = err; err != nil {
				done(nil)
				return
			}
			r.checkedArchivedTerm = archivedTerm
			r.acceptArchiveHead(head, head.GetStartTerm()) // A later term may be one that no other voter can read.
			done(&head)
		})
	})
}
