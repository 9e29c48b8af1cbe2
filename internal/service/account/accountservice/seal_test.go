package accountservice

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) getPresence(context.Context, shard.ID, string) (deviceKeys [][]byte, isKnown bool) {
	if !f.isOffline.Load() {
		deviceKeys = [][]byte{f.phone.key}
	}
	return deviceKeys, !f.isPresenceUnknown.Load()
}

func (f *fixture) requireVerdict(groupAvailableFor time.Duration, expected servicepb.ExpediteResponse_Verdict) {
	f.Helper()
	request := &servicepb.ExpediteRequest{
		GroupId: []byte("first"), Users: []string{testUser}, AvailableMs: groupAvailableFor.Milliseconds(),
	}
	response := mustSucceed(servicepb.Expedite.Call(f.Context(), f.cluster.Router(1), accountShard, request))
	requireEqual(f, "the verdict", response.Verdicts[0], expected)
}

func TestSealIsRepeatedUntilConfirmed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		f.cluster.SetAvailable(groupShard, false)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(time.Minute)
		if status := f.getStatus(); status.Acknowledged || status.Sealed || status.UnsealedCount != 1 || status.Pending[0].Sealed {
			f.Fatalf("status is %v, expected no acknowledgement and one unsealed group", status)
		}
		requireEqual(f, "unsealed groups", f.metrics.computeGauges()[unsealedGroupsMetric], 1)
		requireEqual(f, "unsealed seconds", f.metrics.computeGauges()[oldestUnsealedMetric], 60)
		f.cluster.ChangeLeader(accountShard)
		f.cluster.SetAvailable(groupShard, true)
		advanceClock(time.Second)
		if status := f.getStatus(); !status.Acknowledged || !status.Sealed || status.Done || status.UnsealedCount != 0 || !status.Pending[0].Sealed {
			f.Fatalf("status is %v, expected one sealed and pending group", status)
		}
		requireEqual(f, "unsealed groups after the seal", f.metrics.computeGauges()[unsealedGroupsMetric], 0)
		if seal := f.seals.takeValues()[0]; seal.RevocationCount != 1 || !slices.EqualFunc(seal.DeviceKeys, [][]byte{f.phone.key}, bytes.Equal) {
			f.Fatalf("the seal is %v, expected count 1 and only the phone's key", seal)
		}
	})
}

func TestAbsentSiblingIsEvictedOnlyIfPresenceIsKnown(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		f.isOffline.Store(true)
		advanceClock(DefaultSiblingTimeout - time.Millisecond)
		f.requireVerdict(time.Hour, servicepb.ExpediteResponse_UNDECIDED)
		advanceClock(time.Millisecond)
		f.requireVerdict(0, servicepb.ExpediteResponse_EVICT)

		f.cluster.ChangeLeader(accountShard)
		f.requireVerdict(time.Hour, servicepb.ExpediteResponse_UNDECIDED)
		f.isPresenceUnknown.Store(true)
		advanceClock(time.Minute)
		f.requireVerdict(time.Hour, servicepb.ExpediteResponse_UNDECIDED)
	})
}

func TestConnectedSiblingIsEvictedOnlyWithoutProgress(t *testing.T) {
	const stallTimeout = stallTimeoutFactor * DefaultSiblingTimeout
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(stallTimeout - time.Second)
		f.commitInner(f.phone, f.phone.buildRemoval(f.laptop), 0)
		advanceClock(stallTimeout - time.Second)
		f.updates.takeValues()
		f.requireVerdict(time.Hour, servicepb.ExpediteResponse_REFRESHING)
		advanceClock(time.Second)
		requireEqual(f, "the urgent group", string(f.updates.takeValues()[0].UrgentGroupIds[0]), "first")
		f.requireVerdict(time.Second, servicepb.ExpediteResponse_REFRESHING) // The group's shard has just recovered.
		f.requireVerdict(time.Hour, servicepb.ExpediteResponse_EVICT)
	})
}

func TestRevocationIsDoneOnlyAfterFormerGroupsAreTold(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("former")
		removal := &korvelv1.Membership{GroupId: []byte("former"), State: korvelv1.Membership_REMOVED, Sequence: 2}
		mustSucceed(servicepb.ReportMemberships.Call(f.Context(), f.cluster.Router(1), accountShard, &servicepb.MembershipReports{
			Reports: []*servicepb.MembershipReport{{User: testUser, Membership: removal}},
		}))
		f.cluster.SetAvailable(groupShard, false)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(time.Minute)
		if status := f.getStatus(); !status.Acknowledged || !status.Sealed || status.Done {
			f.Errorf("status is %v, expected acknowledged and sealed, but not done", status)
		}
		f.cluster.ChangeLeader(accountShard)
		f.cluster.SetAvailable(groupShard, true)
		advanceClock(time.Second)
		if seals := f.seals.takeValues(); len(seals) != 1 || string(seals[0].GroupIds[0]) != "former" || !f.getStatus().Done {
			f.Errorf("the seals are %v and the status is %v, expected one for the former group, and done", seals, f.getStatus())
		}
	})
}
