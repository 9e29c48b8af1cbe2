package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func writeHistory(t *testing.T, summary *Summary) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := NewRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	for index := range 3 * 2000 {
		recorder.RecordView(uint32(index), View{Sequence: uint64(index / 3)})
	}
	if summary != nil {
		recorder.Record(&History{Summaries: []*Summary{summary}})
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

// readFiles returns the partition of group 0.
func readFiles(paths ...string) (*History, error) {
	files, err := OpenFiles(paths...)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	if _, err := files.ReadCommon(); err != nil {
		return nil, err
	}
	return files.ReadPartition(findPartition(0))
}

func TestFilesMergeDistinctViewsOfAllWorkers(t *testing.T) {
	merged, err := readFiles(writeHistory(t, &Summary{WorkerCount: 2}), writeHistory(t, &Summary{Worker: 1, WorkerCount: 2}))
	if err != nil || len(merged.Observations) != 4000 {
		t.Fatalf("readFiles = %d observations, %v; expected 4000", len(merged.GetObservations()), err)
	}
}

func TestFilesRefuseIncompleteRuns(t *testing.T) {
	first, truncated := writeHistory(t, &Summary{WorkerCount: 2}), writeHistory(t, &Summary{WorkerCount: 1})
	if err := os.Truncate(truncated, 100); err != nil {
		t.Fatal(err)
	}
	for name, paths := range map[string][]string{
		"duplicate worker": {first, first},
		"other seed":       {first, writeHistory(t, &Summary{Seed: 1, Worker: 1, WorkerCount: 2})},
		"no summary":       {writeHistory(t, nil)},
		"truncated":        {truncated},
		"other format":     {"history.proto"},
	} {
		if _, err := readFiles(paths...); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestComputeQuantileIsATightUpperBound(t *testing.T) {
	var part, merged Histogram
	for milliseconds := range 1000 {
		part.Add(time.Duration(milliseconds+1) * time.Millisecond)
	}
	merged.Merge(&part)
	for _, fraction := range []float64{0.001, 0.5, 0.99, 1} {
		expected := time.Duration(fraction * float64(time.Second))
		if actual := merged.ComputeQuantile(fraction); actual < expected || actual > expected+expected/32 {
			t.Errorf("ComputeQuantile(%v) = %v, expected %v to 1/32 more", fraction, actual, expected)
		}
	}
}
