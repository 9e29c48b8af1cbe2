package transport

import (
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	healthInterval = 250 * time.Millisecond
	// A silent node is pinged after busyPingDelay if a response is due. Otherwise it is pinged once after
	// activePingDelay, while a phone's radio is still on, and then after each idlePingDelay.
	busyPingDelay   = 500 * time.Millisecond
	activePingDelay = 2 * time.Second
	idlePingDelay   = 10 * time.Second
	// The read timeout is how long a ping or a dial may go unanswered.
	minReadTimeout = 2 * time.Second
	maxReadTimeout = 15 * time.Second
	// A node is suspect once a ping is unanswered for the read timeout divided by suspectDivisor, with
	// at most maxSuspectPendingBytes of requests ahead of it.
	suspectDivisor         = 3
	maxSuspectPendingBytes = 32 << 10
	// unavailableTimeout is how long a node may refuse requests while it serves none.
	unavailableTimeout = 2 * time.Second
	// maxIsolatedCount is how many isolated nodes in a row a client leaves.
	maxIsolatedCount = 5
)

var (
	errReadTimeout     = errors.New("read timeout")
	errNodeIsolated    = errors.New("the node is cut off from its peers")
	errNodeUnavailable = errors.New("the node answers every request as unavailable")
)

// computeMinIsolatedUptime returns that field after isolatedCount isolated nodes in a row. Several
// mean that the whole cluster is unavailable, so the client stays on the next node until a later outage.
func computeMinIsolatedUptime(isolatedCount, nodeCount int) time.Duration {
	switch {
	case nodeCount == 1:
		return math.MaxInt64
	case isolatedCount >= min(nodeCount-1, maxIsolatedCount):
		return unavailableTimeout
	}
	return 0
}

// health holds what a connection has observed since the last check.
type health struct {
	hasRead    atomic.Bool
	hasServed  atomic.Bool
	hasRefused atomic.Bool
	// isSuspect lasts until the next byte is received.
	isSuspect atomic.Bool
	// uptime is the sum of the checks' intervals, as a time.Duration.
	uptime atomic.Int64
}

func (h *health) recordResponse(response *korvelv1.Response) {
	switch response.GetError().GetCode() {
	case korvelv1.Error_UNAVAILABLE, korvelv1.Error_OUTCOME_UNKNOWN:
		h.hasRefused.Store(true)
	case korvelv1.Error_OVERLOADED:
		// A partitioned node sheds requests too, because those that it admitted never complete.
	default:
		// A node answers a subscription, with no body, without reaching any shard.
		if response.Body != nil {
			h.hasServed.Store(true)
		}
	}
}

// monitoredSocket counts any received byte as liveness, so a large frame on a slow link is no failure.
type monitoredSocket struct {
	net.Conn
	health *health
}

func (s monitoredSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.health.hasRead.Store(true)
	s.health.isSuspect.Store(false)
	return count, err
}

// monitorHealth ends the connection when its node is silent or partitioned from the cluster. It sums
// ticks instead of reading the clock, so that a suspension of this process is not a node failure.
func (c *connection) monitorHealth(readTimeout time.Duration) {
	var silentFor, unansweredFor, unavailableFor time.Duration
	for isIdle := false; backoff.Sleep(c.ctx, healthInterval) == nil; {
		silentFor += healthInterval
		c.health.uptime.Add(int64(healthInterval))
		switch {
		case c.health.hasRead.Swap(false):
			isIdle, silentFor, unansweredFor = unansweredFor > 0, 0, 0
			c.health.isSuspect.Store(false)
		case unansweredFor >= readTimeout:
			c.cancel(errReadTimeout)
		case unansweredFor > 0:
			if unansweredFor >= readTimeout/suspectDivisor {
				c.suspectNode()
			}
			unansweredFor += healthInterval
		case silentFor >= c.getPingDelay(isIdle):
			c.sendPing()
			unansweredFor = healthInterval
		}
		switch hasRefused := c.health.hasRefused.Swap(false); {
		case c.health.hasServed.Swap(false):
			unavailableFor = 0
		case hasRefused && unavailableFor >= unavailableTimeout && c.getUptime() >= c.minUnavailableUptime:
			c.cancel(errNodeUnavailable)
		case hasRefused || unavailableFor > 0:
			unavailableFor += healthInterval
		}
	}
}

func (c *connection) getUptime() time.Duration { return time.Duration(c.health.uptime.Load()) }

func (c *connection) sendPing() <-chan *korvelv1.Response {
	return c.enqueue(&korvelv1.Request{Body: &korvelv1.Request_Ping{Ping: &korvelv1.PingRequest{}}}, callOptions{hasPriority: true})
}

// getPingDelay returns how long the node may be silent. isIdle means that it last sent only a ping's response.
func (c *connection) getPingDelay(isIdle bool) time.Duration {
	switch requestCount, _ := c.countPending(); {
	case requestCount > 0:
		return busyPingDelay
	case isIdle:
		return idlePingDelay
	}
	return activePingDelay
}

// suspectNode makes the client look for another node, unless the ping may be behind a long upload.
func (c *connection) suspectNode() {
	if _, byteCount := c.countPending(); byteCount <= maxSuspectPendingBytes && !c.health.isSuspect.Swap(true) {
		sendSignal(c.suspected)
	}
}
