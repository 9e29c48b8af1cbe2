package accountservice

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) renewLease(cursor uint64) *servicepb.LeaseGrant {
	defer advanceClock(0)
	return mustSucceed(servicepb.RenewLease.Call(f.Context(), f.cluster.Router(2), accountShard, &servicepb.LeaseRequest{
		GatewayId: 2, Cursor: cursor,
	}))
}

func TestAcknowledgementFollowsGatewayConfirmation(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var renewalRequests recorder[shard.Request]
		f.cluster.Router(2).RegisterNodeHandler(servicepb.NodeMethodRequestRenewal, renewalRequests.recordValue)
		f.renewLease(0)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		requireEqual(f, "renewal requests", len(renewalRequests.takeValues()), 1)
		grant := f.renewLease(0)
		requireEqual(f, "revoked key", string(grant.Revoked[0].DeviceKey), string(f.laptop.key))
		requireEqual(f, "acknowledged before the confirmation", f.getStatus().Acknowledged, false)
		f.renewLease(grant.Cursor)
		requireEqual(f, "done with no time elapsed", f.getStatus().Done, true)
	})
}

func TestGatewayThatLosesRepliesDelaysOneTerm(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.renewLease(0)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		for step := 1; step <= 11; step++ {
			f.renewLease(0)
			advanceClock(DefaultLeaseTerm / 10)
			requireEqual(f, fmt.Sprint("acknowledged at step ", step), f.getStatus().Acknowledged, step > 10)
		}
	})
}

func TestNewLeaderWaitsForInheritedLeases(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.renewLease(0)
		f.cluster.ChangeLeader(accountShard)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(DefaultLeaseTerm)
		requireEqual(f, "acknowledged within the term", f.getStatus().Acknowledged, false)
		advanceClock(DefaultLeaseTerm / 10)
		requireEqual(f, "acknowledged after the term", f.getStatus().Acknowledged, true)
	})
}

func TestNewLeaderNeedsOnlyTheConfirmationsOfInheritedHolders(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.renewLease(0)
		// The second leader grants nothing, and must pass the holder on.
		for range 2 {
			f.cluster.ChangeLeader(accountShard)
			advanceClock(0)
		}
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		grant := f.renewLease(0)
		requireEqual(f, "acknowledged before the confirmation", f.getStatus().Acknowledged, false)
		f.renewLease(grant.Cursor)
		requireEqual(f, "acknowledged with no time elapsed", f.getStatus().Acknowledged, true)
	})
}

func TestExpiredHolderIsInheritedOnlyAfterANewGrant(t *testing.T) {
	for _, hasNewGrant := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.renewLease(0)
			advanceClock(3 * DefaultLeaseTerm)
			if hasNewGrant {
				f.renewLease(0)
			}
			f.cluster.ChangeLeader(accountShard)
			f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
			requireEqual(f, "acknowledged with no time elapsed", f.getStatus().Acknowledged, !hasNewGrant)
		})
	}
}

func TestAcknowledgementWaitsForUnavailableGroup(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.prepareJoin("group", 0, nil)
		f.cluster.SetAvailable(groupShard, false)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		f.cluster.ChangeLeader(accountShard)
		advanceClock(3 * time.Second)
		requireEqual(f, "reason", f.getStatus().Pending[0].Reason, korvelv1.PendingGroup_JOIN_UNRESOLVED)
		requireEqual(f, "unacknowledged seconds", f.metrics.computeGauges()[oldestUnacknowledgedMetric], 3)
		f.cluster.SetAvailable(groupShard, true)
		advanceClock(time.Second)
		requireEqual(f, "done", f.getStatus().Done, true)
		requireEqual(f, "pending seconds", f.metrics.computeGauges()[oldestPendingMetric], 0)
	})
}

func TestSweepResolvesAbandonedIntent(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.prepareJoin("group", 0, nil)
		advanceClock(2 * sweepInterval)
		f.cluster.SetAvailable(groupShard, false)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		requireEqual(f, "done", f.getStatus().Done, true)
	})
}

func TestEvictionDelaySurvivesLeaderChange(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("group")
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(DefaultEvictionDelay / 2)
		f.cluster.ChangeLeader(accountShard)
		advanceClock(DefaultEvictionDelay/2 - time.Second)
		requireEqual(f, "early evictions", len(f.evictions.takeValues()), 0)
		advanceClock(time.Second)
		requireEqual(f, "may_rejoin", f.evictions.takeValues()[0].MayRejoin, true)
		requireEqual(f, "reason", f.getStatus().Pending[0].Reason, korvelv1.PendingGroup_EVICTION_PROPOSED)

		mustSucceed(DeactivateAccount.Call(f.Context(), f.cluster.Router(1), accountShard, &servicepb.DeviceRequest{
			Caller: &servicepb.Caller{User: testUser, Administrator: "admin"},
		}))
		advanceClock(0)
		requireEqual(f, "may_rejoin after deactivation", f.evictions.takeValues()[0].MayRejoin, false)
	})
}

func TestPushesAreCoalescedWithoutHoles(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for index := range 100 {
			f.joinGroup(fmt.Sprintf("%016d", index))
		}
		advanceClock(publishInterval)
		updates, version := f.updates.takeValues(), uint64(0)
		for _, update := range updates {
			requireEqual(f, "push continues the previous one", update.AfterMembershipVersion <= version, true)
			requireEqual(f, "memberships", uint64(len(update.Memberships)), update.MembershipVersion-update.AfterMembershipVersion)
			version = update.MembershipVersion
		}
		requireEqual(f, "final version", version, 100)
		requireEqual(f, "at most two pushes", len(updates) <= 2, true)
	})
}

func TestMetricsCountOnlyTheTimeWithAConnectedSibling(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		f.isOffline.Store(true)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(2 * time.Minute)
		gauges := f.metrics.computeGauges()
		requireEqual(f, "revocations that await a sibling", gauges[awaitsSiblingMetric], 1)
		requireEqual(f, "attended seconds without a sibling", gauges[oldestAttendedMetric], 0)
		f.isOffline.Store(false)
		requireEqual(f, "attended seconds at its return", f.metrics.computeGauges()[oldestAttendedMetric], 0)
		advanceClock(70 * time.Second)
		gauges = f.metrics.computeGauges()
		requireEqual(f, "revocations that await a refresh", gauges[awaitsRefreshMetric], 1)
		requireEqual(f, "attended seconds", gauges[oldestAttendedMetric], 70)
	})
}

func TestNewLeaderKeepsARevocationLate(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(59 * time.Second)
		f.isOffline.Store(true) // The gateways have yet to report their sessions.
		f.cluster.ChangeLeader(accountShard)
		advanceClock(2 * time.Second)
		f.isOffline.Store(false)
		requireEqual(f, "attended seconds", f.metrics.computeGauges()[oldestAttendedMetric], 61)
	})
}
