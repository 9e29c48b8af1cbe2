package ledger

import (
	"slices"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// A former copy is the directory that remains when a node moves by a copy of its volumes. It has the replica IDs of its
// successor. So after each opening of a store, the leader raises the position, and records in the other copies that the
// store has reached it. See journal/bugs/ledger-of-a-copied-machine-counts.md.

// getVoterPosition returns the position that, according to head, the copy of replicaID has reached.
func getVoterPosition(head *ledgerpb.Head, replicaID uint64) uint64 {
	if index := slices.Index(head.GetVoterReplicaIds(), replicaID); index >= 0 && index < len(head.VoterPositions) {
		return head.VoterPositions[index]
	}
	return 0
}

// excludeFormerCopies is for a fenced shard. The heads of any other may have been read at different positions.
func (c Copies) excludeFormerCopies() Copies {
	all := c.copies
	c.copies = slices.DeleteFunc(slices.Clone(all), func(found ledgerCopy) bool {
		return found.head.NodeId != 0 && slices.ContainsFunc(all, func(other ledgerCopy) bool {
			position := getVoterPosition(other.head, found.head.ReplicaId)
			return position > found.head.Position && isSameIncarnation(position, found.head.Position)
		})
	})
	return c
}

// trackOpening follows the change of s.head from previous by a request with the Head sent. Both may be nil.
// The caller holds the mutex.
func (s *sender) trackOpening(previous, sent *ledgerpb.Head) {
	if s.head.OpeningId != s.openingID {
		s.openingID = s.head.OpeningId
		s.openingPosition = max(s.startPosition, previous.GetPosition(), sent.GetPosition(), s.head.Position)
	} else if previous.GetPosition() <= s.openingPosition && s.head.Position > s.openingPosition {
		for _, other := range s.senders {
			sendSignal(other.wake)
		}
	}
}

// hasStoreOpenedAt reports whether a former copy may have position too.
func (r *replicator) hasStoreOpenedAt(position uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.members.Voters, func(voter shard.Member) bool {
		return r.senders[voter].openingPosition >= position
	})
}

// excludesFormerCopies reports whether head records each other voter that has passed its openingPosition.
func (r *replicator) excludesFormerCopies(head *ledgerpb.Head) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !slices.ContainsFunc(r.members.Voters, func(voter shard.Member) bool {
		s := r.senders[voter]
		return voter.ReplicaID != head.ReplicaId && s.head.GetPosition() > s.openingPosition &&
			getVoterPosition(head, voter.ReplicaID) <= s.openingPosition
	})
}

// findCopyPosition returns the highest position that voter has confirmed, to this leader or to an earlier one.
func (r *replicator) findCopyPosition(voter shard.Member) (position uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for member, s := range r.senders {
		position = max(position, getVoterPosition(s.head, voter.ReplicaID))
		if member == voter {
			position = max(position, s.head.GetPosition())
		}
	}
	return position
}

// isOpeningRecorded reports whether the copy of every other voter excludes the node's former directories.
// It requires the mutex.
func (s *sender) isOpeningRecorded() bool {
	return !slices.ContainsFunc(s.members.Voters, func(voter shard.Member) bool {
		return voter.ReplicaID != s.replicaID && getVoterPosition(s.senders[voter].head, s.replicaID) <= s.openingPosition
	})
}

// getRecordedOpeningID returns zero unless isOpeningRecorded.
func (s *sender) getRecordedOpeningID() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOpeningRecorded() {
		return 0
	}
	return s.openingID
}

// wakeRecordedSenders wakes each sender that has yet to report a recorded opening. It requires the mutex.
func (r *replicator) wakeRecordedSenders() {
	for _, s := range r.senders {
		if s.reportedOpeningID != s.openingID && s.isOpeningRecorded() {
			sendSignal(s.wake)
		}
	}
}

// isOpeningRecorded reports whether a leader of the shard id has reported the present opening as recorded.
func (s *Store) isOpeningRecorded(id shard.ID) bool {
	openingID, _ := s.recordedOpenings.Load(id)
	return openingID == s.openingID.Load()
}
