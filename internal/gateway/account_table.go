package gateway

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// accountSubscription is a queued subscription of a session to its own account.
type accountSubscription struct {
	session *session
	finish  func(error)
}

// accountTable holds the subscriptions to the accounts of one shard.
type accountTable struct {
	feed
	topics          map[string][]*session
	queued          []accountSubscription
	unverified      []string
	unsubscribeKeys [][]byte
}

// subscribe calls finish, in a new goroutine, once the account's updates are pushed to s.
func (t *accountTable) subscribe(s *session, finish func(error)) {
	t.mutex.Lock()
	t.queued = append(t.queued, accountSubscription{s, finish})
	t.mutex.Unlock()
	t.wake.notify()
}

func (t *accountTable) unsubscribe(s *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Equal(t.topics[s.user], []*session{s}) {
		t.unsubscribeKeys = append(t.unsubscribeKeys, []byte(s.user))
	}
	removeFromIndex(t.topics, s.user, s)
}

func (t *accountTable) isIdle() bool { return len(t.topics)+len(t.queued)+len(t.unsubscribeKeys) == 0 }

func (t *accountTable) invalidateTopics() { t.unverified = slices.Collect(maps.Keys(t.topics)) }

func (t *accountTable) failQueued(err error) {
	go finishSubscriptions(t.queued, err)
	t.queued = nil
}

func finishSubscriptions(subscriptions []accountSubscription, err error) {
	for _, subscription := range subscriptions {
		subscription.finish(err)
	}
}

func (t *accountTable) takeBatch(request *servicepb.StreamRequest) func(*servicepb.HeadsResponse, error) {
	request.UnsubscribeKeys, t.unsubscribeKeys = t.unsubscribeKeys, nil
	users := takeElements(&t.unverified, &t.feed)
	comparisonCount := len(users)
	subscriptions := takeElements(&t.queued, &t.feed)
	for _, subscription := range subscriptions {
		if s := subscription.session; !s.isEnded() {
			t.topics[s.user] = append(t.topics[s.user], s)
			users = append(users, s.user)
		}
	}
	request.Subscribe = &servicepb.HeadsRequest{Users: users}
	for _, user := range users {
		if len(t.topics[user]) == 0 {
			t.unsubscribeKeys = append(t.unsubscribeKeys, []byte(user))
		}
	}
	return func(heads *servicepb.HeadsResponse, err error) {
		now := readClock()
		for index, update := range heads.GetAccounts() {
			t.updatePriority(users[index], update)
			if index < comparisonCount {
				t.fanOut(users[index], update, now)
			}
		}
		if len(subscriptions) > 0 {
			go finishSubscriptions(subscriptions, err)
		}
	}
}

func (t *accountTable) deliverPush(push *servicepb.Push) {
	if push.AccountUpdate != nil {
		now := readClock()
		t.updatePriority(push.User, push.AccountUpdate)
		t.fanOut(push.User, push.AccountUpdate, now)
	}
}

// updatePriority gives the sessions of user priority while a revocation of the account is not done.
func (t *accountTable) updatePriority(user string, update *korvelv1.AccountUpdate) {
	isPending := slices.ContainsFunc(update.Revocations, func(status *korvelv1.RevocationStatus) bool { return !status.Done })
	for _, s := range t.topics[user] {
		s.observeRevocations(update.RevocationCount, isPending)
	}
}

func (t *accountTable) fanOut(user string, update *korvelv1.AccountUpdate, now time.Duration) {
	encoded := encodeMessage(update)
	for _, s := range t.topics[user] {
		s.connection.outbox.pushAccountUpdate(update, encoded, s, now)
	}
}

// removeFromIndex removes value from index[key], and deletes the key if no value remains.
func removeFromIndex[V comparable](index map[string][]V, key string, value V) {
	switch position := slices.Index(index[key], value); {
	case position < 0:
	case len(index[key]) == 1:
		delete(index, key)
	default:
		index[key] = slices.Delete(index[key], position, position+1)
	}
}
