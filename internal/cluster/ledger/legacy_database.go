package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// databaseName is the subdirectory that holds a LegacyStore.
	databaseName = "ledger"
	// markName is the file with a lower bound of summary.CommitCount, followed by its complement.
	markName  = "COMMIT-COUNT"
	markBytes = 16
	// downgradeGuardName is an empty directory that readOnlyFS hides. Release 0.2.0 checks no format version, but its
	// Pebble fails to read this as its newest options file. It would otherwise replay entries that it cannot apply.
	downgradeGuardName = "OPTIONS-999999999999"
)

// ErrDamaged means that a file of a LegacyStore is corrupt, truncated or missing.
var ErrDamaged = errors.New("the ledger is damaged")

var (
	// summaryKey follows the keys of all shards. Release 0.2.0 wrote neither this row nor the mark.
	summaryKey  = []byte{0xFF, 0xFF, 0xFF, 0xFF}
	digestTable = crc64.MakeTable(crc64.ECMA)
)

// readOnlyFS also lets a reader open a database that another process has open.
type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f readOnlyFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return name == downgradeGuardName }), err
}

// summary was rewritten by each commit. Pebble takes damage in its log or manifest for a torn write, and opens
// without the later data. RowDigest reveals a lost table, and the mark reveals the loss of the latest commits.
type summary struct {
	CommitCount uint64
	// RowDigest is the sum of computeRowDigest over all other rows.
	RowDigest uint64
}

func computeRowDigest(key, value []byte) uint64 {
	return crc64.Update(crc64.Checksum(key, digestTable), digestTable, value)
}

// quietLogger drops Pebble's progress messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func readMark(fileSystem vfs.FS, path string) (commitCount uint64, err error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(path, markName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	encoded, err := io.ReadAll(io.LimitReader(file, markBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return 0, err
	} else if len(encoded) < markBytes || !bytes.Equal(encoded, encodeMark(binary.BigEndian.Uint64(encoded))) {
		return 0, fmt.Errorf("%s has the invalid contents %x", markName, encoded)
	}
	return binary.BigEndian.Uint64(encoded), nil
}

func encodeMark(commitCount uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, commitCount), ^commitCount)
}

// openVerified opens the database at path read-only, and reads all of it. It returns ErrDamaged, or
// pebble.ErrDBDoesNotExist if nothing was ever committed.
func openVerified(fileSystem vfs.FS, path string) (db *pebble.DB, err error) {
	minCommitCount, err := readMark(fileSystem, path)
	if err == nil {
		db, err = pebble.Open(path, &pebble.Options{
			FS: readOnlyFS{fileSystem}, ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}, DisableTableStats: true,
			// The read that finds the damage fails. By default Pebble would end the process.
			EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
		})
	}
	if err == nil {
		if err = verifyRows(db, minCommitCount); err == nil {
			return db, nil
		}
		err = errors.Join(err, db.Close())
	}
	systemError, isSystemError := errors.AsType[syscall.Errno](err)
	isNew := errors.Is(err, pebble.ErrDBDoesNotExist) && minCommitCount == 0
	if isNew || isSystemError && systemError != syscall.ENOENT {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

func verifyRows(db *pebble.DB, minCommitCount uint64) error {
	var expected summary
	var rowDigest uint64
	var decodeErr error
	err := scanRows(db, nil, nil, func(key, value []byte) bool {
		if bytes.Equal(key, summaryKey) {
			_, decodeErr = binary.Decode(value, binary.BigEndian, &expected)
		} else {
			rowDigest += computeRowDigest(key, value)
		}
		return true
	})
	switch err = errors.Join(err, decodeErr); {
	case err != nil:
		return err
	case expected.CommitCount < minCommitCount:
		return fmt.Errorf("found %d commits, expected at least %d", expected.CommitCount, minCommitCount)
	case expected.CommitCount > 0 && expected.RowDigest != rowDigest:
		return fmt.Errorf("the rows have digest %016x, expected %016x", rowDigest, expected.RowDigest)
	}
	return nil
}

// getRow returns nil for an absent key.
func getRow(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// scanRows visits the rows in [start, end) until visit returns false.
func scanRows(db *pebble.DB, start, end []byte, visit func(key, value []byte) bool) error {
	rows, err := db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := rows.First(); isValid && visit(rows.Key(), rows.Value()); {
		isValid = rows.Next()
	}
	return rows.Close()
}
