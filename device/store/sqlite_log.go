//go:build !js

package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

// SQLite applies a write-ahead log to whatever file has its name, so a log that a crash has left would corrupt a
// restored backup. Each log therefore has a generation, one above the database's, which its transactions write to the
// application_id. The offsets are those of SQLite's "Database File Format", sections 1.3 and 4.1.
const (
	databaseMagic       = "SQLite format 3\x00"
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

// deleteForeignLog deletes a write-ahead log that does not continue the closed database at path. hasLog reports one
// that does.
func deleteForeignLog(path string) (hasLog bool, err error) {
	var logGeneration uint32
	err = visitLogPages(path, func(pageNumber uint32, page []byte) bool {
		hasLog = pageNumber == 1 && bytes.HasPrefix(page, []byte(databaseMagic))
		logGeneration = binary.BigEndian.Uint32(page[applicationIDOffset:])
		return !hasLog
	})
	if !hasLog || err != nil {
		return false, err
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	header := make([]byte, applicationIDOffset+4)
	_, err = io.ReadFull(file, header)
	// An interrupted checkpoint may have copied the log's last generation. A new or erased store's log has two.
	distance := int32(logGeneration - binary.BigEndian.Uint32(header[applicationIDOffset:]))
	if err != nil || !bytes.HasPrefix(header, []byte(databaseMagic)) || -1 <= distance && distance <= 1 {
		return true, ignoreEOF(err)
	}
	return false, os.Remove(path + "-wal")
}

// selectLogGeneration starts a generation if isLogEmpty, and otherwise continues that of the log.
func (s *SQLite) selectLogGeneration(isLogEmpty bool) error {
	var generation int32
	if err := s.database.QueryRow("PRAGMA application_id").Scan(&generation); err != nil {
		return err
	}
	if isLogEmpty {
		generation++
	}
	s.logGeneration = generation
	return nil
}
