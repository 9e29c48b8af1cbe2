package push

import (
	"context"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

// memberPushTimeout is how long PushToOneMember waits for one gateway that has no queue.
const memberPushTimeout = 200 * time.Millisecond

// PushToOneMember pushes push.Update to one connected device of a member of its group, after the
// records that the device lacks. It returns that member, or "" if no eligible one is available. The
// push may be lost. This node must lead the group shard id. queueTime extends the timeout of each gateway, because one
// that answers late has still pushed the update.
func (p *Publisher) PushToOneMember(
	ctx context.Context, id shard.ID, push *servicepb.MemberPushRequest, queueTime time.Duration,
) string {
	s := p.lockService(id)
	nodes := s.listFollowingNodes(push.Update.GroupId)
	s.mutex.Unlock()
	rand.Shuffle(len(nodes), reflect.Swapper(nodes))
	request := wirefield.EncodeMessage(push)
	for _, node := range nodes {
		if user := p.pushThroughGateway(ctx, s.router, node, request, memberPushTimeout+queueTime); user != "" {
			return user
		}
	}
	return ""
}

// pushThroughGateway sends nothing while node has a call that is unanswered after its timeout. Such a call is still
// queued, and the link's window does not limit its class. Further ones would delay the calls that revocations need.
// See journal/controllers.md.
func (p *Publisher) pushThroughGateway(
	ctx context.Context, router shard.Router, node shard.NodeID, request []byte, timeout time.Duration,
) (user string) {
	value, _ := p.overdueCounts.LoadOrStore(node, new(atomic.Int64))
	overdueCount := value.(*atomic.Int64)
	if overdueCount.Load() > 0 {
		return ""
	}
	replies := make(chan string, 1)
	go func() {
		reply, err := router.CallNode(traffic.WithClass(ctx, traffic.Revocation), node, servicepb.NodeMethodPushToMember, request)
		if err != nil {
			reply = nil
		}
		replies <- string(reply)
	}()
	select {
	case user = <-replies:
	case <-time.After(timeout):
		overdueCount.Add(1)
		go func() {
			<-replies
			overdueCount.Add(-1)
		}()
	}
	return user
}
