package check

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const restoreSequence = 1000

// Indexes into the attempts of buildRestoredHistory.
const lostAttempt, refusedAttempt = 6, 7

// buildRestoredHistory is buildValidHistory with a restore that loses the first refresh (sequence 4) and a
// message (5). The refresh and the probe follow the RESTORE record.
func buildRestoredHistory() *history.History {
	h := buildValidHistory()
	h.Faults = []*history.Fault{{Kind: workload.FaultRestore, BackupTime: 50, Interval: &history.Interval{Start: 310, End: 320}}}
	h.Attempts[refreshAttempt].Sequence, h.Attempts[refreshAttempt].Start = restoreSequence+1, 330
	h.Attempts[probeAttempt].Sequence = restoreSequence + 2
	h.Attempts = append(h.Attempts,
		&history.Attempt{
			Device: siblingDevice, Operation: history.Attempt_COMMIT, Group: testGroup,
			Sequence: 4, Epoch: 1, Digest: 40, Start: 250,
		},
		&history.Attempt{Device: stolenDevice, Name: "Fetch", Start: 325, Code: korvelv1.Error_DEVICE_REVOKED})
	h.Observations[1].Sequence, h.Observations[2].Sequence = restoreSequence+1, restoreSequence+2
	h.Observations = append(h.Observations,
		&history.Observation{Group: testGroup, Sequence: 4, Kind: commitKind, Digest: 40, Epoch: 2, Authenticator: 20},
		&history.Observation{Group: testGroup, Sequence: 5, Kind: messageKind, Digest: 50})
	for _, stream := range h.Streams {
		stream.Runs = []*history.Span{{First: 3, Last: 5, Count: 2}, {First: restoreSequence + 2, Last: restoreSequence + 2, Count: 1}}
		stream.Gaps, stream.Sequence = []*history.Span{{First: 6, Last: restoreSequence - 1}}, restoreSequence+2
	}
	log := h.Logs[0]
	log.Records = slices.Insert(log.Records, 3, &history.Record{Kind: korvelv1.Record_RESTORE, Epoch: 1, Digest: 99})
	log.Jumps = []*history.SequenceJump{{Index: 3, Sequence: restoreSequence}}
	log.ProbeSequence, log.Leaves[2].Sequence = restoreSequence+2, 5
	log.Leaves = append(log.Leaves, &history.LeafChange{Sequence: 5, User: 1, Cause: history.LeafChange_ADD})
	h.Revocations[0].PendingLists = append(h.Revocations[0].PendingLists, &history.PendingList{Time: 300},
		&history.PendingList{Time: 322, PendingCount: 1, Groups: []uint64{testGroup}}, &history.PendingList{Time: 350})
	return h
}

func TestRestoredHistoryPasses(t *testing.T) {
	result := checkHistory(t, buildRestoredHistory())
	if len(result.Violations) > 0 || result.CheckedCounts["P9"] == 0 || result.Revocations[0].VerifiedGroupCount != 1 {
		t.Fatalf("result = %+v, expected checks of P9, a verified group and no violation", result)
	}
}

func TestEachCheckOfARestoreCanFail(t *testing.T) {
	type H = history.History
	for _, test := range []struct {
		promise, detail string
		mutate          func(*H)
	}{
		{"P9", "served after a restore", func(h *H) { h.Attempts[refusedAttempt].Code = 0 }},
		{"P9", "due before a restore", func(h *H) { h.Revocations[0].Scheduled, h.Revocations[0].Reported = 100, 311 }},
		{"P9", "no node refused", func(h *H) { h.Attempts[refusedAttempt].Code = korvelv1.Error_UNAVAILABLE }},
		{"P9", "not written between", func(h *H) { h.Attempts[lostAttempt].Start = 49 }},
		{"P9", "not written between", func(h *H) { h.Attempts[lostAttempt].Start = 311 }},
		{"P9", "message of the restored epoch", func(h *H) { h.Logs[0].Records[5].Epoch = 1 }},
		{"P9", "still has a restored leaf", func(h *H) { h.Logs[0].Leaves = h.Logs[0].Leaves[:3] }},
		{"P9", "reported no loss", func(h *H) { h.Streams[1].Gaps = nil }},
		{"P9", "reversed the removal", func(h *H) {
			h.Attempts = append(h.Attempts, &history.Attempt{
				Operation: history.Attempt_REMOVAL, Group: testGroup, Sequence: 6, User: 1,
			})
		}},
		{"P3", "not listed as pending", func(h *H) { h.Revocations[0].PendingLists[2] = &history.PendingList{Time: 322} }},
		{"P3", "not done after", func(h *H) { h.Revocations[0].PendingLists[3].Time = 61 * second }},
		{"P7", "neither the message", func(h *H) { h.Streams[1].Runs = h.Streams[1].Runs[:1] }},
		{"P7", "and no gap", func(h *H) { h.Streams[1].Runs[0].Count = 1 }},
		{"P8", "after the seal", func(h *H) {
			h.Revocations[0].Exposures[0].DecryptedSequences = []uint64{3, restoreSequence + 2}
		}},
	} {
		h := buildRestoredHistory()
		test.mutate(h)
		violations := checkHistory(t, h).Violations
		if !slices.ContainsFunc(violations, func(v Violation) bool {
			return v.Promise == test.promise && strings.Contains(v.Detail, test.detail)
		}) {
			t.Errorf("violations = %v, expected %s with %q", violations, test.promise, test.detail)
		}
	}
}

func TestLostControlProbeNeedsAnotherDecryptedMessage(t *testing.T) {
	const keptSequence, lostSequence = 3, 5
	for _, decrypted := range [][]uint64{nil, {lostSequence}, {keptSequence}} {
		h := buildRestoredHistory()
		exposure := h.Revocations[0].Exposures[0]
		exposure.ControlSequence, exposure.DecryptedSequences = lostSequence, slices.Clone(decrypted)
		violations := checkHistory(t, h).Violations
		isVoid := slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "no control probe") })
		if expected := !slices.Contains(decrypted, keptSequence); isVoid != expected {
			t.Errorf("decrypted sequences %v: violations = %v, expected a void test: %t", decrypted, violations, expected)
		}
	}
}
