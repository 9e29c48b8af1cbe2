package peer

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

const (
	// methodProbe is answered with a probeReply.
	methodProbe Method = math.MaxUint16
	// maxReferencePeers is the number of peers over which the probes of the node's own link are spread,
	// so that one slow or silent peer does not look like a full link.
	maxReferencePeers = 4
	// processorWaitCount is how often a probe waits for the processors of each node.
	processorWaitCount = 2
	// After maxProbeSilence without a reply, the node more probably has no peer than a full incoming link.
	maxProbeSilence = time.Minute
)

type probeReply struct {
	// Time is the peer's traffic.ReadClock.
	Time time.Duration
	// PushLag is the latest argument of its ExchangePushLag.
	PushLag time.Duration
	// QueueDelay is the node's own part of its latest MeasureQueueDelay.
	QueueDelay time.Duration
}

// path is the way to one peer.
type path struct {
	transport         *Transport
	node              NodeID
	pendingProbeCount atomic.Int32
	// processorDelay is the traffic.ProcessorMeter.GetDelay in the peer's latest reply.
	processorDelay atomic.Uint64
	route          routeState

	mutex     sync.Mutex
	estimator traffic.DelayEstimator
	lastReply probeReply
	// inputDelay is the time for which lastReply was queued on its way back.
	inputDelay time.Duration
	// inputProbeTime is when measureInputDelay sent its latest probe, or 0 after any reply.
	inputProbeTime time.Duration
}

// sendProbe returns probe to link. Without a link it only measures the path.
func (p *path) sendProbe(link *traffic.Link, probe traffic.Probe) {
	p.pendingProbeCount.Add(1)
	p.transport.Call(p.node, LaneControl, Message{Method: methodProbe}, func(payload []byte, err error) {
		var reply probeReply
		if err == nil {
			_, err = binary.Decode(payload, binary.LittleEndian, &reply)
		}
		if err != nil {
			// A killed peer refuses at once. Until selectReferences has dropped it, it would otherwise get every probe
			// and acknowledge any number of bytes.
			time.AfterFunc(monitorInterval, func() {
				p.pendingProbeCount.Add(-1)
				if link != nil {
					link.DiscardProbe(probe)
				}
			})
			return
		}
		p.pendingProbeCount.Add(-1)
		delay := p.recordReply(probe, reply)
		if link != nil {
			link.AcknowledgeProbe(probe, delay)
		}
	})
}

// recordReply excludes the waits for processors at both ends, which fewer bytes in flight would not shorten.
func (p *path) recordReply(probe traffic.Probe, reply probeReply) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastReply = reply
	now := traffic.ReadClock()
	delay, returnDelay := p.estimator.EstimateDelays(probe.SendTime, reply.Time, now)
	processorDelay := processorWaitCount * (p.transport.processor.GetDelay() + time.Duration(p.processorDelay.Load()))
	p.inputDelay, p.inputProbeTime = max(0, returnDelay-processorDelay), 0
	p.transport.probeReplyTime.Store(int64(now))
	return max(0, delay-processorDelay)
}

// GetProcessorMeter returns the meter of this node.
func (t *Transport) GetProcessorMeter() *traffic.ProcessorMeter { return &t.processor }

func (t *Transport) handleProbe(_ NodeID, _ Message, reply ReplyFunc) {
	state := probeReply{traffic.ReadClock(), time.Duration(t.pushLag.Load()), time.Duration(t.queueDelay.Load())}
	reply(binary.Append(nil, binary.LittleEndian, state))
}

// GetLink returns the Link of everything that this node sends, to peers and to devices.
func (t *Transport) GetLink() *traffic.Link { return t.link }

// probeOwnLink sends probe to the reference peer that has the fewest unanswered probes.
func (t *Transport) probeOwnLink(probe traffic.Probe) {
	references := *t.references.Load()
	if len(references) == 0 {
		go t.link.DiscardProbe(probe)
		return
	}
	best := references[rand.N(len(references))]
	for _, p := range references {
		if p.pendingProbeCount.Load() < best.pendingProbeCount.Load() {
			best = p
		}
	}
	best.sendProbe(t.link, probe)
}

