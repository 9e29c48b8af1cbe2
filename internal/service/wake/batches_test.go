package wake

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestManyRefusedUsersBlockNoOther(t *testing.T) {
	const refusedCount = splitCount - 1 // So one post is accepted, whatever the order.
	var users []string
	for index := range splitCount * splitCount {
		users = append(users, fmt.Sprint(index < refusedCount, index))
	}
	failed := postBatches(users, func(batch []string) error {
		if slices.ContainsFunc(batch, func(user string) bool { return strings.HasPrefix(user, "true") }) {
			return errors.New("status 400")
		}
		return nil
	})
	if len(failed) != refusedCount {
		t.Errorf("%d users failed, expected %d", len(failed), refusedCount)
	}
}

func listUsers(userCount int) (users []string) {
	for index := range userCount {
		users = append(users, fmt.Sprint(index))
	}
	return users
}

func TestUnansweredUserDelaysOthersByTwoStragglerTimeouts(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var posts sync.WaitGroup
		defer posts.Wait()
		start := time.Now()
		failed := postBatches(listUsers(splitCount*splitCount*3), func(batch []string) error {
			posts.Add(1)
			defer posts.Done()
			if slices.Contains(batch, "0") {
				time.Sleep(postTimeout)
				return errors.New("timeout")
			} else if delay := time.Since(start); delay > 2*stragglerTimeout {
				t.Errorf("the users %v were posted after %v, expected at most %v", batch, delay, 2*stragglerTimeout)
			}
			return nil
		})
		if !slices.Equal(failed, []string{"0"}) {
			t.Errorf("the users %v failed, expected only 0", failed)
		}
	})
}

func TestSlowWebhookGetsNoAdditionalPosts(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var postCount atomic.Int32
		failed := postBatches(listUsers(splitCount*splitCount), func([]string) error {
			postCount.Add(1)
			time.Sleep(postTimeout - time.Millisecond)
			return nil
		})
		if len(failed) > 0 || postCount.Load() != splitCount {
			t.Errorf("%d users failed in %d posts, expected none in %d", len(failed), postCount.Load(), splitCount)
		}
	})
}
