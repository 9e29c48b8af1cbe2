package device

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/device/store"
)

// Keys and key prefixes of the store. storepb describes the values.
const (
	storeFormatVersion = 1

	accountKey       = "account"
	pendingPrefix    = "pending/"
	keyringPrefix    = "keyring/"
	membershipPrefix = "membership/"
	progressPrefix   = "progress/"
	statePrefix      = "state/"
	chunkPrefix      = "chunk/"
	deltaPrefix      = "delta/"
	inboxPrefix      = "inbox/"
)

const (
	// maxQueuedBytes is the size at which a batch is written at once and background downloads pause.
	maxQueuedBytes = 16 << 20
	// A batch that nobody waits for collects changes for writeDelayFactor times the duration of the
	// previous write, which bounds the device's share of the disk's time.
	writeDelayFactor = 10
	minWriteDelay    = time.Second
	maxWriteDelay    = 5 * time.Second
)

// writer writes changes behind their callers, in order. The changes of one enqueue call are in one
// store transaction, so the store always holds a consistent earlier state, from which the logs can
// be replayed. A nil writer, that of a device without a store, has nothing to wait for.
type writer struct {
	store store.Store
	// fail receives the first write error. Nothing is written afterwards.
	fail func(error)

	mutex sync.Mutex
	// open collects changes while writing is in the store.
	open, writing *writeBatch
	err           error
	// isRunning reports that writeBatches runs. Only it uses delay.
	isRunning    bool
	delay        time.Duration
	directWrites sync.WaitGroup
}

type writeBatch struct {
	values    map[string][]byte
	byteCount int
	// urgent is closed when somebody waits for done.
	urgent, done chan struct{}
	markUrgent   func()
	err          error
}

func newWriteBatch() *writeBatch {
	b := &writeBatch{values: map[string][]byte{}, done: make(chan struct{})}
	b.urgent, b.markUrgent = newLatch()
	return b
}

// wait blocks until b is durable. A nil batch is.
func (b *writeBatch) wait(ctx context.Context) error {
	if b == nil {
		return nil
	}
	b.markUrgent()
	if err := waitForChannel(ctx, b.done); err != nil {
		return err
	}
	return b.err
}

func (w *writer) enqueue(changes []store.Change) *writeBatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.open == nil {
		w.open = newWriteBatch()
	}
	if !w.isRunning {
		w.isRunning = true
		go w.writeBatches()
	}
	for _, change := range changes {
		w.open.byteCount += len(change.Value) - len(w.open.values[change.Key])
		w.open.values[change.Key] = change.Value
	}
	if w.open.byteCount > maxQueuedBytes {
		w.open.markUrgent()
	}
	return w.open
}

// writeAhead starts writing change ahead of the queue. It must be valid with any earlier state.
func (w *writer) writeAhead(change store.Change) *writeBatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := newWriteBatch()
	batch.values[change.Key] = change.Value
	if batch.err = w.err; batch.err != nil {
		close(batch.done)
		return batch
	}
	w.directWrites.Go(func() {
		defer close(batch.done)
		batch.err = w.writeBatch(batch)
	})
	return batch
}

func (w *writer) writeBatches() {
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
			err := w.writeBatch(batch)
			w.mutex.Lock()
			w.err = cmp.Or(w.err, err)
		}
		w.writing, batch.values, batch.err = nil, nil, w.err
		close(batch.done)
		w.delay = writeDelayFactor * time.Since(start)
	}
	w.isRunning = false
}

func (w *writer) writeBatch(batch *writeBatch) error {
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

// flush waits until every change enqueued so far is durable.
func (w *writer) flush(ctx context.Context) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	batch, err := cmp.Or(w.open, w.writing), w.err
	w.mutex.Unlock()
	return cmp.Or(err, batch.wait(ctx))
}

// close flushes, and then refuses all use of the store.
func (w *writer) close() error {
	err := w.flush(context.Background())
	defer w.directWrites.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, ErrClosed)
	return err
}

func (w *writer) waitForCapacity(ctx context.Context) error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	isFull := w.open != nil && w.open.byteCount > maxQueuedBytes
	w.mutex.Unlock()
	if isFull {
		return w.flush(ctx)
	}
	return nil
}

// get returns the newest value of key, written or not. A missing key is an error.
func (w *writer) get(key string) ([]byte, error) {
	value, isQueued, err := w.getQueued(key)
	if err == nil && !isQueued {
		value, err = w.store.Get(key)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: reading key %q: %w", ErrStorage, key, err)
	}
	if value == nil {
		return nil, fmt.Errorf("%w: key %q is missing", ErrStorage, key)
	}
	return value, nil
}

func (w *writer) getQueued(key string) (value []byte, isQueued bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, batch := range []*writeBatch{w.open, w.writing} {
		if batch != nil && !isQueued {
			value, isQueued = batch.values[key]
		}
	}
	return value, isQueued, w.err
}

// encodeChange returns the change that stores message under key.
func encodeChange(key string, message interface{ MarshalVT() ([]byte, error) }) store.Change {
	// The generated encoder has no failure case for proto3 messages.
	value, _ := message.MarshalVT()
	return store.Change{Key: key, Value: value}
}
