package group

import (
	"testing"
	"time"
)

func TestOlderOperationsPassOnlyRecentWaiters(t *testing.T) {
	for class, expectedOrder := range map[Class]string{ClassOrdinary: "adbc", ClassRefresh: "abcd"} {
		var scheduler CommitScheduler
		start, order := time.Now(), ""
		enterQueue := func(user string, elapsed, waited time.Duration) {
			scheduler.Enter(Arrival{User: user, Class: class, Waited: waited}, 4, start.Add(elapsed))
		}
		scheduler.queues[class].backlog = maxTerm // No turn expires.
		enterQueue("a", 0, 0)
		enterQueue("b", reorderingPeriod, time.Second)
		enterQueue("c", reorderingPeriod, 0)
		enterQueue("d", reorderingPeriod, time.Hour)
		for _, w := range scheduler.queues[class].waiters {
			order += w.User
		}
		if order != expectedOrder {
			t.Errorf("class %d has the order %q, expected %q", class, order, expectedOrder)
		}
	}
}
