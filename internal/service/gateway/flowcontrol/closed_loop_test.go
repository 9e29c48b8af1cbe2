package flowcontrol

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/bubble"
)

const (
	messageBytes, recipientCount, followerCount = 3000, 9, 2
	// linkBytesPerMessage is what a message costs the link: forwarding, replication and pushes.
	linkBytesPerMessage = (1 + followerCount + recipientCount) * messageBytes
	deviceRoundTrip     = 50 * time.Millisecond
	// maxServedCount shortens the overload of a fast model.
	maxServedCount = 30_000
	overloadFactor = 3
)

var modelLayout = shard.Layout{AccountShardCount: 1, GroupShardCount: 8}

// bottleneck serves its users in the order of their arrival.
type bottleneck struct {
	unitsPerSecond float64
	mutex          sync.Mutex
	busyUntil      time.Duration
}

// serve calls finish at latency after unitCount units have been served.
func (b *bottleneck) serve(unitCount int, latency time.Duration, finish func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := traffic.ReadClock()
	b.busyUntil = max(b.busyUntil, now) + time.Duration(float64(unitCount)/b.unitsPerSecond*float64(time.Second))
	time.AfterFunc(b.busyUntil-now+latency, finish)
}

// modelConfig gives the capacities in messages a second.
type modelConfig struct {
	linkCapacity, processorCapacity         int
	peerRoundTrip                           time.Duration
	lacksLink, lacksWindows, ignoresPushLag bool
}

// modelNode is a node with the real Controller and Link in front of a link and a processor.
type modelNode struct {
	modelConfig
	controller         *Controller
	link               *traffic.Link
	network, processor bottleneck

	acceptedCount, deliveredCount, refusedCount atomic.Int64
}

func startModelNode(ctx context.Context, config modelConfig) *modelNode {
	n := &modelNode{modelConfig: config}
	n.network.unitsPerSecond = float64(config.linkCapacity * linkBytesPerMessage)
	n.processor.unitsPerSecond = float64(config.processorCapacity)
	if !config.lacksLink {
		n.link = traffic.NewLink(traffic.KindNodeLink, func(probe traffic.Probe) {
			n.transmit(64, func() { n.link.AcknowledgeProbe(probe, traffic.ReadClock()-probe.SendTime-n.peerRoundTrip) })
		})
	}
	n.controller = NewController(Config{
		Layout: modelLayout, MaxBytes: 256 << 20, Link: n.link,
		CountSessions: func() int64 { return 1 },
		CountPushes:   func() (int64, int64) { return n.acceptedCount.Load(), n.deliveredCount.Load() },
		ExchangePushLag: func(lag time.Duration) time.Duration {
			if config.ignoresPushLag {
				return 0
			}
			return lag
		},
	})
	go n.controller.Run(ctx)
	return n
}

func (n *modelNode) transmit(byteCount int, finish func()) {
	n.network.serve(byteCount, n.peerRoundTrip, finish)
}

func (n *modelNode) transmitWhenGranted(queue traffic.Queue, byteCount int, finish func()) {
	grant := func() { n.transmit(byteCount, finish) }
	if n.link.RequestWrite(queue, byteCount, grant) {
		grant()
	}
}

type modelMessage struct {
	Ticket
	node *modelNode
}

func (m *modelMessage) StartRequest() {
	n := m.node
	acknowledge := func() {
		m.Release(true)
		n.acceptedCount.Add(1)
		n.transmitWhenGranted(traffic.QueuePush, recipientCount*messageBytes, func() { n.deliveredCount.Add(1) })
	}
	replicate := func() { n.transmit(followerCount*messageBytes, acknowledge) }
	n.transmitWhenGranted(traffic.QueuePeer, messageBytes, func() { n.processor.serve(1, 0, replicate) })
}

func (m *modelMessage) IsAbandoned() bool { return false }

func (m *modelMessage) ExpireRequest() {
	m.Release(false)
	m.node.refusedCount.Add(1)
}

// offerMessages returns the number of messages that it has offered.
func (n *modelNode) offerMessages(rate int, duration time.Duration) (count int64) {
	random, shards := rand.New(rand.NewPCG(1, 2)), modelLayout.ListShards(shard.KindGroup)
	for start := time.Now(); time.Since(start) < duration; count++ {
		time.Sleep(time.Duration(random.ExpFloat64() / float64(rate) * float64(time.Second)))
		m := &modelMessage{node: n}
		request := Request{
			Kind: traffic.KindMessage, Session: new(Usage), Shard: shards[random.IntN(len(shards))],
			ByteCount: messageBytes,
		}
		if n.lacksWindows {
			request.Kind = traffic.KindLongPoll
		}
		if n.controller.Admit(&m.Ticket, request) == "" {
			m.Submit(m)
		} else {
			n.refusedCount.Add(1)
		}
	}
	return count
}

