package account

import (
	"fmt"
	"math"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var testQuota = &servicepb.Quota{BytesPerDay: 1000, MembershipsPerDay: 100}

func (f *fixture) chargeQuota(request *servicepb.ChargeRequest) *Result {
	request.User, request.DeviceKey = testUser, []byte("laptop")
	return f.applyCommand("", &accountpb.Command{DefaultQuota: testQuota, Body: &accountpb.Command_Charge{Charge: request}})
}

func (f *fixture) chargeMemberships(count uint64, chargeID string) *Result {
	return f.chargeQuota(&servicepb.ChargeRequest{MembershipCount: count, ChargeId: []byte(chargeID)})
}

func TestMembershipQuotaRefillsOverADay(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.chargeMemberships(100, "first"))
	f.requireSuccess(f.chargeMemberships(100, "first"))
	f.requireCode(f.chargeMemberships(1, "second"), korvelv1.Error_QUOTA_EXCEEDED)
	f.unixMs += dayMs / 4
	f.requireCode(f.chargeMemberships(26, "second"), korvelv1.Error_QUOTA_EXCEEDED)
	f.requireSuccess(f.chargeMemberships(25, "second"))
	f.unixMs += 400 * dayMs
	f.requireCode(f.chargeMemberships(101, "third"), korvelv1.Error_QUOTA_EXCEEDED)
	f.requireSuccess(f.chargeMemberships(100, "third"))

	// The next leader's clock is a little behind. Then a clock that was far ahead is corrected.
	f.unixMs -= 60_000
	f.requireCode(f.chargeMemberships(1, "fourth"), korvelv1.Error_QUOTA_EXCEEDED)
	f.unixMs -= 300 * dayMs
	f.requireSuccess(f.chargeMemberships(100, "fourth"))

	raise := &servicepb.SetQuotaRequest{User: testUser, MembershipsPerDay: new(uint64(math.MaxUint64))}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{DefaultQuota: testQuota, Body: &accountpb.Command_SetQuota{SetQuota: raise}}))
	f.requireSuccess(f.chargeMemberships(1<<60, "fifth"))
}

func TestReplacedLeavesHaveAQuotaExceptAfterATheft(t *testing.T) {
	f := newFixture(t)
	chargeLeaves := func(membershipCount, replacementCount uint64, chargeID string) *Result {
		return f.chargeQuota(&servicepb.ChargeRequest{
			MembershipCount: membershipCount, ReplacementCount: replacementCount, ChargeId: []byte(chargeID),
		})
	}
	f.requireCode(chargeLeaves(100, 801, "refused"), korvelv1.Error_QUOTA_EXCEEDED)
	f.requireSuccess(chargeLeaves(0, 800, "first"))
	f.requireSuccess(chargeLeaves(0, 800, "first"))
	f.requireCode(chargeLeaves(0, 1, "second"), korvelv1.Error_QUOTA_EXCEEDED)
	f.requireSuccess(chargeLeaves(100, 0, "memberships"))

	f.revokeDevice("phone")
	f.requireSuccess(chargeLeaves(0, 100_000, "repair"))
	f.unixMs += 8 * dayMs
	f.requireCode(chargeLeaves(0, 801, "after the hold"), korvelv1.Error_QUOTA_EXCEEDED)
}

func TestBytesAreChargedUpToTheQuota(t *testing.T) {
	f := newFixture(t)
	for _, expected := range []uint64{600, 400, 0} {
		result := f.requireSuccess(f.chargeQuota(&servicepb.ChargeRequest{ByteCount: 600}))
		requireEqual(t, "charged byte count", result.Charge.ChargedByteCount, expected)
	}
	// The excess of a revoked device is not taken from its owner's quota.
	f.revokeDevice("laptop")
	f.requireCode(f.chargeQuota(&servicepb.ChargeRequest{ByteCount: 1}), korvelv1.Error_DEVICE_REVOKED)
}

func TestRevocationRefillsTheQuotasOnceADay(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.chargeMemberships(100, "thief"))
	f.requireSuccess(f.chargeQuota(&servicepb.ChargeRequest{ByteCount: 1000}))
	f.revokeDevice("phone")
	f.requireSuccess(f.chargeMemberships(100, "owner"))
	result := f.requireSuccess(f.chargeQuota(&servicepb.ChargeRequest{ByteCount: 1000}))
	requireEqual(t, "charged byte count", result.Charge.ChargedByteCount, 1000)
	f.revokeDevice("tablet")
	f.requireCode(f.chargeMemberships(1, "excess"), korvelv1.Error_QUOTA_EXCEEDED)
}

