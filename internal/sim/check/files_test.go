package check

import (
	"maps"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/sim/history"
)

func TestSeveralPassesGiveTheResultOfOne(t *testing.T) {
	h := buildValidHistory()
	h.Summaries = []*history.Summary{{WorkerCount: 1}}
	for group := range uint64(testGroup) {
		h.Logs = append(h.Logs, &history.GroupLog{Group: group})
		h.Attempts = append(h.Attempts, &history.Attempt{Device: memberDevice, Operation: history.Attempt_SEND, Group: group, Sequence: 2})
	}
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := history.NewRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	recorder.Record(func(chunk *history.History) { proto.Merge(chunk, h) })
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	expected := CheckHistory(h)
	_, actual, err := CheckFiles(100, path)
	if err != nil || len(actual.Violations) != testGroup || !maps.Equal(actual.CheckedCounts, expected.CheckedCounts) {
		t.Fatalf("CheckFiles = %+v, %v; expected %+v", actual, err, expected)
	}
}
