package check

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/sim/history"
)

// maxLoadedPartitions bounds the share of a history that is in memory at once.
const maxLoadedPartitions = 16

// CheckFiles checks the history in paths, one file from each worker, by partition and in parallel.
// It returns the common entries and the result.
func CheckFiles(paths ...string) (*history.History, *Result, error) {
	return CheckRestoredFiles(nil, paths...)
}

// CheckRestoredFiles is CheckFiles for a cluster that an operator has restored during the run.
func CheckRestoredFiles(restores []*history.Fault, paths ...string) (*history.History, *Result, error) {
	files, err := history.OpenFiles(paths...)
	if err != nil {
		return nil, nil, err
	}
	defer files.Close()
	common, err := files.ReadCommon()
	if err != nil {
		return nil, nil, err
	}
	if expected := int(common.Summaries[0].WorkerCount); len(paths) != expected {
		return nil, nil, fmt.Errorf("%w: %d files, expected one from each of %d workers", history.ErrMalformed, len(paths), expected)
	}
	common.Faults = append(common.Faults, restores...)
	r, results := newRun(common), make([]*Result, history.PartitionCount)
	var tasks errgroup.Group
	tasks.SetLimit(min(runtime.GOMAXPROCS(0), maxLoadedPartitions))
	for index := range results {
		tasks.Go(func() error {
			partition, err := files.ReadPartition(index)
			if err == nil {
				results[index] = r.checkPartition(partition)
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, nil, err
	}
	total := r.checkPartition(common)
	for _, result := range results {
		total.mergeResult(result)
	}
	return common, total, nil
}

func (r *Result) mergeResult(other *Result) {
	describedCounts := map[string]uint64{}
	for _, violation := range other.Violations {
		if describedCounts[violation.Promise]++; r.ViolationCounts[violation.Promise]+describedCounts[violation.Promise] <= maxViolationsPerPromise {
			r.Violations = append(r.Violations, violation)
		}
	}
	for promise, count := range other.ViolationCounts {
		r.ViolationCounts[promise] += count
	}
	for promise, count := range other.CheckedCounts {
		r.CheckedCounts[promise] += count
	}
	r.Incident.mergeResult(other.Incident)
	r.SealedSends.Merge(other.SealedSends)
	for cause, count := range other.GapCounts {
		r.GapCounts[cause] += count
	}
	for index, part := range other.Revocations {
		total := &r.Revocations[index]
		total.GroupCount += part.GroupCount
		total.VerifiedGroupCount += part.VerifiedGroupCount
		total.EvictedGroupCount += part.EvictedGroupCount
		total.DelegatedGroupCount += part.DelegatedGroupCount
		total.ReplacedGroupCount += part.ReplacedGroupCount
		total.ExposedMessageCount += part.ExposedMessageCount
		total.MaxAttemptCount = max(total.MaxAttemptCount, part.MaxAttemptCount)
	}
}