// inviteUser completes an invitation by inviter, without the fixture's copy of the store.
func (f *fixture) inviteUser(inviter string, groupIndex int) *Result {
	join := buildJoin(groupIndex, 0, lastResortRef, 0)
	join.IsInvitation = true
	request := &servicepb.PrepareJoinRequest{Joins: []*servicepb.PrepareJoin{join}, Inviter: buildInviter(inviter)}
	result := Apply(f.store, &accountpb.Command{Body: &accountpb.Command_PrepareJoin{PrepareJoin: request}})
	report := buildReport(groupIndex, korvelv1.Membership_MEMBER, 0, 1)
	report.ClosedAttempt = join.Attempt
	reports := &servicepb.MembershipReports{Reports: []*servicepb.MembershipReport{report}}
	Apply(f.store, &accountpb.Command{Body: &accountpb.Command_Reports{Reports: reports}})
	return result
}

const testSlotLimit = 3

func buildInviter(user string) *servicepb.Inviter {
	return &servicepb.Inviter{User: user, SlotLimit: testSlotLimit, Organizations: []string{korvelv1.DefaultOrganization}}
}

func TestOneInviterCannotFillAnotherUsersSlots(t *testing.T) {
	const groupCount = unattributedSlotCount + testSlotLimit
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, lastResortRef))
	for index := range groupCount {
		f.requireSuccess(f.inviteUser("flooder", index))
	}
	f.requireCode(f.inviteUser("flooder", groupCount), korvelv1.Error_QUOTA_EXCEEDED)
	f.requireSuccess(f.inviteUser("colleague", groupCount))

	// A leave and its later removal together free one slot, and so does a removal alone.
	leave := buildReport(groupCount-1, korvelv1.Membership_MEMBER, 0, 1)
	leave.IsLeaving = true
	f.applyReports(leave, leave)
	f.requireSuccess(f.inviteUser("flooder", groupCount+1))
	f.applyReports(buildReport(groupCount-1, korvelv1.Membership_REMOVED, 0, 2),
		buildReport(groupCount-2, korvelv1.Membership_REMOVED, 0, 2))
	f.requireSuccess(f.inviteUser("flooder", groupCount+2))
	f.requireCode(f.inviteUser("flooder", groupCount+3), korvelv1.Error_QUOTA_EXCEEDED)
	requireEqual(t, "leaving group count", f.getAccount().LeavingGroupCount, 0)
}

func TestLeavingFreesSlotButLeafStaysPending(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, lastResortRef))
	f.joinGroup(0, "")
	full := f.getAccount()
	full.Leaves[0].Size = MaxGroups
	f.store.Set(tableAccount.buildKey([]byte(testUser)), encodeRow(full))
	for index, expected := range []korvelv1.Error_Code{korvelv1.Error_TOO_LARGE, 0, korvelv1.Error_TOO_LARGE} {
		f.requireCode(f.inviteUser(fmt.Sprint("colleague", index), 1+index), expected)
		leave := buildReport(0, korvelv1.Membership_MEMBER, 0, 1)
		leave.IsLeaving = true
		f.applyReports(leave)
	}
	f.revokeDevice("laptop")
	requireEqual(t, "pending group count", len(f.getStatus("laptop").Pending), 2)
}

func TestEvictionKeepsItsSlot(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, lastResortRef))
	f.joinGroup(0, "")
	full := f.getAccount()
	full.Leaves[0].Size = MaxGroups
	f.store.Set(tableAccount.buildKey([]byte(testUser)), encodeRow(full))
	f.applyReports(buildReport(0, korvelv1.Membership_EVICTED, 0, 2))
	f.requireCode(f.inviteUser("colleague", 1), korvelv1.Error_TOO_LARGE)

	// An entry of version 3 gives the slot away, and the user can rejoin even so.
	f.store.CommandVersion = shard.Version4 - 1
	f.requireSuccess(f.inviteUser("colleague", 1))
	f.store.CommandVersion = shard.Version4
	f.requireSuccess(f.inviteUser("colleague", 0))
}
