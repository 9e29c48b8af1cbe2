package wake

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/test/bubble"
)

// uniformReplica gives every user an account with one active device.
type uniformReplica struct{ shard.Replica }

type uniformReader struct{ shard.Reader }

var testDeviceKeys = [][]byte{{1}}

func (uniformReplica) ShardID() shard.ID { return shard.NewID(shard.KindAccount, 0) }

func (uniformReplica) ViewSnapshot(read func(shard.Reader) error) error {
	return read(uniformReader{shard.NewMemoryStore()})
}

func (uniformReader) Get([]byte) ([]byte, bool) {
	row, err := (&accountpb.Account{ActiveKeys: testDeviceKeys}).MarshalVT()
	return row, err == nil
}

func startAccountLoops(t *testing.T, config Config) *accountService {
	factory := NewHook(config).WrapAccountFactory(func(shard.Replica, shard.Router) shard.Service { return nil })
	s := factory(uniformReplica{}, nil).(*accountService)
	go runConcurrently(t.Context(), s.postRevocationWakes, s.retryRevocationWakes, s.postOrdinaryWakes, s.retryOrdinaryWakes)
	return s
}

func TestSlowRefusalDelaysNoOtherRevocationWake(t *testing.T) {
	testSlowRefusal(t, (*accountService).observeRevocation, time.Millisecond)
}

func TestSlowRefusalDelaysNoOtherMessageWake(t *testing.T) {
	testSlowRefusal(t, func(s *accountService, user string) { s.reasons.addValue(user, reasonMessage) }, 2*flushInterval)
}

func listNoDevices(context.Context, shard.ID, []string) map[string][][]byte { return nil }

func testSlowRefusal(t *testing.T, addWake func(*accountService, string), maxDelay time.Duration) {
	bubble.RunTest(t, func(t *testing.T) {
		var acceptedCount atomic.Int32
		s := startAccountLoops(t, Config{ListConnectedDevices: listNoDevices, PostWakes: func(ctx context.Context, wakes []Wake) error {
			if slices.ContainsFunc(wakes, func(wake Wake) bool { return wake.User == "unregistered" }) {
				shard.SleepContext(ctx, 4*time.Second)
				return errors.New("status 400")
			}
			acceptedCount.Add(1)
			return nil
		}})
		addWake(s, "unregistered")
		for expected := int32(1); expected <= 20; expected++ {
			time.Sleep(time.Second)
			addWake(s, fmt.Sprint("user", expected))
			time.Sleep(maxDelay)
			if actual := acceptedCount.Load(); actual != expected {
				t.Fatalf("the webhook accepted %d posts, expected %d", actual, expected)
			}
		}
	})
}

func TestIntervalStartsOnlyWithAPost(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var isAsleep, isWoken atomic.Bool
		s := startAccountLoops(t, Config{
			PostWakes: func(context.Context, []Wake) error {
				isWoken.Store(true)
				return nil
			},
			ListConnectedDevices: func(context.Context, shard.ID, []string) map[string][][]byte {
				if isAsleep.Load() {
					return nil
				}
				return map[string][][]byte{"kofi": testDeviceKeys}
			},
		})
		for _, expected := range []bool{false, true} {
			isAsleep.Store(expected)
			s.reasons.addValue("kofi", reasonMessage)
			time.Sleep(2 * flushInterval)
			if isWoken.Load() != expected {
				t.Fatalf("isWoken is %t, expected %t", !expected, expected)
			}
		}
	})
}

func TestRefusedUserFailsAloneAndOutageIsBounded(t *testing.T) {
	var users []string
	for index := range 3 * maxBatchSize {
		users = append(users, fmt.Sprint(index))
	}
	failed := postBatches(users, func(batch []string) error {
		if slices.Contains(batch, "7") {
			return errors.New("status 400")
		}
		return nil
	})
	if !slices.Equal(failed, []string{"7"}) {
		t.Errorf("%d users failed, expected only user 7", len(failed))
	}
	const maxFailedPosts = 3 + 2*splitCount
	var postCount atomic.Int32
	failed = postBatches(users, func([]string) error {
		postCount.Add(1)
		return errors.New("status 503")
	})
	if len(failed) != len(users) || postCount.Load() > maxFailedPosts {
		t.Errorf("%d of %d users failed in %d posts, expected all in at most %d", len(failed), len(users), postCount.Load(), maxFailedPosts)
	}
}
