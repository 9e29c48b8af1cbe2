//go:build faulttest

package history

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/storepb"
)

// client is one installation: a store, and the instances of the SDK that run on it in turn.
type client struct {
	cluster    *cluster
	user, name string
	id         device.ID
	disk       *store.Memory
	// addresses, if set, replaces those of the cluster. The first is preferred.
	addresses           []string
	deliversOwnMessages bool
	// hasSmallLimits makes maintenance, unloading and last-resort joins frequent.
	hasSmallLimits bool
	// backup is a copy of disk, taken after backupDeliveryCount deliveries.
	backup              *store.Memory
	backupDeliveryCount int
	restoreCount        atomic.Int32
	// origin is "enrol", "link" or "recover". That call began at startTime and returned at readyTime.
	origin               string
	startTime, readyTime time.Duration
	instance             atomic.Pointer[instance]
	instanceCount        int
	isReported           atomic.Bool
	deliveries           []*delivery
	connectTimes         []time.Duration
	handleAttempt        atomic.Pointer[func(transport.Attempt)]
	// isUplinkStalled delays the requests of the device.
	isUplinkStalled atomic.Bool
	// finalDigest and finalGroups are set if the device was active at the end.
	finalDigest []byte
	finalGroups map[device.GroupID]device.GroupState
}

// instance is one run of the application.
type instance struct {
	*device.Device
	client     *client
	connection *transport.Client
	store      *crashableStore
	receiver   sync.WaitGroup
	// Incrementing linkGeneration drops the responses on the open connections.
	linkGeneration atomic.Int32
	isOffline      atomic.Bool
}

// crashableStore has a disk's write latency, and takes no write after a crash.
type crashableStore struct {
	store.Store
	hasCrashed atomic.Bool
}

func (s *crashableStore) Write(changes []store.Change) error {
	if time.Sleep(rand.N(3 * time.Millisecond)); s.hasCrashed.Load() {
		return errors.New("the process has crashed")
	}
	return s.Store.Write(changes)
}

type lossyConnection struct {
	net.Conn
	isLossy, isStalled func() bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	for c.isStalled() {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(data)
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isLossy() {
			return count, err
		}
	}
}

func (c *cluster) installClient(user, name, origin string) *client {
	installed := &client{cluster: c, user: user, name: name, disk: store.NewMemory(), origin: origin, startTime: c.history.getTime(), readyTime: never}
	c.t.Cleanup(func() { installed.stopInstance(false) })
	return installed
}

func (c *client) String() string { return c.user + "/" + c.name }

func (c *client) Write(line []byte) (int, error) {
	c.cluster.history.addNote("%s LOG %s", c, bytes.TrimSpace(line[bytes.IndexByte(line, ' '):]))
	return len(line), nil
}

func (c *client) buildTransportConfig(addresses ...string) transport.Config {
	return transport.Config{
		Addresses: addresses, TLS: c.cluster.tls,
		Observe: func(observed transport.Attempt) {
			c.cluster.history.recordAttempt(c, observed)
			if handle := c.handleAttempt.Load(); handle != nil {
				(*handle)(observed)
			}
		},
	}
}

func (c *client) readDeviceKey() ed25519.PrivateKey {
	var stored storepb.Account
	if value, _ := c.disk.Get("account"); stored.UnmarshalVT(value) != nil || stored.DeviceKeySeed == nil {
		return nil
	}
	return ed25519.NewKeyFromSeed(stored.DeviceKeySeed)
}

// openSession returns a session of the public API with the device's key.
func (c *client) openSession(addresses ...string) (_ *transport.Session, closeSession func()) {
	connection := transport.Dial(c.buildTransportConfig(addresses...))
	return connection.OpenSession(c.user, c.readDeviceKey(), transport.Handler{HandlesDeposits: true}), connection.Close
}

type startFunc = func(context.Context, device.Config) (*device.Device, error)

