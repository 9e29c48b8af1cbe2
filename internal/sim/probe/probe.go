// Package probe measures the service's latency with real devices in a process of their own, so that
// a saturated load generator does not distort the result.
package probe

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/profile"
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
	// Directory receives the devices' stores. If it is empty, they are in memory.
	Directory string
	// GroupCount is the number of two-member groups, each of which carries one message a second.
	GroupCount int
	Duration   time.Duration
}

// Result holds the latencies by the second in which each message was scheduled.
type Result struct {
	Seconds []*history.Second
	// FailureCount counts the messages that were not both acknowledged and delivered in time.
	FailureCount int64
}

// prober has one device for each user, each with its own connection and store.
type prober struct {
	Config
	devices []*deviceengine.Device
	groups  []deviceengine.GroupID
	// deliveries maps the scheduled time of each message in flight to the channel for its arrival time.
	deliveries   sync.Map
	failureCount atomic.Int64

	mutex   sync.Mutex
	seconds []*history.Second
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
		devices: make([]*deviceengine.Device, max(config.GroupCount/groupsPerUser, 2)), groups: make([]deviceengine.GroupID, config.GroupCount),
	}
	err = runParallel(len(p.devices), func(index int) error { return p.startDevice(ctx, index, tlsConfig) })
	if err != nil {
		return nil, fmt.Errorf("enrol a user: %w", err)
	}
	return p, runParallel(len(p.groups), func(index int) error { return p.createGroup(ctx, index) })
}

func (p *prober) openStore(user string) (store.Store, error) {
	if p.Directory == "" {
		return store.NewMemory(), nil
	}
	key := make([]byte, store.KeyBytes)
	rand.Read(key)
	return store.OpenSQLite(filepath.Join(p.Directory, user+".db"), key)
}

// startDevice enrols a user and reads its inbox until the process ends.
func (p *prober) startDevice(ctx context.Context, index int, tlsConfig *tls.Config) error {
	user := "probe-" + rand.Text()
	deviceStore, err := p.openStore(user)
	if err != nil {
		return err
	}
	p.devices[index], err = deviceengine.Enrol(ctx, deviceengine.Config{
		User: user, Name: "probe", SignIn: sibling.BuildSignIn(p.Profile, user), Store: deviceStore,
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

func (p *prober) handleEvent(event deviceengine.Event) {
	if arrival, isInFlight := p.deliveries.LoadAndDelete(observe.ParseScheduledTime(event.Plaintext)); isInFlight {
		arrival.(chan time.Time) <- time.Now()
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
	return Result{p.seconds, p.failureCount.Load()}
}

func (p *prober) measureMessage(ctx context.Context, group int, scheduled time.Time) (acknowledgement, delivery time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, messageTimeout)
	defer cancel()
	scheduledTime, arrival := history.ConvertTime(scheduled), make(chan time.Time, 1)
	p.deliveries.Store(scheduledTime, arrival)
	if _, err := p.devices[group%len(p.devices)].Send(ctx, p.groups[group], observe.BuildPlaintext(messageBytes, scheduledTime)); err != nil {
		return messageTimeout, messageTimeout
	}
	acknowledgement = time.Since(scheduled)
	select {
	case arrivalTime := <-arrival:
		return acknowledgement, arrivalTime.Sub(scheduled)
	case <-ctx.Done():
		return acknowledgement, messageTimeout
	}
}
