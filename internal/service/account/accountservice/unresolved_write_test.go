package accountservice

import (
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAcknowledgementWaitsForTheSealIfAWriteMayBeInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		leaseAge                   time.Duration
		changesLeader, isConfirmed bool
	}{
		"confirmed":                             {isConfirmed: true},
		"silent gateway":                        {},
		"expired lease":                         {leaseAge: 3 * DefaultLeaseTerm},
		"lease expired long ago":                {leaseAge: time.Hour},
		"lease expired under an earlier leader": {leaseAge: 3 * DefaultLeaseTerm, changesLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.joinGroup("first")
				f.renewLease(0)
				advanceClock(test.leaseAge)
				if test.changesLeader {
					f.cluster.ChangeLeader(accountShard)
				}
				f.cluster.SetAvailable(groupShard, false)
				f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
				if test.isConfirmed {
					f.renewLease(1)
				}
				advanceClock(time.Minute)
				requireEqual(f, "acknowledged before the seal", f.getStatus().Acknowledged, false)
				f.cluster.SetAvailable(groupShard, true)
				advanceClock(time.Minute)
				requireEqual(f, "acknowledged after the seal", f.getStatus().Acknowledged, true)
			})
		})
	}
}
