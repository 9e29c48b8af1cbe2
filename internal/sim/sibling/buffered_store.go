package sibling

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"korvel.example/korvel/device/store"
)

// maxBufferedKeys bounds the memory of a bufferedStore. A deleted key counts.
const maxBufferedKeys = 8192

// bufferedStore can collect the writes of an SQLite store in memory. Each sibling stands for a device with its own
// disk, and hundreds of them would saturate the one that they share with the nodes. A process must not be killed
// while it buffers. See journal/fault-test-bottlenecks.md.
type bufferedStore struct {
	database *store.SQLite

	// mutex is held exclusively during a flush, so that no call passes the buffered changes.
	mutex sync.RWMutex
	// changes is nil unless writes are buffered.
	changes map[string]store.Change
}

// setBuffering returns once all earlier writes are durable.
func (s *bufferedStore) setBuffering(isBuffering bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.flushChanges(); err != nil {
		return err
	}
	s.changes = nil
	if isBuffering {
		s.changes = map[string]store.Change{}
	}
	return nil
}

// flushChanges needs the exclusive mutex.
func (s *bufferedStore) flushChanges() error {
	if len(s.changes) == 0 {
		return nil
	}
	err := s.database.Write(slices.Collect(maps.Values(s.changes)))
	if err == nil {
		clear(s.changes)
	}
	return err
}

func (s *bufferedStore) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushChanges()
}

// Write implements store.Store.
func (s *bufferedStore) Write(changes []store.Change) error {
	isBuffered, err := s.bufferChanges(changes)
	if isBuffered {
		return err
	}
	return s.database.Write(changes)
}

func (s *bufferedStore) bufferChanges(changes []store.Change) (isBuffered bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changes == nil {
		return false, nil
	}
	for _, change := range changes {
		s.changes[change.Key] = change
	}
	if len(s.changes) > maxBufferedKeys {
		return true, s.flushChanges()
	}
	return true, nil
}

// Get implements store.Store.
func (s *bufferedStore) Get(key string) ([]byte, error) { return s.AppendValue(nil, key) }

// AppendValue implements store.ValueAppender.
func (s *bufferedStore) AppendValue(destination []byte, key string) ([]byte, error) {
	s.mutex.RLock()
	change, isBuffered := s.changes[key]
	s.mutex.RUnlock()
	switch {
	case !isBuffered:
		return s.database.AppendValue(destination, key)
	case change.Value == nil:
		return nil, nil
	}
	return append(slices.Grow(destination, 1), change.Value...), nil // An empty value is not nil.
}

// Scan implements store.Store.
func (s *bufferedStore) Scan(prefix string, visit func(key string, value []byte) error) error {
	if err := s.flush(); err != nil {
		return err
	}
	return s.database.Scan(prefix, visit)
}

// ScanKeys implements store.KeyScanner.
func (s *bufferedStore) ScanKeys(prefix string, visit func(key string) error) error {
	if err := s.flush(); err != nil {
		return err
	}
	return s.database.ScanKeys(prefix, visit)
}

// Close implements store.Store.
func (s *bufferedStore) Close() error { return errors.Join(s.flush(), s.database.Close()) }
