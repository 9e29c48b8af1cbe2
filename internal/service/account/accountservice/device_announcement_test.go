package accountservice

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestNewLeaderAnnouncesNewDeviceToEvictingGroup(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.joinGroup("first")
		evicted := &korvelv1.Membership{GroupId: []byte("first"), State: korvelv1.Membership_EVICTED, Sequence: 2}
		mustSucceed(servicepb.ReportMemberships.Call(f.Context(), f.cluster.Router(1), accountShard, &servicepb.MembershipReports{
			Reports: []*servicepb.MembershipReport{{User: testUser, Membership: evicted}},
		}))
		f.cluster.SetAvailable(groupShard, false)
		tablet := f.linkDevice(f.phone)
		advanceClock(time.Second)
		f.cluster.ChangeLeader(accountShard)
		advanceClock(time.Second)
		f.cluster.SetAvailable(groupShard, true)
		advanceClock(time.Minute)
		seals := f.seals.takeValues()
		if len(seals) == 0 || !slices.ContainsFunc(seals[0].DeviceKeys, func(key []byte) bool { return bytes.Equal(key, tablet.key) }) {
			f.Fatalf("the seals are %v, expected one with the tablet's key", seals)
		}

		f.cluster.ChangeLeader(accountShard)
		advanceClock(time.Minute)
		requireEqual(f, "the number of repeated seals", len(f.seals.takeValues()), 0)
	})
}
