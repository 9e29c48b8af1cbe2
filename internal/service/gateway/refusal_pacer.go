package gateway

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

const (
	// The incoming link is full at fullInputDelay, which exceeds the jitter of a route.
	fullInputDelay = 100 * time.Millisecond
	// The refusals of a frame's worth of uploads are followed by a pause of refusalPauseFactor times the delay of the
	// incoming link, and at least minRefusalPause. Repeats then add a part of one frame to that link's queue.
	refusalPauseFactor, minRefusalPause = 4, 20 * time.Millisecond
	// Above maxHeldRefusals for each session, no request of the connection is read.
	maxHeldRefusals = 16
)

// refusalPacer delays the refusals of large uploads once the node's incoming link is full, until none is left. A node
// cannot order incoming packets, but a client that repeats a refused upload waits for the refusal first, and one that
// does not wait is no longer read. See journal/isolation.md. It is safe for concurrent use.
type refusalPacer struct {
	ctx               context.Context
	measureInputDelay func() time.Duration

	mutex     sync.Mutex
	held      traffic.FairQueue[*connection, traffic.List[heldRefusal], *traffic.List[heldRefusal]]
	isRunning bool
}

type heldRefusal struct {
	requestID   uint64
	response    []byte
	uploadBytes int
}

// holdRefusal reports whether p has taken refusal, which it then sends to c.
func (p *refusalPacer) holdRefusal(c *connection, refusal heldRefusal) bool {
	if refusal.uploadBytes <= traffic.RequestOverheadBytes || p.measureInputDelay == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRunning {
		if p.measureInputDelay() < fullInputDelay {
			return false
		}
		p.isRunning = true
		go p.releaseRefusals()
	}
	p.held.GetBacklog(c).PushBack(refusal)
	c.heldRefusalCount.Add(1)
	return true
}

func (p *refusalPacer) releaseRefusals() {
	for creditBytes := 0; shard.SleepContext(p.ctx, minRefusalPause); {
		pause := max(refusalPauseFactor*p.measureInputDelay(), minRefusalPause)
		creditBytes += int(targetFrameBytes * minRefusalPause / pause)
		for creditBytes > 0 {
			c, refusal := p.takeRefusal()
			if c == nil {
				return
			}
			c.heldRefusalCount.Add(-1)
			if c.ctx.Err() == nil {
				creditBytes -= refusal.uploadBytes
				c.outbox.sendResponse(refusal.requestID, refusal.response)
			}
		}
	}
}

// takeRefusal serves the connections in turn. After it returns nil, the caller must exit.
func (p *refusalPacer) takeRefusal() (recipient *connection, refusal heldRefusal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.held.ServeNext(func(c *connection, refusals *traffic.List[heldRefusal]) float64 {
		recipient, refusal = c, refusals.PopFront()
		return float64(refusal.uploadBytes)
	})
	p.isRunning = recipient != nil
	return recipient, refusal
}
