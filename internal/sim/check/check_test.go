package check

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	stolenDevice, siblingDevice, memberDevice = 0, 1, 2
	testGroup                                 = 7
	commitKind, messageKind                   = korvelv1.Record_COMMIT, korvelv1.Record_MESSAGE
	second                                    = 1_000_000
)

// Indexes into the attempts of buildValidHistory.
const addAttempt, controlAttempt, refreshAttempt, probeAttempt, stolenAttempt, claimAttempt = 0, 1, 2, 3, 4, 5

// buildValidHistory returns a run in which user 1 creates a group (sequence 1), adds user 0 (2) and
// sends the control probe (3). User 0 loses a device and refreshes (4), and user 1 sends the probe (5).
func buildValidHistory() *history.History {
	buildWrite := func(device uint32, operation history.Attempt_Operation, sequence, epoch uint64, start int64) *history.Attempt {
		return &history.Attempt{
			Device: device, Operation: operation, Group: testGroup, Sequence: sequence, Epoch: epoch,
			Digest: sequence, GenerationDigest: 100 + sequence, Start: start, Duration: 5,
		}
	}
	buildStream := func(device uint32) *history.Stream {
		return &history.Stream{Device: device, Group: testGroup, Runs: []*history.Span{{First: 3, Last: 5, Count: 2}}, Sequence: 5, Epoch: 2, Authenticator: 22}
	}
	return &history.History{
		Devices: []*history.Device{{Index: stolenDevice}, {Index: siblingDevice, Drained: true}, {Index: memberDevice, User: 1, Drained: true}},
		Attempts: []*history.Attempt{
			buildWrite(memberDevice, history.Attempt_COMMIT, 2, 0, 10),
			buildWrite(memberDevice, history.Attempt_SEND, 3, 1, 20),
			buildWrite(siblingDevice, history.Attempt_COMMIT, 4, 1, 250),
			buildWrite(memberDevice, history.Attempt_SEND, 5, 2, 400),
			{Device: stolenDevice, Name: "Fetch", Start: 210, Code: korvelv1.Error_DEVICE_REVOKED},
			{Device: memberDevice, Operation: history.Attempt_CLAIM, Start: 210, RevocationCount: 1},
		},
		Observations: []*history.Observation{
			{Group: testGroup, Sequence: 3, Kind: messageKind, Digest: 33},
			{Group: testGroup, Sequence: 4, Kind: commitKind, Digest: 4, Epoch: 2, Authenticator: 22},
			{Group: testGroup, Sequence: 5, Kind: messageKind, Digest: 55},
		},
		Streams: []*history.Stream{buildStream(siblingDevice), buildStream(memberDevice)},
		Logs: []*history.GroupLog{{
			Group: testGroup, ProbeSequence: 5,
			Records: []*history.Record{
				{Kind: korvelv1.Record_CREATION}, {Kind: commitKind, Digest: 2}, {Kind: messageKind, Epoch: 1, Digest: 3},
				{Kind: commitKind, Epoch: 1, Digest: 4}, {Kind: messageKind, Epoch: 2, Digest: 5},
			},
			Leaves: []*history.LeafChange{{Sequence: 1, User: 1}, {Sequence: 2}, {Sequence: 4, RevocationCount: 1}},
		}},
		Generations: []*history.Generations{{Count: 4}, {First: 4, Count: 4}, {Count: 1, Used: true}, {First: 1, Count: 1, Used: true}},
		Pushes:      []*history.Push{{Group: testGroup, Sequence: 3}},
		Revocations: []*history.Revocation{{
			Reported: 100, Acknowledged: 200, Sealed: 220, Done: 300, FinallyDone: true,
			PendingLists:   []*history.PendingList{{Time: 150, PendingCount: 1, Groups: []uint64{testGroup}}},
			SiblingUptimes: []*history.Interval{{Start: 1, End: 100 * second}},
			Exposures:      []*history.Exposure{{Group: testGroup, HasEpoch: true, HighestEpoch: 1, DecryptedSequences: []uint64{3}, ControlSequence: 3}},
		}},
	}
}

// addFollowUp adds a second revocation of user 0, which stays pending.
func addFollowUp(h *history.History) *history.Revocation {
	h.Revocations[0].FollowUp = &history.Revocation{StolenDevice: 9, PreviousCount: 1, PendingGroups: []uint64{testGroup}}
	return h.Revocations[0].FollowUp
}

// evictUser turns the refresh into an eviction.
func evictUser(h *history.History) {
	h.Logs[0].Leaves[2] = &history.LeafChange{Sequence: 4, Removed: true, Cause: history.LeafChange_EVICTION}
}

