package traffic

import (
	"sync"
	"time"
)

const (
	// probesPerWindow is the number of probes in flight on a full link.
	probesPerWindow      = 8
	writesPerWindow      = 4
	minWriteBytes        = 16 << 10
	minProbeSpacingBytes = 6 << 10
	// maxProbeInterval applies while the window is far larger than the traffic, which would hide a loss of capacity.
	maxProbeInterval = 25 * time.Millisecond
	// While writes wait and nothing is acknowledged, a probe is repeated after a delay that doubles
	// between these bounds.
	minProbeRetryDelay, maxProbeRetryDelay = 5 * time.Millisecond, 200 * time.Millisecond
)

// Queue is a kind of write that waits for a Link. Control, Revocation and the Raft entries that a
// quorum needs never wait.
type Queue uint8

// The queues.
const (
	// QueuePeer holds Interactive traffic between nodes.
	QueuePeer Queue = iota
	// QueueResponse holds responses to devices, except for those of QueueDownload.
	QueueResponse
	// QueueDownload holds the large responses to reads, such as trees, for devices that are sending.
	QueueDownload
	// QueuePush holds new records for devices.
	QueuePush
	// QueueCatchUp holds older records, lazy commits and the other large responses.
	QueueCatchUp
	// QueueBulk holds Bulk traffic between nodes.
	QueueBulk
	// QueueCount is the number of queues.
	QueueCount
)

// String returns the label of q in metrics.
func (q Queue) String() string {
	return [QueueCount]string{"peer", "response", "download", "push", "catch_up", "bulk"}[q]
}

// Probe marks a position in the bytes that a Link has granted.
type Probe struct {
	SendTime         time.Duration
	offset, inFlight int64
}

// Link bounds the bytes in one first-in, first-out bottleneck outside the process, whichever sockets
// they are written to. The backlog therefore stays in the process, where urgent traffic can pass it.
//
// A probe travels through the same bottleneck, so its reply acknowledges every byte granted before it.
// A Link is safe for concurrent use. A nil Link grants every write.
type Link struct {
	sendProbe func(Probe)

	mutex  sync.Mutex
	window Window
	// These are offsets in the sequence of granted bytes.
	grantedOffset, probedOffset, acknowledgedOffset int64
	probeTime                                       time.Duration
	queues                                          [QueueCount]writeQueue
	waitingCount                                    int
	// waitStopwatch runs while waitingCount is positive.
	waitStopwatch Stopwatch
	// virtualTime is that of the queue that was served last.
	virtualTime float64
	retryTimer  *time.Timer
	retryDelay  time.Duration
}

// NewLink returns a Link that calls sendProbe, which must not block, for each probe. The owner passes
// the probe to AcknowledgeProbe or to DiscardProbe.
func NewLink(kind Kind, sendProbe func(Probe)) *Link {
	return &Link{window: NewWindow(kind), sendProbe: sendProbe}
}

// RequestWrite reports whether byteCount bytes may be written now. Otherwise the Link calls grant, which
// must not block, once they may. grant never runs on the caller's goroutine during the call.
func (l *Link) RequestWrite(queue Queue, byteCount int, grant func()) bool {
	return l.RequestFlowWrite(queue, nil, &Flow{}, byteCount, grant)
}

// RequestFlowWrite is RequestWrite for a write of flow, which belongs to the organization of share. Within queue, it
// waits only for the organizations, and for the flows of its own, that have sent less.
func (l *Link) RequestFlowWrite(queue Queue, share *Share, flow *Flow, byteCount int, grant func()) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.unlockAndProbe(false)
	q := &l.queues[queue]
	if l.waitingCount == 0 && l.hasSpace() {
		l.grantedOffset += int64(byteCount)
		return true
	}
	q.virtualTime = max(q.virtualTime, l.virtualTime) // an idle queue saves no credit
	q.addWrite(share, flow, byteCount, grant)
	l.waitingCount++
	if l.waitingCount == 1 {
		l.waitStopwatch.SetRunning(true)
		l.scheduleRetry(minProbeRetryDelay)
	}
	return false
}

// CorrectWrite records that a granted write of flow had extraBytes more than was requested, or fewer if negative.
func (l *Link) CorrectWrite(queue Queue, flow *Flow, extraBytes int) {
	if l == nil || extraBytes == 0 {
		return
	}
	l.mutex.Lock()
	defer l.unlockAndProbe(false)
	l.grantedOffset += int64(extraBytes)
	flow.finishTag += float64(extraBytes)
	if l.waitingCount > 0 {
		l.queues[queue].virtualTime += float64(extraBytes) / queueWeights[queue]
	}
}

