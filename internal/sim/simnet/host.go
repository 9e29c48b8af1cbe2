package simnet

import "time"

// Costs are the times for which one core works on a host's traffic.
type Costs struct {
	// Handshake is charged when a server first answers a connection with more than a TLS alert.
	Handshake                    time.Duration
	SentSegment, SentKiB         time.Duration
	ReceivedSegment, ReceivedKiB time.Duration
}

// HostConfig describes a machine and its link. The zero value has no delay and no limit.
type HostConfig struct {
	// Latency, and a uniform random time below Jitter, delay each segment in either direction.
	Latency, Jitter time.Duration
	// BytesPerSecond limits each direction.
	BytesPerSecond float64
	// CoreCount may be a fraction, which scales the machine down to a smaller workload.
	CoreCount float64
	Costs     Costs
	// Backlog bounds the connections that a listener has not accepted. Further attempts get no answer.
	Backlog int
	// Side, if set, stands for this host in Network.SetBlocked.
	Side *Host
}

// Statistics holds the counters of a host.
type Statistics struct {
	SentBytes int64
	// BusyDuration is the time for which the processors had work.
	BusyDuration                         time.Duration
	HandshakeCount, BacklogOverflowCount int
}

// Host is a machine.
type Host struct {
	network                    *Network
	config                     HostConfig
	egress, ingress, processor queue
	statistics                 Statistics
	isOff                      bool
}

// queue is a FIFO resource.
type queue struct {
	idleTime time.Time
	// totalDuration includes the work that is still queued.
	totalDuration time.Duration
}

// reserve returns the time from now until work of the given duration is done.
func (q *queue) reserve(now time.Time, duration time.Duration) time.Duration {
	delay := q.getDelay(now) + duration
	q.idleTime, q.totalDuration = now.Add(delay), q.totalDuration+duration
	return delay
}

func (q *queue) getDelay(now time.Time) time.Duration { return max(q.idleTime.Sub(now), 0) }

// AddHost returns a new machine.
func (n *Network) AddHost(config HostConfig) *Host { return &Host{network: n, config: config} }

// Configure applies edit to the segments that are not queued yet.
func (h *Host) Configure(edit func(*HostConfig)) { h.network.changeFaults(func() { edit(&h.config) }) }

// GetStatistics returns the current counters.
func (h *Host) GetStatistics() Statistics {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.statistics.BusyDuration = h.processor.totalDuration - h.processor.getDelay(time.Now())
	return h.statistics
}

// divideDuration returns zero for a rate of zero, which means no limit.
func divideDuration(duration time.Duration, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(duration) / rate)
}

// reserveSegment returns when a segment has passed link and the processors, where it takes work on one core.
func (h *Host) reserveSegment(now time.Time, link *queue, byteCount int, work time.Duration) time.Duration {
	return max(
		link.reserve(now, divideDuration(time.Duration(byteCount)*time.Second, h.config.BytesPerSecond)),
		h.processor.reserve(now, divideDuration(work, h.config.CoreCount)),
	)
}

func (h *Host) drawDelay() time.Duration {
	return h.config.Latency + time.Duration(h.network.random.Float64()*float64(h.config.Jitter))
}
