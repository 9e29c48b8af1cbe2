package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEachStolenDeviceHasAVerifiedRow(t *testing.T) {
	data, err := os.ReadFile(tinyWorkload)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "tiny.toml")
	text := strings.Replace(string(data), "devices = 3", "devices = 4\nstolen_devices = 2\nsibling_cryptography = \"portable\"", 1)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	rows := runForReport(t, "run", path).Revocations
	if len(rows) != 2 {
		t.Fatalf("revocations = %+v, expected 2", rows)
	}
	if second := rows[1]; second.RevocationCount != 2 || second.ReportedSeconds < rows[0].ReportedSeconds+3 ||
		second.SealedMs == nil || second.VerifiedGroupCount != rows[0].GroupCount {
		t.Errorf("revocations = %+v, expected the second at least 3 s later, sealed and verified", rows)
	}
}