// GetWriteSize returns the size to which a caller that can split its data should limit a write.
func (l *Link) GetWriteSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(int(l.window.GetSize()/writesPerWindow), minWriteBytes)
}

// AcknowledgeProbe records that probe has passed the bottleneck, after waiting there for delay.
func (l *Link) AcknowledgeProbe(probe Probe, delay time.Duration) {
	l.mutex.Lock()
	l.window.AddSample(Sample{SendTime: probe.SendTime, ReplyTime: ReadClock(), Delay: delay, InFlight: probe.inFlight})
	l.mutex.Unlock()
	l.DiscardProbe(probe)
}

// DiscardProbe releases the bytes before a probe that yields no measurement.
func (l *Link) DiscardProbe(probe Probe) {
	var grants []func()
	l.mutex.Lock()
	l.acknowledgedOffset = max(l.acknowledgedOffset, probe.offset)
	for l.waitingCount > 0 && l.hasSpace() {
		grants = append(grants, l.takeNextWrite())
		if l.isProbeDue() {
			next := l.takeProbe()
			grants = append(grants, func() { l.sendProbe(next) })
		}
	}
	if l.waitingCount > 0 && len(grants) > 0 {
		l.scheduleRetry(max(minProbeRetryDelay, ReadClock()-probe.SendTime))
	}
	l.mutex.Unlock()
	for _, grant := range grants {
		grant()
	}
}

func (l *Link) hasSpace() bool { return l.grantedOffset-l.acknowledgedOffset < l.window.GetSize() }

func (l *Link) isProbeDue() bool {
	limit, unprobedBytes := l.window.GetSize(), l.grantedOffset-l.probedOffset
	return unprobedBytes >= min(max(limit/probesPerWindow, minProbeSpacingBytes), limit) ||
		unprobedBytes >= minProbeSpacingBytes && ReadClock()-l.probeTime >= maxProbeInterval
}

func (l *Link) takeNextWrite() (grant func()) {
	var next *writeQueue
	var weight float64
	for index := range l.queues {
		if q := &l.queues[index]; q.writeCount > 0 && (next == nil || q.virtualTime < next.virtualTime) {
			next, weight = q, queueWeights[index]
		}
	}
	write := next.takeWrite()
	l.virtualTime = next.virtualTime
	next.virtualTime += float64(write.byteCount) / weight
	l.waitingCount--
	if l.waitingCount == 0 {
		l.waitStopwatch.SetRunning(false)
	}
	l.grantedOffset += int64(write.byteCount)
	return write.grant
}

func (l *Link) takeProbe() Probe {
	l.probedOffset, l.probeTime = l.grantedOffset, ReadClock()
	return Probe{l.probeTime, l.grantedOffset, l.grantedOffset - l.acknowledgedOffset}
}

func (l *Link) unlockAndProbe(isRetry bool) {
	if !isRetry && !l.isProbeDue() {
		l.mutex.Unlock()
		return
	}
	probe := l.takeProbe()
	l.mutex.Unlock()
	l.sendProbe(probe)
}

func (l *Link) scheduleRetry(delay time.Duration) {
	l.retryDelay = min(delay, maxProbeRetryDelay)
	if l.retryTimer == nil {
		l.retryTimer = time.AfterFunc(l.retryDelay, l.retryProbe)
	} else {
		l.retryTimer.Reset(l.retryDelay)
	}
}

func (l *Link) retryProbe() {
	l.mutex.Lock()
	isStalled := l.waitingCount > 0
	if isStalled {
		l.scheduleRetry(2 * l.retryDelay)
	}
	l.unlockAndProbe(isStalled)
}

// LinkStatistics is the state of a Link.
type LinkStatistics struct {
	WindowBytes, GrantedBytes int64
	// TotalWaitDuration is the time for which any write has waited.
	TotalWaitDuration time.Duration
	// ExcessDelay is the time by which a recent probe exceeded its target. It rises before the window makes writes wait.
	ExcessDelay time.Duration
	// WaitDurations holds, for each Queue, how long its oldest write has waited.
	WaitDurations [QueueCount]time.Duration
}

// GetStatistics returns the current state.
func (l *Link) GetStatistics() LinkStatistics {
	if l == nil {
		return LinkStatistics{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := LinkStatistics{
		WindowBytes: l.window.GetSize(), GrantedBytes: l.grantedOffset, TotalWaitDuration: l.waitStopwatch.GetTotal(),
	}
	now := ReadClock()
	if now-l.window.excessTime < maxProbeRetryDelay {
		statistics.ExcessDelay = l.window.excessDelay
	}
	for index := range l.queues {
		statistics.WaitDurations[index] = l.queues[index].measureWait(now)
	}
	return statistics
}
