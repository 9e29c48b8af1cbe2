package model

import (
	"math/bits"
	"slices"
)

// step names a transition, the machine that takes it, and the other participants.
type step struct {
	name    string
	machine int
	peers   []int
}

// transitions enumerates the successors of a state. A step is atomic. Any machine that it does not name, and the
// archive, may be unreachable during it, so the search includes all partitions, pauses and archive outages.
type transitions struct {
	scenario
	removed       rule
	isArchiveDown bool
	visit         func(next state, taken step, violated invariant)
}

// peerSets holds, for each machine, the non-empty sets of machines with other and distinct replicas.
var peerSets = func() (sets [len(machineNames)][][]int) {
	for i := range sets {
		for mask := 1; mask < 1<<len(sets); mask++ {
			var peers []int
			for j := range sets {
				if mask>>j&1 == 1 {
					peers = append(peers, j)
				}
			}
			if bits.OnesCount8(getReplicas(i)|getReplicas(peers...)) == len(peers)+1 {
				sets[i] = append(sets[i], peers)
			}
		}
	}
	return sets
}()

func (t *transitions) hasRule(r rule) bool { return t.removed != r }

func (t *transitions) visitSuccessors(s *state) {
	for i, m := range s.machines {
		if m.mode == absent {
			continue
		}
		t.injectFaults(s, i)
		if m.isLeader && s.remaining.entries > 0 {
			t.proposeEntries(s, i)
		}
		if m.isLeader && !t.isArchiveDown {
			t.uploadChunks(s, i)
		}
		for _, peers := range peerSets[i] {
			switch {
			case slices.ContainsFunc(peers, func(j int) bool { return s.machines[j].mode == absent }):
				continue
			case m.mode == running:
				t.runRaft(*s, i, peers)
			case m.mode == stale:
				t.replaceReplica(*s, i, peers)
			default:
				t.startReplica(s, i, peers)
			}
			if len(peers) == 1 && s.remaining.recoveries > 0 && s.remaining.entries > 0 {
				t.recoverShard(*s, i, peers)
			}
		}
	}
	for id := range s.head + 1 {
		if s.remaining.archiveRollbacks > 0 && s.containsEntry(s.head, id) {
			next := *s
			next.head, next.archivedTerm, next.archivedEpochs = id, 0, epochs{}
			next.remaining.archiveRollbacks--
			t.visit(next, step{"roll-back-archive", 0, nil}, 0)
		}
	}
}

func (t *transitions) injectFaults(s *state, i int) {
	m := s.machines[i]
	stopMachine := func(name string, remaining bounds, index int, disk machine, newMode mode) {
		next := *s
		disk.mode, disk.isLeader = newMode, false
		next.machines[index], next.remaining = disk, remaining
		t.visit(next, step{name, i, nil}, 0)
	}
	if remaining := s.remaining; m.mode == running && remaining.stops > 0 {
		remaining.stops--
		stopMachine("crash", remaining, i, m, marked)
		stopMachine("reboot", remaining, i, m, unmarked)
	}
	if remaining := s.remaining; remaining.rollbacks > 0 {
		remaining.rollbacks--
		stopMachine("empty-disk", remaining, i, machine{formerTips: m.formerTips}, stale)
		for id := range s.lastEntry + 1 {
			// An old disk has any log that the machine has held, with the lowest possible term, floor and epochs.
			old := machine{tip: id, term: s.entries[id].term, formerTips: m.formerTips, applied: s.entries[id].priorChange}
			if m.formerTips>>id&1 == 1 {
				stopMachine("roll-back-and-reboot", remaining, i, old, unmarked)
				if !t.hasRule(markComparison) { // With the rule, this equals empty-disk.
					stopMachine("roll-back", remaining, i, old, marked)
				}
			}
		}
	}
	isCopyable := m.mode != stale && (m.mode != running || t.copiesRunningNodes)
	if remaining := s.remaining; remaining.copies > 0 && i < 2 && s.machines[i+replicaCount].mode == absent && isCopyable {
		remaining.copies--
		stopMachine("copy", remaining, i+replicaCount, m, unmarked)
	}
}

// proposeEntries changes the voters one at a time, after an entry of the leader's term has been committed.
func (t *transitions) proposeEntries(s *state, i int) {
	m := s.machines[i]
	last, appended := s.entries[m.tip], *s
	appended.appendEntry(&appended.machines[i], last.nonce)
	t.visit(appended, step{"append", i, nil}, 0)
	if s.remaining.changes == 0 || last.change != m.applied || last.nonce != 0 && s.confirmed>>last.nonce&1 == 0 {
		return
	}
	for replica := range replicaCount {
		isVoter := last.voters>>replica&1 == 1
		isRemovable := isVoter && replica != i%replicaCount && (bits.OnesCount8(last.voters) > 3 || t.shrinksToTwo)
		if !isRemovable && (isVoter || replica != learner || t.initialVoters>>learner&1 == 1) {
			continue
		}
		next := appended
		change := &next.entries[next.lastEntry]
		change.priorChange, change.change, change.voters = change.change, next.lastEntry, change.voters^1<<replica
		next.remaining.changes--
		t.visit(next, step{"change", i, []int{replica}}, 0)
	}
}

func (t *transitions) canExchange(s *state, i, j int) bool {
	a, b := &s.machines[i], &s.machines[j]
	hasOldEpoch := s.isSuperseded(i, b.epochs) || s.isSuperseded(j, a.epochs)
	return a.mode == running && b.mode == running && (!hasOldEpoch || !t.hasRule(peerEpochs))
}

