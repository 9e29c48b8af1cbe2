package account

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestWallClockJumpsNeitherUndoNorFinishARevocation(t *testing.T) {
	f := newFixture(t)
	f.joinGroup(0, "")
	f.requireSuccess(f.uploadKeyPackages(0, "a", "b", lastResortRef))
	f.requireClaim("1", "a")
	f.requireSuccess(f.prepareJoins(buildJoin(1, 0, "", 0)))
	f.revokeDevice("laptop")
	f.confirmLeases()
	for _, dayCount := range []int64{3650, -3651, 1} {
		f.advanceDays(dayCount)
		f.requireStatus("laptop", "acknowledged=false done=false refreshed=0 evicted=0 JOIN_UNRESOLVED AWAITING_SIBLING")
		f.requireCode(f.uploadKeyPackages(0, "a", "b", lastResortRef), korvelv1.Error_STALE_CREDENTIAL)
		f.requireCode(f.claimKeyPackage("1"), korvelv1.Error_NO_KEY_PACKAGE)
		f.requireCode(f.prepareJoins(buildJoin(2, 0, "a", 0)), korvelv1.Error_KEY_PACKAGE_REJECTED)
		f.requireCode(f.commitInner("laptop", f.buildTransition(1, "laptop", "phone", "tablet")), korvelv1.Error_DEVICE_REVOKED)
	}
}

func TestWallClockJumpsDoNotReviveAUsedKeyPackage(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "a"))
	f.requireClaim("1", "a")
	f.joinGroup(0, "a")
	f.advanceDays(400)
	f.advanceDays(-400)
	f.uploadKeyPackages(0, "a")
	f.requireCode(f.claimKeyPackage("2"), korvelv1.Error_NO_KEY_PACKAGE)
	f.advanceDays(1)
	f.requireSuccess(f.uploadKeyPackages(0, "b"))
	f.requireClaim("3", "b")
}

func TestLastResortSurvivesWallClockJump(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, lastResortRef))
	f.advanceDays(400)
	f.requireCode(f.claimKeyPackage("1"), korvelv1.Error_NO_KEY_PACKAGE)
	f.advanceDays(-400)
	f.requireClaim("1", lastResortRef)
}

func TestRowsExpireOnlyByTheRetentionClock(t *testing.T) {
	for _, offsetDays := range []int64{-8, 8} {
		f := newFixture(t)
		f.advanceDays(100)
		clockMs := f.unixMs
		countLinkRequests := func(elapsed time.Duration) int {
			command := &accountpb.ExpireRows{RetentionClockMs: clockMs + elapsed.Milliseconds()}
			f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_ExpireRows{ExpireRows: command}}))
			return len(f.getAccount().LinkingKeys)
		}
		countLinkRequests(0)
		f.unixMs = clockMs + offsetDays*dayMs
		f.requireSuccess(f.requestLink("watch", 0))
		f.unixMs = clockMs - offsetDays*dayMs
		requireEqual(t, "the number of link requests before their expiry", countLinkRequests(linkRequestLifetime-time.Second), 1)
		requireEqual(t, "the number after it", countLinkRequests(linkRequestLifetime+time.Second), 0)
	}
}
