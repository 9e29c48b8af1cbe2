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
)

type probeReply struct {
	// Time is the peer's traffic.ReadClock.
	Time time.Duration
	// PushLag is the latest argument of its ExchangePushLag.
	PushLag time.Duration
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
	delay = p.estimator.EstimateDelay(probe.SendTime, reply.Time, traffic.ReadClock())
	processorDelay := p.transport.processor.GetDelay() + time.Duration(p.processorDelay.Load())
	return max(0, delay-processorWaitCount*processorDelay)
}

// GetProcessorMeter returns the meter of this node.
func (t *Transport) GetProcessorMeter() *traffic.ProcessorMeter { return &t.processor }

func (t *Transport) handleProbe(_ NodeID, _ Message, reply ReplyFunc) {
	state := probeReply{traffic.ReadClock(), time.Duration(t.pushLag.Load())}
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
