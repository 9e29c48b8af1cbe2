package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) requireClaim(claimID, expectedRef string) {
	f.Helper()
	requireEqual(f, "claimed KeyPackage", string(f.requireSuccess(f.claimKeyPackage(claimID)).Claim.KeyPackage), expectedRef)
}

func TestKeyPackageIsHandedOutOnce(t *testing.T) {
	f := newFixture(t)
	f.requireCode(f.claimKeyPackage("1"), korvelv1.Error_NO_KEY_PACKAGE)
	f.requireSuccess(f.uploadKeyPackages(0, "a", "b", lastResortRef))
	f.requireClaim("1", "a")
	f.requireClaim("1", "a")
	f.requireCode(f.prepareJoins(buildJoin(0, 0, "a", 0), buildJoin(1, 0, "b", 0)), korvelv1.Error_KEY_PACKAGE_REJECTED)
	f.joinGroup(0, "a")
	f.requireClaim("2", "b")

	f.requireSuccess(f.uploadKeyPackages(0, "a", "b", lastResortRef))
	f.requireCode(f.uploadKeyPackages(0, "a", "c"), korvelv1.Error_ALREADY_EXISTS)
	f.requireClaim("3", lastResortRef)
	f.requireCode(f.prepareJoins(buildJoin(1, 0, "a", 0)), korvelv1.Error_KEY_PACKAGE_REJECTED)
	f.joinGroup(1, lastResortRef)
	f.joinGroup(2, lastResortRef)
}

func TestRevocationVoidsEveryKeyPackage(t *testing.T) {
	f := newFixture(t)
	refs := []string{lastResortRef}
	for index := range 200 {
		refs = append(refs, fmt.Sprint(index))
	}
	f.requireSuccess(f.uploadKeyPackages(0, refs...))
	f.requireClaim("1", "0")
	f.requireSuccess(f.prepareJoins(buildJoin(0, 0, "0", 0)))
	f.revokeDevice("laptop")

	f.requireCode(f.uploadKeyPackages(0, refs...), korvelv1.Error_STALE_CREDENTIAL)
	f.requireCode(f.claimKeyPackage("1"), korvelv1.Error_NO_KEY_PACKAGE)
	for _, ref := range refs[:3] {
		f.requireCode(f.prepareJoins(buildJoin(0, 0, ref, 0)), korvelv1.Error_KEY_PACKAGE_REJECTED)
	}
	f.requireCode(f.prepareJoins(buildJoin(0, 0, "", 0)), korvelv1.Error_STALE_CREDENTIAL)
	requireEqual(t, "KeyPackage rows", f.countRows(tableKeyPackage, tablePool, tableClaim), 0)
}

func TestFencedAttemptReleasesItsKeyPackage(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "a"))
	f.requireClaim("1", "a")
	f.requireSuccess(f.prepareJoins(buildJoin(0, 1, "a", 0)))
	blocking := f.prepareJoins(buildJoin(0, 2, "a", 0)).BlockingAttempts
	requireEqual(t, "blocking attempts", len(blocking), 1)
	report := buildReport(0, 0, 0, 0)
	report.Membership, report.ClosedAttempt = nil, blocking[0]
	f.applyReports(report)
	f.requireSuccess(f.prepareJoins(buildJoin(0, 2, "a", 0)))
}

func TestExpiredKeyPackagesAreSkippedAndDeleted(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "a", "b", lastResortRef))
	f.requireClaim("1", "a")
	f.advanceDays(60)
	requireEqual(t, "has_last_resort near its expiry", BuildHead(f.getAccount(), f.unixMs).HasLastResort, false)
	f.requireSuccess(f.uploadKeyPackages(0, "c", "d"))
	f.unixMs += 30 * dayMs
	f.requireClaim("2", "c")
	f.advanceDays(60)
	requireEqual(t, "rows, the last-resort package included", f.countRows(tableKeyPackage, tablePool, tableClaim, tableExpiry), 1)
	f.requireSuccess(f.uploadKeyPackages(0, lastResortRef+" replacement"))
	requireEqual(t, "KeyPackage rows after its replacement", f.countRows(tableKeyPackage), 1)
	requireEqual(t, "key_package_count", BuildHead(f.getAccount(), f.unixMs).KeyPackageCount, 0)
}

// uploadLongLastResort uploads one single-use package, and a last-resort package that lasts 360 days.
func (f *fixture) uploadLongLastResort(ref string) {
	upload := &accountpb.Upload{Upload: []byte(ref), Entries: []*accountpb.Upload_Entry{
		{Ref: []byte("with " + ref), Row: &accountpb.KeyPackageRow{ExpiryUnixMs: f.unixMs + keyPackageLifetimeMs}},
		{Ref: []byte(ref), Row: &accountpb.KeyPackageRow{
			KeyPackage: []byte(ref), LastResort: true, ExpiryUnixMs: f.unixMs + 360*dayMs,
			CredentialEpoch: f.getAccount().CredentialEpoch,
		}},
	}}
	f.requireSuccess(f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_Upload{Upload: upload}}))
}

func TestLastResortServesAnOfflineUserUntilItIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.uploadLongLastResort("first")
	f.advanceDays(59)
	requireEqual(t, "has_last_resort on day 59", BuildHead(f.getAccount(), f.unixMs).HasLastResort, true)
	f.advanceDays(2)
	requireEqual(t, "has_last_resort on day 61", BuildHead(f.getAccount(), f.unixMs).HasLastResort, false)
	f.advanceDays(100)
	requireEqual(t, "key_package_count on day 161", BuildHead(f.getAccount(), f.unixMs).KeyPackageCount, 0)
	f.requireClaim("1", "first")
	f.joinGroup(0, "first")

	f.uploadLongLastResort("second")
	f.advanceDays(29)
	f.joinGroup(1, "first")
	f.advanceDays(2)
	f.requireCode(f.prepareJoins(buildJoin(2, 0, "first", 0)), korvelv1.Error_KEY_PACKAGE_REJECTED)
	f.uploadLongLastResort("third")
}
