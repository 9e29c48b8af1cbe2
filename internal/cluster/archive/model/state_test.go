package model

import (
	"math/bits"
	"slices"
)

type mode uint8

const (
	absent   mode = iota // no copy has been made
	running              // verified, and takes part in Raft
	marked               // restarted; the runtime mark matches the disk
	unmarked             // rebooted; the disk may be old
	stale                // the disk is empty, or behind the runtime mark
)

const (
	replicaCount  = 4
	termsPerStart = 16
	// learner is the replica that a membership change can add.
	learner = 3
)

// machineNames lists the replicas, and then the copies of the first two. Machine i holds replica i%replicaCount.
var machineNames = [...]string{"A", "B", "C", "D", "A'", "B'"}

type epochs [replicaCount]uint8

// machine refers to entries by ID. applied is the last membership change that it knows to be committed, and formerTips
// is a bit set.
type machine struct {
	mode                                  mode
	isLeader, isRecovered                 bool
	tip, floor, term, formerTips, applied uint8
	epochs                                epochs
}

// entry is a node of the tree of all logs, whose root is entry 0. log is the bit set of the entry and its ancestors.
// nonce stands for the random number of its leadership, and is the ID of that leadership's first entry. change and
// priorChange are the last two membership changes in log, and voters is the bit set of replicas after them.
type entry struct{ log, term, index, nonce, change, priorChange, voters uint8 }

type state struct {
	machines                [len(machineNames)]machine
	entries                 [7]entry
	lastEntry               uint8
	head, archivedTerm      uint8 // the archive's last entry, and the term of its last start chunk
	archivedEpochs          epochs
	isRecovered             bool  // the chain belongs to the machines with that field
	confirmed, acknowledged uint8 // bit sets of entry IDs
	remaining               bounds
}

func (s *state) containsEntry(tip, id uint8) bool { return s.entries[tip].log>>id&1 == 1 }

// getRank orders log tails as a Raft election does.
func (s *state) getRank(id uint8) int { return int(s.entries[id].term)<<8 | int(s.entries[id].index) }

func (s *state) selectLatest(ids ...uint8) uint8 {
	return slices.MaxFunc(ids, func(a, b uint8) int { return s.getRank(a) - s.getRank(b) })
}

func (s *state) appendEntry(m *machine, nonce uint8) {
	s.lastEntry, s.remaining.entries = s.lastEntry+1, s.remaining.entries-1
	next := s.entries[m.tip]
	next.log, next.term, next.index, next.nonce = next.log|1<<s.lastEntry, m.term, next.index+1, nonce
	s.entries[s.lastEntry] = next
	s.setTip(m, s.lastEntry)
}

// setTip follows Raft's rule that a log with two membership changes knows that the first is committed.
func (s *state) setTip(m *machine, tip uint8) {
	m.tip, m.floor, m.formerTips = tip, 0, m.formerTips|1<<tip
	m.applied = s.selectLatest(m.applied, s.entries[tip].priorChange)
}

func mergeEpochs(a, b epochs) epochs {
	for replica := range a {
		a[replica] = max(a[replica], b[replica])
	}
	return a
}

// raiseEpoch uses the low bit to distinguish the two machines of a replica.
func raiseEpoch(known epochs, i int) epochs {
	known[i%replicaCount] = (known[i%replicaCount]/2+1)*2 + uint8(i/replicaCount)
	return known
}

func (s *state) isSuperseded(i int, by epochs) bool {
	return s.machines[i].epochs[i%replicaCount] < by[i%replicaCount]
}

// getReplicas returns the bit set of the replicas of machines.
func getReplicas(machines ...int) (replicas uint8) {
	for _, i := range machines {
		replicas |= 1 << (i % replicaCount)
	}
	return replicas
}

func isQuorum(replicas, voters uint8) bool {
	return 2*bits.OnesCount8(replicas&voters) > bits.OnesCount8(voters)
}

// checkAnswer returns the invariants that an answer from the log tip violates. Any confirmed entry may be a receipt.
func (s *state) checkAnswer(tip uint8, comparesNonce bool) (violated invariant) {
	if s.acknowledged&^s.entries[tip].log != 0 {
		violated |= keepsAcknowledged
	}
	for id, receipt := range s.entries {
		if receipt.term == s.entries[tip].term && receipt.nonce != s.entries[tip].nonce {
			violated |= hasOneLeader
		}
		for ownID := uint8(0); (s.confirmed&^s.entries[tip].log)>>id&1 == 1 && ownID <= tip; ownID++ {
			violated |= keepsConfirmed
			own := s.entries[ownID]
			isMatch := own.index == receipt.index && own.term == receipt.term && (!comparesNonce || own.nonce == receipt.nonce)
			if isMatch && s.containsEntry(tip, ownID) {
				violated |= revealsLoss
			}
		}
	}
	return violated
}
