package fanout

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/push"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// accountSubscription is a subscription of a session to its own account that the leader has not confirmed.
type accountSubscription struct {
	subscriber *Subscriber
	finish     func(error)
}

// accountTable holds the subscriptions to the accounts of one shard. It has its own mutex, so a
// revocation does not wait for the fan-out of messages.
type accountTable struct {
	stream
	tableMutex  sync.Mutex
	subscribers map[string][]*Subscriber
	queued      []accountSubscription
	// outdatedUsers may have missed an update.
	outdatedUsers []string
	// loader is guarded by the Hub's mutex.
	loader userLoader
}

func startAccountTable(h *Hub, id shard.ID) *accountTable {
	t := &accountTable{subscribers: map[string][]*Subscriber{}, loader: newUserLoader(h, id)}
	t.start(h, id, traffic.Revocation, &t.tableMutex, t)
	return t
}

// FollowAccount calls finish, in another goroutine, once the updates of the user's account are pushed to s.
func (s *Subscriber) FollowAccount(finish func(error)) {
	t := s.queue.hub.getAccountTable(s.User)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !s.isClosed.Load() {
		if len(t.subscribers[s.User]) == 0 {
			t.addTopic([]byte(s.User))
		}
		t.subscribers[s.User] = append(t.subscribers[s.User], s)
	}
	t.queued = append(t.queued, accountSubscription{s, finish})
	t.wakeGoroutines()
}

func (t *accountTable) removeSubscriber(s *Subscriber) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch index := slices.Index(t.subscribers[s.User], s); {
	case index < 0:
	case len(t.subscribers[s.User]) == 1:
		delete(t.subscribers, s.User)
		t.removeTopic([]byte(s.User))
	default:
		t.subscribers[s.User] = slices.Delete(t.subscribers[s.User], index, index+1)
	}
}

func (t *accountTable) resetTopics() { t.outdatedUsers = slices.Collect(maps.Keys(t.subscribers)) }

func (t *accountTable) needsEvents() bool { return false }

func (t *accountTable) listHeaderOnlyTopics() []push.Topic { return nil }

func (t *accountTable) hasQueries() bool { return len(t.queued)+len(t.outdatedUsers) > 0 }

func (t *accountTable) failQueries(err error) {
	go finishSubscriptions(t.queued, err)
	t.queued = nil
}

func finishSubscriptions(subscriptions []accountSubscription, err error) {
	for _, subscription := range subscriptions {
		subscription.finish(err)
	}
}

func (t *accountTable) takeBatch() (*servicepb.HeadsRequest, func(*servicepb.HeadsResponse, error)) {
	isOffline := func(user string) bool { return len(t.subscribers[user]) == 0 }
	users := slices.DeleteFunc(takeElements(&t.outdatedUsers, maxBatchSize), isOffline)
	outdatedCount, subscriptions := len(users), takeElements(&t.queued, maxBatchSize)
	for _, subscription := range subscriptions {
		if user := subscription.subscriber.User; !isOffline(user) {
			users = append(users, user)
		}
	}
	return &servicepb.HeadsRequest{Users: users}, func(heads *servicepb.HeadsResponse, err error) {
		if err != nil || len(heads.Accounts) != len(users) {
			t.queued, t.outdatedUsers = append(t.queued, subscriptions...), append(t.outdatedUsers, users[:outdatedCount]...)
			return
		}
		now := t.hub.config.ReadClock()
		for index, update := range heads.Accounts {
			t.updatePriority(users[index], update)
			if index < outdatedCount {
				t.fanOut(users[index], update, wirefield.EncodeMessage(update), now)
			}
		}
		go finishSubscriptions(subscriptions, nil)
	}
}

func (t *accountTable) applyEvent(event *servicepb.StreamEvent, now time.Duration) {
	user, update := string(event.Key), &korvelv1.AccountUpdate{}
	if event.AccountUpdate == nil || update.UnmarshalVT(event.AccountUpdate) != nil {
		t.outdatedUsers = append(t.outdatedUsers, user)
		return
	}
	t.updatePriority(user, update)
	t.fanOut(user, update, event.AccountUpdate, now)
}

// updatePriority gives the sessions of user priority while a revocation of the account is not done.
func (t *accountTable) updatePriority(user string, update *korvelv1.AccountUpdate) {
	isPending := slices.ContainsFunc(update.Revocations, func(status *korvelv1.RevocationStatus) bool { return !status.Done })
	for _, s := range t.subscribers[user] {
		s.Session.ObserveRevocations(update.RevocationCount, isPending)
	}
}

func (t *accountTable) fanOut(user string, update *korvelv1.AccountUpdate, encoded []byte, now time.Duration) {
	for _, s := range t.subscribers[user] {
		s.queue.addAccountUpdate(s, update, encoded)
		s.queue.connection.ScheduleWrite(now, 0)
	}
}

// listConnectedDevices serves servicepb.NodeMethodListConnectedDevices.
func (h *Hub) listConnectedDevices(_ context.Context, payload []byte) ([]byte, error) {
	return h.visitConnectedDevices(payload, func(Session) {})
}

// confirmPushes serves servicepb.NodeMethodConfirmPushes, whose request and reply are those of listConnectedDevices.
func (h *Hub) confirmPushes(_ context.Context, payload []byte) ([]byte, error) {
	return h.visitConnectedDevices(payload, Session.RequestConfirmation)
}

func (h *Hub) visitConnectedDevices(payload []byte, visit func(Session)) ([]byte, error) {
	var request servicepb.UserList
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	response := servicepb.ConnectedDevices{DeviceKeys: make([][]byte, len(request.Users))}
	for index, user := range request.Users {
		t := h.getAccountTable(user)
		t.mutex.Lock()
		subscribers := slices.Clone(t.subscribers[user])
		t.mutex.Unlock()
		for _, s := range subscribers {
			response.DeviceKeys[index] = append(response.DeviceKeys[index], s.DeviceKey...)
			visit(s.Session)
		}
	}
	return response.MarshalVT()
}