// runRaft has machine i replicate its log to peers, or win their votes.
func (t *transitions) runRaft(s state, i int, peers []int) {
	m := &s.machines[i]
	voters, replicas := s.entries[m.applied].voters, getReplicas(i)|getReplicas(peers...)
	if replicas&^voters != 0 || 2*len(peers) > bits.OnesCount8(voters) { // Several steps reach more than a quorum.
		return
	}
	term, best := m.term, s.selectLatest(m.tip, m.floor)
	for _, j := range peers {
		peer := &s.machines[j]
		if !t.canExchange(&s, i, j) {
			return
		} else if t.hasRule(epochsWithTerm) {
			m.epochs = mergeEpochs(m.epochs, peer.epochs)
		}
		term, best = max(term, peer.term), s.selectLatest(best, peer.tip, peer.floor)
	}
	isReplicating := m.isLeader && term == m.term
	if !isReplicating {
		term++
	}
	for _, j := range peers {
		peer := &s.machines[j]
		if peer.term, peer.isLeader = term, false; t.hasRule(epochsWithTerm) {
			if s.isSuperseded(j, m.epochs) && t.hasRule(peerEpochs) {
				return
			}
			peer.epochs = m.epochs
		}
		if isReplicating {
			peer.applied = s.selectLatest(peer.applied, m.applied)
			s.setTip(peer, m.tip)
		}
	}
	switch hasQuorum := isQuorum(replicas, voters); {
	case isReplicating && hasQuorum: // The leader commits its log and answers.
		s.confirmed, m.applied = s.confirmed|s.entries[m.tip].log, s.entries[m.tip].change
		if !t.hasRule(acknowledgeAfterPut) {
			s.acknowledged = s.confirmed
		}
		t.visit(s, step{"commit", i, peers}, s.checkAnswer(m.tip, t.hasRule(receiptNonce)))
	case isReplicating:
		t.visit(s, step{"replicate", i, peers}, 0)
	case hasQuorum && s.remaining.entries > 0 && best == m.tip:
		m.term, m.isLeader = term, true
		s.appendEntry(m, s.lastEntry+1)
		t.visit(s, step{"elect", i, peers}, 0)
	}
}

// uploadChunks also covers a deposed leader, which may still upload and acknowledge what it has committed.
func (t *transitions) uploadChunks(s *state, i int) {
	// A leader can compare only terms and ledger entries with the head, so any later term of a former quorum would pass.
	isFormer := s.isRecovered && !s.machines[i].isRecovered
	if isFormer && t.hasRule(chainOwner) {
		return
	}
	if s.machines[i].term < s.archivedTerm && t.hasRule(startChunkDeposes) {
		next := *s
		m := &next.machines[i]
		if m.isLeader, m.term = false, s.archivedTerm; isFormer {
			t.visit(next, step{"read-start-chunk", i, nil}, 0)
			return
		} else if s.isSuperseded(i, s.archivedEpochs) {
			m.mode = unmarked
		} else {
			m.epochs = mergeEpochs(m.epochs, s.archivedEpochs)
		}
		t.visit(next, step{"read-start-chunk", i, nil}, 0)
		return
	}
	for id := range s.lastEntry + 1 {
		isNew := s.containsEntry(s.machines[i].tip, id) && s.confirmed>>id&1 == 1 && id != s.head
		isCurrent := s.entries[id].term == s.machines[i].term // Raft commits only through an entry of the leader's term.
		if isNew && isCurrent && (s.containsEntry(id, s.head) || isFormer || !t.hasRule(conditionalPut)) {
			next := *s
			next.head, next.acknowledged = id, s.acknowledged|s.entries[id].log
			t.visit(next, step{"archive", i, nil}, 0)
		}
	}
}

// replaceReplica stands for the membership changes and the snapshot by which a leader and a follower rebuild machine i.
func (t *transitions) replaceReplica(s state, i int, peers []int) {
	if len(peers) != 2 || t.bounds.changes > 0 {
		return
	}
	m, leader, follower := &s.machines[i], &s.machines[peers[0]], &s.machines[peers[1]]
	if follower.isLeader {
		leader, follower = follower, leader
	}
	if leader.isLeader && t.canExchange(&s, peers[0], peers[1]) && follower.term == leader.term && follower.tip == leader.tip {
		m.isRecovered = leader.isRecovered
		m.mode, m.term, m.epochs = running, leader.term, raiseEpoch(mergeEpochs(leader.epochs, follower.epochs), i)
		leader.epochs[i%replicaCount], follower.epochs[i%replicaCount] = m.epochs[i%replicaCount], m.epochs[i%replicaCount]
		s.setTip(m, leader.tip)
		t.visit(s, step{"replace", i, peers}, 0)
	}
}

// recoverShard is an operator's recovery on two machines. The third may still be running.
func (t *transitions) recoverShard(s state, i int, peers []int) {
	m, peer := &s.machines[i], &s.machines[peers[0]]
	if !s.containsEntry(m.tip, s.head) && t.hasRule(recoverFromHead) {
		s.setTip(m, s.head)
	}
	known := raiseEpoch(raiseEpoch(raiseEpoch(mergeEpochs(mergeEpochs(m.epochs, peer.epochs), s.archivedEpochs), 0), 1), 2)
	m.mode, m.isLeader, m.epochs, m.term = running, true, known, t.createStartChunk(&s, known, m.term)
	s.appendEntry(m, s.lastEntry+1)
	*peer = machine{mode: running, tip: m.tip, term: m.term, formerTips: peer.formerTips | 1<<m.tip, epochs: known}
	s.head, s.remaining.recoveries = m.tip, s.remaining.recoveries-1
	s.isRecovered, m.isRecovered, peer.isRecovered = true, true, true
	t.visit(s, step{"recover", i, peers}, 0)
}
