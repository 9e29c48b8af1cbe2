//go:build !js

package store

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func readTestFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func TestRestoredFileIgnoresLogOfLaterState(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	var backups [][]byte
	for _, key := range []string{"first", "second"} {
		s := openTestStore(t, path)
		requireNoError(t, s.Write([]Change{{key, make([]byte, 10<<10)}}))
		requireNoError(t, s.Close())
		backups = append(backups, readTestFile(t, path))
	}
	s := openTestStore(t, path)
	s.closeOnce.Do(func() { close(s.closing) }) // No checkpoint follows the next write.
	s.writer.Wait()
	requireNoError(t, s.commitBatch([]pendingWrite{{changes: []Change{{"third", []byte{}}}}}))
	log := readTestFile(t, path+"-wal")
	backups = append(backups, readTestFile(t, path)) // The log continues only this file.

	for index, expectedCount := range []int{1, 2, 3} {
		restoredPath := filepath.Join(t.TempDir(), "store")
		requireNoError(t, os.WriteFile(restoredPath, backups[index], 0o600))
		requireNoError(t, os.WriteFile(restoredPath+"-wal", log, 0o600))
		if count := len(listEntries(t, openTestStore(t, restoredPath), "")); count != expectedCount {
			t.Errorf("backup %d has %d entries, expected %d", index, count, expectedCount)
		}
	}
}

func TestRestoredFileIgnoresJournalOfANewStore(t *testing.T) {
	path, newPath := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "store")
	s := openTestStore(t, path)
	requireNoError(t, errors.Join(s.Write([]Change{{"key", []byte{}}}), s.Close()))
	database, err := sql.Open("sqlite", newPath)
	requireNoError(t, err)
	defer database.Close()
	// Without syncs, the journal has a valid header before the commit.
	_, err = database.Exec("PRAGMA synchronous(OFF); BEGIN; CREATE TABLE first (value)")
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path+"-journal", readTestFile(t, newPath+"-journal"), 0o600))
	if entries := listEntries(t, openTestStore(t, path), ""); len(entries) != 1 {
		t.Errorf("the entries are %v, expected 1", entries)
	}
}

func TestLogOfFormatVersion1IsApplied(t *testing.T) {
	for _, statement := range []string{"", "PRAGMA application_id = 0;", "PRAGMA application_id = 1;"} {
		path, crashDirectory := filepath.Join(t.TempDir(), "store"), t.TempDir()
		s := openTestStore(t, path)
		requireNoError(t, errors.Join(s.Write([]Change{{"a", []byte{}}, {"b", []byte{}}}), s.Close()))
		database, err := sql.Open("sqlite", path)
		requireNoError(t, err)
		_, err = database.Exec(`PRAGMA user_version = 1; PRAGMA application_id = 0; PRAGMA wal_checkpoint(TRUNCATE);` +
			statement + "DELETE FROM entries WHERE key = x'61'")
		requireNoError(t, errors.Join(err, os.CopyFS(crashDirectory, os.DirFS(filepath.Dir(path))), database.Close()))
		if entries := listEntries(t, openTestStore(t, filepath.Join(crashDirectory, "store")), ""); len(entries) != 1 {
			t.Errorf("after %q the entries are %v, expected 1", statement, entries)
		}
	}
}

func TestLogSurvivesAnInterruptedCheckpoint(t *testing.T) {
	const pageBytes = 4096
	path := filepath.Join(t.TempDir(), "store")
	for index, key := range []string{"in a new store", "in a reopened store"} {
		s := openTestStore(t, path)
		s.closeOnce.Do(func() { close(s.closing) })
		s.writer.Wait()
		requireNoError(t, s.commitBatch([]pendingWrite{{changes: []Change{{key, []byte{}}}}}))
		before, log := readTestFile(t, path), readTestFile(t, path+"-wal")
		requireNoError(t, s.Close())

		crashedPath := filepath.Join(t.TempDir(), "store")
		requireNoError(t, os.WriteFile(crashedPath, append(readTestFile(t, path)[:pageBytes], before[pageBytes:]...), 0o600))
		requireNoError(t, os.WriteFile(crashedPath+"-wal", log, 0o600))
		if entries := listEntries(t, openTestStore(t, crashedPath), ""); len(entries) != index+1 {
			t.Errorf("the entries are %v, expected %d", entries, index+1)
		}
	}
}

func TestRebalancedPagesHoldNoDeletedValue(t *testing.T) {
	const entryCount, batchSize, groupCount, deletedGroupCount = 10000, 500, 10, 6
	path, random := filepath.Join(t.TempDir(), "store"), rand.New(rand.NewPCG(1, 2))
	s, deletions := openTestStore(t, path), make([][]Change, groupCount)
	var batch []Change
	for index := range entryCount {
		key, group := fmt.Sprintf("inbox/%016x", index), random.IntN(groupCount)
		batch, deletions[group] = append(batch, Change{key, make([]byte, random.IntN(20<<random.IntN(7)))}), append(deletions[group], Change{Key: key})
		if len(batch) == batchSize {
			requireNoError(t, s.Write(batch))
			batch = nil
		}
	}
	const nonceBytes = 24
	isDeletedNonce := map[string]bool{}
	for _, changes := range deletions[:deletedGroupCount] {
		for _, change := range changes {
			var sealed []byte
			requireNoError(t, s.getStatement.QueryRow([]byte(change.Key)).Scan(&sealed))
			isDeletedNonce[string(sealed[:nonceBytes])] = true
		}
		requireNoError(t, s.Write(changes))
	}
	requireNoError(t, s.Close())

	content, remainingCount := readTestFile(t, path), 0
	for offset := range len(content) - nonceBytes {
		if isDeletedNonce[string(content[offset:offset+nonceBytes])] {
			remainingCount++
		}
	}
	if remainingCount > 0 {
		t.Errorf("the file has %d deleted values", remainingCount)
	}
	s = openTestStore(t, path)
	var verdict []byte
	requireNoError(t, s.database.QueryRow("PRAGMA integrity_check").Scan(&verdict))
	if count := len(listEntries(t, s, "")); count != entryCount-len(isDeletedNonce) || !bytes.Equal(verdict, []byte("ok")) {
		t.Errorf("the store has %d entries, expected %d, and its integrity is %q", count, entryCount-len(isDeletedNonce), verdict)
	}
}

func TestSecondOpenerByHardLinkIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" && runtime.GOOS != "darwin" && runtime.GOOS != "windows" {
		t.Skip("this system does not lock the file itself")
	}
	directory := t.TempDir()
	path, link := filepath.Join(directory, "store"), filepath.Join(directory, "link")
	holder := openTestStore(t, path)
	requireNoError(t, os.Link(path, link))
	if _, err := OpenSQLite(link, testKey); !errors.Is(err, ErrInUse) {
		t.Fatalf("OpenSQLite returned %v, expected %v", err, ErrInUse)
	}
	requireNoError(t, holder.Close())
	openTestStore(t, link)
}
