package accountservice

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgertest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) requireOnlyEnforced() {
	f.Helper()
	if status := f.getStatus(); !status.Enforced || !status.Sealed || status.Acknowledged || status.Done {
		f.Fatalf("status is %v, expected enforced and not acknowledged", status)
	}
}

func TestRevocationIsEnforcedButNotAcknowledgedWithoutTheLedger(t *testing.T) {
	archive := &ledgertest.Archive{}
	runWithAccountShards(t, 1, func(f *fixture) {
		f.joinGroup("first")
		archive.IsStalled.Store(true)
		start := time.Now()
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		expired := &korvelv1.RevokeRequest{SignIn: &korvelv1.SignIn{IdToken: "expired"}, DeviceKey: f.laptop.key}
		f.callService(f.phone, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: expired}}, 0)
		f.commitInner(f.phone, f.phone.buildRemoval(f.laptop), 0)
		requireEqual(f, "the duration of the report, its retry and the inner Remove", time.Since(start), 0)
		advanceClock(time.Second)
		f.requireOnlyEnforced()
		advanceClock(time.Minute)
		f.requireOnlyEnforced()
	}, archive.WrapFactory)
}

func TestAcknowledgementWaitsForTheLedgerOfASealedGroup(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		f.isGroupLedgerStalled.Store(true)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(time.Minute)
		f.cluster.ChangeLeader(accountShard) // The new leader has no seal left to send.
		advanceClock(time.Minute)
		f.requireOnlyEnforced()
		f.isGroupLedgerStalled.Store(false)
		advanceClock(time.Second)
		requireEqual(f, "acknowledged", f.getStatus().Acknowledged, true)
	})
}

func TestNewLeaderAcknowledgesALateReport(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		revoke := &korvelv1.RevokeRequest{DeviceKey: f.laptop.key, Signature: korvelv1.SignSelfRevocation(f.laptop.privateKey)}
		f.callService(f.laptop, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: revoke}}, 0)
		advanceClock(time.Second)
		requireEqual(f, "acknowledged", f.getStatus().Acknowledged, true)
		f.isGroupLedgerStalled.Store(true)
		signIn := &korvelv1.SignIn{
			IdToken: testUser + " " + korvelv1.ComputeSignInNonce(korvelv1.SignIn_REVOKE, f.laptop.key, 1, nil), RevocationCount: 1,
		}
		f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: signIn}, 0)
		f.cluster.ChangeLeader(accountShard)
		advanceClock(time.Minute)
		f.requireOnlyEnforced()
		f.isGroupLedgerStalled.Store(false)
		advanceClock(time.Second)
		requireEqual(f, "acknowledged", f.getStatus().Acknowledged, true)
	})
}
