package transport

import (
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// A silent node is pinged after a delay that doubles with each ping, so neither an overloaded node nor
	// millions of quiet devices cause many. While a response is due, it lies between the busy bounds.
	minBusyPingDelay, maxBusyPingDelay = 300 * time.Millisecond, 2 * time.Second
	// Otherwise the node sets the delay in each frame, and sends a heartbeat before it ends.
	initialIdlePingDelay, maxIdlePingDelay = 2500 * time.Millisecond, korvelv1.MaxPingDelay
	// The read timeout is how long a ping or a dial may go unanswered.
	minReadTimeout = 2 * time.Second
	maxReadTimeout = 15 * time.Second
	// A node is suspect once a ping is unanswered for the read timeout divided by suspectDivisor. A
	// long upload ahead of the ping is no cause, because a node reports its progress.
	suspectDivisor = 3
	// unavailableTimeout is how long a node may refuse requests while it serves none, during a revocation. Other
	// clients wait for maxReadTimeout: if all nodes refuse, reconnecting only adds to their load.
	unavailableTimeout = 2 * time.Second
	// busyNodeDuration is how long a node that was busy during the handshake is expected to stay so.
	busyNodeDuration = 30 * time.Second
	// maxIsolatedCount is how many isolated nodes in a row a client leaves.
	maxIsolatedCount = 5
	// minDataReadBytes lies between the size of the control frames with which an HTTP/2 proxy itself answers a
	// message, about 100 bytes, and that of the TCP segments of a large frame, at least 536 bytes.
	minDataReadBytes = 256
)

