// Package persist writes a device's changes to its store in order, in batches.
package persist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/device/store"
)

var (
	// ErrStorage is wrapped by every error of the store.
	ErrStorage = errors.New("device: store failure")
	// ErrClosed is returned after Writer.Close.
	ErrClosed = errors.New("device: closed")
)

const (
	// A batch that nobody waits for collects changes for writeDelayFactor times the duration of the
	// previous write, which bounds the device's share of the disk's time.
	writeDelayFactor = 10
	minWriteDelay    = time.Second
	maxWriteDelay    = 5 * time.Second
)

// Writer writes changes behind their callers, in order. The changes of one Enqueue call are in one
// store transaction, so the store always holds a consistent earlier state, from which the logs can
// be replayed. A nil Writer, that of a device without a store, has nothing to wait for.
type Writer struct {
	// maxQueuedBytes is the size at which a batch is written at once and background downloads pause.
	maxQueuedBytes int

	store store.Store
	// fail receives the first write error. Nothing is written afterwards.
	fail func(error)

	mutex sync.Mutex
	// open collects changes while writing is in the store.
	open, writing *Batch
	err           error
	// isRunning reports that writeBatches runs. Only it uses delay.
	isRunning    bool
	delay        time.Duration
	directWrites sync.WaitGroup
	// refusesForcedWrite is set by the first WriteOrErase, and by Close.
	refusesForcedWrite bool
	forcedWrite        sync.WaitGroup
}

// NewWriter returns a Writer for destination that passes its first write error to fail.
func NewWriter(destination store.Store, fail func(error)) *Writer {
	return &Writer{
		store: destination, fail: fail,
		maxQueuedBytes: computeMaxQueuedBytes(),
	}
}

// Batch is the changes of one store transaction.
type Batch struct {
	values    map[string][]byte
	byteCount int
	// urgent is closed when somebody waits for done.
	urgent, done chan struct{}
	markUrgent   func()
	err          error
}

func newBatch() *Batch {
	b := &Batch{values: map[string][]byte{}, urgent: make(chan struct{}), done: make(chan struct{})}
	b.markUrgent = sync.OnceFunc(func() { close(b.urgent) })
	return b
}

// Wait blocks until b is durable. A nil batch is.
func (b *Batch) Wait(ctx context.Context) error {
	if b == nil {
		return nil
	}
	b.markUrgent()
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Enqueue adds changes to the next batch and returns that batch. It does not block.
func (w *Writer) Enqueue(changes []store.Change) *Batch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.open == nil {
		w.open = newBatch()
	}
	if !w.isRunning {
		w.isRunning = true
		go w.writeBatches()
	}
	for _, change := range changes {
		w.open.byteCount += len(change.Value) - len(w.open.values[change.Key])
		w.open.values[change.Key] = change.Value
	}
	if w.open.byteCount > w.maxQueuedBytes {
		w.open.markUrgent()
	}
	return w.open
}

// WriteAhead starts writing change ahead of the queue. It must be valid with any earlier state.
func (w *Writer) WriteAhead(change store.Change) *Batch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := newBatch()
	batch.values[change.Key] = change.Value
	if batch.err = w.err; batch.err != nil {
		close(batch.done)
		return batch
	}
	w.directWrites.Go(func() {
		defer close(batch.done)
		batch.err = w.write(batch)
	})
	return batch
}

// WriteOrErase starts writing change ahead of the queue, even after a failed write. If that fails, it stops the
// Writer and erases the store, which frees the space for change. Only its first call before Close has an effect.
func (w *Writer) WriteOrErase(change store.Change) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.refusesForcedWrite {
		return
	}
	w.refusesForcedWrite = true
	w.forcedWrite.Go(func() {
		changes := []store.Change{change}
		if w.store.Write(changes) == nil {
			return
		}
		_ = w.stopWrites()
		if store.Erase(w.store) == nil {
			_ = w.store.Write(changes) // Otherwise the store stays empty.
		}
	})
}

func (w *Writer) writeBatches() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.open != nil {
		batch := w.open
		w.mutex.Unlock()
		select {
		case <-batch.urgent:
		case <-time.After(min(max(w.delay, minWriteDelay), maxWriteDelay)):
		}
		start := time.Now()
		w.mutex.Lock()
		w.open, w.writing = nil, batch
		if w.err == nil {
			w.mutex.Unlock()
			err := w.write(batch)
			w.mutex.Lock()
			w.err = cmp.Or(w.err, err)
		}
		w.writing, batch.values, batch.err = nil, nil, w.err
		close(batch.done)
		w.delay = writeDelayFactor * time.Since(start)
	}
	w.isRunning = false
}

