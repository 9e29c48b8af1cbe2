package pki

import (
	"bytes"
	"crypto/x509"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// The first block of each file is optional, so nothing else reveals its loss.
func TestFirstBlockIsLoadedOrRefused(t *testing.T) {
	directory := Directory(t.TempDir())
	for _, step := range []func() error{directory.Create, directory.RotateIssuer} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	loaders := map[string]func(string) (any, error){
		ServiceKeysFile: func(path string) (any, error) { return LoadServiceKeys(path) },
		TrustFile:       func(path string) (any, error) { return LoadTrust(path) },
		AuthorityFile:   func(path string) (any, error) { return LoadKeyPair(path, path) },
	}
	for name, load := range loaders {
		clean, _ := os.ReadFile(directory.joinPath(name))
		expected, err := load(directory.joinPath(name))
		if err != nil {
			t.Fatal(err)
		}
		loadText := func(text string) (any, error) {
			path := filepath.Join(t.TempDir(), name)
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			return load(path)
		}
		text, bodyIndex := string(clean), bytes.IndexByte(clean, '\n')+1
		for variant, text := range map[string]string{
			"a byte order mark": "\uFEFF" + text, "CRLF": strings.ReplaceAll(text, "\n", "\r\n"), "a comment": "# Production\n\n" + text,
		} {
			actual, err := loadText(text)
			isEqual := reflect.DeepEqual(actual, expected)
			if pool, isPool := actual.(*x509.CertPool); isPool {
				isEqual = pool.Equal(expected.(*x509.CertPool))
			}
			if err != nil || !isEqual {
				t.Errorf("%s with %s differs from the clean file: %v", name, variant, err)
			}
		}
		for variant, text := range map[string]string{
			"an indent": " " + text, "a lost dash": text[1:], "a lost character": text[:bodyIndex] + text[bodyIndex+1:],
		} {
			if _, err := loadText(text); err == nil || !strings.Contains(err.Error(), "PEM blocks are malformed") {
				t.Errorf("%s with %s returned %v, expected a malformed block", name, variant, err)
			}
		}
	}
}
