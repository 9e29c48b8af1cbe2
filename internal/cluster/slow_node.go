package cluster

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
	"korvel.example/korvel/internal/traffic"
)

const (
	loadCheckInterval = 250 * time.Millisecond
	// A node is an outlier if its queue delay exceeds minOutlierDelay and outlierFactor times its peers'.
	minOutlierDelay = 50 * time.Millisecond
	outlierFactor   = 4
	// pushWaitDivisor discounts the wait of pushes, which any large fan-out causes.
	pushWaitDivisor = 8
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

// loadSample is one check's view of this node and its peers.
type loadSample struct {
	own        peer.Load
	isLinkFull bool
	peers      []peer.Load
}

func (s loadSample) compareWithPeers() (hasSpareCapacity, isOutlier bool) {
	var delays []time.Duration
	var byteCounts []int64
	for _, load := range s.peers {
		// An idle gateway-only node cannot take a leadership.
		if load.HasReplicas || !s.own.HasReplicas {
			delays, byteCounts = append(delays, load.QueueDelay), append(byteCounts, load.SentBytes)
		}
	}
	if len(delays) < 2 {
		return false, false // a delay cannot be attributed to either side
	}
	slices.Sort(delays)
	slices.Sort(byteCounts)
	peerDelay, peerBytes := delays[len(delays)/2], byteCounts[len(byteCounts)/2]
	// A node that sends much more than the others, or about as much on a full link, is busy and not slow.
	isBusy := 2*s.own.SentBytes > 3*peerBytes || s.isLinkFull && 2*s.own.SentBytes >= peerBytes
	hasSpareCapacity = peerDelay < minOutlierDelay
	return hasSpareCapacity, hasSpareCapacity && !isBusy && s.own.QueueDelay > max(minOutlierDelay, outlierFactor*peerDelay)
}

func (d *outlierDetector) checkLoad(sample loadSample) traffic.LoadState {
	hasSpareCapacity, isOutlier := sample.compareWithPeers()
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
	var meter loadMeter
	for shard.SleepContext(n.ctx, loadCheckInterval) {
		sample := meter.measureLoad(n)
		state := detector.checkLoad(sample)
		wasNormal := traffic.LoadState(n.loadState.Swap(int32(state))) == traffic.LoadNormal
		if wasNormal && state == traffic.LoadShedding {
			n.config.Logger.Warn("the node is slower than its peers and moves work to them", "queue_delay", sample.own.QueueDelay.String())
		}
		if n.host != nil {
			n.host.SetSlow(state != traffic.LoadNormal)
		}
	}
}

// loadMeter holds a node's counters at the previous check.
type loadMeter struct {
	host         rafthost.Statistics
	grantedBytes int64
	reported     peer.Load
}

func (m *loadMeter) measureLoad(n *Node) (sample loadSample) {
	const smoothingDivisor = 8
	sample.own.HasReplicas, m.reported.HasReplicas = n.host != nil, n.host != nil
	link := n.GetLink().GetStatistics()
	sample.peers, sample.own.QueueDelay = n.transport.ExchangeLoad(m.reported)
	linkDelay := max(link.WaitDurations[traffic.QueuePeer], link.WaitDurations[traffic.QueuePush]/pushWaitDivisor)
	sample.own.QueueDelay = max(sample.own.QueueDelay, linkDelay)
	if n.host != nil {
		host := n.host.GetStatistics()
		sample.own.QueueDelay, m.host = max(sample.own.QueueDelay, computeDiskDelay(m.host, host)), host
	}
	sample.own.SentBytes, m.grantedBytes = link.GrantedBytes-m.grantedBytes, link.GrantedBytes
	sample.isLinkFull = slices.Max(link.WaitDurations[:]) > 0
	// A full link has no spare capacity, however short its queues are.
	reportedDelay := min(sample.own.QueueDelay, 2*minOutlierDelay)
	if link.WaitDurations[traffic.QueuePush] > 0 {
		reportedDelay = 2 * minOutlierDelay
	}
	m.reported.QueueDelay += (reportedDelay - m.reported.QueueDelay) / smoothingDivisor
	m.reported.SentBytes += (sample.own.SentBytes - m.reported.SentBytes) / smoothingDivisor
	return sample
}

func computeDiskDelay(previous, current rafthost.Statistics) time.Duration {
	syncCount := max(1, current.LogSyncCount-previous.LogSyncCount)
	meanSyncDuration := (current.LogSyncDuration - previous.LogSyncDuration) / time.Duration(syncCount)
	return max(meanSyncDuration, current.CongestedDuration-previous.CongestedDuration)
}
