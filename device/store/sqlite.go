//go:build !js

package store

import (
	"crypto/cipher"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
)

const (
	// KeyBytes is the length of the key that encrypts an SQLite store.
	KeyBytes      = chacha20poly1305.KeySize
	formatVersion = 1
	keyCheckLabel = "key check"
)

var (
	// ErrWrongKey means that the store was created with another key.
	ErrWrongKey = errors.New("the key does not decrypt the store")
	// ErrInUse means that the store is already open, in this process or another.
	ErrInUse = errors.New("the store is already open")
	// ErrClosed is returned by Write after Close.
	ErrClosed = errors.New("store: closed")
)

// SQLite is a Store in one SQLite file. Values are encrypted and bound to their keys; keys are not
// encrypted. A replaced or deleted value leaves the files about a second later, and at Close.
type SQLite struct {
	aead        cipher.AEAD
	path        string
	releaseLock func() error
	database    *sql.DB
	writes      chan pendingWrite
	closing     chan struct{}
	closeOnce   sync.Once
	writer      sync.WaitGroup
	// erasures takes the channel for the result of an Erase.
	erasures chan chan error
	// The remaining fields belong to the writer. reopenError is why no empty database could follow an Erase.
	logGeneration int32
	reopenError   error

	getStatement, setStatement, deleteStatement *sql.Stmt
}

// OpenSQLite opens or creates the store at path. key is KeyBytes random bytes that the application
// keeps elsewhere, such as in the operating system's keychain.
func OpenSQLite(path string, key []byte) (*SQLite, error) {
	aead, err := chacha20poly1305.NewX(key)
	if err != nil {
		return nil, fmt.Errorf("store: key has %d bytes, expected %d", len(key), KeyBytes)
	}
	s := &SQLite{aead: aead, writes: make(chan pendingWrite), erasures: make(chan chan error), closing: make(chan struct{})}
	s.path, err = resolveFile(path)
	if err == nil {
		s.releaseLock, err = acquireLock(s.path)
	}
	if err != nil {
		return nil, fmt.Errorf("store: open %s: %w", path, err)
	}
	if err := s.openFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("store: open %s: %w", path, err), s.releaseLock())
	}
	s.writer.Go(s.runWriter)
	return s, nil
}