// moveMemberToOtherWorker sends the Add at one second of a clock that is at most maxOffset ahead.
func moveMemberToOtherWorker(h *history.History, maxOffset int64) {
	h.Devices[memberDevice].Worker, h.Attempts[addAttempt].Start = 1, second
	h.ClockBounds = []*history.ClockBounds{{Worker: 1, MaxOffsets: map[uint32]int64{0: maxOffset}}}
}

func TestRevocationResultCountsFromTheLog(t *testing.T) {
	type counts struct{ evicted, delegated, replaced, exposed int }
	for name, test := range map[string]struct {
		mutate   func(*history.History)
		expected counts
	}{
		"eviction":                  {evictUser, counts{evicted: 1}},
		"Update":                    {func(h *history.History) { h.Logs[0].Leaves[2].Cause = history.LeafChange_UPDATE }, counts{delegated: 1}},
		"accepted after the report": {func(h *history.History) { h.Attempts[controlAttempt].Start = 96 }, counts{exposed: 1}},
		"Remove and Add": {func(h *history.History) {
			added := h.Logs[0].Leaves[2]
			added.Cause = history.LeafChange_ADD
			h.Logs[0].Leaves = append(h.Logs[0].Leaves[:2], &history.LeafChange{Sequence: 4, Removed: true, Cause: history.LeafChange_REMOVE}, added)
		}, counts{replaced: 1}},
		"the stolen device's message": {func(h *history.History) {
			h.Attempts[controlAttempt].Start, h.Attempts[controlAttempt].Device = 96, stolenDevice
		}, counts{}},
	} {
		h := buildValidHistory()
		test.mutate(h)
		r := checkHistory(t, h).Revocations[0]
		if actual := (counts{r.EvictedGroupCount, r.DelegatedGroupCount, r.ReplacedGroupCount, r.ExposedMessageCount}); actual != test.expected {
			t.Errorf("%s: counts = %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestValidHistoryPassesEveryPromise(t *testing.T) {
	result := checkHistory(t, buildValidHistory())
	expected := RevocationResult{GroupCount: 1, VerifiedGroupCount: 1, MaxAttemptCount: 1}
	if len(result.Violations) > 0 || result.Revocations[0] != expected {
		t.Fatalf("result = %+v, expected no violation and %+v", result, expected)
	}
	for promise, count := range result.CheckedCounts {
		if count == 0 {
			t.Errorf("%s was not checked", promise)
		}
	}
}

func TestEachCheckCanFail(t *testing.T) {
	type H = history.History
	appendAttempt := func(h *H, index int) *history.Attempt {
		h.Attempts = append(h.Attempts, h.Attempts[index].CloneVT())
		return h.Attempts[len(h.Attempts)-1]
	}
	appendObservation := func(h *H, index int) *history.Observation {
		h.Observations = append(h.Observations, h.Observations[index].CloneVT())
		return h.Observations[len(h.Observations)-1]
	}
	for _, test := range []struct {
		promise, detail string
		mutate          func(*H)
	}{
		{"P1", "acknowledged at sequence 4", func(h *H) { h.Logs[0].Records[3].Digest++ }},
		{"P1", "acknowledged at sequence 2", func(h *H) { h.Logs = nil }},
		{"P1", "saw a COMMIT at sequence 4", func(h *H) { appendObservation(h, 1).Digest++ }},
		{"P1", "the change of user 0 by device 0, acknowledged at sequence 3", func(h *H) {
			h.Observations = append(h.Observations, &history.Observation{
				Group: testGroup, Sequence: 3, Kind: korvelv1.Record_PROPOSAL, IsCall: true,
			})
		}},
		{"P1", "second author", func(h *H) {
			call := &history.Observation{Group: testGroup, Sequence: 2, Kind: korvelv1.Record_PROPOSAL, IsCall: true}
			h.Observations = append(h.Observations, call, &history.Observation{Group: testGroup, Sequence: 2, Kind: call.Kind, Author: 1})
		}},
		{"P1", "unreadable", func(h *H) { h.Logs[0].Error = "NOT_FOUND" }},
		{"P2", "handed out", func(h *H) { h.Attempts[claimAttempt].RevocationCount = 0 }},
		{"P2", "stale leaf entered", func(h *H) { h.Attempts[addAttempt].Start = 201 }},
		{"P2", "of revocation 2", func(h *H) { addFollowUp(h).Acknowledged = 205 }},
		{"P2", "stale leaf entered", func(h *H) {
			addFollowUp(h).Acknowledged, h.Logs[0].Leaves[2].Cause = 240, history.LeafChange_ADD
		}},
		{"P2", "stale leaf entered", func(h *H) { moveMemberToOtherWorker(h, second-201) }},
		{"P3", "counts 1 pending groups but lists 0", func(h *H) { h.Revocations[0].PendingLists[0].Groups = nil }},
		{"P3", "not listed as pending", func(h *H) { h.Revocations[0].PendingLists[0] = &history.PendingList{Time: 249} }},
		{"P3", "does not read as pending", func(h *H) { addFollowUp(h).PendingGroups = nil }},
		{"P3", "epoch after the refresh", func(h *H) {
			evictUser(h)
			h.Revocations[0].Done, h.Revocations[0].Exposures[0].HighestEpoch = 0, 2
		}},
		{"P3", "not handed", func(h *H) {
			evictUser(h)
			h.Revocations[0].Exposures = nil
		}},
		{"P3", "done was reported before", func(h *H) { h.Revocations[0].Done = 249 }},
		{"P3", "does not read as pending", func(h *H) { h.Logs[0].Leaves = h.Logs[0].Leaves[:2] }},
		{"P3", "not done after", func(h *H) { h.Revocations[0].Done = 61 * second }},
		{"P3", "not done after", func(h *H) { h.Revocations[0].Done = 0 }},
		{"P3", "later was not", func(h *H) { h.Revocations[0].FinallyDone = false }},
		{"P3", "derivation epoch", func(h *H) { h.Revocations[0].ExposedRevocationCount = 1 }},
		{"P3", "were revoked", func(h *H) { h.Revocations[0].RevokedSiblingCount = 1 }},
		{"P3", "epoch after the refresh", func(h *H) { h.Revocations[0].Exposures[0].HighestEpoch = 2 }},
		{"P3", "holds no epoch", func(h *H) { h.Revocations[0].Exposures[0].HasEpoch = false }},
		{"P3", "decrypted the probe", func(h *H) { h.Revocations[0].Exposures[0].DecryptedSequences = []uint64{3, 5} }},
		{"P3", "no control probe", func(h *H) { h.Revocations[0].Exposures[0].DecryptedSequences = nil }},
		{"P3", "not handed", func(h *H) { h.Revocations[0].Exposures = nil }},
		{"P3", "no probe", func(h *H) { h.Logs[0].ProbeSequence = 0 }},
		{"P3", "did not decrypt", func(h *H) { h.Streams[0].Runs, h.Streams[0].Gaps = nil, h.Streams[0].Runs }},
		{"P3", "another epoch authenticator", func(h *H) { h.Streams[0].Authenticator++ }},
		{"P4", "two commits", func(h *H) { appendAttempt(h, refreshAttempt).Digest++ }},
		{"P4", "is for epoch 0", func(h *H) { h.Logs[0].Records[3].Epoch = 0 }},
		{"P4", "reused the leaf key", func(h *H) { h.Attempts[refreshAttempt].GenerationDigest = 102 }},
		{"P4", "generation ID", func(h *H) { h.Attempts[probeAttempt].GenerationDigest = 103 }},
		{"P4", "used: false", func(h *H) { h.Generations[1].First = 3 }},
		{"P4", "used: true", func(h *H) { h.Generations[3].First = 0 }},
		{"P4", "did not converge", func(h *H) { h.Streams[1].Sequence = 4 }},
		{"P4", "did not converge", func(h *H) { h.Streams[1].Epoch = 1 }},
		{"P4", "and sibling 3 at 3, 1, b", func(h *H) {
			h.Devices = append(h.Devices, &history.Device{Index: 3, Drained: true})
			h.Streams = append(h.Streams, &history.Stream{Device: 3, Group: testGroup, Sequence: 3, Epoch: 1, Authenticator: 11})
		}},
		{"P4", "state digests", func(h *H) { h.Devices = append(h.Devices, &history.Device{Index: 3, Drained: true, StateDigest: 1}) }},
		{"P5", "forked", func(h *H) { appendObservation(h, 1).Authenticator++ }},
		{"P5", "forked", func(h *H) { appendAbridgedCommit(h).Authenticator++ }},
		{"P1", "saw a COMMIT at sequence 4", func(h *H) { appendAbridgedCommit(h).Epoch++ }},
		{"P5", "but applied", func(h *H) { h.Attempts[addAttempt].Code = korvelv1.Error_UNAVAILABLE }},
		{"P5", "without a quorum", func(h *H) {
			h.Faults = []*history.Fault{{Interval: &history.Interval{Start: 240, End: 260}, GroupsWithoutQuorum: []uint64{testGroup}}}
		}},
		{"P6", "was served", func(h *H) { h.Attempts[stolenAttempt].Code = korvelv1.Error_UNSPECIFIED }},
		{"P6", "sent by the stolen device", func(h *H) {
			h.Attempts[probeAttempt].Device, h.Attempts[probeAttempt].Code = stolenDevice, korvelv1.Error_OUTCOME_UNKNOWN
		}},
		{"P6", "was pushed", func(h *H) { h.Pushes[0].Sequence = 4 }},
		{"P7", "acknowledged at sequence 3", func(h *H) { h.Attempts[controlAttempt].Digest++ }},
		{"P7", "saw a MESSAGE at sequence 6", func(h *H) { h.Observations[2].Sequence++ }},
		{"P7", "second sender or plaintext", func(h *H) { appendObservation(h, 0).Digest++ }},
		{"P7", "sequences 3 and 5", func(h *H) { h.Observations[2].Digest = 33 }},
		{"P7", "sequence 5 after 5", func(h *H) { appendRun(h.Streams[1], 5) }},
		{"P7", "sequence 3 after 5", func(h *H) { appendRun(h.Streams[1], 3) }},
		{"P7", "1 of the 2", func(h *H) { h.Streams[1].Runs[0].Count = 1 }},
		{"P7", "neither the message at sequence 3", func(h *H) { h.Streams = h.Streams[:1] }},
		{"P7", "2 readable messages", func(h *H) { h.Streams[1].Runs, h.Streams[1].Gaps = nil, h.Streams[1].Runs }},
		{"P7", "neither the message at sequence 5", func(h *H) {
			evictUser(h)
			h.Streams[0].Runs[0] = &history.Span{First: 3, Last: 3, Count: 1}
		}},
		{"P7", "without a sync", func(h *H) { h.Streams[1].StalledSequence = 5 }},
		{"P8", "while the stolen leaf remained", func(h *H) { h.Revocations[0].EmptiedGroups = map[uint64]uint64{testGroup: 2} }},
		{"P8", "1 µs after the seal", func(h *H) { h.Attempts[controlAttempt].Start = 221 }},
		{"P8", "2 µs after the seal", func(h *H) {
			h.Attempts[controlAttempt].Start, h.Revocations[0].PendingLists[0].SealedGroups = 152, []uint64{testGroup}
		}},
	} {
		h := buildValidHistory()
		test.mutate(h)
		violations := checkHistory(t, h).Violations
		if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == test.promise && strings.Contains(v.Detail, test.detail) }) {
			t.Errorf("violations = %+v, expected %s with %q", violations, test.promise, test.detail)
		}
	}
}

func TestPermittedOutcomesAreNoViolation(t *testing.T) {
	for name, mutate := range map[string]func(*history.History, *history.Revocation){
		"unknown outcome": func(h *history.History, _ *history.Revocation) {
			h.Attempts[addAttempt].Code = korvelv1.Error_OUTCOME_UNKNOWN
		},
		"clock of another worker": func(h *history.History, _ *history.Revocation) {
			h.Devices[memberDevice].Worker, h.Attempts[addAttempt].Start = 1, second
		},
		"within the bound of a clock's offset": func(h *history.History, _ *history.Revocation) {
			moveMemberToOtherWorker(h, second-200)
		},
		"refresh for an earlier revocation": func(h *history.History, _ *history.Revocation) {
			addFollowUp(h).Acknowledged = 240
		},
		"unlisted after the refresh was sent": func(_ *history.History, r *history.Revocation) {
			r.PendingLists[0] = &history.PendingList{Time: 250}
		},
		"exposed before the seal": func(h *history.History, _ *history.Revocation) {
			h.Attempts[controlAttempt].Start, h.Pushes = 220, nil
		},
		"abridged commit": func(h *history.History, _ *history.Revocation) { appendAbridgedCommit(h) },
		"late sibling": func(_ *history.History, r *history.Revocation) {
			r.SiblingUptimes[0].Start, r.Done = 65*second, 70*second
		},
		"pending with no sibling": func(h *history.History, r *history.Revocation) {
			h.Logs[0].Leaves, r.SiblingUptimes, r.Done, r.FinallyDone, r.PendingGroups = h.Logs[0].Leaves[:2], nil, 0, false, []uint64{testGroup}
		},
	} {
		h := buildValidHistory()
		mutate(h, h.Revocations[0])
		if violations := checkHistory(t, h).Violations; len(violations) > 0 {
			t.Errorf("%s: violations = %+v, expected none", name, violations)
		}
	}
}

func appendRun(stream *history.Stream, sequence uint64) {
	stream.Runs = append(stream.Runs, &history.Span{First: sequence, Last: sequence, Count: 1})
}

func appendAbridgedCommit(h *history.History) *history.Observation {
	observation := h.Observations[1].CloneVT()
	observation.Digest, h.Observations = 0, append(h.Observations, observation)
	return observation
}
