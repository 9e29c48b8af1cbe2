package rafthost

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// Copies of one data directory have the same replica IDs, and each may match its own machine's high-water mark. So
// each verification has an epoch, which every voter stores first. A Raft message carries its sender's epochs,
// so that no term reaches a replica without them. A copy with a lower epoch is unverified again (I8).
// See journal/bugs/copied-machine-votes-again.md.

// epochRandomBits tell apart two copies that verify at the same time. A counter is above them.
const epochRandomBits = 24

// forwardedQueryTimeout lets a node answer within the caller's pollTimeout while a target is silent.
const forwardedQueryTimeout = pollTimeout / 3

// verificationArchiveTimeout bounds one attempt's use of the archive, which includes two polls.
const verificationArchiveTimeout = 5 * pollTimeout

// verificationEpochs holds the latest epoch of each replica that has one. It is immutable.
type verificationEpochs map[ReplicaID]uint64

// mergeEpochs returns the higher epoch of each replica.
func mergeEpochs(first, second verificationEpochs) verificationEpochs {
	merged := verificationEpochs{}
	maps.Copy(merged, first)
	for id, epoch := range second {
		merged[id] = max(merged[id], epoch)
	}
	return merged
}

// selectMembers omits the replicas that membership lacks.
func (e verificationEpochs) selectMembers(membership Membership) verificationEpochs {
	selected := maps.Clone(e)
	maps.DeleteFunc(selected, func(id ReplicaID, _ uint64) bool { return !membership.HasMember(id) })
	return selected
}

// pollForVerification sets hasNewEpoch if every voter has stored a new epoch of ownID, and the archive too if that is
// needed. It sends that epoch only after all have answered, so that a copy which cannot be verified does not stop the
// one that serves. If no voter is intact, it also requires that nodeVerdict is nil.
func (r *replica) pollForVerification(ownID ReplicaID, nodes []shard.NodeID, nodeVerdict error) (peerPoll, error) {
	h := r.host
	ctx, cancel := context.WithTimeout(h.ctx, verificationArchiveTimeout)
	defer cancel()
	poll := h.pollPeers(r.id, nodes, nil)
	usesArchive, archivedTerm := poll.needsArchive(), poll.archivedTerm
	var head archive.Chunk
	var err error
	if len(poll.absent) == 0 && usesArchive {
		if head, err = r.openChain().ReadHead(ctx); err != nil {
			return poll, err
		}
		poll = h.pollPeers(r.id, nodes, nil)
		if err = r.compareDisks(head, poll, archivedTerm); err == nil && len(poll.intact) == 0 {
			err = nodeVerdict
		}
	}
	if len(poll.absent) > 0 {
		return poll, nil
	} else if err != nil {
		return poll, err
	}
	counter := max(poll.epochs[ownID], head.GetEpochs()[uint64(ownID)]) >> epochRandomBits
	epoch := (counter+1)<<epochRandomBits | rand.Uint64N(1<<epochRandomBits)
	poll = h.pollPeers(r.id, nodes, mustMarshalJSON(verificationEpochs{ownID: epoch}))
	if len(poll.absent) > 0 || poll.epochs[ownID] != epoch || poll.needsArchive() && !usesArchive {
		return poll, nil
	}
	if poll.needsArchive() {
		if err = r.compareDisks(head, poll, archivedTerm); err == nil {
			err = r.appendStartChunk(ctx, head, &poll)
		}
	}
	poll.hasNewEpoch = err == nil
	return poll, err
}

func (r *replica) storeEpochs(epochs verificationEpochs) {
	if len(epochs) > 0 {
		r.record.Epochs = mergeEpochs(r.record.Epochs, epochs)
		r.saveRecord()
	}
}

// learnEpochs stores what another replica or the archive knows.
func (r *replica) learnEpochs(epochs verificationEpochs, archivedTerm uint64) {
	r.checkEpoch(epochs[r.record.ID])
	if merged := mergeEpochs(r.record.Epochs, epochs); !maps.Equal(merged, r.record.Epochs) || archivedTerm > r.record.ArchivedTerm {
		r.record.Epochs, r.record.ArchivedTerm = merged, max(r.record.ArchivedTerm, archivedTerm)
		r.saveRecord()
	}
}

// appendEpochs appends the varints that accompany a Raft message to recipient: ArchivedTerm, and then the ID and the
// epoch of each member that has one.
func (r *replica) appendEpochs(buffer []byte, recipient ReplicaID) []byte {
	buffer = binary.AppendUvarint(buffer, r.record.ArchivedTerm)
	for id, epoch := range r.record.Epochs {
		if id == recipient || id == r.record.ID || r.membership.HasMember(id) {
			buffer = appendVarints(buffer, uint64(id), epoch)
		}
	}
	return buffer
}

