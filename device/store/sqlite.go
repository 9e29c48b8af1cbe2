//go:build !js

package store

import (
	"cmp"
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

	"golang.org/x/crypto/chacha20poly1305"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
)

const (
	// KeyBytes is the length of the key that encrypts an SQLite store.
	KeyBytes      = chacha20poly1305.KeySize
	formatVersion = 2
	keyCheckLabel = "key check"

	defaultPageBytes, smallPageBytes = 4096, 1024
)

// SQLite is a Store in one SQLite file. Values are encrypted and bound to their keys; keys are not
// encrypted. A replaced or deleted value leaves the files about a second later, and at Close.
type SQLite struct {
	aead        cipher.AEAD
	path        string
	releaseLock func() error
	writes      chan pendingWrite
	closing     chan struct{}
	closeOnce   sync.Once
	writer      sync.WaitGroup
	// erasures takes the channel for the result of an Erase.
	erasures chan chan error
	// file is the database's file. It stays open, because closing it would release SQLite's POSIX locks.
	file *os.File
	// closeFiles runs once, after the writer has stopped.
	closeFiles func() error
	// These fields belong to the writer. hasLog reports that logID is that of the current write-ahead log.
	// reopenError is why the store must be opened again before a write.
	logID       int32
	hasLog      bool
	reopenError error

	// databaseMutex excludes reads while the writer replaces the remaining fields.
	databaseMutex                               sync.RWMutex
	database                                    *sql.DB
	getStatement, setStatement, deleteStatement *sql.Stmt
}

// OpenSQLite opens or creates the store at path. key is KeyBytes random bytes that the application
// keeps elsewhere, such as in the operating system's keychain.
// It deletes a -wal file that belongs to another state of the store.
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
	s.file, err = os.OpenFile(s.path, os.O_RDWR, 0)
	if err == nil {
		err = s.openFiles()
	}
	if err != nil {
		_ = s.file.Close()
		return nil, errors.Join(fmt.Errorf("store: open %s: %w", path, err), s.releaseLock())
	}
	s.closeFiles = sync.OnceValue(func() error { return errors.Join(s.closeDatabase(), s.file.Close(), s.releaseLock()) })
	s.writer.Go(s.runWriter)
	return s, nil
}

func (s *SQLite) openFiles() (err error) {
	s.hasLog, err = s.deleteForeignLog()
	if err != nil {
		return err
	}
	err = s.openDatabase(buildWriteParameters("NORMAL", defaultPageBytes), min(runtime.GOMAXPROCS(0), 4)+1)
	if hasErrorCode(err, sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE, sqlite3.SQLITE_CANTOPEN) {
		// A device with a full disk must still report a theft. One exclusive connection needs no -shm file.
		err = s.openDatabase(buildWriteParameters("EXCLUSIVE", defaultPageBytes), 1)
	}
	if hasErrorCode(err, sqlite3.SQLITE_CANTOPEN) && !s.hasLog {
		// An immutable database needs no -wal file either, and so no free inode.
		s.reopenError = fmt.Errorf("create the write-ahead log: %w", err)
		err = s.openDatabase(url.Values{"immutable": {"1"}}, 1)
	}
	return err
}

func hasErrorCode(err error, codes ...int) bool {
	cause, ok := errors.AsType[*sqlite.Error](err)
	return ok && slices.Contains(codes, cause.Code())
}

func buildWriteParameters(lockingMode string, newPageBytes int) url.Values {
	// On Apple systems fsync leaves data in the drive's cache, and fullfsync flushes it. Others ignore it.
	// Each write empties the page caches of the other connections, so more than 256 KiB only costs memory.
	// Only the writer makes checkpoints, because it reads the log before each.
	// Android has no directory that SQLite can find for temporary files, such as the journal of a large statement.
	// The driver sorts separate pragmas, and locking_mode must precede the first read.
	pragmas := fmt.Sprintf("locking_mode(%s); PRAGMA page_size(%d);", lockingMode, newPageBytes) + `
		PRAGMA journal_mode(WAL); PRAGMA synchronous(FULL); PRAGMA temp_store(MEMORY);
		PRAGMA fullfsync(ON); PRAGMA secure_delete(ON); PRAGMA cache_size(-256); PRAGMA wal_autocheckpoint(0)`
	return url.Values{"_pragma": {"busy_timeout(10000)", pragmas}}
}

