//go:build !js

package store

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
)

// SQLite applies a write-ahead log to whatever file has its name, so a log that a crash has left would corrupt a
// restored backup. Each log therefore has a random ID. It is durable in the database's application_id before the log
// has a frame, and each transaction repeats it. IDs are negative; format version 1 has 0 or a counter there.
// The offsets are those of SQLite's "Database File Format", sections 1.3 and 4.1.
const (
	databaseMagic       = "SQLite format 3\x00"
	userVersionOffset   = 60
	applicationIDOffset = 68
	logHeaderBytes      = 32
	frameHeaderBytes    = 24
	minPageBytes        = 512
	maxPageBytes        = 64 << 10
)

// visitLogPages passes the pages in the write-ahead log of the database at path to visit, until that returns false.
// They include uncommitted ones.
func visitLogPages(path string, visit func(pageNumber uint32, page []byte) bool) error {
	file, err := os.Open(path + "-wal")
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	reader, header := bufio.NewReaderSize(file, maxPageBytes), make([]byte, logHeaderBytes)
	_, err = io.ReadFull(reader, header)
	frame := make([]byte, frameHeaderBytes+min(max(binary.BigEndian.Uint32(header[8:]), minPageBytes), maxPageBytes))
	for err == nil {
		_, err = io.ReadFull(reader, frame)
		hasCurrentSalt := bytes.Equal(frame[8:16], header[16:24])
		if err == nil && (!hasCurrentSalt || !visit(binary.BigEndian.Uint32(frame), frame[frameHeaderBytes:])) {
			break
		}
	}
	return ignoreEOF(err)
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// readHeader returns the database's header up to the end of its application_id, or nil if the file has none.
func (s *SQLite) readHeader() ([]byte, error) {
	header := make([]byte, applicationIDOffset+4)
	if _, err := s.file.ReadAt(header, 0); err != nil || !bytes.HasPrefix(header, []byte(databaseMagic)) {
		return nil, ignoreEOF(err)
	}
	return header, nil
}

func decodeLogID(header []byte) int32 {
	return int32(binary.BigEndian.Uint32(header[applicationIDOffset:]))
}

// deleteForeignLog deletes a write-ahead log or rollback journal that does not continue the closed database.
// hasLog reports a log that does.
func (s *SQLite) deleteForeignLog() (hasLog bool, _ error) {
	header, err := s.readHeader()
	if err != nil {
		return false, err
	}
	var logID int32
	var hasLogID bool
	err = visitLogPages(s.path, func(pageNumber uint32, page []byte) bool {
		hasLog, hasLogID = true, pageNumber == 1 && bytes.HasPrefix(page, []byte(databaseMagic))
		logID = decodeLogID(page)
		return !hasLogID
	})
	if header == nil || err != nil {
		return hasLog, err
	}
	// Only the creation of a database has a rollback journal, which would truncate this one to no pages.
	if binary.BigEndian.Uint32(header[userVersionOffset:]) != 0 {
		if err := os.RemoveAll(s.path + "-journal"); err != nil {
			return false, err
		}
	}
	databaseID := decodeLogID(header)
	isOwnLog := hasLogID && logID == databaseID
	if databaseID >= 0 { // Format version 1
		isOwnLog = !hasLogID || logID >= 0 && -1 <= logID-databaseID && logID-databaseID <= 1
	}
	if !hasLog || isOwnLog {
		return hasLog, nil
	}
	return false, truncateFile(s.path + "-wal")
}

// startLog writes formatVersion and a new logID to the database's header. The write-ahead log must be empty.
func (s *SQLite) startLog() error {
	header, err := s.readHeader()
	if header == nil {
		return cmp.Or(err, errors.New("the database has no header"))
	}
	logID := ^rand.Int32()
	binary.BigEndian.PutUint32(header[userVersionOffset:], formatVersion)
	binary.BigEndian.PutUint32(header[applicationIDOffset:], uint32(logID))
	_, err = s.file.WriteAt(header[userVersionOffset:], userVersionOffset)
	if err == nil {
		err = s.file.Sync()
	}
	s.logID, s.hasLog = logID, err == nil
	return err
}

// truncateFile durably empties the file at path, if it exists.
func truncateFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
