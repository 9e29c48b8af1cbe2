package push

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// congestedRouter answers no call to congestedNode until drained is closed. Only that node has a member.
type congestedRouter struct {
	shard.Router
	drained    chan struct{}
	callCounts [3]atomic.Int64
}

const congestedNode, idleNode = 1, 2

func (r *congestedRouter) CallNode(ctx context.Context, node shard.NodeID, _ shard.Method, _ []byte) ([]byte, error) {
	r.callCounts[node].Add(1)
	if node == idleNode {
		return nil, nil
	}
	select {
	case <-r.drained:
		return []byte("alice"), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestGatewayWithAnOverduePushGetsNoOtherUntilItAnswers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const pushCount = 100
		request := &servicepb.MemberPushRequest{Update: &korvelv1.GroupUpdate{GroupId: make([]byte, korvelv1.GroupIDBytes)}}
		router := &congestedRouter{drained: make(chan struct{})}
		s := &service{router: router, streams: []*stream{{node: congestedNode}, {node: idleNode}}}
		for _, opened := range s.streams {
			opened.topics.addTopic(ComputeTopic(request.Update.GroupId))
		}
		var publisher Publisher
		publisher.services.Store(s.id, s)
		for range pushCount {
			if user := publisher.PushToOneMember(t.Context(), s.id, request, 0); user != "" {
				t.Fatalf("PushToOneMember returned %q before any gateway named a member", user)
			}
		}
		congestedCount, idleCount := router.callCounts[congestedNode].Load(), router.callCounts[idleNode].Load()
		if congestedCount != 1 || idleCount != pushCount {
			t.Errorf("the congested and the idle gateway got %d and %d calls, expected 1 and %d", congestedCount, idleCount, pushCount)
		}
		close(router.drained)
		synctest.Wait()
		if user := publisher.PushToOneMember(t.Context(), s.id, request, 0); user != "alice" {
			t.Errorf("PushToOneMember returned %q after the overdue reply, expected alice", user)
		}
	})
}