func (w *Writer) write(batch *Batch) error {
	changes := make([]store.Change, 0, len(batch.values))
	for _, key := range slices.Sorted(maps.Keys(batch.values)) {
		changes = append(changes, store.Change{Key: key, Value: batch.values[key]})
	}
	err := w.store.Write(changes)
	if err != nil {
		err = fmt.Errorf("%w: writing %d changes: %w", ErrStorage, len(changes), err)
		w.fail(err)
	}
	return err
}

// Flush waits until every change enqueued so far is durable.
func (w *Writer) Flush(ctx context.Context) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	batch, err := cmp.Or(w.open, w.writing), w.err
	w.mutex.Unlock()
	return cmp.Or(err, batch.Wait(ctx))
}

// Close flushes, and then refuses all use of the store.
func (w *Writer) Close() error {
	err := w.stopWrites()
	w.mutex.Lock()
	w.refusesForcedWrite = true
	w.mutex.Unlock()
	w.forcedWrite.Wait()
	return err
}

func (w *Writer) stopWrites() error {
	err := w.Flush(context.Background())
	w.mutex.Lock()
	w.err = cmp.Or(w.err, ErrClosed)
	lastBatch := w.writing
	w.mutex.Unlock()
	_ = lastBatch.Wait(context.Background())
	w.directWrites.Wait()
	return err
}

// HasCapacity reports whether at most maxQueuedBytes are queued.
func (w *Writer) HasCapacity() bool {
	if w == nil {
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.open == nil || w.open.byteCount <= w.maxQueuedBytes
}

// WaitForCapacity flushes unless HasCapacity is true.
func (w *Writer) WaitForCapacity(ctx context.Context) error {
	if w.HasCapacity() {
		return nil
	}
	return w.Flush(ctx)
}

// Find returns the newest value of key, written or not, or nil if key is absent.
func (w *Writer) Find(key string) ([]byte, error) {
	value, isQueued, err := w.getQueued(key)
	if err == nil && !isQueued {
		value, err = w.store.Get(key)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: reading key %q: %w", ErrStorage, key, err)
	}
	return value, nil
}

// FindIntact is Find for a value that the caller can do without. A damaged one is absent.
func (w *Writer) FindIntact(key string) ([]byte, error) {
	value, err := w.Find(key)
	if errors.Is(err, store.ErrCorrupt) {
		return nil, nil
	}
	return value, err
}

// Get is Find for a key that must exist.
func (w *Writer) Get(key string) ([]byte, error) {
	value, err := w.Find(key)
	if err == nil && value == nil {
		return nil, fmt.Errorf("%w: %w: key %q is missing", ErrStorage, store.ErrCorrupt, key)
	}
	return value, err
}

// AppendValue is Get into destination.
func (w *Writer) AppendValue(destination []byte, key string) ([]byte, error) {
	appender, canAppend := w.store.(store.ValueAppender)
	if _, isQueued, err := w.getQueued(key); canAppend && !isQueued && err == nil {
		if result, err := appender.AppendValue(destination, key); result != nil && err == nil {
			return result, nil
		}
	}
	value, err := w.Get(key) // It also reports the failures.
	return append(destination, value...), err
}

// ScanKeys visits the keys with prefix that have reached the store, until visit returns an error.
func (w *Writer) ScanKeys(prefix string, visit func(key string) error) error {
	return store.ScanKeys(w.store, prefix, visit)
}

func (w *Writer) getQueued(key string) (value []byte, isQueued bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, batch := range []*Batch{w.open, w.writing} {
		if batch != nil && !isQueued {
			value, isQueued = batch.values[key]
		}
	}
	return value, isQueued, w.err
}

// computeMaxQueuedBytes returns 4 MiB, or less under a low runtime memory limit: the open batch, the batch being
// written and its ciphertext may then use a quarter of that limit. See journal/mobile-binding.md.
func computeMaxQueuedBytes() int {
	return int(min(4<<20, debug.SetMemoryLimit(-1)/4/3))
}
