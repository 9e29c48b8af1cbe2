package main

import "testing"

func TestRestoreOfARevocationIsChecked(t *testing.T) {
	r := readReport(t, "run", writeTinyVariant(t, `duration = "2s"`, `duration = "6s"`, `at = "400ms"`, `at = "2s"`,
		`"kill"`, `"restore"`, `"account_leader"`, "\"all\"\nbackup_age = \"2s\""))
	if row := r.Revocations[0]; len(r.Faults) != 1 || r.Checked["P9"] == 0 || row.VerifiedGroupCount != row.GroupCount {
		t.Errorf("faults = %+v, checked = %v, revocation = %+v; expected a restore, checks of P9 and all groups verified",
			r.Faults, r.Checked, row)
	}
}