// acceptEpochs takes the result of appendEpochs on sender. It returns false if that is a superseded copy.
func (r *replica) acceptEpochs(encoded []byte, sender ReplicaID) bool {
	d := messageDecoder{input: encoded}
	archivedTerm, senderEpoch := d.readVarint(), uint64(0)
	if archivedTerm > r.record.ArchivedTerm {
		r.learnEpochs(nil, archivedTerm)
	}
	for len(d.input) > 0 {
		id, epoch := ReplicaID(d.readVarint()), d.readVarint()
		if epoch > r.record.Epochs[id] {
			r.learnEpochs(verificationEpochs{id: epoch}, 0)
		}
		if id == sender {
			senderEpoch = epoch
		}
	}
	return senderEpoch == r.record.Epochs[sender]
}

// checkEpoch takes the epoch that another member has stored for this replica.
func (r *replica) checkEpoch(epoch uint64) {
	if r.record.Trust != TrustVerified || epoch <= r.record.Epochs[r.record.ID] {
		return
	}
	r.distrustDisk("another copy of this replica has been verified later")
}

func (r *replica) distrustDisk(cause string) {
	r.logger.Warn(cause + "; verifying the disk again")
	r.stopRaft()
	r.record.Trust, r.ignoredTickCount, r.archiveFailure = TrustUnverified, 0, nil
	r.saveRecord()
}

// queryEpochIfDue makes a leader ask the silent voters for its epoch. Former copies of a majority have none of each
// other's later epochs, and receive no Raft message from the remaining voters.
// See journal/bugs/machines-copied-together-form-a-quorum.md.
func (r *replica) queryEpochIfDue() {
	h, l := r.host, r.leadership.Load()
	if r.isQueryingEpoch || l == nil || h.loop.tickCount%membershipCheckTicks != 0 {
		return
	}
	voters := excludeReplica(r.membership.Voters, r.record.ID)
	voters = slices.DeleteFunc(voters, func(voter ReplicaID) bool { return l.getFollower(voter).isActive() })
	if len(voters) == 0 {
		return
	}
	r.isQueryingEpoch = true
	h.goroutines.Go(func() {
		request := peer.Message{Method: methodQueryEpoch, Tag: uint64(r.id)}
		statuses := collectStatuses(h.ctx, h.config.Transport, peer.LaneAnyMachine, request, ListNodes(voters), pollTimeout)
		h.events.push(func() {
			r.isQueryingEpoch = false
			for _, status := range statuses {
				r.acceptEpochAnswer(status)
			}
		})
	})
}

func (r *replica) acceptEpochAnswer(status ReplicaStatus) {
	if !r.isStopped && !r.isRestoring {
		r.learnEpochs(status.Epochs, status.ArchivedTerm)
		r.checkSuccessors(status.Membership)
	}
}

// checkSuccessors stops a replica whose members have all been replaced, because their successors may lack its epoch.
// Any other removed replica keeps running, since a remaining member may need its vote to learn of the removal.
func (r *replica) checkSuccessors(committed Membership) {
	if r.record.Trust == TrustVerified && r.membership.Version != 0 && r.isExcludedBy(committed) &&
		!slices.ContainsFunc(r.membership.listMembers(), committed.HasMember) {
		r.distrustDisk("all members that this replica knows have been replaced")
	}
}

// handleQueryEpoch is handleInspect, except that a node without the replica answers with the membership and epochs of
// the present voters. A former copy knows neither the shard's present nodes nor their addresses.
func (h *Host) handleQueryEpoch(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	id := shard.ID(message.Tag)
	if h.getReplicas()[id] != nil {
		h.handleInspect(from, peer.Message{Tag: message.Tag}, reply)
		return
	}
	h.events.push(func() {
		targets := h.loop.targets[id]
		h.goroutines.Go(func() {
			statuses := InspectReplicas(h.ctx, h.config.Transport, id, targets, forwardedQueryTimeout)
			merged := ReplicaStatus{Membership: FindNewestMembership(statuses)} // The caller ignores it without an ID.
			for _, status := range statuses {
				if slices.Contains(merged.Membership.Voters, status.ID) {
					merged.ID, merged.Epochs = status.ID, mergeEpochs(merged.Epochs, status.Epochs)
				}
			}
			reply(mustMarshalJSON(merged), nil)
		})
	})
}

// syncLearnerEpochs reports whether learner has stored the leader's epochs of the voters, and otherwise sends them.
// A verification does not wait for a learner until the proposal of its promotion.
func (r *replica) syncLearnerEpochs(f *follower, learner ReplicaID) bool {
	h, epochs := r.host, r.record.Epochs.selectMembers(Membership{Voters: r.membership.Voters})
	isStored := maps.Equal(mergeEpochs(f.storedEpochs, epochs), f.storedEpochs)
	if isStored || f.isStoringEpochs {
		return isStored
	}
	f.isStoringEpochs = true
	h.goroutines.Go(func() {
		nodes := []shard.NodeID{learner.NodeID()}
		statuses := inspectWithEpochs(h.ctx, h.config.Transport, peer.LaneControl, r.id, nodes, pollTimeout, mustMarshalJSON(epochs))
		h.events.push(func() {
			f.isStoringEpochs = false
			if len(statuses) > 0 && statuses[0].ID == learner {
				f.storedEpochs = statuses[0].Epochs
			}
		})
	})
	return false
}
