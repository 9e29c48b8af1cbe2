package accountservice

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAcknowledgementWaitsForTheSealIfAWriteMayBeInFlight(t *testing.T) {
	for name, confirmation := range map[string]*servicepb.LeaseRequest{
		"no write":         {GatewayId: 2, Cursor: 1},
		"unanswered write": {GatewayId: 2, Cursor: 1, UnresolvedCursor: 1},
		"silent gateway":   nil,
		"expired lease":    nil,
	} {
		runWithFixture(t, func(f *fixture) {
			f.joinGroup("first")
			f.renewLease(0)
			if name == "expired lease" {
				advanceClock(3 * DefaultLeaseTerm)
			}
			f.cluster.SetAvailable(groupShard, false)
			f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
			if confirmation != nil {
				mustSucceed(servicepb.RenewLease.Call(f.Context(), f.cluster.Router(2), accountShard, confirmation))
			}
			advanceClock(time.Minute)
			requireEqual(f, name+": acknowledged before the seal", f.getStatus().Acknowledged, name == "no write")
			f.cluster.SetAvailable(groupShard, true)
			advanceClock(time.Minute)
			requireEqual(f, name+": acknowledged after the seal", f.getStatus().Acknowledged, true)
		})
	}
}
