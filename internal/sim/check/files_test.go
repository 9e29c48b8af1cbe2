package check

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"korvel.example/korvel/internal/sim/history"
)

func writeHistory(t *testing.T, h *history.History, workerCount uint32) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := history.NewRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	recorder.Record(h)
	recorder.Record(&history.History{Summaries: []*history.Summary{{WorkerCount: workerCount}}})
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

// checkHistory checks h through a file, and requires the result of checking it as one partition.
func checkHistory(t *testing.T, h *history.History) *Result {
	t.Helper()
	whole := h.CloneVT() // A check renumbers a history that has a restore.
	expected := newRun(whole).checkPartition(whole)
	_, actual, err := CheckFiles(writeHistory(t, h, 1))
	if err != nil || len(actual.Violations) != len(expected.Violations) || !maps.Equal(actual.ViolationCounts, expected.ViolationCounts) ||
		!maps.Equal(actual.CheckedCounts, expected.CheckedCounts) || !maps.Equal(actual.GapCounts, expected.GapCounts) ||
		!slices.Equal(actual.Revocations, expected.Revocations) {
		t.Fatalf("CheckFiles = %+v, %v; expected %+v", actual, err, expected)
	}
	return actual
}

func TestLeafKeysAreComparedAcrossPartitions(t *testing.T) {
	h := &history.History{}
	for group := range uint64(100) {
		h.Attempts = append(h.Attempts, &history.Attempt{Operation: history.Attempt_COMMIT, Group: group, Digest: group, GenerationDigest: 1})
	}
	if result := checkHistory(t, h); result.ViolationCounts["P4"] != 99 {
		t.Errorf("violation counts = %v, expected 99 of P4", result.ViolationCounts)
	}
}

func TestCheckFilesRefusesAMissingWorker(t *testing.T) {
	if _, _, err := CheckFiles(writeHistory(t, buildValidHistory(), 2)); !errors.Is(err, history.ErrMalformed) {
		t.Errorf("error = %v, expected ErrMalformed", err)
	}
}
