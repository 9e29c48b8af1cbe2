package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	// databaseName is the subdirectory that holds a Store, which can therefore share the directory of a backup.
	databaseName = "ledger"
	// markName is the file with a lower bound of summary.CommitCount, followed by its complement.
	markName  = "COMMIT-COUNT"
	markBytes = 16
	// downgradeGuardName is an empty directory that failStopFS hides. Release 0.2.0 checks no format version, but its
	// Pebble fails to read this as its newest options file. It would otherwise replay entries that it cannot apply.
	downgradeGuardName = "OPTIONS-999999999999"
)

// ErrDamaged means that a file of a Store is corrupt, truncated or missing.
var ErrDamaged = errors.New("the ledger is damaged")

var (
	// summaryKey follows the keys of all shards. Release 0.2.0 wrote neither this row nor the mark.
	summaryKey  = []byte{0xFF, 0xFF, 0xFF, 0xFF}
	digestTable = crc64.MakeTable(crc64.ECMA)
)

// summary is rewritten by each commit. Pebble takes damage in its log or manifest for a torn write, and opens
// without the later data. RowDigest reveals a lost table, and the mark reveals the loss of the latest commits.
type summary struct {
	CommitCount uint64
	// RowDigest is the sum of computeRowDigest over all other rows.
	RowDigest uint64
}

func computeRowDigest(key, value []byte) uint64 {
	return crc64.Update(crc64.Checksum(key, digestTable), digestTable, value)
}

// database is a Pebble database that opens only with all its committed writes. One goroutine uses it.
// After any error, it must be closed.
type database struct {
	fileSystem *failStopFS
	db         *pebble.DB
	// batch has the uncommitted writes. All reads go through it.
	batch   *pebble.Batch
	summary summary
	// mark is nil if the database is read-only.
	mark vfs.File
}

// quietLogger drops Pebble's progress messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebble(fileSystem vfs.FS, path string, isReadOnly bool) (*database, error) {
	d := &database{fileSystem: &failStopFS{FS: fileSystem}}
	stopWrites := func(err error) { _ = d.fileSystem.runWrite(func() error { return err }) }
	db, err := pebble.Open(path, &pebble.Options{
		FS: d.fileSystem, ReadOnly: isReadOnly, FormatMajorVersion: pebble.FormatValueSeparation,
		Logger: quietLogger{pebble.DefaultLogger}, DisableTableStats: true,
		EventListener: &pebble.EventListener{
			BackgroundError: stopWrites, DataCorruption: func(info pebble.DataCorruptionInfo) { stopWrites(info.Details) },
		},
	})
	if err != nil {
		return nil, errors.Join(d.fileSystem.getFailure(), err)
	}
	d.db, d.batch = db, db.NewIndexedBatch()
	return d, nil
}

