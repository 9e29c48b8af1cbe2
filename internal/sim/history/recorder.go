package history

import (
	"errors"
	"hash/maphash"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	chunkQueueLength = 1024
	entriesPerChunk  = 512
	recentViewCount  = 1 << 19
)

// ComputeDigest returns the 64-bit digest by which a history identifies data.
func ComputeDigest(data []byte) uint64 { return xxhash.Sum64(data) }

// View is the part of an Observation on which all devices must agree.
type View struct {
	Group, Sequence, Digest, Epoch, Authenticator, Author uint64
	Kind                                                  korvelv1.Record_Kind
	IsShort, IsRemoval                                    bool
}

// Recorder writes one worker's history file. It is safe for concurrent use.
type Recorder struct {
	// chunks leads to the goroutine that writes the file, so a slow disk does not delay devices.
	chunks     chan queuedChunk
	written    chan error
	partitions [PartitionCount + 1]partitionBuffer
	// recentViews is a direct-mapped set of the hashes of recorded views.
	recentViews [recentViewCount]atomic.Uint64
	viewSeed    maphash.Seed
}

type queuedChunk struct {
	partition int
	entries   *History
}

type partitionBuffer struct {
	mutex sync.Mutex
	// chunk is nil after Close.
	chunk      *History
	entryCount int
}

// NewRecorder creates the history file at path.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{chunks: make(chan queuedChunk, chunkQueueLength), written: make(chan error), viewSeed: maphash.MakeSeed()}
	for index := range r.partitions {
		r.partitions[index].chunk = &History{}
	}
	go func() {
		_, err := file.WriteString(fileHeader)
		for chunk := range r.chunks {
			if err == nil {
				err = writeChunk(file, chunk.partition, chunk.entries)
			}
		}
		r.written <- errors.Join(err, file.Close())
	}()
	return r, nil
}

// findPartition is a multiplicative hash, because group IDs have a stride.
func findPartition(key uint64) int { return int(key * 0x9e3779b97f4a7c15 >> 40 % PartitionCount) }

func (r *Recorder) appendEntry(partition int, appendTo func(*History)) {
	p := &r.partitions[partition]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.chunk == nil {
		return
	}
	if p.entryCount++; p.entryCount%entriesPerChunk == 0 {
		r.chunks <- queuedChunk{partition, p.chunk}
		p.chunk = &History{}
	}
	appendTo(p.chunk)
}

// Record adds each of entries to its partition. They must not change afterwards. After Close it does
// nothing.
func (r *Recorder) Record(entries *History) {
	for _, e := range entries.Attempts {
		partition := commonPartition
		if e.IsWrite() {
			partition = findPartition(e.Group)
		}
		r.appendEntry(partition, func(h *History) { h.Attempts = append(h.Attempts, e) })
	}
	for _, e := range entries.Observations {
		r.appendEntry(findPartition(e.Group), func(h *History) { h.Observations = append(h.Observations, e) })
	}
	for _, e := range entries.Streams {
		r.appendEntry(findPartition(e.Group), func(h *History) { h.Streams = append(h.Streams, e) })
	}
	for _, e := range entries.Logs {
		r.appendEntry(findPartition(e.Group), func(h *History) { h.Logs = append(h.Logs, e) })
	}
	for _, e := range entries.Pushes {
		r.appendEntry(findPartition(e.Group), func(h *History) { h.Pushes = append(h.Pushes, e) })
	}
	for _, e := range entries.Generations {
		r.appendEntry(findPartition(uint64(e.Device)), func(h *History) { h.Generations = append(h.Generations, e) })
	}
	if len(entries.Placements)+len(entries.ClockBounds)+len(entries.Incidents) > 0 {
		r.appendEntry(commonPartition, func(h *History) {
			h.Placements, h.ClockBounds = append(h.Placements, entries.Placements...), append(h.ClockBounds, entries.ClockBounds...)
			h.Incidents = append(h.Incidents, entries.Incidents...)
		})
	}
	if len(entries.Devices)+len(entries.Revocations)+len(entries.Faults)+len(entries.Summaries) > 0 {
		r.appendEntry(commonPartition, func(h *History) {
			h.Devices, h.Revocations = append(h.Devices, entries.Devices...), append(h.Revocations, entries.Revocations...)
			h.Faults, h.Summaries = append(h.Faults, entries.Faults...), append(h.Summaries, entries.Summaries...)
		})
	}
}

// AppendFile records every entry of the history file at path.
func (r *Recorder) AppendFile(path string) error {
	files, err := OpenFiles(path)
	if err != nil {
		return err
	}
	defer files.Close()
	for partition := range r.partitions {
		entries, err := files.ReadPartition(partition)
		if err != nil {
			return err
		}
		r.Record(entries)
	}
	return nil
}

// RecordView records that device had view, unless another device recently had it. This keeps the
// history proportional to the number of records, not of deliveries.
func (r *Recorder) RecordView(device uint32, view View) {
	hash := maphash.Comparable(r.viewSeed, view)
	slot := &r.recentViews[hash%recentViewCount]
	if slot.Load() == hash {
		return
	}
	slot.Store(hash)
	r.Record(&History{Observations: []*Observation{{
		Device: device, Group: view.Group, Sequence: view.Sequence, Kind: view.Kind,
		Digest: view.Digest, Epoch: view.Epoch, Authenticator: view.Authenticator, IsShort: view.IsShort,
		Author: view.Author, IsRemoval: view.IsRemoval,
	}}})
}

// Close completes the file and returns the first write error. Call it once.
func (r *Recorder) Close() error {
	for index := range r.partitions {
		p := &r.partitions[index]
		p.mutex.Lock()
		if p.entryCount > 0 {
			r.chunks <- queuedChunk{index, p.chunk}
		}
		p.chunk = nil
		p.mutex.Unlock()
	}
	close(r.chunks)
	return <-r.written
}

// IsAccepted reports whether the service answered the attempt with success.
func (a *Attempt) IsAccepted() bool { return a.Code == korvelv1.Error_UNSPECIFIED }

// IsWrite reports whether the attempt is to append to a group's log.
func (a *Attempt) IsWrite() bool { return a.Operation == Attempt_SEND || a.Operation == Attempt_COMMIT }
