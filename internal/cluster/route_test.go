package cluster

import (
	"errors"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// callAfterFailures calls the account shard, whose leader answers the first failureCount transmissions with failure.
func callAfterFailures(t *testing.T, failure error, failureCount int64) (transmissionCount int64, err error) {
	t.Parallel()
	c := startTestCluster(t, 1)
	leader := c.machines[1].node
	var count atomic.Int64
	leader.transport.RegisterHandler(methodShardRequest, func(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		if shard.ID(message.Tag>>32) == accountShard && count.Add(1) <= failureCount {
			reply(nil, encodeError(failure))
		} else {
			leader.router.handleShardRequest(from, message, reply)
		}
	})
	_, err = c.gateway.Router().Call(c.createSlowCallContext(), accountShard, ledgerCount, nil)
	return count.Load(), err
}

// A new leader refuses requests until its service has started.
func TestRouterWaitsForALeaderThatRefusesRequests(t *testing.T) {
	_, err := callAfterFailures(t, shard.ErrNotLeader, maxUnknownOutcomes+2)
	requireNoError(t, err)
}

func TestRouterLimitsTransmissionsWithUnknownOutcomes(t *testing.T) {
	count, err := callAfterFailures(t, shard.ErrOutcomeUnknown, 2*maxUnknownOutcomes)
	if !errors.Is(err, shard.ErrOutcomeUnknown) || count != maxUnknownOutcomes {
		t.Errorf("the call returned %v after %d transmissions, expected an unknown outcome after %d", err, count, maxUnknownOutcomes)
	}
}

func TestLeaderThatAnswersForOtherShardsIsProbedLater(t *testing.T) {
	const leader = shard.NodeID(1)
	for isAnswering, expectedTicks := range map[bool]int{false: maxSilentTicks + 1, true: electionTicks + 1} {
		pending := &call{ctx: t.Context(), destination: leader}
		r := &route{node: &Node{ctx: t.Context()}, leader: leader, calls: map[*call]struct{}{pending: {}}}
		tickCount := 0
		for needsProbe := false; !needsProbe; tickCount++ {
			r.countTick()
			needsProbe = r.checkCalls(map[shard.NodeID]bool{leader: isAnswering})
		}
		if tickCount != expectedTicks {
			t.Errorf("with isAnswering %t, the first probe is due after %d ticks, expected %d", isAnswering, tickCount, expectedTicks)
		}
	}
}

func TestRefusalInsideTheReplyToARetransmissionHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	leader := c.machines[1].node
	var losesReply atomic.Bool
	leader.transport.RegisterHandler(methodShardRequest, func(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		if shard.Method(message.Tag) != servicepb.MethodDeviceRequest {
			leader.router.handleShardRequest(from, message, reply)
		} else if losesReply.Swap(false) {
			reply(nil, encodeError(shard.ErrOutcomeUnknown))
		} else {
			reply(servicepb.NewErrorResponse(&korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE}).MarshalVT())
		}
	})
	for _, expected := range []korvelv1.Error_Code{korvelv1.Error_UNAVAILABLE, korvelv1.Error_OUTCOME_UNKNOWN} {
		losesReply.Store(expected == korvelv1.Error_OUTCOME_UNKNOWN)
		response, err := servicepb.ServeDevice.Call(c.createSlowCallContext(), c.gateway.Router(), accountShard, &servicepb.DeviceRequest{})
		requireNoError(t, err)
		if code := response.GetError().GetCode(); code != expected {
			t.Errorf("the response has code %s, expected %s", code, expected)
		}
	}
}
