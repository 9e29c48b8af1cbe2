package account

import (
	"testing"

	"korvel.example/korvel/internal/account/accountpb"
)

func TestUpgradeIsPendingWhileNoActiveDeviceHandlesDeposits(t *testing.T) {
	f := newFixture(t) // Its commands have no organization and no handles_deposits, like those of format version 1.
	requirePending := func(expected bool) {
		t.Helper()
		requireEqual(t, "IsUpgradePending", IsUpgradePending(f.store, testUser, GetAccount(f.store, testUser)), expected)
	}
	requirePending(true)
	laterAccount := GetAccount(f.store, testUser).CloneVT()
	laterAccount.Organization = "acme"
	requireEqual(t, "IsUpgradePending of a later account", IsUpgradePending(f.store, testUser, laterAccount), false)

	upgraded := &accountpb.Authentication{User: testUser, DeviceKey: []byte("laptop"), UnixMs: f.unixMs, HandlesDeposits: true}
	requireEqual(t, "AdvancesLastSeen", AdvancesLastSeen(f.store, upgraded), true)
	body := &accountpb.Command_RecordAuthentications{
		RecordAuthentications: &accountpb.Authentications{Entries: []*accountpb.Authentication{upgraded}},
	}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: body}))
	requirePending(false)
	f.revokeDevice("laptop")
	requirePending(true)
	f.revokeDevice("phone")
	f.revokeDevice("tablet")
	requirePending(false)
}