// measureRevocation returns the time of one request that waits for no window.
func (n *modelNode) measureRevocation() time.Duration {
	start, finished := time.Now(), make(chan struct{})
	n.transmit(1000, func() { n.processor.serve(1, 0, func() { n.transmit(2000, func() { close(finished) }) }) })
	<-finished
	time.Sleep(deviceRoundTrip)
	return time.Since(start)
}

type overloadResult struct {
	// slowdown is the 90th percentile of a revocation's time, divided by its idle time.
	utilization, slowdown float64
	// addedDelay is that percentile minus the idle time.
	addedDelay time.Duration
}

func runOverload(t *testing.T, config modelConfig) (result overloadResult) {
	bubble.RunTest(t, func(t *testing.T) {
		n, capacity := startModelNode(t.Context(), config), min(config.linkCapacity, config.processorCapacity)
		overloadDuration := min(time.Minute, time.Second*maxServedCount/time.Duration(capacity))
		idleTime := n.measureRevocation()
		offeredCount := n.offerMessages(capacity/2, 2*time.Second)
		var revocationTimes []time.Duration
		var sender sync.WaitGroup
		sender.Go(func() { offeredCount += n.offerMessages(overloadFactor*capacity, overloadDuration) })
		start, startCount := time.Now(), n.deliveredCount.Load()
		for time.Since(start) < overloadDuration {
			revocationTimes = append(revocationTimes, n.measureRevocation())
		}
		sender.Wait()
		result.utilization = float64(n.deliveredCount.Load()-startCount) / time.Since(start).Seconds() / float64(capacity)
		slices.Sort(revocationTimes)
		result.addedDelay = revocationTimes[len(revocationTimes)*9/10] - idleTime
		result.slowdown = 1 + float64(result.addedDelay)/float64(idleTime)
		for n.deliveredCount.Load()+n.refusedCount.Load() < offeredCount {
			time.Sleep(time.Second)
			if time.Since(start) > (overloadFactor+1)*overloadDuration {
				t.Fatal("the backlog is not served")
			}
		}
		if n.controller.CountBytes() != 0 {
			t.Errorf("%d bytes remain admitted", n.controller.CountBytes())
		}
	})
	t.Logf("%+v: %.3f of capacity served, revocations %.2f times as slow", config, result.utilization, result.slowdown)
	return result
}

func TestFullLinkServesCapacityAndRevocations(t *testing.T) {
	const ample = 1_000_000
	for name, config := range map[string]modelConfig{
		"30 Mbit/s":     {linkCapacity: 100, processorCapacity: ample, peerRoundTrip: time.Millisecond},
		"450 Mbit/s":    {linkCapacity: 1500, processorCapacity: ample, peerRoundTrip: 3 * time.Millisecond},
		"distant peers": {linkCapacity: 500, processorCapacity: ample, peerRoundTrip: 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			if result := runOverload(t, config); result.utilization < 0.9 || result.slowdown > 2 {
				t.Error("expected at least 0.9 of capacity, and revocations at most twice as slow")
			}
		})
	}
}

func TestSaturatedProcessorsDelayARevocationByAboutTheTarget(t *testing.T) {
	result := runOverload(t, modelConfig{linkCapacity: 1_000_000, processorCapacity: 2000, peerRoundTrip: time.Millisecond})
	maxDelay := traffic.KindMessage.GetPolicy().Window.TargetDelay * 3 / 2
	if result.utilization < 0.9 || result.addedDelay > maxDelay {
		t.Errorf("got %+v, expected at least 0.9 of capacity and an added delay of at most %v", result, maxDelay)
	}
}

func TestEachControlLoopIsNeeded(t *testing.T) {
	for name, config := range map[string]modelConfig{
		"link":     {linkCapacity: 100, processorCapacity: 1_000_000, peerRoundTrip: time.Millisecond, lacksLink: true},
		"push lag": {linkCapacity: 100, processorCapacity: 1_000_000, peerRoundTrip: time.Millisecond, ignoresPushLag: true},
		"windows":  {linkCapacity: 1_000_000, processorCapacity: 500, peerRoundTrip: time.Millisecond, lacksWindows: true},
	} {
		t.Run(name, func(t *testing.T) {
			if result := runOverload(t, config); result.slowdown < 20 && result.utilization > 0.9 {
				t.Error("expected a goal to be missed without this loop")
			}
		})
	}
}
