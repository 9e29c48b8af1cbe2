package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/test/tier"
)

func TestRestoreOfARevocationIsChecked(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := readReport(t, "run", writeTinyVariant(t, `duration = "2s"`, `duration = "6s"`, `at = "400ms"`, `at = "2s"`,
		`"kill"`, `"restore"`, `"account_leader"`, "\"all\"\nbackup_age = \"2s\""))
	if row := r.Revocations[0]; len(r.Faults) != 1 || r.Checked["P9"] == 0 || row.VerifiedGroupCount != row.GroupCount {
		t.Errorf("faults = %+v, checked = %v, revocation = %+v; expected a restore, checks of P9 and all groups verified",
			r.Faults, r.Checked, row)
	}
}

// The run has no restore, so its stolen device is never tried after the one that the file describes.
func TestCheckAppliesP9ToAnExternalRestore(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	historyPath, faultsPath := filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "faults.json")
	readReport(t, "run", tinyWorkload, "--history", historyPath)
	for faults, expected := range map[string]string{
		`[{"kind": "restore", "backup_start": 9e9, "start": 1e10, "end": 1e10}]`: errViolation.Error(),
		`[{"kind": "restore", "start": 1e10, "end": 1e10}]`:                      "backup_start",
	} {
		if err := os.WriteFile(faultsPath, []byte(faults), 0o600); err != nil {
			t.Fatal(err)
		}
		err := runCommand(t.Context(), "check", historyPath, "--faults", faultsPath)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with %s, check returned %v, expected %q", faults, err, expected)
		}
	}
}
