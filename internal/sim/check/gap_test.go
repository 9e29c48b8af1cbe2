package check

import (
	"maps"
	"strings"
	"testing"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildGapHistory returns a log with a creation and one record for each word of script, and a device
// of user 0 that reports all of it as a gap.
func buildGapHistory(script string) *history.History {
	log := &history.GroupLog{Records: []*history.Record{{Kind: korvelv1.Record_CREATION}}}
	own, other := &history.Revocation{StolenDevice: 1}, &history.Revocation{User: 1, StolenDevice: 2}
	var epoch uint64
	var attempts []*history.Attempt
	for word := range strings.FieldsSeq(script) {
		sequence := uint64(len(log.Records) + 1)
		record := &history.Record{Kind: commitKind, Epoch: epoch, Digest: sequence}
		switch word {
		case "create":
			log.Leaves = append(log.Leaves, &history.LeafChange{Sequence: 1})
			continue
		case "message":
			record.Kind = messageKind
		case "stolen_message":
			record.Kind = messageKind
			attempts = append(attempts, &history.Attempt{
				Device: other.StolenDevice, Operation: history.Attempt_SEND, Sequence: sequence, Digest: record.Digest,
				GenerationDigest: sequence,
			})
		case "late_message":
			record.Kind, record.Epoch = messageKind, epoch-1
		case "join", "remove":
			log.Leaves = append(log.Leaves, &history.LeafChange{Sequence: sequence, Removed: word == "remove"})
		case "evict":
			log.Leaves = append(log.Leaves, &history.LeafChange{Sequence: sequence, Removed: true, Cause: history.LeafChange_EVICTION})
		case "other_join":
			log.Leaves = append(log.Leaves, &history.LeafChange{Sequence: sequence, User: 1})
		case "hijack":
			own.HijackingCommits = append(own.HijackingCommits, record.Digest)
		case "other_hijack":
			other.HijackingCommits = append(other.HijackingCommits, record.Digest)
		case "selective":
			other.SelectiveCommits = append(other.SelectiveCommits, record.Digest)
		case "other_refresh":
			log.Leaves = append(log.Leaves, &history.LeafChange{Sequence: sequence, User: 1, RevocationCount: 1})
		case "malformed":
			other.MalformedCommits = append(other.MalformedCommits, record.Digest)
		}
		if log.Records = append(log.Records, record); record.Kind == commitKind {
			epoch++
		}
	}
	return &history.History{
		Devices: []*history.Device{{}}, Logs: []*history.GroupLog{log}, Revocations: []*history.Revocation{own, other},
		Streams:  []*history.Stream{{Gaps: []*history.Span{{First: 1, Last: uint64(len(log.Records))}}}},
		Attempts: attempts,
	}
}

func TestGapNeedsACause(t *testing.T) {
	for script, expected := range map[string]map[GapCause]uint64{
		"create message":                                   {GapUnexplained: 1},
		"join commit late_message":                         {GapUnexplained: 1},
		"message join message remove message":              {GapNotMember: 2, GapUnexplained: 1},
		"join late_message message":                        {GapUnexplained: 2},
		"join evict message join":                          {GapUnexplained: 1},
		"join evict stolen_message commit message join":    {GapUnexplained: 2},
		"join evict stolen_message message join":           {GapUnexplained: 2},
		"join stolen_message evict join stolen_message":    {GapUnexplained: 2},
		"join evict message remove message":                {GapCancelledRejoin: 1, GapNotMember: 1},
		"join evict message join message remove":           {GapUnexplained: 2},
		"join join late_message":                           {GapUnexplained: 1},
		"join message selective other_join message":        {GapBeforeSeal: 1, GapUnexplained: 1},
		"join selective other_refresh message":             {GapUnexplained: 1},
		"join malformed message":                           {GapUnexplained: 1},
		"join hijack message malformed message":            {GapHijackedLeaf: 1, GapUnexplained: 1},
		"join message malformed stolen_message":            {GapMalformedCommit: 1, GapUnexplained: 1},
		"join malformed other_join stolen_message":         {GapMalformedCommit: 1},
		"join malformed join late_message message":         {GapUnexplained: 2},
		"malformed message join message":                   {GapNotMember: 1, GapUnexplained: 1},
		"join hijack message join message":                 {GapHijackedLeaf: 1, GapUnexplained: 1},
		"join malformed late_message stolen_message":       {GapMalformedCommit: 1, GapUnexplained: 1},
		"join hijack message evict message join":           {GapHijackedLeaf: 1, GapUnexplained: 1},
		"join evict malformed other_join message join":     {GapUnexplained: 1},
		"join other_hijack message":                        {GapUnexplained: 1},
		"join message" + strings.Repeat(" remove join", 7): {GapUnexplained: 1},
	} {
		result := checkHistory(t, buildGapHistory(script))
		if !maps.Equal(result.GapCounts, expected) || result.ViolationCounts["P7"] != min(expected[GapUnexplained], 1) {
			t.Errorf("%s: gaps = %v with %d violations of P7, expected %v", script, result.GapCounts, result.ViolationCounts["P7"], expected)
		}
	}
}

func TestCopiedStoreNeedsAnInnerResyncAndANewLeaf(t *testing.T) {
	const join, ownCommit, otherCommit = 2, 4, 6
	for _, test := range []struct {
		request         string
		precedingCommit uint64
		expected        GapCause
	}{
		{"GetInnerGroup", join, GapCopiedStore},
		{"GetInnerGroup", ownCommit, GapCopiedStore},
		{"GetInnerGroup", otherCommit, GapUnexplained},
		{"Fetch", ownCommit, GapUnexplained},
	} {
		h := buildGapHistory("join message commit message commit message")
		h.Attempts = []*history.Attempt{{Name: test.request}, {Operation: history.Attempt_COMMIT, Sequence: ownCommit, Digest: ownCommit}}
		h.Streams[0].Gaps[0] = &history.Span{First: test.precedingCommit + 1, Last: test.precedingCommit + 1}
		if counts := checkHistory(t, h).GapCounts; counts[test.expected] != 1 {
			t.Errorf("%+v: gaps = %v", test, counts)
		}
	}
}

func TestSelectiveCommitExcusesOneUser(t *testing.T) {
	for secondUser, expected := range map[uint32]uint64{0: 0, 2: 1} {
		h := buildGapHistory("join selective message")
		h.Logs[0].Leaves = append(h.Logs[0].Leaves, &history.LeafChange{Sequence: 2, User: 2})
		h.Devices = append(h.Devices, &history.Device{Index: 3, User: secondUser})
		h.Streams = append(h.Streams, &history.Stream{Device: 3, Gaps: h.Streams[0].Gaps})
		if gaps := checkHistory(t, h).GapCounts; gaps[GapUnexplained] != expected || gaps[GapBeforeSeal] != 2-expected {
			t.Errorf("with a second device of user %d, gaps = %v, expected %d unexplained", secondUser, gaps, expected)
		}
	}
}

func TestHijackedLeafExcusesNoMessageAfterTheSeal(t *testing.T) {
	const sealTime, message = 20, 4
	for sendTime, expected := range map[int64]GapCause{sealTime - 1: GapHijackedLeaf, sealTime + 1: GapUnexplained} {
		h := buildGapHistory("join hijack message")
		h.Revocations[0].Sealed = sealTime
		h.Attempts = []*history.Attempt{{Operation: history.Attempt_SEND, Start: sendTime, Sequence: message, Digest: message}}
		if counts := checkHistory(t, h).GapCounts; counts[expected] != 1 {
			t.Errorf("a message at time %d gives gaps %v, expected one of cause %s", sendTime, counts, expected)
		}
	}
}

func TestMalformedCommitExcusesNoMessageOfTheSDKOnAStolenDevice(t *testing.T) {
	h := buildGapHistory("join malformed stolen_message")
	h.Attempts[0].CanRepair = true
	if counts := checkHistory(t, h).GapCounts; counts[GapUnexplained] != 1 {
		t.Errorf("gaps = %v, expected one unexplained", counts)
	}
}
