package rafthost

import (
	"encoding/binary"
	"slices"
	"testing"
)

const testReplicaID ReplicaID = 7

// replayEntries replays the records of entries, given as pairs of term and index.
func replayEntries(t *testing.T, pairs []byte) *loggedState {
	state := &loggedState{record: replicaRecord{ID: testReplicaID, Trust: TrustVerified}}
	for index := 0; index+1 < len(pairs); index += 2 {
		record := make([]byte, entryPrefixBytes)
		record[0], record[recordPrefixBytes], record[recordPrefixBytes+8] = recordEntry, max(pairs[index], 1), max(pairs[index+1], 1)
		if err := (logReplay{0: state}).visitRecord(uint64(index), record); err != nil {
			t.Fatal(err)
		}
	}
	return state
}

func TestLogIsAlignedWithAppliedState(t *testing.T) {
	for name, test := range map[string]struct {
		pairs         []byte
		applied, tail EntryID
		trust         Trust
	}{
		"conflicting suffix":         {[]byte{1, 5, 1, 6, 1, 7, 2, 6}, EntryID{1, 5}, EntryID{2, 6}, TrustVerified},
		"interrupted relocation":     {[]byte{1, 5, 1, 6, 1, 7, 1, 5}, EntryID{1, 4}, EntryID{1, 7}, TrustVerified},
		"relocation then truncation": {[]byte{1, 7, 1, 5, 1, 6, 1, 7}, EntryID{1, 4}, EntryID{1, 7}, TrustVerified},
		"snapshot beyond the log":    {[]byte{1, 5, 1, 6}, EntryID{2, 9}, EntryID{2, 9}, TrustVerified},
		"snapshot over a conflict":   {[]byte{1, 5, 1, 6, 1, 7}, EntryID{2, 6}, EntryID{2, 6}, TrustVerified},
		"fully truncated log":        {nil, EntryID{2, 6}, EntryID{2, 6}, TrustVerified},
		"state older than the log":   {[]byte{1, 5, 1, 6}, EntryID{1, 3}, EntryID{1, 3}, TrustStale},
	} {
		state := replayEntries(t, test.pairs)
		state.alignWith(appliedState{ReplicaID: testReplicaID, Applied: test.applied})
		if state.log.getTail() != test.tail || state.record.Trust != test.trust {
			t.Errorf("%s: tail %v and trust %v, expected %v and %v", name, state.log.getTail(), state.record.Trust, test.tail, test.trust)
		}
	}
}

// Whatever the records are, recovery yields a state that Raft accepts.
func FuzzLogReplay(f *testing.F) {
	f.Add([]byte{1, 5, 1, 6, 2, 6}, append([]byte{recordReset, 0, 0, 0, 0}, `{"term":1,"index":5}`...), byte(1), byte(5))
	f.Add([]byte{1, 5}, binary.LittleEndian.AppendUint64([]byte{recordEntry}, 0), byte(1), byte(4))
	f.Fuzz(func(t *testing.T, pairs, record []byte, term, index byte) {
		state, applied := replayEntries(t, pairs), EntryID{uint64(max(term, 1)), uint64(max(index, 1))}
		if (logReplay{0: state}).visitRecord(0, record) != nil {
			return
		}
		state.alignWith(appliedState{ReplicaID: testReplicaID, Applied: applied})
		tail := state.log.getTail()
		if !state.log.hasEntry(applied) || state.commitIndex < applied.Index || state.commitIndex > tail.Index || state.record.Term < tail.Term {
			t.Errorf("state %+v is inconsistent with applied entry %v", state, applied)
		}
	})
}

func TestPollRequiresEveryVoterOfPendingMemberships(t *testing.T) {
	old, current := Membership{Version: 1, Voters: []ReplicaID{1, 2, 9}}, Membership{Version: 4, Voters: []ReplicaID{1, 2, 3}}
	poll := summarizePoll([]ReplicaStatus{
		{ID: 1, Trust: TrustUnverified, Membership: old, Term: 2, Tail: EntryID{2, 50}},
		{ID: 2, Trust: TrustVerified, Membership: current, Term: 4, Tail: EntryID{3, 40}, PendingMemberships: []Membership{{Version: 5, Voters: []ReplicaID{1, 2, 3, 4}}}},
		{ID: 3, Trust: TrustStale, Membership: current},
	})
	if !slices.Equal(poll.absent, []ReplicaID{3, 4}) || poll.maxTerm != 4 || poll.bestTail != (EntryID{3, 40}) {
		t.Errorf("poll is %+v, expected replicas 3 and 4 absent, term 4 and tail {3 40}", poll)
	}
}
