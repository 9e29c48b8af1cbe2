package gateway

import (
	"math/bits"
	"sync"
	"time"
)

const (
	// A shard is congested when most requests exceed its base latency by more than their target.
	shortLatencyTarget = 150 * time.Millisecond
	otherLatencyTarget = 400 * time.Millisecond
	// The base latency is the lowest observed. It rises by baseLatencyDrift in each controlInterval,
	// to follow a route that became slower. maxBaseLatency bounds what a standing queue adds to it.
	baseLatencyDrift = 200 * time.Microsecond
	maxBaseLatency   = 300 * time.Millisecond
	// Commits also wait for others of their own group, which is no congestion of the shard.
	minSlowGroupCount = 3
	minWindowSize     = 16
	// minSendsPerCore is the sum of the minimum sizes of a node's send windows, for each core. That is
	// about 30 ms of work, so fewer cannot shorten a queue of 150 ms. They would only cut the throughput
	// of a shard that is slow for another reason (journal/reconnects.md).
	minSendsPerCore = 512
	// A window exceeds initialWindowSize only as far as its completion rate shows a need.
	initialWindowSize = 64
	// fairSharePenalty is how much longer a request above its fair share waits than others.
	fairSharePenalty = 500 * time.Millisecond
	// queueTimeout is how long a request waits for a window before it is shed.
	queueTimeout = 3 * time.Second
)

// window limits how many ordinary requests of one class are at one shard. It shrinks while they are
// slow, so the queues that a revocation shares with them (peer connection, log, apply loop) stay
// short whatever the hardware's capacity. Further requests wait in the window, so a burst or a
// failover is no reason to shed. See journal/overload.md.
type window struct {
	latencyTarget    time.Duration
	minSize, maxSize int
	// waitsWhileServed counts queueTimeout from servedTime. Reads use it: a refused one is only sent
	// again, and their connections limit their number.
	waitsWhileServed bool
	// usage includes the requests that wait.
	usage usage

	mutex             sync.Mutex
	size, activeCount int
	// queues[1] holds the requests of sessions and groups above their fair share.
	queues        [2][]*forwardedCall
	isDispatching bool
	baseLatency   time.Duration
	// The completions of this interval: within a quarter of the target, within it, and after it.
	fastCount, mediumCount, slowCount int
	// completionRate is a decaying maximum of completionCount, which restarts in each interval.
	completionRate  float64
	completionCount int
	// slowGroups is the union of the groupMask of slow calls since the window last doubled.
	slowGroups uint64
	// decreaseTime excludes the requests that were dispatched under a larger size.
	decreaseTime time.Duration
	// servedTime is when the shard last served a call.
	servedTime time.Duration
}

// shardWindows separates messages, reads, and the requests that may need public-key work.
type shardWindows struct{ send, read, other *window }

func newShardWindows(minSendSize, maxSize int) shardWindows {
	w := shardWindows{
		send:  newWindow(shortLatencyTarget, max(minSendSize, minWindowSize), maxSize),
		read:  newWindow(shortLatencyTarget, minWindowSize, maxSize),
		other: newWindow(otherLatencyTarget, minWindowSize, maxSize),
	}
	w.read.waitsWhileServed = true
	return w
}

func (w shardWindows) selectWindow(kind *requestKind) *window {
	switch {
	case kind.name == "send":
		return w.send
	case kind.isRead:
		return w.read
	}
	return w.other
}

func newWindow(latencyTarget time.Duration, minSize, maxSize int) *window {
	return &window{
		latencyTarget: latencyTarget, minSize: minSize, maxSize: maxSize,
		size: min(max(initialWindowSize, minSize), maxSize), baseLatency: maxBaseLatency,
	}
}

