package accountservice

import (
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestForwardedClaimWithALostReplyHasAnUnknownOutcome(t *testing.T) {
	runWithAccountShards(t, directoryShardCount, func(f *fixture) {
		name := f.findName("ama", accountShard)
		requireEqual(f, "the enrolment's code", f.enrolSubject(name, name), 0)
		claim := &korvelv1.ClaimKeyPackageRequest{User: strings.ToUpper(name), ClaimId: newTestDevice().key[:16]}
		for fault, expected := range map[shardtest.Fault]korvelv1.Error_Code{
			shardtest.DropRequest: korvelv1.Error_UNAVAILABLE, shardtest.DropReply: korvelv1.Error_OUTCOME_UNKNOWN,
		} {
			f.cluster.SetInterceptor(func(id shard.ID, method shard.Method, _ []byte) shardtest.Fault {
				if id != accountShard && method == servicepb.MethodDeviceRequest {
					return fault
				}
				return shardtest.NoFault
			})
			f.callService(f.phone, &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}}, expected)
		}
	})
}

func TestUnconfirmedDeactivationHasAnUnknownOutcome(t *testing.T) {
	runWithAccountShards(t, 2, func(f *fixture) {
		f.cluster.SetAvailable(shard.NewID(shard.KindAccount, 1), false)
		response := mustSucceed(DeactivateAccount.Call(f.Context(), f.cluster.Router(1), accountShard, &servicepb.DeviceRequest{
			Caller: &servicepb.Caller{User: testUser, Administrator: "admin"},
		}))
		requireEqual(f, "the code", response.GetError().GetCode(), korvelv1.Error_OUTCOME_UNKNOWN)
	})
}
