package wake

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/test/bubble"
)

type idleService struct{ shard.Service }

func (idleService) RunLeader(context.Context) {}

// handoverRouter is a former leader's. Its reports fail after failureDelay, and its other calls reach successor.
type handoverRouter struct {
	outageRouter
	failureDelay time.Duration
	successor    shard.Service
}

func (r handoverRouter) CallAsync(_ context.Context, _ shard.ID, _ shard.Method, _ []byte, callback func([]byte, error)) {
	time.AfterFunc(r.failureDelay, func() { callback(nil, shard.ErrNotApplied) })
}

func (r handoverRouter) Call(ctx context.Context, _ shard.ID, method shard.Method, payload []byte) ([]byte, error) {
	result := make(chan error, 1)
	r.successor.HandleRequest(shard.Request{Context: ctx, Method: method, Payload: payload, Reply: func(_ []byte, err error) { result <- err }})
	return nil, <-result
}

func TestGroupLeaderHandsOverItsUnconfirmedReports(t *testing.T) {
	for name, failureDelay := range map[string]time.Duration{"failed": 0, "running": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				factory := NewHook(Config{}).WrapGroupFactory(func(shard.Replica, shard.Router) shard.Service { return idleService{} })
				router := outageRouter{payloads: make(chan string, 1024)}
				successor := factory(singleMemberReplica{}, router)
				leader := factory(singleMemberReplica{}, handoverRouter{failureDelay: failureDelay, successor: successor})
				leader.(*groupService).senders.addValue(group.ID{}, "ama")
				for _, s := range []shard.Service{leader, successor} {
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute+flushInterval/2)
					s.RunLeader(ctx)
					cancel()
				}
				if count := len(router.payloads); count != 1 || <-router.payloads != `["kofi"]` {
					t.Errorf("the account shard got %d reports, expected one for kofi", count)
				}
			})
		})
	}
}
