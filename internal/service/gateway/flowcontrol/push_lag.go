package flowcontrol

import (
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// maxIdleIntervalCount is the time without a push after which a node's lag no longer counts for the cluster's.
const maxIdleIntervalCount = int(10 * time.Second / controlInterval)

// pushLagMeter estimates how long the node's link needs for the pushes that are queued. Accepting a
// message takes a fraction of the bytes of delivering it. Without a limit on this lag, an overloaded
// cluster would therefore use its links to accept messages instead of delivering them.
type pushLagMeter struct {
	*Config
	queuedCount, writtenCount, backlogCount int64
	// writeRate is a moving average, in pushes per controlInterval.
	writeRate           float64
	activeIntervalCount int
}

// measureClusterLag is called once in each controlInterval.
func (m *pushLagMeter) measureClusterLag() time.Duration {
	if m.Link == nil {
		return 0
	}
	return m.ExchangePushLag(m.measureNodeLag())
}

// measureNodeLag is negative on a node that pushes nothing.
func (m *pushLagMeter) measureNodeLag() time.Duration {
	const smoothingFactor = 0.2
	queuedCount, writtenCount := m.CountPushes()
	addedCount, removedCount := queuedCount-m.queuedCount, writtenCount-m.writtenCount
	m.queuedCount, m.writtenCount = queuedCount, writtenCount
	m.writeRate += (float64(removedCount) - m.writeRate) * smoothingFactor
	m.backlogCount = max(0, m.backlogCount+addedCount-removedCount)
	if waits := m.Link.GetStatistics().WaitDurations; waits[traffic.QueuePush]+waits[traffic.QueueCatchUp] == 0 {
		m.backlogCount = 0 // any remaining pushes wait for their own devices
	}
	m.activeIntervalCount--
	if addedCount+removedCount > 0 {
		m.activeIntervalCount = maxIdleIntervalCount
	}
	if m.activeIntervalCount <= 0 {
		return -1
	}
	return time.Duration(float64(m.backlogCount) / max(m.writeRate, 1) * float64(controlInterval))
}
