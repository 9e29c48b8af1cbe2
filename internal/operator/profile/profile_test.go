package profile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLoadNamesTheCauseOfAnError(t *testing.T) {
	for text, expected := range map[string]string{
		"\ufeff{\r\n\"addresses\": [\"a:1\"],\r\n}": "line 3 is not valid JSON",
		"// comment\n{}":                "line 1 is not valid JSON",
		"{\n\"client_id\": \"korvel\n}": "line 2 is not valid JSON",
		`{"address": "a:1"}`:            `unknown field "address"`,
		"":                              "has no addresses",
	} {
		path := filepath.Join(t.TempDir(), FileName)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load of %q returned %v, expected an error that contains %q", text, err, expected)
		}
	}
}
