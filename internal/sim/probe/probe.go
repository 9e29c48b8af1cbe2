// Package probe measures the service's latency with real devices in a process of their own, so that
// a saturated load generator does not distort the result.
//
// Each device has a connection, an inbox and a store in memory, so the latencies exclude a device's disk. The probe
// sends one message of 400 bytes a second to each of its groups of two: a twentieth of the workload's rate in all, from
// 8 to 500. It calls Send, or SendWithKey if the workload has a restore. Its messages are timed but not checked.
package probe

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/sibling"
)

const (
	messageBytes  = 400
	groupsPerUser = 4
	// messageTimeout is the latency that is recorded for a message that fails or never arrives.
	messageTimeout = time.Minute
)

// Config describes the probe's traffic.
type Config struct {
	Profile profile.Profile
	// GroupCount is the number of two-member groups, each of which carries one message a second.
	GroupCount int
	Duration   time.Duration
	// HasRestore selects SendWithKey, because a Send that a restore interrupts returns ErrOutcomeUnknown.
	HasRestore bool
}

// Result holds the latencies by the second in which each message was scheduled.
type Result struct {
	Seconds []*history.Second
	// FailureCount counts the messages that were not both acknowledged and delivered in time.
	FailureCount int64
	// GapSends has the interval of the Send of each of them that the receiver reported as a gap.
	GapSends []*history.Interval
}

// prober has one device for each user, each with its own connection and store. The stores are in memory,
// because together they would saturate one disk. See journal/peak.md.
type prober struct {
	Config
	devices []*engine.Device
	groups  []engine.GroupID
	// deliveries maps the scheduled time of each message in flight to the channel for its arrival time.
	deliveries sync.Map
	// gaps maps the logPosition of each acknowledged message in flight to a channel that a gap over it closes.
	gaps         sync.Map
	failureCount atomic.Int64

	mutex    sync.Mutex
	seconds  []*history.Second
	gapSends []*history.Interval
}

type logPosition struct {
	group    engine.GroupID
	sequence uint64
}

func runParallel(count int, runTask func(index int) error) error {
	var tasks errgroup.Group
	for index := range count {
		tasks.Go(func() error { return runTask(index) })
	}
	return tasks.Wait()
}

func newProber(ctx context.Context, config Config) (*prober, error) {
	tlsConfig, err := config.Profile.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	p := &prober{
		Config: config, seconds: history.NewSeconds(config.Duration),
		devices: make([]*engine.Device, max(config.GroupCount/groupsPerUser, 2)), groups: make([]engine.GroupID, config.GroupCount),
	}
	err = runParallel(len(p.devices), func(index int) error { return p.startDevice(ctx, index, tlsConfig) })
	if err != nil {
		return nil, fmt.Errorf("enrol a user: %w", err)
	}
	return p, runParallel(len(p.groups), func(index int) error { return p.createGroup(ctx, index) })
}

// startDevice enrols a user and reads its inbox until the process ends.
func (p *prober) startDevice(ctx context.Context, index int, tlsConfig *tls.Config) (err error) {
	user := "probe-" + rand.Text()
	p.devices[index], err = engine.Enrol(ctx, engine.Config{
		User: user, Name: "probe", SignIn: sibling.BuildSignIn(p.Profile, user), Store: store.NewMemory(),
		Client:          transport.Dial(transport.Config{Addresses: p.Profile.Addresses, TLS: tlsConfig}),
		KeyPackageCount: groupsPerUser, SelfUpdateInterval: -1,
	})
	if err != nil {
		return err
	}
	go func() {
		// After an error, this device's messages count as failed.
		if err := observe.ConsumeInbox(ctx, p.devices[index], p.handleEvent); err != nil {
			slog.Error("reading the probe's inbox failed", "user", user, "error", err)
		}
	}()
	return nil
}

func (p *prober) createGroup(ctx context.Context, index int) (err error) {
	sender, receiver := p.devices[index%len(p.devices)], p.devices[(index+1)%len(p.devices)]
	if p.groups[index], err = sender.CreateGroup(ctx); err != nil {
		return err
	}
	if _, err := sender.AddMembers(ctx, p.groups[index], receiver.User()); err != nil {
		return err
	}
	return receiver.SyncGroup(ctx, p.groups[index])
}

func (p *prober) handleEvent(event engine.Event) {
	if event.Kind == engine.EventGap {
		p.handleGap(event)
	}
	if arrival, isInFlight := p.deliveries.LoadAndDelete(observe.ParseScheduledTime(event.Plaintext)); isInFlight {
		arrival.(chan time.Time) <- time.Now()
	}
}

// handleGap ends the wait for the messages that event reports as lost, as after a restore.
func (p *prober) handleGap(event engine.Event) {
	for key := range p.gaps.Range {
		position := key.(logPosition)
		if position.group != event.Group || position.sequence < event.Sequence || position.sequence > event.LastSequence {
			continue
		}
		lost, isInFlight := p.gaps.LoadAndDelete(key)
		if isInFlight {
			close(lost.(chan struct{}))
		}
	}
}

// measureLatency sends at even intervals from start, whether or not earlier messages have finished.
func (p *prober) measureLatency(ctx context.Context, start time.Time) Result {
	var messages sync.WaitGroup
	interval := time.Second / time.Duration(len(p.groups))
	for index := range int(p.Duration / interval) {
		offset := time.Duration(index) * interval
		time.Sleep(time.Until(start.Add(offset)))
		messages.Go(func() {
			acknowledgement, delivery := p.measureMessage(ctx, index%len(p.groups), start.Add(offset))
			if max(acknowledgement, delivery) >= messageTimeout {
				p.failureCount.Add(1)
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.seconds[offset/time.Second].Acknowledgements.Add(acknowledgement)
			p.seconds[offset/time.Second].Deliveries.Add(delivery)
		})
	}
	messages.Wait()
	return Result{p.seconds, p.failureCount.Load(), p.gapSends}
}

func (p *prober) sendMessage(ctx context.Context, group int, scheduledTime int64) (engine.Position, error) {
	sender, plaintext := p.devices[group%len(p.devices)], observe.BuildPlaintext(messageBytes, scheduledTime)
	if p.HasRestore {
		return sender.SendWithKey(ctx, p.groups[group], plaintext, strconv.FormatInt(scheduledTime, 10))
	}
	return sender.Send(ctx, p.groups[group], plaintext)
}

func (p *prober) measureMessage(ctx context.Context, group int, scheduled time.Time) (acknowledgement, delivery time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, messageTimeout)
	defer cancel()
	scheduledTime, arrival := history.ConvertTime(scheduled), make(chan time.Time, 1)
	p.deliveries.Store(scheduledTime, arrival)
	position, err := p.sendMessage(ctx, group, scheduledTime)
	if err != nil {
		slog.Error("sending a message of the probe failed", "error", err)
		return messageTimeout, messageTimeout
	}
	acknowledgement = time.Since(scheduled)
	key, lost := logPosition{p.groups[group], position.Sequence}, make(chan struct{})
	p.gaps.Store(key, lost)
	defer p.gaps.Delete(key)
	select {
	case <-lost:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.gapSends = append(p.gapSends, &history.Interval{Start: scheduledTime, End: scheduledTime + acknowledgement.Microseconds()})
		return acknowledgement, messageTimeout
	case arrivalTime := <-arrival:
		return acknowledgement, arrivalTime.Sub(scheduled)
	case <-ctx.Done():
		return acknowledgement, messageTimeout
	}
}