// selectReferences draws the reference peers from those that the control lane hears, and measures their
// paths, so that the delay of an empty queue is known before the link fills. If all are silent, the node's own link
// may be the cause, so they remain references until their connections time out.
func (t *Transport) selectReferences(connections []*connection) {
	candidates := slices.DeleteFunc(connections, func(c *connection) bool {
		return c.lane != LaneControl || !c.isOutbound() || c.relay != 0 // A relay's delay is not that of the own link.
	})
	if slices.ContainsFunc(candidates, (*connection).isHeard) {
		candidates = slices.DeleteFunc(candidates, func(c *connection) bool { return !c.isHeard() })
	}
	var references []*path
	for _, index := range rand.Perm(len(candidates))[:min(len(candidates), maxReferencePeers)] {
		references = append(references, candidates[index].path)
		candidates[index].path.sendProbe(nil, traffic.Probe{SendTime: traffic.ReadClock()})
	}
	t.references.Store(&references)
}

// ExchangePushLag reports to the peers how long the node's link needs for its queued pushes. It returns the
// median of that time over the node and its reference peers.
func (t *Transport) ExchangePushLag(lag time.Duration) time.Duration {
	t.pushLag.Store(int64(lag))
	lags := []time.Duration{lag}
	for _, p := range *t.references.Load() {
		p.mutex.Lock()
		lags = append(lags, p.lastReply.PushLag)
		p.mutex.Unlock()
	}
	// A negative lag is that of a node without devices.
	lags = slices.DeleteFunc(lags, func(lag time.Duration) bool { return lag < 0 })
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

// MeasureQueueDelay returns how long work waits for the processors or the link of the node, or of half of its reference
// peers if that is longer. It reports the node's own delay to the peers, so every node must call it periodically.
// A wait for processors that the node does not use has another cause than its load, and does not count.
func (t *Transport) MeasureQueueDelay(usesProcessors bool) time.Duration {
	link := t.link.GetStatistics()
	waits := link.WaitDurations
	// Catch-up and bulk data use spare capacity.
	ownDelay := max(link.ExcessDelay, waits[traffic.QueuePeer], waits[traffic.QueueResponse], waits[traffic.QueuePush])
	if usesProcessors {
		ownDelay = max(ownDelay, t.processor.GetDelay())
	}
	t.queueDelay.Store(int64(ownDelay))
	var peerDelays []time.Duration
	for _, p := range *t.references.Load() {
		p.mutex.Lock()
		peerDelays = append(peerDelays, p.lastReply.QueueDelay)
		p.mutex.Unlock()
	}
	if len(peerDelays) == 0 {
		return ownDelay
	}
	slices.Sort(peerDelays)
	return max(ownDelay, peerDelays[len(peerDelays)/2])
}

// MeasureInputDelay returns the least time for which the replies of a reference peer are queued, and probes those peers
// for the next call. Without one it returns the time since any reply, because a full incoming link ends connections.
func (t *Transport) MeasureInputDelay() time.Duration {
	var delays []time.Duration
	now := traffic.ReadClock()
	for _, p := range *t.references.Load() {
		delays = append(delays, p.measureInputDelay(now))
	}
	if len(delays) > 0 {
		return slices.Min(delays)
	} else if silence := now - time.Duration(t.probeReplyTime.Load()); silence < maxProbeSilence {
		return silence
	}
	return 0
}

func (p *path) measureInputDelay(now time.Duration) time.Duration {
	p.mutex.Lock()
	needsProbe := p.inputProbeTime == 0
	if needsProbe {
		p.inputProbeTime = now
	}
	delay := max(p.inputDelay, now-p.inputProbeTime-p.estimator.GetMinRoundTrip())
	p.mutex.Unlock()
	if needsProbe {
		p.sendProbe(nil, traffic.Probe{SendTime: now})
	}
	return delay
}
