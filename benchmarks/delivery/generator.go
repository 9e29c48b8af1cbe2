package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/plan"
)

const (
	concurrentConnectCount = 64
	// settleTime lets devices move to their home gateways before the traffic starts.
	settleTime     = 8 * time.Second
	drainTimeout   = time.Minute
	sampleInterval = 2 * time.Second
	// encryptionBytes is about what MLS adds to a plaintext.
	encryptionBytes = 160
	// localGCPercent makes collections rare. Each one saturates the generator's cores, which delays every system's messages.
	localGCPercent = 800
)

// generator runs whole organizations, so it sees every delivery of its messages and times them on one clock.
type generator struct {
	*options
	plan    *plan.Plan
	fail    context.CancelCauseFunc
	groups  map[int]*group
	devices map[int]*device
	// pendingCount counts the acknowledgements and deliveries that are still expected.
	pendingCount atomic.Int64

	mutex  sync.Mutex
	result measurements
}

func newGenerator(o *options, p *plan.Plan, fail context.CancelCauseFunc) *generator {
	g := &generator{options: o, plan: p, fail: fail, groups: map[int]*group{}, devices: map[int]*device{}}
	g.result = measurements{
		System: o.system, GeneratorIndex: o.generatorIndex, GeneratorCount: o.generatorCount,
		Seconds: history.NewSeconds(p.Workload.Duration.Duration),
	}
	for index := o.generatorIndex; index < len(p.Organizations); index += o.generatorCount {
		p.BuildGroups(p.Organizations[index])
		for _, planned := range p.Organizations[index].Groups {
			g.addGroup(planned)
		}
	}
	for _, d := range g.devices {
		slices.SortFunc(d.subscriptions, func(a, b subscription) int { return cmp.Compare(a.group.number, b.group.number) })
	}
	return g
}

func (g *generator) addGroup(planned plan.Group) {
	added := &group{number: planned.ID, id: g.plan.BuildGroupID(planned.ID)}
	g.groups[planned.ID] = added
	for _, member := range planned.Members {
		user := g.plan.Users[member]
		added.subscriberCount += user.OnlineCount
		for index := user.FirstDevice; index < user.FirstDevice+user.OnlineCount; index++ {
			d := g.devices[index]
			if d == nil {
				d = &device{generator: g, user: int(member), index: index}
				g.devices[index] = d
			}
			d.subscriptions = append(d.subscriptions, subscription{group: added})
		}
	}
}

func (g *generator) connectDevices(ctx context.Context, target system) error {
	var connectors errgroup.Group
	connectors.SetLimit(concurrentConnectCount)
	start := time.Now()
	for _, d := range g.devices {
		connectors.Go(func() (err error) {
			if ctx.Err() != nil {
				return nil
			}
			if d.connection, err = target.connectDevice(ctx, d); err != nil {
				g.fail(fmt.Errorf("connect device %d: %w", d.index, err))
			}
			return nil
		})
	}
	if err := cmp.Or(connectors.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	log.Printf("connected %d devices in %.1f s", len(g.devices), time.Since(start).Seconds())
	if g.generatorCount == 1 {
		debug.SetGCPercent(localGCPercent)
		runtime.GC()
	}
	return nil
}

// runTraffic is an open loop: each latency counts from the time at which the plan schedules the message.
func (g *generator) runTraffic(ctx context.Context, target system) error {
	delay := settleTime
	if g.startUnixSeconds != 0 {
		delay = time.Until(time.Unix(g.startUnixSeconds, 0))
	}
	start := time.Now().Add(delay)
	g.mutex.Lock()
	g.result.Start = start
	g.mutex.Unlock()
	if -delay > g.warmup {
		return fmt.Errorf("the devices connected %v after -start-time, which exceeds -warmup", -delay)
	}
	shard.SleepContext(ctx, delay)
	var sampler sync.WaitGroup
	defer sampler.Wait()
	sampler.Go(func() { g.measureUsage(ctx, target, start) })
	var senders sync.WaitGroup
	for index := g.generatorIndex; index < len(g.plan.Organizations); index += g.generatorCount {
		senders.Go(func() {
			for operation := range g.plan.GenerateTraffic(g.plan.Organizations[index]) {
				shard.SleepContext(ctx, operation.At-time.Since(start))
				if d := g.devices[operation.Device]; d != nil && ctx.Err() == nil && operation.At >= -delay {
					g.startOperation(ctx, d, operation)
				}
			}
		})
	}
	senders.Wait()
	for deadline := time.Now().Add(drainTimeout); g.pendingCount.Load() != 0 && ctx.Err() == nil; time.Sleep(time.Second / 10) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%d acknowledgements and deliveries are missing after %v", g.pendingCount.Load(), drainTimeout)
		}
	}
	return context.Cause(ctx)
}

