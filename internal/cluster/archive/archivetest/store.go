// Package archivetest provides an archive in memory that can fail.
package archivetest

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
)

var errUnavailable = errors.New("the test has made the archive unavailable")

// Store is an objectstore.Backend. It is safe for concurrent use.
type Store struct {
	// Objects may be replaced, as by a rollback.
	Objects atomic.Pointer[objectstore.Memory]
	// IsUnavailable fails each call.
	IsUnavailable atomic.Bool
	// FailsAfterWrite makes the next successful write set IsUnavailable and fail, so its outcome is unknown.
	FailsAfterWrite atomic.Bool
	// RefusedPrefix, if set, makes the archive full for the keys that start with it.
	RefusedPrefix atomic.Pointer[string]
}

// NewStore returns an empty Store.
func NewStore() *Store {
	s := &Store{}
	s.Objects.Store(&objectstore.Memory{})
	return s
}

// Open returns a new client of s.
func (s *Store) Open() *archive.Archive {
	store, err := objectstore.New(s, make([]byte, 32))
	if err != nil {
		panic(err) // The secret has the required size.
	}
	return archive.New(store, 0)
}

// PutIfAbsent implements objectstore.Backend.
func (s *Store) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	if s.IsUnavailable.Load() {
		return errUnavailable
	}
	if prefix := s.RefusedPrefix.Load(); prefix != nil && strings.HasPrefix(key, *prefix) {
		return objectstore.ErrFull
	}
	err := s.Objects.Load().PutIfAbsent(ctx, key, data)
	if err == nil && s.FailsAfterWrite.Swap(false) {
		s.IsUnavailable.Store(true)
		return errUnavailable
	}
	return err
}

// Get implements objectstore.Backend.
func (s *Store) Get(ctx context.Context, key string) ([]byte, error) {
	if s.IsUnavailable.Load() {
		return nil, errUnavailable
	}
	return s.Objects.Load().Get(ctx, key)
}

// List implements objectstore.Backend.
func (s *Store) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	if s.IsUnavailable.Load() {
		return nil, errUnavailable
	}
	return s.Objects.Load().List(ctx, prefix, after, limit)
}

// GetRange implements objectstore.Backend.
func (s *Store) GetRange(ctx context.Context, key string, offset, length int) ([]byte, error) {
	if s.IsUnavailable.Load() {
		return nil, errUnavailable
	}
	return s.Objects.Load().GetRange(ctx, key, offset, length)
}

// Delete implements objectstore.Backend.
func (s *Store) Delete(ctx context.Context, key string) error {
	if s.IsUnavailable.Load() {
		return errUnavailable
	}
	return s.Objects.Load().Delete(ctx, key)
}
