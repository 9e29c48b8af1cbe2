package rafthost

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

// segmentRetryTicks separates the attempts to copy a segment that no node supplied.
const segmentRetryTicks = 5

// maxCopyingReplicas bounds the replicas of a node that copy missing segments. On a full link they then
// complete one after another, and not all at the end.
const maxCopyingReplicas = 2

// segmentInventory compares the segments that a replica's state lists with its files.
type segmentInventory struct {
	// changed wakes maintainSegments, and cancel stops it.
	changed chan struct{}
	cancel  context.CancelFunc
	// lastSource is the node that last served a scan.
	lastSource atomic.Uint64
	// firstNumber is a number below which the state has removed every segment.
	firstNumber atomic.Uint64

	mutex  sync.Mutex
	listed []shard.Segment // immutable
	// missing holds the numbers of the listed segments whose file is absent or damaged.
	missing map[uint64]bool
	// stateVersion counts the times that the whole state was loaded or replaced.
	// The inventory is unknown unless checkedVersion equals it.
	stateVersion, checkedVersion int
	// leaderFirstNumber is the firstNumber of a leader whose entries this replica could not store.
	leaderFirstNumber uint64
}

func (s *segmentInventory) signalChange() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *segmentInventory) invalidateList() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stateVersion++
	s.leaderFirstNumber = 0 // An unsafe recovery uses the numbers again.
	s.signalChange()
}

// expireBefore deletes the segments below firstNumber, although the state may still list them.
func (s *segmentInventory) expireBefore(firstNumber uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if firstNumber > s.leaderFirstNumber {
		s.leaderFirstNumber = firstNumber
		s.signalChange()
	}
}

func (s *segmentInventory) reportDamage(segment shard.Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.missing[segment.Number] && slices.Contains(s.listed, segment) {
		s.missing[segment.Number] = true
		s.signalChange()
	}
}

func (s *segmentInventory) countMissing() (missingCount int, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.missing), len(s.missing) == 0 && s.checkedVersion == s.stateVersion
}

func (s *segmentInventory) isChecked() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkedVersion > 0
}

// listSegments returns either the missing segments or the others, oldest first.
func (s *segmentInventory) listSegments(isMissing bool) []shard.Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.listed), func(segment shard.Segment) bool {
		return s.missing[segment.Number] != isMissing
	})
}

func (s *segmentInventory) markPresent(segment shard.Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.missing, segment.Number)
}

func (s *segmentInventory) getStateVersion() (stateVersion int, leaderFirstNumber uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stateVersion, s.leaderFirstNumber
}

func (s *segmentInventory) replaceList(stateVersion int, listed []shard.Segment, absent map[uint64]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, segment := range listed {
		if s.missing[segment.Number] {
			absent[segment.Number] = true
		}
	}
	s.listed, s.missing, s.checkedVersion = listed, absent, stateVersion
}

func (r *replica) startSegmentMaintenance() {
	s := &r.segments
	ctx, cancel := context.WithCancel(r.host.ctx)
	s.changed, s.cancel, s.missing, s.stateVersion = make(chan struct{}, 1), cancel, map[uint64]bool{}, 1
	r.host.goroutines.Go(func() { r.maintainSegments(ctx) })
}

// maintainSegments makes the replica's files match its state.
func (r *replica) maintainSegments(ctx context.Context) {
	for ctx.Err() == nil {
		err := r.updateInventory()
		if err == nil {
			err = r.copyMissingSegments(ctx)
		}
		if err != nil {
			r.logger.Debug("the segments are incomplete", "error", err.Error())
			shard.SleepContext(ctx, segmentRetryTicks*r.host.config.TickInterval)
			continue
		}
		select {
		case <-r.segments.changed:
		case <-ctx.Done():
		}
	}
}

func (r *replica) readSegmentList() (listed []shard.Segment, lastNumber uint64, err error) {
	err = r.ViewSnapshot(func(reader shard.Reader) error {
		lastNumber = shard.GetLastSegmentNumber(reader)
		shard.ScanSegments(reader, func(segment shard.Segment) bool { listed = append(listed, segment); return true })
		return nil
	})
	return listed, lastNumber, err
}

// listSegmentFiles returns the set of names in the shard's segment directory.
func (r *replica) listSegmentFiles() (map[string]bool, error) {
	names, err := r.host.config.DataFS.List(r.host.config.getSegmentDirectory(r.id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	stored := make(map[string]bool, len(names))
	for _, name := range names {
		stored[name] = true
	}
	return stored, nil
}

// updateInventory finds the absent files, and deletes those that will never be listed.
func (r *replica) updateInventory() error {
	stateVersion, leaderFirstNumber := r.segments.getStateVersion()
	listed, lastNumber, err := r.readSegmentList()
	if err != nil {
		return err
	}
	firstNumber := lastNumber + 1
	if len(listed) > 0 {
		firstNumber = listed[0].Number
	}
	r.segments.firstNumber.Store(firstNumber)
	listed = slices.DeleteFunc(listed, func(segment shard.Segment) bool { return segment.Number < leaderFirstNumber })
	unlisted, err := r.listSegmentFiles()
	if err != nil {
		return err
	}
	disk, directory, absent := r.host.config.DataFS, r.host.config.getSegmentDirectory(r.id), map[uint64]bool{}
	for _, segment := range listed {
		name := segment.FileName()
		if !unlisted[name] {
			absent[segment.Number] = true
		}
		delete(unlisted, name)
	}
	r.segments.replaceList(stateVersion, listed, absent)
	// A file with a later number may be listed by an entry or a snapshot that has not been applied yet.
	firstKeptName := shard.Segment{Number: max(lastNumber+1, leaderFirstNumber)}.FileName()
	for name := range unlisted {
		if name < firstKeptName {
			if err := disk.RemoveAll(disk.PathJoin(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyMissingSegments starts with the newest, which devices read most.
func (r *replica) copyMissingSegments(ctx context.Context) (lastErr error) {
	if missingCount, _ := r.segments.countMissing(); missingCount == 0 {
		return nil
	}
	select {
	case r.host.segmentCopySlots <- struct{}{}:
		defer func() { <-r.host.segmentCopySlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	sources := r.listSegmentSources()
	for _, segment := range slices.Backward(r.segments.listSegments(true)) {
		// Snapshots go first, because a replica cannot vote without one.
		if ctx.Err() != nil || r.host.disk.isLow.Load() || r.host.incomingSnapshotCount.Load() > 0 {
			return errors.New("copying is suspended")
		}
		if err := r.copyFromAnyNode(ctx, segment, &sources); err != nil {
			lastErr = fmt.Errorf("segment %d: %w", segment.Number, err)
		} else {
			r.segments.markPresent(segment)
		}
	}
	return lastErr
}

// copyFromAnyNode is copySegment that also searches the nodes outside sources, and adds the one that supplies segment.
func (r *replica) copyFromAnyNode(ctx context.Context, segment shard.Segment, sources *[]shard.NodeID) error {
	attempted := *sources
	err := r.copySegment(ctx, segment, sources)
	if err == nil {
		return nil
	}
	for holder := range r.findSegmentHolders(ctx, segment, attempted) {
		if r.copySegment(ctx, segment, &[]shard.NodeID{holder}) == nil {
			*sources = append(*sources, holder)
			return nil
		}
	}
	return err
}

// listStoredSegments returns the segments whose files should be intact. It waits for the first inventory.
func (r *replica) listStoredSegments() []shard.Segment {
	for !r.segments.isChecked() && r.host.getReplicas()[r.id] == r && shard.SleepContext(r.host.ctx, time.Millisecond) {
	}
	return r.segments.listSegments(false)
}