func (s *SQLite) openFiles() error {
	hasLog, err := deleteForeignLog(s.path)
	if err != nil {
		return err
	}
	err = s.openDatabase(s.path, "NORMAL", min(runtime.GOMAXPROCS(0), 4)+1)
	if lacksSharedMemory(err) {
		// A device with a full disk must still report a theft. One exclusive connection needs no -shm file.
		err = s.openDatabase(s.path, "EXCLUSIVE", 1)
	}
	if err != nil {
		return err
	}
	if err := s.selectLogGeneration(!hasLog); err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

func lacksSharedMemory(err error) bool {
	cause, ok := errors.AsType[*sqlite.Error](err)
	return ok && (cause.Code() == sqlite3.SQLITE_IOERR_SHMOPEN || cause.Code() == sqlite3.SQLITE_IOERR_SHMSIZE)
}

func (s *SQLite) openDatabase(path, lockingMode string, connectionCount int) (err error) {
	// On Apple systems fsync leaves data in the drive's cache, and fullfsync flushes it. Others ignore it.
	// Each write empties the page caches of the other connections, so more than 256 KiB only costs memory.
	// Only the writer makes checkpoints, because it reads the log before each.
	// The driver sorts separate pragmas, and locking_mode must precede the first read.
	pragmas := "locking_mode(" + lockingMode + `); PRAGMA journal_mode(WAL); PRAGMA synchronous(FULL);
		PRAGMA fullfsync(ON); PRAGMA secure_delete(ON); PRAGMA cache_size(-256); PRAGMA wal_autocheckpoint(0)`
	query := url.Values{"_pragma": {"busy_timeout(10000)", pragmas}}
	if s.database, err = sql.Open("sqlite", "file:"+url.PathEscape(path)+"?"+query.Encode()); err != nil {
		return err
	}
	s.database.SetMaxOpenConns(connectionCount)
	s.database.SetMaxIdleConns(connectionCount)
	if err := s.initialize(); err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

// initialize creates the schema of a new file, and checks the format version and the key.
func (s *SQLite) initialize() error {
	var version int
	err := s.database.QueryRow("PRAGMA user_version").Scan(&version)
	switch {
	case err != nil:
	case version == 0:
		_, err = s.database.Exec(fmt.Sprintf(`BEGIN;
			CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL);
			CREATE TABLE key_check AS SELECT x'%x' AS value;
			PRAGMA user_version = %d;
			COMMIT`, s.encryptValue(keyCheckLabel, nil), formatVersion))
	case version != formatVersion:
		err = fmt.Errorf("format version is %d, this program reads version %d", version, formatVersion)
	}
	if err != nil {
		return err
	}
	var keyCheck []byte
	if err := s.database.QueryRow("SELECT value FROM key_check").Scan(&keyCheck); err != nil {
		return err
	}
	if _, err := s.decryptValue(nil, keyCheckLabel, keyCheck); err != nil {
		return ErrWrongKey
	}
	var getErr, setErr, deleteErr error
	s.getStatement, getErr = s.database.Prepare("SELECT value FROM entries WHERE key = ?")
	s.setStatement, setErr = s.database.Prepare(
		"INSERT INTO entries VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value")
	s.deleteStatement, deleteErr = s.database.Prepare("DELETE FROM entries WHERE key = ?")
	return errors.Join(getErr, setErr, deleteErr)
}

func (s *SQLite) encryptValue(key string, value []byte) []byte {
	nonce := make([]byte, s.aead.NonceSize(), s.aead.NonceSize()+len(value)+s.aead.Overhead())
	rand.Read(nonce)
	return s.aead.Seal(nonce, nonce, value, []byte(key))
}

// decryptValue appends the plaintext of sealed to destination. The result is not nil.
func (s *SQLite) decryptValue(destination []byte, key string, sealed []byte) ([]byte, error) {
	if size := s.aead.NonceSize(); len(sealed) >= size {
		destination = slices.Grow(destination, 1)
		if value, err := s.aead.Open(destination, sealed[:size], sealed[size:], []byte(key)); err == nil {
			return value, nil
		}
	}
	return nil, fmt.Errorf("the value of key %q is corrupt", key)
}

// blobScanner receives a column without the copy that package sql makes for a []byte.
type blobScanner func([]byte) error

// Scan implements sql.Scanner.
func (scan blobScanner) Scan(column any) error {
	blob, _ := column.([]byte)
	return scan(blob)
}

// Get implements Store.
func (s *SQLite) Get(key string) ([]byte, error) { return s.AppendValue(nil, key) }

// AppendValue implements ValueAppender.
func (s *SQLite) AppendValue(destination []byte, key string) (result []byte, err error) {
	err = s.getStatement.QueryRow([]byte(key)).Scan(blobScanner(func(sealed []byte) (err error) {
		result, err = s.decryptValue(destination, key, sealed)
		return err
	}))
	if err != nil && !errors.Is(err, sql.ErrNoRows) {
		return nil, fmt.Errorf("store: read key %q: %w", key, err)
	}
	return result, nil
}

// Scan implements Store.
func (s *SQLite) Scan(prefix string, visit func(key string, value []byte) error) error {
	entries, err := s.readEntries(prefix, true)
	if err != nil {
		return fmt.Errorf("store: scan prefix %q: %w", prefix, err)
	}
	return visitEntries(entries, visit)
}

// ScanKeys implements KeyScanner.
func (s *SQLite) ScanKeys(prefix string, visit func(key string) error) error {
	entries, err := s.readEntries(prefix, false)
	if err != nil {
		return fmt.Errorf("store: scan prefix %q: %w", prefix, err)
	}
	return visitEntries(entries, func(key string, _ []byte) error { return visit(key) })
}

func (s *SQLite) readEntries(prefix string, needsValues bool) ([]Change, error) {
	query := "SELECT key, NULL FROM entries WHERE key >= ? ORDER BY key"
	if needsValues {
		query = "SELECT key, value FROM entries WHERE key >= ? ORDER BY key"
	}
	rows, err := s.database.Query(query, []byte(prefix))
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var entries []Change
	for rows.Next() {
		var entry Change
		if err := rows.Scan(&entry.Key, &entry.Value); err != nil {
			return nil, err
		}
		if !strings.HasPrefix(entry.Key, prefix) {
			break
		}
		if needsValues {
			if entry.Value, err = s.decryptValue(nil, entry.Key, entry.Value); err != nil {
				return nil, err
			}
		}
		entries = append(entries, entry)
	}
	return entries, rows.Err()
}

// Erase implements Eraser. When it returns, the files hold no key or value.
// It must not overlap a read. It needs no free space, but the store may then have to be opened again.
func (s *SQLite) Erase() error {
	result := make(chan error, 1)
	select {
	case s.erasures <- result:
		return <-result
	case <-s.closing:
		return ErrClosed
	}
}

// truncateFiles replaces the database by an empty one.
func (s *SQLite) truncateFiles() error {
	_ = s.database.Close() // Its content is not needed.
	// SQLite ignores the log of an empty database.
	if err := errors.Join(os.Truncate(s.path, 0), os.RemoveAll(s.path+"-wal")); err != nil {
		return fmt.Errorf("store: erase: %w", err)
	}
	s.reopenError = s.openFiles()
	return nil
}

func (s *SQLite) eraseEntries() error {
	if _, err := s.database.Exec("DELETE FROM entries; VACUUM"); err != nil {
		return s.truncateFiles()
	}
	for {
		isEmpty, err := s.truncateLog()
		if err != nil {
			return fmt.Errorf("store: erase the write-ahead log: %w", err)
		} else if isEmpty {
			return nil
		}
		time.Sleep(time.Millisecond) // A reader is finishing.
	}
}

// Close implements Store. Closing the last connection makes SQLite delete the write-ahead log.
func (s *SQLite) Close() error {
	s.closeOnce.Do(func() { close(s.closing) })
	s.writer.Wait()
	return errors.Join(s.database.Close(), s.releaseLock())
}
