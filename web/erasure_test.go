//go:build browsertest

package web_test

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/browsertest"
)

// findFiles returns the files under directory that contain one of patterns. The browser may delete files meanwhile.
func findFiles(directory string, patterns ...[]byte) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path)
			if slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(content, pattern) }) {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

// The browsers create their profiles in TMPDIR, so this test is not parallel.
func TestErasureLeavesNothingInTheBrowsersFiles(t *testing.T) {
	directory := filepath.Join(siteDirectory, "tmp")
	requireValue(0, installSite())
	requireValue(0, os.MkdirAll(directory, 0o700))
	for _, variable := range []string{"TMPDIR", "GOTMPDIR"} { // t.Setenv would refuse the parallel subtests.
		previous := os.Getenv(variable)
		requireValue(0, os.Setenv(variable, directory))
		t.Cleanup(func() { requireValue(0, os.Setenv(variable, previous)) })
	}
	browsertest.RunInEachBrowser(t, func(t *testing.T, openPage browsertest.OpenFunc) {
		p := startChatPage(t, openPage)
		p.runChecks("erasure_checks.js")
		name := requireValue(hex.DecodeString(p.EvaluateScript("entryName")))
		firefoxName := bytes.Map(func(character rune) rune { return character + 1 }, name) // Its encoding of a binary key.
		patterns := [][]byte{requireValue(hex.DecodeString(p.EvaluateScript("encryptionKey"))), name, firefoxName}
		if len(findFiles(directory, patterns...)) == 0 {
			t.Fatal("no file has the database before its erasure")
		}
		p.EvaluateScript("void eraseDatabase()")
		p.WaitUntil("window.isErased")
		for deadline := time.Now().Add(time.Minute); len(findFiles(directory, patterns...)) > 0; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the files %q still have the encryption key or an entry's name", findFiles(directory, patterns...))
			}
		}
	})
}