func (s *SQLite) openDatabase(query url.Values, connectionCount int) error {
	s.database = sql.OpenDB(pathConnector{s, "file:" + url.PathEscape(s.path) + "?" + query.Encode()})
	s.database.SetMaxOpenConns(connectionCount)
	s.database.SetMaxIdleConns(connectionCount)
	if err := s.initialize(); err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

// initialize creates the schema of a new file, and checks the format version and the key.
func (s *SQLite) initialize() error {
	var version, tableCount int
	err := s.database.QueryRow(`SELECT user_version, application_id, (SELECT count(*) FROM sqlite_schema)
		FROM pragma_user_version, pragma_application_id`).Scan(&version, &s.logID, &tableCount)
	switch {
	case err != nil:
	case version < 0 || version > formatVersion:
		err = fmt.Errorf("format version is %d, this program reads versions 1 to %d", version, formatVersion)
	case tableCount == 0:
		s.hasLog = false // No transaction has committed.
		err = s.runTransaction(func(transaction *sql.Tx) error {
			_, err := transaction.Exec(fmt.Sprintf(`CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL);
				CREATE TABLE key_check AS SELECT x'%x' AS value`, s.encryptValue(keyCheckLabel, nil)))
			return err
		})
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
	return nil, fmt.Errorf("%w: key %q", ErrCorrupt, key)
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
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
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
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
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
// It needs no free space, but the store may then have to be opened again. It fails if the file has moved since OpenSQLite.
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
func (s *SQLite) truncateFiles(isDiskFull bool) error {
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	_ = s.database.Close() // Its content is not needed.
	// The database is first, because SQLite ignores the log of an empty one.
	for _, path := range []string{s.path, s.path + "-wal"} {
		if err := truncateFile(path); err != nil {
			return fmt.Errorf("store: erase: %w", err)
		}
	}
	s.hasLog, s.reopenError = false, nil
	if isDiskFull { // Small pages and no -shm file leave space for an entry, even where the smallest store was.
		s.reopenError = s.openDatabase(buildWriteParameters("EXCLUSIVE", smallPageBytes), 1)
	} else if err := s.openFiles(); err != nil {
		s.reopenError = err
	}
	return nil
}

func (s *SQLite) eraseEntries() error {
	if err := s.checkPath(); err != nil {
		return fmt.Errorf("store: erase: %w", err)
	}
	// If there is space for it, secure_delete overwrites the values before their blocks are freed.
	err := s.runTransaction(func(transaction *sql.Tx) error {
		_, err := transaction.Exec("DELETE FROM entries")
		return err
	})
	return s.truncateFiles(err != nil)
}

// Close implements Store. If it succeeds, the database's file alone holds the store. Otherwise, as on a full disk,
// the -wal file may hold part of it until the next successful Close.
func (s *SQLite) Close() error {
	s.closeOnce.Do(func() { close(s.closing) })
	s.writer.Wait()
	return s.closeFiles()
}

func (s *SQLite) closeDatabase() (err error) {
	// Closing the last connection also makes a checkpoint, but does not report its failure.
	if s.hasLog && s.reopenError == nil {
		if isEmpty, cause := s.truncateLog(); !isEmpty {
			err = fmt.Errorf("store: close: %s-wal still holds part of the store: %w", s.path, cmp.Or(cause, ErrInUse))
		}
	}
	return errors.Join(err, s.database.Close())
}