func (g *generator) startOperation(ctx context.Context, d *device, operation plan.Operation) {
	run := d.connection.reconnect
	if operation.Kind == plan.OperationSend {
		g.pendingCount.Add(int64(1 + g.groups[operation.Group].subscriberCount))
		run = func() error { return g.sendMessage(ctx, d, operation) }
	}
	go func() {
		if err := run(); err != nil {
			g.fail(fmt.Errorf("%v by device %d: %w", operation.Kind, d.index, err))
		}
	}()
}

func (g *generator) sendMessage(ctx context.Context, sender *device, operation plan.Operation) error {
	target := g.groups[operation.Group]
	body, generationID := client.EncodeMessage(target.id[:], 0, rand.Uint64(), operation.MessageBytes+encryptionBytes)
	target.addMessage(body, operation.At)
	sequence, err := sender.connection.sendMessage(ctx, target, body, generationID)
	if err != nil {
		return err
	}
	m, err := target.verifyMessage(body, sequence)
	if err == nil {
		g.recordLatency(m, (*history.Second).GetAcknowledgements)
	}
	return err
}

func (g *generator) recordLatency(m message, getHistogram func(*history.Second) *history.Histogram) {
	now := time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	getHistogram(g.result.Seconds[m.scheduled/time.Second]).Add(now.Sub(g.result.Start) - m.scheduled)
	g.pendingCount.Add(-1)
}

// measureUsage samples this process, and in the first generator also the servers.
func (g *generator) measureUsage(ctx context.Context, target system, start time.Time) {
	var nodes []nodeRecord
	duration, before := g.plan.Workload.Duration.Duration, resourceusage.ReadSample()
	for offset := g.warmup; offset < duration && g.generatorIndex == 0 && ctx.Err() == nil; offset += sampleInterval {
		shard.SleepContext(ctx, offset-time.Since(start))
		var err error
		if nodes, err = target.sampleNodes(ctx, nodes); err != nil {
			log.Print("sample the servers: ", err)
		}
	}
	shard.SleepContext(ctx, duration-time.Since(start))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.result.Nodes = nodes
	g.result.GeneratorCores = (resourceusage.ReadSample().ProcessSeconds - before.ProcessSeconds) / duration.Seconds()
}

// collectMeasurements returns a copy, because a failed run may still be receiving.
func (g *generator) collectMeasurements(failure error) *measurements {
	g.mutex.Lock()
	result := g.result
	g.result.Seconds = history.NewSeconds(g.plan.Workload.Duration.Duration)
	g.mutex.Unlock()
	if failure != nil {
		result.Failures = []string{fmt.Sprintf("generator %d: %v", g.generatorIndex, failure)}
	}
	for _, d := range g.devices {
		d.mutex.Lock()
		result.Resumptions = append(result.Resumptions, slices.Clip(d.resumptions))
		result.SubscriptionCount += len(d.subscriptions)
		d.mutex.Unlock()
	}
	return &result
}
