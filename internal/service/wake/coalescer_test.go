package wake

import (
	"maps"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestCoalescerReleasesOncePerInterval(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newCoalescer[string](DefaultInterval, mergeReasons)
		checkDue := func(expected map[string]reasonSet) {
			t.Helper()
			if due := c.takeDue(); !maps.Equal(due, expected) {
				t.Fatalf("takeDue returned %v, expected %v", due, expected)
			}
		}
		c.addValue("kofi", reasonMessage)
		checkDue(map[string]reasonSet{"kofi": reasonMessage})
		c.endInterval("kofi")
		c.addValue("kofi", reasonMessage)
		c.addValue("kofi", reasonSibling)
		checkDue(map[string]reasonSet{"kofi": reasonMessage | reasonSibling})

		c.addValue("kofi", reasonMessage)
		c.addValue("ama", reasonMessage)
		time.Sleep(DefaultInterval - time.Second)
		checkDue(map[string]reasonSet{"ama": reasonMessage})
		c.addValue("kofi", reasonMembership)
		time.Sleep(time.Second)
		checkDue(map[string]reasonSet{"kofi": reasonMessage | reasonMembership})

		time.Sleep(DefaultInterval)
		checkDue(nil)
		if len(c.pending)+len(c.releaseTimes) != 0 {
			t.Errorf("an idle coalescer retains %v and %v", c.pending, c.releaseTimes)
		}
	})
}
