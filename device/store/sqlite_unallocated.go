//go:build !js

package store

import (
	"bytes"
	"database/sql"
	"encoding/binary"
	"errors"
)

// secure_delete zeroes freed cells and pages. But rebalancing leaves copies of cells in the unallocated region of a
// page, where they outlive their deletion. The layout is that of SQLite's "Database File Format", section 1.6.
const (
	tableLeafPageType   = 0x0d
	leafPageHeaderBytes = 8
)

// findUnallocatedData returns the unallocated region of a table's leaf page, or nil if that has only zeros.
func findUnallocatedData(page []byte) []byte {
	if len(page) < leafPageHeaderBytes || page[0] != tableLeafPageType {
		return nil
	}
	start, end := leafPageHeaderBytes+2*int(binary.BigEndian.Uint16(page[3:])), int(binary.BigEndian.Uint16(page[5:]))
	if start >= end || end > len(page) || bytes.Count(page[start:end], []byte{0}) == end-start {
		return nil
	}
	return page[start:end]
}

// zeroUnallocatedRegions rewrites those pages of the write-ahead log that have data there.
func (s *SQLite) zeroUnallocatedRegions() error {
	pageNumbers := map[uint32]bool{}
	if err := s.checkPath(); err != nil {
		return err
	}
	err := visitLogPages(s.path, func(pageNumber uint32, page []byte) bool {
		if findUnallocatedData(page) != nil {
			pageNumbers[pageNumber] = true
		}
		return true
	})
	if len(pageNumbers) == 0 || err != nil {
		return err
	}
	return s.runTransaction(func(transaction *sql.Tx) error {
		for pageNumber := range pageNumbers {
			var page []byte
			err := transaction.QueryRow("SELECT data FROM sqlite_dbpage WHERE pgno = ?", pageNumber).Scan(&page)
			if region := findUnallocatedData(page); region != nil {
				clear(region)
				_, err = transaction.Exec("UPDATE sqlite_dbpage SET data = ? WHERE pgno = ?", page, pageNumber)
			}
			if err != nil && !errors.Is(err, sql.ErrNoRows) {
				return err
			}
		}
		return nil
	})
}