var (
	errReadTimeout     = errors.New("read timeout")
	errNodeSilent      = fmt.Errorf("%w while another node answered", errReadTimeout)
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

// health is what a connection knows of its node. Its times are those of traffic.ReadClock.
type health struct {
	// startTime and readTimeout are constant once the connection is open.
	startTime, readTimeout time.Duration
	// busyOpenDuration is the time that the handshakes with a busy node took, or 0. It is constant too.
	busyOpenDuration time.Duration
	lastReadTime     atomic.Int64
	// firstRefusalTime is that of the first refusal since a shard last answered, or 0.
	firstRefusalTime atomic.Int64
	// isSuspect lasts until the next byte is received.
	isSuspect atomic.Bool
	// congestion is shared by the connections of a client.
	congestion *congestionDetector

	// The connection's mutex guards the remaining fields.
	timer     *time.Timer
	checkTime time.Duration
	// pingTime is that of the latest ping.
	pingTime time.Duration
	// wasCongested describes the link before that ping. isPingLate means that congestion has counted it.
	wasCongested, isPingLate bool
	// requestTime is that of the first request since the node was last heard.
	requestTime                  time.Duration
	busyPingDelay, idlePingDelay time.Duration
}

func (h *health) getLastReadTime() time.Duration { return time.Duration(h.lastReadTime.Load()) }

// getExpectedDelay returns a silence that is no sign of a failure. The clients that a busy node has just admitted would
// otherwise ping it and dial the others, which are as busy.
func (h *health) getExpectedDelay(now time.Duration) time.Duration {
	if now-h.startTime >= busyNodeDuration {
		return 0
	}
	return min(2*h.busyOpenDuration, maxBusyPingDelay)
}

func (h *health) recordRead() {
	h.lastReadTime.Store(int64(traffic.ReadClock()))
	h.isSuspect.Store(false)
}

// recordResponse ends the connection if its node has only refused requests for too long.
func (c *connection) recordResponse(response *korvelv1.Response) {
	switch h := &c.health; response.GetError().GetCode() {
	case korvelv1.Error_UNAVAILABLE, korvelv1.Error_OUTCOME_UNKNOWN:
		now, first := traffic.ReadClock(), time.Duration(h.firstRefusalTime.Load())
		if first == 0 {
			h.firstRefusalTime.Store(int64(now))
		} else if now-first >= maxReadTimeout || now-first >= unavailableTimeout && c.isUrgent() {
			c.cancel(errNodeUnavailable)
		}
	case korvelv1.Error_OVERLOADED:
		// A partitioned node sheds requests too, because those that it admitted never complete.
	default:
		// A node answers a subscription without reaching any shard.
		if response.Body != nil && response.GetSubscribe() == nil {
			h.firstRefusalTime.Store(0)
		}
	}
}

// monitoredSocket counts received bytes as liveness, so a large frame on a slow link is no failure.
type monitoredSocket struct {
	net.Conn
	health  *health
	hasRead bool
	// ignoresSmallReads excludes reads below minDataReadBytes from liveness.
	ignoresSmallReads atomic.Bool
	// refusal is set if the first bytes were one.
	refusal atomic.Pointer[connectionRefusal]
}

func (s *monitoredSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count == 0 {
		return 0, err
	}
	if count >= minDataReadBytes || !s.ignoresSmallReads.Load() {
		s.health.recordRead()
	}
	if !s.hasRead {
		s.hasRead = true
		if retryDelay, isRefusal := korvelv1.DecodeConnectionRefusal(buffer[:count]); isRefusal {
			s.refusal.Store(&connectionRefusal{retryDelay})
		}
	}
	return count, err
}

// startHealthChecks makes the connection end when its node is silent. One timer runs only when a
// decision is due.
func (c *connection) startHealthChecks(readTimeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h := &c.health
	h.startTime, h.readTimeout = traffic.ReadClock(), readTimeout
	h.busyPingDelay, h.idlePingDelay = minBusyPingDelay, initialIdlePingDelay
	h.checkTime, h.timer = h.startTime+h.idlePingDelay, time.AfterFunc(h.idlePingDelay, c.checkHealth)
}

func (h *health) scheduleCheck(now, checkTime time.Duration) {
	h.checkTime = checkTime
	h.timer.Reset(checkTime - now)
}

// expectResponse is called, with the mutex held, for each request.
func (c *connection) expectResponse() {
	h, now := &c.health, traffic.ReadClock()
	if h.requestTime <= h.getLastReadTime() {
		h.requestTime, h.busyPingDelay = now, max(minBusyPingDelay, h.getExpectedDelay(now))
	}
	if h.checkTime > now+minBusyPingDelay {
		h.scheduleCheck(now, now+minBusyPingDelay)
	}
}

// setIdlePingDelay is called with the connection's mutex held.
func (h *health) setIdlePingDelay(delay time.Duration) {
	h.idlePingDelay = min(max(delay, minBusyPingDelay), maxIdlePingDelay)
	if checkTime := h.getLastReadTime() + h.idlePingDelay; checkTime < h.checkTime {
		h.scheduleCheck(traffic.ReadClock(), checkTime)
	}
}

// setBackground tells the node of a change. A client that returns to the foreground expects the node's answer at once.
func (c *connection) setBackground(isBackground bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBackground == isBackground {
		return
	}
	c.isBackground, c.isBackgroundSent = isBackground, false
	if !isBackground {
		c.health.setIdlePingDelay(minBusyPingDelay)
	}
	c.startWriter()
}

func (c *connection) checkHealth() {
	// isUrgent takes the client's mutex, which precedes the connection's.
	mayWait := c.health.congestion.isCongested(traffic.ReadClock()) && !c.isUrgent()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h, now := &c.health, traffic.ReadClock()
	switch {
	case c.ctx.Err() != nil:
	case h.pingTime > h.getLastReadTime():
		// The time by which this check is late does not count: this process may have been suspended.
		h.pingTime = min(h.pingTime+max(0, now-h.checkTime), now)
		c.checkUnansweredPing(now, mayWait)
	default:
		c.pingIfSilent(now)
	}
}

func (c *connection) pingIfSilent(now time.Duration) {
	h := &c.health
	silenceStart, delay, maxDelay := h.getLastReadTime(), &h.idlePingDelay, maxIdlePingDelay
	if len(c.queue.pending) > 0 {
		silenceStart, delay, maxDelay = max(silenceStart, h.requestTime), &h.busyPingDelay, maxBusyPingDelay
	}
	if now < silenceStart+*delay {
		h.scheduleCheck(now, silenceStart+*delay)
		return
	}
	h.pingTime, *delay = now, min(2**delay, maxDelay)
	h.wasCongested, h.isPingLate = h.congestion.isCongested(now), false
	c.enqueueLocked(queuedRequest{buildPing(), callOptions{hasPriority: true}, c.ctx, 0})
	h.scheduleCheck(now, now+latePingDelay)
}

func (c *connection) checkUnansweredPing(now time.Duration, mayWait bool) {
	h := &c.health
	timeout := max(h.readTimeout, suspectDivisor*h.getExpectedDelay(h.pingTime)/2)
	if mayWait && h.wasCongested {
		timeout = maxReadTimeout
	}
	if !h.isPingLate && now-h.pingTime >= latePingDelay {
		h.isPingLate = true
		h.congestion.recordLatePing(now)
	}
	switch unansweredFor := now - h.pingTime; {
	case unansweredFor >= timeout:
		c.cancel(errReadTimeout)
	case unansweredFor >= timeout/suspectDivisor:
		if !h.isSuspect.Swap(true) {
			sendSignal(c.suspected)
		}
		h.scheduleCheck(now, h.pingTime+timeout)
	default:
		h.scheduleCheck(now, h.pingTime+timeout/suspectDivisor)
	}
}

// getUptime returns 0 for a connection that was never open.
func (c *connection) getUptime() time.Duration {
	if c.health.startTime == 0 {
		return 0
	}
	return traffic.ReadClock() - c.health.startTime
}
