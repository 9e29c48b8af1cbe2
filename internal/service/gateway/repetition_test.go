package gateway

import (
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// D1. The shard accepts the first copy of the message.
func TestRefusalAfterALostReplyHasAnUnknownOutcomeUnlessItIsFinal(t *testing.T) {
	for code, expected := range map[korvelv1.Error_Code]korvelv1.Error_Code{
		korvelv1.Error_UNAVAILABLE: korvelv1.Error_OUTCOME_UNKNOWN, korvelv1.Error_OVERLOADED: korvelv1.Error_OUTCOME_UNKNOWN,
		korvelv1.Error_REPAIR_REQUIRED: korvelv1.Error_OUTCOME_UNKNOWN, korvelv1.Error_DEVICE_REVOKED: korvelv1.Error_OUTCOME_UNKNOWN,
		korvelv1.Error_WRONG_EPOCH: korvelv1.Error_WRONG_EPOCH,
	} {
		runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
			b.refusals = map[int]*korvelv1.Error{1: {Code: code}, 3: {Code: code}}
			s := connectClient(t, g).openSession("kofi")
			s.expectCode(buildSend(testGroup, 1), code) // The control has one transmission.
			b.SetInterceptor(func(_ shard.ID, method shard.Method, _ []byte) shardtest.Fault {
				if method == servicepb.MethodDeviceRequest {
					return shardtest.DuplicateRequest
				}
				return shardtest.NoFault
			})
			s.expectCode(buildSend(testGroup, 1), expected)
		})
	}
}

func TestRefusalOfTheRequestForAnEvictedChunkHasAnUnknownOutcome(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.refusals = map[int]*korvelv1.Error{3: {Code: korvelv1.Error_UNAVAILABLE}}
		s := connectClient(t, g).openSession("kofi")
		s.expectCode(buildFetch(testGroup), codeSuccess)
		g.chunks.chunks.Purge()
		s.expectCode(buildFetch(testGroup), korvelv1.Error_OUTCOME_UNKNOWN)
	})
}