// submitCall dispatches call as soon as it has a slot.
func (w *window) submitCall(call *forwardedCall) {
	w.mutex.Lock()
	hasSlot := w.activeCount < w.size && !w.isDispatching
	switch {
	case hasSlot:
		w.activeCount++
	case call.permit.exceedsFairShare():
		w.queues[1] = append(w.queues[1], call)
	default:
		w.queues[0] = append(w.queues[0], call)
	}
	w.mutex.Unlock()
	if hasSlot {
		call.dispatch(w, call.arrivalTime)
	}
}

// releaseSlot records the latency of a dispatched call. groupMask has one bit, chosen by the group, if
// the call may have waited for its own group, and otherwise all bits.
func (w *window) releaseSlot(dispatchTime, now time.Duration, isServed bool, groupMask uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isServed {
		w.baseLatency, w.servedTime = min(w.baseLatency, now-dispatchTime), now
	}
	// A commit that adds a member takes twice the round trips of the fastest request.
	switch delay := now - dispatchTime - 2*w.baseLatency; {
	case dispatchTime < w.decreaseTime:
	case delay > w.latencyTarget:
		w.slowCount++
		w.slowGroups |= groupMask
	case delay > w.latencyTarget/4:
		w.mediumCount++
	default:
		w.fastCount++
	}
	w.activeCount--
	w.completionCount++
	w.startDispatcher()
}

// startDispatcher uses a goroutine because the caller may be a shard's apply loop.
func (w *window) startDispatcher() {
	if !w.isDispatching && w.activeCount < w.size && len(w.queues[0])+len(w.queues[1]) > 0 {
		w.isDispatching = true
		go func() {
			for call := w.takeCall(); call != nil; call = w.takeCall() {
				call.dispatch(w, readClock())
			}
		}()
	}
}

// takeCall gives the next waiting call a slot. After it returns nil, the dispatcher must exit.
func (w *window) takeCall() (call *forwardedCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	queue := &w.queues[0]
	if heavy := &w.queues[1]; len(*queue) == 0 || len(*heavy) > 0 && (*heavy)[0].arrivalTime+fairSharePenalty < (*queue)[0].arrivalTime {
		queue = heavy
	}
	if w.isDispatching = len(*queue) > 0 && w.activeCount < w.size; !w.isDispatching {
		return nil
	}
	call, (*queue)[0], *queue = (*queue)[0], nil, (*queue)[1:]
	w.activeCount++
	return call
}

// takeExpiredCalls removes the calls that have waited for queueTimeout.
func (w *window) takeExpiredCalls(now time.Duration) (expired []*forwardedCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waitsWhileServed && now-w.servedTime < queueTimeout {
		return nil
	}
	for index, queue := range w.queues {
		for len(queue) > 0 && now-queue[0].arrivalTime >= queueTimeout {
			expired = append(expired, queue[0])
			queue[0], queue = nil, queue[1:]
		}
		w.queues[index] = queue
	}
	return expired
}

// adjustSize is called once in each controlInterval.
func (w *window) adjustSize(now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.activeCount <= minWindowSize/2 && !w.isDispatching:
		w.size, w.slowGroups = 2*w.size, 0 // whatever is slow, this window has no queue
	case w.slowCount > w.fastCount+w.mediumCount && bits.OnesCount64(w.slowGroups) >= minSlowGroupCount:
		w.size, w.decreaseTime = min(w.size, w.activeCount)/2, now
	case w.fastCount > w.mediumCount+w.slowCount:
		w.size, w.slowGroups = 2*w.size, 0
	case w.fastCount+w.mediumCount+w.slowCount > 0:
		w.size += w.size / 16
	}
	w.completionRate = max(float64(w.completionCount), w.completionRate*(1-smoothingFactor))
	neededSize := int(2 * w.completionRate * float64(w.latencyTarget+2*w.baseLatency) / float64(controlInterval))
	w.size = min(max(min(w.size, max(neededSize, initialWindowSize)), w.minSize), w.maxSize)
	w.fastCount, w.mediumCount, w.slowCount, w.completionCount = 0, 0, 0, 0
	w.baseLatency = min(w.baseLatency+baseLatencyDrift, maxBaseLatency)
	w.startDispatcher()
}
