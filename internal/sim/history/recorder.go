package history

import (
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	chunkQueueLength      = 1024
	entriesPerChunk       = 1024
	observationShardCount = 256
)

var clockOrigin = time.Now()

// ConvertTime returns t as a history time. It uses t's monotonic reading, so a wall-clock step
// cannot reorder the events of one worker.
func ConvertTime(t time.Time) int64 {
	return clockOrigin.UnixMicro() + t.Sub(clockOrigin).Microseconds()
}

// GetTime returns the current history time.
func GetTime() int64 { return ConvertTime(time.Now()) }

// ComputeDigest returns the 64-bit digest by which a history identifies data.
func ComputeDigest(data []byte) uint64 { return xxhash.Sum64(data) }

// View is the part of an Observation on which all devices must agree.
type View struct {
	Group, Sequence, Digest, Epoch, Authenticator uint64
	Kind                                          korvelv1.Record_Kind
	IsShort                                       bool
}

// Recorder writes one worker's history file. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	// chunks leads to the goroutine that writes the file, so a slow disk does not delay devices.
	chunks     chan *History
	written    chan error
	chunk      *History
	entryCount int

	views [observationShardCount]struct {
		sync.RWMutex
		seen map[View]bool
	}
}

// NewRecorder creates the history file at path.
func NewRecorder(path string) (*Recorder, error) {
	writer, err := createFile(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{chunks: make(chan *History, chunkQueueLength), written: make(chan error), chunk: &History{}}
	go func() {
		var err error
		for chunk := range r.chunks {
			if err == nil {
				err = writer.writeChunk(chunk)
			}
		}
		r.written <- errors.Join(err, writer.close())
	}()
	for index := range r.views {
		r.views[index].seen = map[View]bool{}
	}
	return r, nil
}

// Record calls appendEntries with the open chunk. The appended entries must not change afterwards.
// After Close it does nothing.
func (r *Recorder) Record(appendEntries func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.chunk == nil {
		return
	}
	appendEntries(r.chunk)
	if r.entryCount++; r.entryCount%entriesPerChunk == 0 {
		r.chunks <- r.chunk
		r.chunk = &History{}
	}
}

// AppendFile records every entry of the history file at path.
func (r *Recorder) AppendFile(path string) error {
	_, err := readFile(path, func(chunk *History) {
		entries := &History{}
		entries.appendEntries(chunk)
		r.chunks <- entries
		chunk.Reset()
	})
	return err
}

// RecordView records that device had view, unless another device had the same one. This keeps the
// history proportional to the number of records, not of deliveries.
func (r *Recorder) RecordView(device uint32, view View) {
	shard := &r.views[(view.Group+view.Sequence)%observationShardCount]
	shard.RLock()
	isKnown := shard.seen[view]
	shard.RUnlock()
	if isKnown {
		return
	}
	shard.Lock()
	shard.seen[view] = true
	shard.Unlock()
	r.Record(func(h *History) {
		h.Observations = append(h.Observations, &Observation{
			Device: device, Group: view.Group, Sequence: view.Sequence, Kind: view.Kind,
			Digest: view.Digest, Epoch: view.Epoch, Authenticator: view.Authenticator, IsShort: view.IsShort,
		})
	})
}

// Close completes the file and returns the first write error. Call it once.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.chunks <- r.chunk
	close(r.chunks)
	r.chunk = nil
	return <-r.written
}

// AddDelivery records that the application received the message at sequence. With startRun, the
// messages since the previous delivery are not claimed as delivered.
func (s *Stream) AddDelivery(sequence uint64, startRun bool) {
	if startRun || len(s.Runs) == 0 || sequence <= s.Runs[len(s.Runs)-1].Last {
		s.Runs = append(s.Runs, &Span{First: sequence})
	}
	run := s.Runs[len(s.Runs)-1]
	run.Last = sequence
	run.Count++
}

// IsAccepted reports whether the service answered the attempt with success.
func (a *Attempt) IsAccepted() bool { return a.Code == korvelv1.Error_UNSPECIFIED }
