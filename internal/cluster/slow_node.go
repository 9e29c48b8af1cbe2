package cluster

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
	"korvel.example/korvel/internal/traffic"
)

const (
	loadCheckInterval = 250 * time.Millisecond
	// A node is an outlier if its queue delay exceeds minOutlierDelay and outlierFactor times its peers'.
	minOutlierDelay = 50 * time.Millisecond
	outlierFactor   = 4
	// Work leaves once the checks that found an outlier outnumber the others by minOutlierScore.
	minOutlierScore = 6
	// recoveryCheckCount is how long a node then takes no new work, because an idle node looks healthy.
	recoveryCheckCount = int(time.Minute / loadCheckInterval)
)

// outlierDetector decides whether this node is slow. A node whose peers are overloaded too keeps its
// work, because moving it would only add to theirs. See journal/slow-nodes.md.
type outlierDetector struct {
	score, remainingCheckCount int
}

func (d *outlierDetector) checkLoad(delay time.Duration, peerDelays []time.Duration) traffic.LoadState {
	// With a single peer, a delay cannot be attributed to either side.
	hasSpareCapacity, isOutlier := false, false
	if len(peerDelays) >= 2 {
		median := slices.Sorted(slices.Values(peerDelays))[len(peerDelays)/2]
		hasSpareCapacity = median < minOutlierDelay
		isOutlier = delay > max(minOutlierDelay, outlierFactor*median) && (hasSpareCapacity || delay > outlierFactor*outlierFactor*median)
	}
	switch {
	case isOutlier:
		d.score = min(d.score+1, minOutlierScore)
	case hasSpareCapacity:
		d.score, d.remainingCheckCount = max(d.score-1, 0), max(d.remainingCheckCount-1, 0)
	default:
		d.score, d.remainingCheckCount = max(d.score-1, 0), d.remainingCheckCount*15/16
	}
	switch {
	case d.score == minOutlierScore:
		d.remainingCheckCount = recoveryCheckCount
		return traffic.LoadShedding
	case d.remainingCheckCount > 0:
		return traffic.LoadRecovering
	}
	return traffic.LoadNormal
}

// GetLoadState returns whether the node's work should move to other nodes.
func (n *Node) GetLoadState() traffic.LoadState { return traffic.LoadState(n.loadState.Load()) }

// ExchangePushLag is peer.Transport.ExchangePushLag.
func (n *Node) ExchangePushLag(lag time.Duration) time.Duration {
	return n.transport.ExchangePushLag(lag)
}

func (n *Node) monitorLoad() {
	var detector outlierDetector
	var previous rafthost.Statistics
	for shard.SleepContext(n.ctx, loadCheckInterval) {
		var diskDelay time.Duration
		if n.host != nil {
			current := n.host.GetStatistics()
			diskDelay, previous = computeDiskDelay(previous, current), current
		}
		delay, peerDelays := n.transport.ExchangeQueueDelays(diskDelay)
		state := detector.checkLoad(delay, peerDelays)
		wasNormal := traffic.LoadState(n.loadState.Swap(int32(state))) == traffic.LoadNormal
		if wasNormal && state == traffic.LoadShedding {
			n.config.Logger.Warn("the node is slower than its peers and moves work to them", "queue_delay", delay.String())
		}
		if n.host != nil {
			n.host.SetSlow(state != traffic.LoadNormal)
		}
	}
}

func computeDiskDelay(previous, current rafthost.Statistics) time.Duration {
	syncCount := max(1, current.LogSyncCount-previous.LogSyncCount)
	meanSyncDuration := (current.LogSyncDuration - previous.LogSyncDuration) / time.Duration(syncCount)
	return max(meanSyncDuration, current.CongestedDuration-previous.CongestedDuration)
}
