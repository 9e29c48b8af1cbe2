// Package store holds a device's state: an ordered key-value store in memory or in an encrypted
// SQLite file. A browser (GOOS=js) has only the first.
package store

import "errors"

// ErrCorrupt is wrapped by the error of a Get or Scan that has found a damaged value. A device then discards what
// that value held, so a Store must not use it for a failure that may be temporary.
var ErrCorrupt = errors.New("a stored value is corrupt")

var (
	// ErrWrongKey means that the store was created with another key.
	ErrWrongKey = errors.New("the key does not decrypt the store")
	// ErrInUse means that the store is already open, in this process or another.
	ErrInUse = errors.New("the store is already open")
	// ErrClosed is returned by Write after Close.
	ErrClosed = errors.New("store: closed")
)

// Change sets Key to Value, or deletes Key when Value is nil.
type Change struct {
	Key   string
	Value []byte
}

// Store is an ordered key-value store that is safe for concurrent use. Keys may hold any bytes.
// Callers must not modify a value that they have passed or received.
type Store interface {
	// Get returns the value of key, or nil if key is absent.
	Get(key string) ([]byte, error)
	// Scan visits the keys that start with prefix in ascending order, until visit returns an error.
	// visit may call the Store.
	Scan(prefix string, visit func(key string, value []byte) error) error
	// Write applies changes in order, atomically and durably.
	Write(changes []Change) error
	Close() error
}

// ValueAppender is an optional interface of a Store, which lets a device reuse its buffers for large values.
type ValueAppender interface {
	// AppendValue appends what Get would return to destination. It returns nil if key is absent.
	AppendValue(destination []byte, key string) ([]byte, error)
}

// KeyScanner is an optional interface of a Store that can list keys without reading their values.
type KeyScanner interface {
	ScanKeys(prefix string, visit func(key string) error) error
}

// ScanKeys is s.Scan for a caller that needs no values.
func ScanKeys(s Store, prefix string, visit func(key string) error) error {
	if scanner, isScanner := s.(KeyScanner); isScanner {
		return scanner.ScanKeys(prefix, visit)
	}
	return s.Scan(prefix, func(key string, _ []byte) error { return visit(key) })
}

// Eraser is an optional interface of a Store that can delete all entries without reading them.
type Eraser interface {
	Erase() error
}

// Erase deletes every entry of s, which no device may have open. s can then hold a new device.
func Erase(s Store) error {
	if eraser, isEraser := s.(Eraser); isEraser {
		return eraser.Erase()
	}
	var deletions []Change
	err := s.Scan("", func(key string, _ []byte) error {
		deletions = append(deletions, Change{Key: key})
		return nil
	})
	if err != nil {
		return err
	}
	return s.Write(deletions)
}

// Copy writes every entry of source to destination in one transaction.
func Copy(destination, source Store) error {
	var changes []Change
	err := source.Scan("", func(key string, value []byte) error {
		changes = append(changes, Change{key, value})
		return nil
	})
	if err != nil {
		return err
	}
	return destination.Write(changes)
}

func visitEntries(entries []Change, visit func(key string, value []byte) error) error {
	for _, entry := range entries {
		if err := visit(entry.Key, entry.Value); err != nil {
			return err
		}
	}
	return nil
}
