package node

import (
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster"
)

// majorityClock gives the services the wall clock of the cluster member, which starts them before it is returned.
type majorityClock struct{ atomic.Pointer[cluster.Node] }

func (c *majorityClock) readTime() time.Time {
	if member := c.Load(); member != nil {
		return member.ReadMajorityTime()
	}
	return time.Now()
}

func (c *majorityClock) obtainTime() time.Time {
	if member := c.Load(); member != nil {
		return member.ObtainMajorityTime()
	}
	return time.Now()
}
