package gateway

import (
	"sync"
	"time"
)

// inputStallTimeout is the time within which a holder of the input budget must receive another freeInputBytes.
const inputStallTimeout = 30 * time.Second

// inputHolder is a socket with a partly received frame, or a connection with some fragments of a request.
type inputHolder interface {
	hasActiveDevice() bool
	// evictInput ends the connection.
	evictInput()
}

// inputCharges lists the holders of Limits.MaxInputBytes. Its mutex follows that of a socket.
type inputCharges struct {
	mutex   sync.Mutex
	holders map[inputHolder]*inputCharge
}

type inputCharge struct {
	byteCount int
	// byteCount was progressBytes at progressTime.
	progressBytes int
	progressTime  time.Duration
}

// admitInput reports whether holder may keep a frame or request of which partialBytes have arrived. Large
// ones are refused first, so that they cannot exclude the commits of a refresh.
func (g *Gateway) admitInput(holder inputHolder, partialBytes int) bool {
	limit := g.limits.MaxInputBytes
	if partialBytes > mediumRequestBytes {
		limit /= 2
	}
	for partialBytes > freeInputBytes && g.inputBytes.Load() > limit {
		g.metrics.shedRequests.WithLabelValues("input").Inc()
		evicted := g.findEvictableHolder(holder)
		if evicted == nil {
			return false
		}
		evicted.evictInput()
		g.setInputCharge(evicted, 0)
	}
	return true
}

// findEvictableHolder returns the holder with the oldest progress among those that are stalled or have no
// active device, or nil.
func (g *Gateway) findEvictableHolder(excluded inputHolder) (oldest inputHolder) {
	g.inputCharges.mutex.Lock()
	defer g.inputCharges.mutex.Unlock()
	holders, now := g.inputCharges.holders, readClock()
	for holder, charge := range holders {
		isEvictable := holder != excluded && (now-charge.progressTime > inputStallTimeout || !holder.hasActiveDevice())
		if isEvictable && (oldest == nil || charge.progressTime < holders[oldest].progressTime) {
			oldest = holder
		}
	}
	return oldest
}

func (g *Gateway) chargeInput(holder inputHolder, previousBytes, partialBytes int) {
	if max(previousBytes, partialBytes) > freeInputBytes {
		g.setInputCharge(holder, max(0, partialBytes-freeInputBytes))
	}
}

func (g *Gateway) setInputCharge(holder inputHolder, byteCount int) {
	charges := &g.inputCharges
	charges.mutex.Lock()
	defer charges.mutex.Unlock()
	if charges.holders == nil {
		charges.holders = map[inputHolder]*inputCharge{}
	}
	charge := charges.holders[holder]
	if charge == nil {
		charge = &inputCharge{progressTime: readClock()}
		charges.holders[holder] = charge
	}
	g.inputBytes.Add(int64(byteCount - charge.byteCount))
	// A lower count means that a frame is complete.
	if byteCount < charge.byteCount || byteCount >= charge.progressBytes+freeInputBytes {
		charge.progressBytes, charge.progressTime = byteCount, readClock()
	}
	if charge.byteCount = byteCount; byteCount == 0 {
		delete(charges.holders, holder)
	}
}

func (c *connection) hasActiveDevice() bool { return c.activeSessionCount.Load() > 0 }

func (c *connection) evictInput() { c.cancel(errInputExhausted) }

func (s *socket) hasActiveDevice() bool {
	o := s.upload.outbox.Load()
	return o != nil && o.connection.hasActiveDevice()
}

func (s *socket) evictInput() { _ = s.Close() }
