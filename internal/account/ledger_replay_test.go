package account

import (
	"testing"

	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/servicepb"
)

func TestReplayKeepsARecoveryAfterAHoldThatTheBackupStillHas(t *testing.T) {
	f := newFixture(t)
	f.reportDevice("phone", "laptop")
	tick := &accountpb.Command_ExpireRows{ExpireRows: &accountpb.ExpireRows{RetentionClockMs: f.unixMs + 6*dayMs}}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: tick}))
	account, key := f.getAccount(), []byte("new")
	outcome := &accountpb.Account{
		RevocationCount: account.RevocationCount + uint64(len(account.ActiveKeys)), ActiveKeys: [][]byte{key},
	}
	recovery := &accountpb.Command{
		FormatVersion: FormatVersion, UnixMs: f.unixMs + 8*dayMs, Caller: &servicepb.Caller{User: testUser, DeviceKey: key},
		Body: &accountpb.Command_Enrol{Enrol: &accountpb.Enrol{
			Recover: true, SignInRevocationCount: account.RevocationCount, Creation: f.buildTransition(outcome.RevocationCount, "new"),
		}},
	}
	replay := &accountpb.Replay{User: testUser, Command: recovery, Outcome: outcome}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_Replay{Replay: replay}}))
	if keys := f.getAccount().ActiveKeys; len(keys) != 1 || string(keys[0]) != "new" {
		t.Fatalf("the active keys are %q, expected only the recovered device", keys)
	}
}
