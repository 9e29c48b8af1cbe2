package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/internal/test/tier"
)

// writeTinyVariant writes tinyWorkload with the pairs in replacements applied, and returns its path.
func writeTinyVariant(t *testing.T, replacements ...string) string {
	t.Helper()
	data, err := os.ReadFile(tinyWorkload)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "tiny.toml")
	if err := os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(data))), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestUserWithoutSurvivingDeviceIsSealedAndEvicted(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := readReport(t, "run", writeTinyVariant(t,
		"devices = 3", "devices = 1", `"sibling"`, `"admin"`, `["cold", "restored"]`, `"online"`,
		"missed_commits = 10", "", "stale_key_package_adds = 4", ""))
	if row := r.Revocations[0]; row.SealedMs == nil || row.EvictedGroupCount != 5 || r.Checked["P8"] < 5 {
		t.Errorf("revocation = %+v, checked = %v; expected 5 sealed and evicted groups, each with a message", row, r.Checked)
	}
}

func TestEachStolenDeviceHasAVerifiedRow(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	path := writeTinyVariant(t, "devices = 3", "devices = 4\nstolen_devices = 2\nsibling_cryptography = \"portable\"")
	rows := runForReport(t, "run", path).Revocations
	if len(rows) != 2 {
		t.Fatalf("revocations = %+v, expected 2", rows)
	}
	if second := rows[1]; second.RevocationCount != 2 || second.ReportedSeconds < rows[0].ReportedSeconds+3 ||
		second.SealedMs == nil || second.VerifiedGroupCount != rows[0].GroupCount {
		t.Errorf("revocations = %+v, expected the second at least 3 s later, sealed and verified", rows)
	}
}

func TestThiefsMembershipChangesAreUndone(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := runForReport(t, "run", writeTinyVariant(t, `["send", "commit"]`, `["send", "change_members"]`))
	if count := r.Revocations[0].GroupCount; count < 6 {
		t.Errorf("the user ends in %d groups, expected the 5 planned ones and the one that the thief left", count)
	}
}

func TestEmptiedGroupsAreRestored(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := runForReport(t, "run", writeTinyVariant(t, `"commit"]`, `"commit", "empty_groups"]`))
	if count := r.Revocations[0].VerifiedGroupCount; count < 6 {
		t.Errorf("%d groups are verified, expected the 5 planned ones and the one that the thief emptied", count)
	}
}

func TestRevocationIsVerifiedAfterTheThiefReplacesLeaves(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := runForReport(t, "run", writeTinyVariant(t, `"commit"]`, `"replace_leaves"]`), "--derive-population")
	if count := r.Population.ReplacedLeafCount; count < 7+4 {
		t.Errorf("%d leaves were replaced, expected the 7 of the hot group and at least 1 in each of 4 others", count)
	}
}

func TestSecondTheftOfAnEvictedUserIsVerified(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	rows := readReport(t, "run", "testdata/second-theft.toml").Revocations
	if len(rows) != 2 || rows[1].ReportedSeconds < rows[0].ReportedSeconds+13 ||
		rows[1].VerifiedGroupCount != 3 || rows[1].UsableMs == nil {
		t.Errorf("revocations = %+v, expected a second one at least 13 s later, with 3 verified and usable groups", rows)
	}
}
