// Package objectstore keeps immutable, encrypted objects in an S3 bucket, a directory or memory.
//
// A [Backend] makes one attempt at each operation. A [Store] adds what all backends share: encryption, timeouts,
// retries, and the resolution of a write whose outcome is unknown. Call [Store.Probe] before relying on
// [Store.Create] to choose between writers.
package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// MaxObjectBytes bounds the plaintext of an object.
	MaxObjectBytes = 256 << 20
	// MaxListedKeys bounds the limit of [Store.List]. It is the size of one page in S3.
	MaxListedKeys = 1000
	// ProbeKey is the object that [Store.Probe] writes.
	ProbeKey = "probe"

	maxKeyBytes      = 255
	deletionPageKeys = 256
	// minUploadBytesPerSecond extends the timeout of a write by its size.
	minUploadBytesPerSecond = 1 << 20
)

var (
	// ErrNotFound means that the bucket or directory exists and lacks the key.
	ErrNotFound = errors.New("the object does not exist")
	// ErrExists means that the key has other content.
	ErrExists = errors.New("the object exists with other content")
	// ErrCorrupted means that the stored bytes fail authentication.
	ErrCorrupted = errors.New("the object is truncated, corrupted, renamed or encrypted with another secret")
	// ErrFull means that the backend has refused a write for lack of space or quota.
	ErrFull = errors.New("the archive is full")
	// ErrUnconditional is the result of [Store.Probe] for a backend that overwrites objects.
	ErrUnconditional = errors.New("the object store ignores conditional writes (If-None-Match: *), " +
		"so two writers could overwrite each other; use a store that supports them")

	// keyPattern is valid in S3 and in every file system. No segment starts with a dot.
	keyPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*(/[a-z0-9][a-z0-9._-]*)*$`)
)

// Backend stores bytes with strong consistency. Its methods are safe for concurrent use, and return when ctx ends.
type Backend interface {
	// PutIfAbsent durably stores all of data or nothing. It returns ErrExists if key exists.
	// After any other error, the outcome is unknown.
	PutIfAbsent(ctx context.Context, key string, data []byte) error
	// Get returns ErrNotFound if key does not exist.
	Get(ctx context.Context, key string) ([]byte, error)
	// GetRange is Get for at most length bytes from offset. It returns fewer if the object ends earlier.
	GetRange(ctx context.Context, key string, offset, length int) ([]byte, error)
	// List returns, in byte order, the first limit keys that start with prefix and are greater than after.
	List(ctx context.Context, prefix, after string, limit int) ([]string, error)
	// Delete succeeds if key does not exist. A crash may reverse it.
	Delete(ctx context.Context, key string) error
}

// Store is safe for concurrent use. Without a reply, a call fails after 30 s, plus the allowance for a write's size.
//
// A key consists of segments of lower-case letters, digits, '.', '_' and '-', joined by '/'. One key must not be the
// parent directory of another. Keys and sizes are not encrypted.
type Store struct {
	backend Backend
	cipher  objectCipher
	timeout time.Duration
	isBulk  bool
}

// New returns a Store that encrypts with a key derived from secret, which has at least 32 bytes. It does no I/O.
func New(backend Backend, secret []byte) (*Store, error) {
	cipher, err := newObjectCipher(secret)
	if err != nil {
		return nil, err
	}
	return &Store{backend: backend, cipher: cipher, timeout: defaultTimeout}, nil
}

// ForBulk returns a view of s whose calls take no thread of a Directory from the calls of s.
func (s *Store) ForBulk() *Store {
	view := *s
	view.isBulk = true
	return &view
}

// bulkKey marks the context of a call of a bulk view.
type bulkKey struct{}

// Create returns nil if key durably has the content data, whether this call or another has written it. A writer
// that must know that it was the first therefore includes a nonce. It returns ErrExists if key has other content,
// together with ErrCorrupted if that is unreadable. After any other error the object may exist, or appear later:
// repeat the call with the same data to learn the outcome.
func (s *Store) Create(ctx context.Context, key string, data []byte) error {
	return s.createObject(ctx, key, data, s.cipher)
}

func (s *Store) createObject(ctx context.Context, key string, data []byte, format objectFormat) error {
	if err := validateKey(key); err != nil {
		return err
	} else if len(data) > MaxObjectBytes {
		return fmt.Errorf("archive: object %s has %d bytes, and the limit is %d", key, len(data), MaxObjectBytes)
	}
	sealed := format.sealObject(key, data)
	uploadDuration := time.Duration(len(sealed)) * time.Second / minUploadBytesPerSecond
	return s.retryOperation(ctx, "create "+key, uploadDuration, func(ctx context.Context) error {
		putErr := s.backend.PutIfAbsent(ctx, key, sealed)
		if putErr == nil {
			return nil
		}
		// The reply may be lost, and some servers close the connection of a race's loser instead of answering.
		stored, err := s.readObject(ctx, key, format)
		switch {
		case err == nil && bytes.Equal(stored, data):
			return nil
		case err == nil:
			return ErrExists
		case errors.Is(err, ErrCorrupted):
			return fmt.Errorf("%w: %w", ErrExists, err)
		case errors.Is(putErr, ErrExists):
			return errors.New("the key exists, but its content is unknown: " + err.Error()) // Not a final error.
		}
		return putErr
	})
}

// Get returns the content of key, ErrNotFound, ErrCorrupted, or the error of an unavailable backend.
func (s *Store) Get(ctx context.Context, key string) ([]byte, error) {
	if err := validateKey(key); err != nil {
		return nil, err
	}
	return retryQuery(ctx, s, "get "+key, 0, func(ctx context.Context) ([]byte, error) {
		return s.readObject(ctx, key, s.cipher)
	})
}

// List returns, in byte order, the first limit keys that start with prefix and are greater than after.
// Fewer than limit keys mean that no more exist. prefix is empty or ends with '/'.
func (s *Store) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	if parent, hasSlash := strings.CutSuffix(prefix, "/"); prefix != "" && (!hasSlash || validateKey(parent) != nil) {
		return nil, fmt.Errorf("archive: prefix %q must be empty, or a key followed by a slash", prefix)
	} else if limit < 1 || limit > MaxListedKeys {
		return nil, fmt.Errorf("archive: limit %d is not between 1 and %d", limit, MaxListedKeys)
	}
	return retryQuery(ctx, s, "list "+prefix, 0, func(ctx context.Context) ([]string, error) {
		return s.backend.List(ctx, prefix, after, limit)
	})
}

// Delete removes key if it exists.
func (s *Store) Delete(ctx context.Context, key string) error {
	if err := validateKey(key); err != nil {
		return err
	}
	return s.retryOperation(ctx, "delete "+key, 0, func(ctx context.Context) error { return s.backend.Delete(ctx, key) })
}

// DeleteKeys deletes the keys under prefix that are between after and before, exclusively. An empty bound is none.
// If isKept is set, it spares the keys for which that returns true.
func (s *Store) DeleteKeys(ctx context.Context, prefix, after, before string, isKept func(key string) bool) error {
	for {
		keys, err := s.List(ctx, prefix, after, deletionPageKeys)
		for _, after = range keys {
			if err != nil || before != "" && after >= before {
				return err
			} else if isKept == nil || !isKept(after) {
				err = s.Delete(ctx, after)
			}
		}
		if err != nil || len(keys) < deletionPageKeys {
			return err
		}
	}
}

// Probe checks that the credentials allow writing, reading and listing, and returns ErrUnconditional if the backend
// overwrites an object. It writes only ProbeKey, and any number of nodes may call it at once.
func (s *Store) Probe(ctx context.Context) error {
	err := s.Create(ctx, ProbeKey, []byte(rand.Text()))
	if err == nil {
		err = s.Create(ctx, ProbeKey, []byte(rand.Text()))
	}
	if err == nil {
		return fmt.Errorf("archive: %w", ErrUnconditional)
	} else if !errors.Is(err, ErrExists) {
		return err
	}
	keys, err := s.List(ctx, "", ProbeKey[:len(ProbeKey)-1], MaxListedKeys)
	if err == nil && !slices.Contains(keys, ProbeKey) {
		return fmt.Errorf("archive: the listing lacks the object %s, so the store is not strongly consistent", ProbeKey)
	}
	return err
}

func (s *Store) readObject(ctx context.Context, key string, format objectFormat) ([]byte, error) {
	sealed, err := s.backend.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	return format.openObject(key, sealed)
}

func validateKey(key string) error {
	if len(key) > maxKeyBytes || !keyPattern.MatchString(key) {
		return fmt.Errorf("archive: key %.300q must have at most %d bytes and match %s", key, maxKeyBytes, keyPattern)
	}
	return nil
}
