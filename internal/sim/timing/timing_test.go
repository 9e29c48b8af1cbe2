package timing

import (
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRefreshesAreDividedIntoTheirParts(t *testing.T) {
	const laptop, phone, colleague, report, offset, ms = 1, 2, 3, 1_000_000, 40_000, time.Millisecond
	a := newAnalysis(&history.History{
		Summaries: []*history.Summary{{}},
		Devices:   []*history.Device{{Index: laptop, User: 7}, {Index: phone, User: 7}, {Index: colleague, User: 8, Worker: 1}},
		ClockBounds: []*history.ClockBounds{
			{Worker: 0, MaxOffsets: map[uint32]int64{1: -offset}}, {Worker: 1, MaxOffsets: map[uint32]int64{0: 1000 + offset}},
		},
		Revocations: []*history.Revocation{{User: 7, StolenDevice: laptop, Reported: report, Done: report + 500_000}},
		Attempts: []*history.Attempt{
			{Device: laptop, Name: uploadName, Start: report + 1},
			{Device: phone, Name: revokeName, Start: report, Duration: 50_000},
			{Device: phone, Name: uploadName, Start: report + 50_000, Duration: 50_000},
		},
	})
	leaves := []*history.LeafChange{{Sequence: 1, User: 7}, {Sequence: 1, User: 8}, {Sequence: 3, User: 7, RevocationCount: 1}}
	commit := history.Attempt_COMMIT
	a.addPartition(&history.History{
		Logs: []*history.GroupLog{{Group: 1, Leaves: leaves}, {Group: 2, Leaves: leaves}},
		Attempts: []*history.Attempt{
			{Operation: commit, Group: 1, Device: colleague, Start: report + offset + 200_000, Code: korvelv1.Error_WRONG_EPOCH},
			{Operation: commit, Group: 1, Device: colleague, Start: report + offset + 300_000, Duration: 20_000, Sequence: 3},
			{Operation: commit, Group: 2, Device: phone, Start: report + 60_000, Duration: 70_000, Sequence: 3},
		},
	})
	revocations := a.listRevocations()
	expected := []Refresh{
		{UploadWait: 60 * ms, Request: 70 * ms, MemberCount: 2, IsBySibling: true},
		{UploadWait: 100 * ms, CommitterWait: 100 * ms, Retries: 100 * ms, Request: 20 * ms, MemberCount: 2, Worker: 1},
	}
	if actual := revocations[0].Refreshes; !slices.Equal(actual, expected) {
		t.Errorf("the refreshes are %+v, expected %+v", actual, expected)
	}
	var output strings.Builder
	err := WriteTables(&output, revocations, nil)
	for _, row := range []string{"recorded 50 ", "50% of the groups 130 ", "last group 320 ", "done 500 "} {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(output.String()), " "), row) {
			t.Errorf("WriteTables returned %v and lacks the row %q:\n%s", err, row, &output)
		}
	}
}