func (c *client) startInstance(start startFunc) (err error) {
	h, i := c.cluster.history, &instance{client: c, store: &crashableStore{Store: c.disk}}
	config := c.buildTransportConfig(c.cluster.addresses...)
	if c.addresses != nil {
		config.Addresses, config.PreferredAddress = c.addresses, c.addresses[0]
	}
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		generation := i.linkGeneration.Load()
		return &lossyConnection{socket, func() bool { return i.linkGeneration.Load() != generation }, c.isUplinkStalled.Load}, nil
	}
	i.connection = transport.Dial(config)
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	deviceConfig := device.Config{
		User: c.user, Name: c.name, Client: i.connection, Store: i.store, DeliverOwnMessages: c.deliversOwnMessages, Logger: slog.New(slog.NewTextHandler(c, nil)),
		SignIn: func(_ context.Context, nonce string) (string, error) {
			return c.cluster.provider.SignToken(c.user, nonce), nil
		},
		Observe: func(observed device.Observation) {
			observed.Commit = nil
			appendEntry(h, &h.observations, &observation{observed, c})
		},
	}
	if c.hasSmallLimits {
		deviceConfig.SelfUpdateInterval, deviceConfig.MaxLoadedGroups, deviceConfig.KeyPackageCount = 4*time.Second, 2, 2
	}
	if i.Device, err = start(ctx, deviceConfig); err != nil {
		i.connection.Close()
		return err
	}
	if c.instanceCount++; c.instanceCount == 1 {
		c.id, c.readyTime = i.ID(), h.getTime()
		appendEntry(h, &h.clients, c)
	}
	number := c.instanceCount
	appendEntry(h, &c.connectTimes, h.getTime())
	i.receiver.Go(func() { i.receiveEvents(number) })
	c.instance.Store(i)
	h.addNote("%s START instance=%d origin=%s id=%.4x", c, number, c.origin, c.id[:])
	return nil
}

func (c *client) stopInstance(isCrash bool) {
	i := c.instance.Swap(nil)
	if i == nil {
		return
	}
	c.cluster.history.addNote("%s STOP is_crash=%t", c, isCrash)
	if isCrash {
		i.store.hasCrashed.Store(true)
		i.connection.Close()
	}
	_ = i.Close()
	i.receiver.Wait()
	i.connection.Close()
}

// receiveEvents acknowledges in batches of random size, so that most restarts find unacknowledged events.
func (i *instance) receiveEvents(instanceNumber int) {
	h := i.client.cluster.history
	var batch []*delivery
	for event, err := i.Receive(context.Background()); err == nil; event, err = i.Receive(context.Background()) {
		if event.Device != nil { // The history has only the events of groups.
			_ = i.Acknowledge(event)
			continue
		}
		event.Plaintext = bytes.Clone(bytes.TrimRight(event.Plaintext, "\x00"))
		batch = append(batch, &delivery{Event: event, time: h.getTime(), instanceNumber: instanceNumber})
		if appendEntry(h, &i.client.deliveries, batch[len(batch)-1]); rand.N(12) > 0 {
			continue
		}
		var events []device.Event
		for _, entry := range batch {
			events = append(events, entry.Event)
		}
		result := acknowledged
		if i.Acknowledge(events...) != nil {
			result = possiblyAcknowledged
		}
		for _, entry := range batch {
			entry.acknowledgement = result
		}
		batch = nil
	}
}

// approveDevice is a startFunc that links the device of config.
func (i *instance) approveDevice(ctx context.Context, config device.Config) (*device.Device, error) {
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("BeginLink: %w", err)
	}
	defer link.Close()
	if _, err := i.ApproveLink(ctx, link.Code()); err != nil {
		return nil, fmt.Errorf("ApproveLink: %w", err)
	}
	return link.Wait(ctx)
}

func (c *client) recordCall(kind string, group device.GroupID, argument string, timeout time.Duration, run func(context.Context) (device.Position, error)) *call {
	h := c.cluster.history
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	entry := &call{interval: interval{start: h.getTime()}, client: c, kind: kind, group: group, argument: argument}
	entry.position, entry.err = run(ctx)
	entry.end = h.getTime()
	appendEntry(h, &h.calls, entry)
	return entry
}