// openVerified opens the database at path read-only, and reads all of it. It returns ErrDamaged, or
// pebble.ErrDBDoesNotExist if nothing was ever committed.
func openVerified(fileSystem vfs.FS, path string) (d *database, err error) {
	minCommitCount, err := readMark(fileSystem, path)
	if err == nil {
		d, err = openPebble(fileSystem, path, true)
	}
	if err == nil {
		if err = d.verifyRows(minCommitCount); err == nil {
			return d, nil
		}
		err = errors.Join(err, d.close())
	}
	systemError, isSystemError := errors.AsType[syscall.Errno](err)
	isNew := errors.Is(err, pebble.ErrDBDoesNotExist) && minCommitCount == 0
	if isNew || isSystemError && systemError != syscall.ENOENT {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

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

func (d *database) verifyRows(minCommitCount uint64) error {
	var rowDigest uint64
	var decodeErr error
	err := d.scanRows(nil, nil, func(key, value []byte) bool {
		if bytes.Equal(key, summaryKey) {
			_, decodeErr = binary.Decode(value, binary.BigEndian, &d.summary)
		} else {
			rowDigest += computeRowDigest(key, value)
		}
		return true
	})
	switch err = errors.Join(err, decodeErr); {
	case err != nil:
		return err
	case d.summary.CommitCount < minCommitCount:
		return fmt.Errorf("found %d commits, expected at least %d", d.summary.CommitCount, minCommitCount)
	case d.summary.CommitCount > 0 && d.summary.RowDigest != rowDigest:
		return fmt.Errorf("the rows have digest %016x, expected %016x", rowDigest, d.summary.RowDigest)
	}
	d.summary.RowDigest = rowDigest
	return nil
}

// openWritable opens or creates the database in directory. It moves a damaged one aside, unchanged.
func openWritable(fileSystem vfs.FS, directory string, logger *slog.Logger) (*database, error) {
	path := fileSystem.PathJoin(directory, databaseName)
	var verified summary
	d, err := openVerified(fileSystem, path)
	switch {
	case err == nil:
		verified, err = d.summary, d.close()
	case errors.Is(err, ErrDamaged):
		quarantine := fileSystem.PathJoin(directory, fmt.Sprintf("quarantine-%d", time.Now().UnixNano()))
		logger.Error("quarantining a corrupt ledger", "path", quarantine, "error", err)
		err = durable.RenameEntry(fileSystem, path, quarantine)
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		err = nil
	}
	if err == nil {
		err = durable.CreateDirectory(fileSystem, fileSystem.PathJoin(path, downgradeGuardName))
	}
	if err == nil {
		d, err = openPebble(fileSystem, path, false)
	}
	if err != nil {
		return nil, err
	}
	d.summary = verified
	if err := d.openMark(fileSystem.PathJoin(path, markName)); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// openMark follows Pebble's recovery, which has synced all that summary covers.
func (d *database) openMark(path string) error {
	err := d.fileSystem.getFailure()
	if err == nil {
		_, err = durable.WriteFile(d.fileSystem.FS, path, func(output io.Writer) error {
			_, err := output.Write(encodeMark(d.summary.CommitCount))
			return err
		})
	}
	if err == nil {
		d.mark, err = d.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	return err
}

func (d *database) close() error {
	err := errors.Join(d.batch.Close(), d.db.Close())
	if d.mark != nil {
		err = errors.Join(err, d.mark.Close())
	}
	return err
}

// getRow returns nil for an absent key.
func (d *database) getRow(key []byte) ([]byte, error) {
	value, closer, err := d.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// scanRows visits the rows in [start, end) until visit returns false.
func (d *database) scanRows(start, end []byte, visit func(key, value []byte) bool) error {
	rows, err := d.batch.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := rows.First(); isValid && visit(rows.Key(), rows.Value()); {
		isValid = rows.Next()
	}
	return rows.Close()
}

func (d *database) setRow(key []byte, row interface{ MarshalVT() ([]byte, error) }) error {
	value, err := row.MarshalVT()
	if err != nil {
		return err
	}
	return d.setValue(key, value)
}

func (d *database) setValue(key, value []byte) error {
	previous, readErr := d.getRow(key)
	if previous != nil {
		d.summary.RowDigest -= computeRowDigest(key, previous)
	}
	d.summary.RowDigest += computeRowDigest(key, value)
	return errors.Join(readErr, d.batch.Set(key, value, nil))
}

func (d *database) deleteRows(start, end []byte) error {
	err := d.scanRows(start, end, func(key, value []byte) bool {
		d.summary.RowDigest -= computeRowDigest(key, value)
		return true
	})
	return errors.Join(err, d.batch.DeleteRange(start, end, nil))
}

// commitWrites makes the writes since its last call durable. Without syncsMark, which costs a second sync, a power
// loss together with damage to the log can hide their loss.
func (d *database) commitWrites(syncsMark bool) error {
	if d.batch.Empty() {
		return d.fileSystem.getFailure()
	}
	d.summary.CommitCount++
	encoded, err := binary.Append(nil, binary.BigEndian, d.summary)
	err = errors.Join(err, d.batch.Set(summaryKey, encoded, nil), d.batch.Commit(pebble.Sync), d.batch.Close())
	d.batch = d.db.NewIndexedBatch()
	if err = errors.Join(err, d.fileSystem.getFailure()); err != nil {
		return err
	}
	// The mark lies within one sector, so the overwrite is atomic.
	_, err = d.mark.WriteAt(encodeMark(d.summary.CommitCount), 0)
	if err == nil && syncsMark {
		err = d.mark.SyncData()
	}
	return err
}
