package transport

import (
	"sync"
	"time"
)

const (
	// latePingDelay is the wait after which a client with the shortest read timeout dials another node.
	latePingDelay = minReadTimeout / suspectDivisor
	// A link counts as congested for congestionDuration after two late pings within latePingPeriod. One is what
	// the failure of a node causes.
	latePingPeriod, congestionDuration = 30 * time.Second, time.Minute
)

// congestionDetector holds the evidence of all connections of a client. On a full link that drops packets, healthy
// connections are silent for seconds, and replacing them keeps the link full with handshakes and repeated data. See
// journal/shared-links.md. Its times are those of traffic.ReadClock. It is safe for concurrent use.
type congestionDetector struct {
	mutex                            sync.Mutex
	periodEndTime, congestionEndTime time.Duration
}

func (d *congestionDetector) recordLatePing(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now < d.periodEndTime {
		d.congestionEndTime = now + congestionDuration
	}
	d.periodEndTime = now + latePingPeriod
}

func (d *congestionDetector) isCongested(now time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now < d.congestionEndTime
}
