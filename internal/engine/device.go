package engine

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/eviction"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/follow"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// ID identifies a device. It is the device's Ed25519 public key.
type ID = credential.DeviceID

// Device is one device of a user.
type Device struct {
	// senderTag is SendRequest.sender_tag. It is not stored, so a copy of the store has another.
	senderTag uint32

	config  Config
	session *session.Session
	trust   *trust.Domain

	mlsConfig *mls.Config
	keyring   *virtualclient.Keyring
	account   *account.Account
	writer    *persist.Writer
	inbox     *inbox.Inbox
	sendLog   sendLog

	refresher  refresher
	replicas   *replica.Pool
	handshakes handshake.Author
	clientDeps groupclient.Dependencies
	escrowDeps eviction.Dependencies
	followDeps follow.Dependencies
	// repairChanged is broadcast when groupstate.State.AwaitsRepair of any group may have changed.
	repairChanged concurrency.Signal

	downloadTask session.Task
	// downloadMutex serialises downloadBatch.
	downloadMutex concurrency.ContextMutex

	// capacityChanged is broadcast when the queues gain capacity, and when the inbox gains or loses it.
	capacityChanged concurrency.Signal

	groupsMutex sync.RWMutex
	groups      map[api.GroupID]*group

	consumedSecrets pendingBatch
}

func newDevice(config Config, stored *storepb.Account) *Device {
	config.User, config.Name = stored.User, stored.DeviceName
	d := &Device{config: config, groups: map[api.GroupID]*group{}}
	d.senderTag = rand.Uint32()
	if config.Store != nil {
		d.writer = persist.NewWriter(config.Store, func(err error) { d.session.Stop(err) })
	}
	d.session = session.New(session.Config{
		User: stored.User, Client: config.Client, ClientVersion: config.Hooks.ClientVersion, Logger: config.Logger,
	}, ed25519.NewKeyFromSeed(stored.DeviceKeySeed), d.writer, sessionHandler{d})
	d.inbox = inbox.New(d.writer, d.session, config.HandleEvent, &d.capacityChanged)
	d.trust = config.Shared.trustDomains.GetDomain(config.RootKey, config.IssuerKeys, config.Shared.cacheEntries)
	d.mlsConfig = d.trust.BuildMLSConfig(d.session.Clock().ReadTime, config.Store != nil)
	d.refresher.initialize(d)
	d.keyring = virtualclient.NewKeyring(d.mlsConfig)
	d.keyring.KeepConsumedSecrets()
	d.account = account.New(account.Config{
		RootKey: config.RootKey, IssuerKeys: config.IssuerKeys, KeyPackageCount: config.KeyPackageCount,
		SelfUpdateInterval: config.SelfUpdateInterval, DisableRefresh: config.Hooks.DisableRefresh,
		Publish: d.inbox.Publish, Observe: d.observe, Logger: config.Logger,
	}, stored, d.session, d.writer, d.keyring, d.trust, config.Shared.limiter)
	d.replicas = replica.NewPool(replica.Config{
		Store: config.Store, SelfUpdateInterval: config.SelfUpdateInterval, MaxLoadedGroups: config.MaxLoadedGroups,
		DeliverOwnMessages: config.DeliverOwnMessages, Observe: d.observe, Logger: config.Logger,
	}, replica.Dependencies{
		Session: d.session, Account: d.account, Writer: d.writer, Inbox: d.inbox, CapacityChanged: &d.capacityChanged,
		Keyring: d.keyring, MLSConfig: d.mlsConfig, Trust: d.trust, Limiter: config.Shared.limiter, Commits: &config.Shared.parsedCommits,
	})
	d.handshakes = handshake.Author{Session: d.session, Keyring: d.keyring, MLSConfig: d.mlsConfig, Logger: config.Logger}
	d.clientDeps = groupclient.Dependencies{
		Session: d.session, Writer: d.writer, MLSConfig: d.mlsConfig, Trust: d.trust, Limiter: config.Shared.limiter,
		TreeMutexes: &config.Shared.treeMutexes,
	}
	d.escrowDeps = eviction.Dependencies{
		Session: d.session, Account: d.account, Writer: d.writer, Limiter: config.Shared.limiter, Logger: config.Logger,
	}
	d.followDeps = follow.Dependencies{
		Session: d.session, Account: d.account, Writer: d.writer, Replicas: d.replicas, Keyring: d.keyring, MLSConfig: d.mlsConfig,
		Limiter: config.Shared.limiter, Commits: &config.Shared.parsedCommits, SharedCommits: &config.Shared.commits, Logger: config.Logger,
	}
	d.account.Attach(accountGroups{d}, &d.refresher)
	return d
}

// Open resumes the device in config.Store and connects it. It does not wait for the network, and
// loads a group's secrets and tree on first use.
func Open(config Config) (*Device, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	d, err := loadDevice(config, config.Store)
	if err != nil {
		return nil, checkForErasure(config, err)
	}
	d.account.ClearIncompleteEnrolment()
	d.Connect()
	return d, nil
}

func loadDevice(config Config, source store.Store) (*Device, error) {
	stored, err := account.ReadStored(source)
	if err != nil {
		return nil, err
	} else if len(stored.GetInnerGroup()) == 0 {
		return nil, failure.ErrNotEnrolled
	} else if err := session.CheckLockout(source); err != nil {
		return nil, err
	}
	d := newDevice(config, stored)
	if err := d.loadRows(source); err != nil {
		return nil, fmt.Errorf("%w: %w", failure.ErrStorage, err)
	}
	d.account.FinishLoad()
	return d, nil
}

func (d *Device) loadGroups(source store.Store) error {
	scan := func(prefix string, load func(*group, []byte) error) error {
		return source.Scan(prefix, func(key string, value []byte) error {
			id, err := api.ParseGroupID(strings.TrimPrefix(key, prefix))
			if err != nil {
				return err
			}
			g := d.getOrAddGroup(id)
			g.HandleEvent(groupstate.Loaded{})
			return load(g, value)
		})
	}
	return cmp.Or(
		scan(persist.ProgressPrefix, func(g *group, value []byte) error {
			var stored storepb.Progress
			err := stored.UnmarshalVT(value)
			g.AdoptStoredProgress(&stored)
			return err
		}),
		scan(persist.MembershipPrefix, func(g *group, value []byte) error {
			membership := &korvelv1.Membership{}
			err := membership.UnmarshalVT(value)
			g.HandleEvent(groupstate.MembershipChanged{Membership: membership})
			return err
		}),
	)
}

// ID returns the device's identifier.
func (d *Device) ID() ID { return ID(d.session.PublicKey()) }

// User returns the name of the device's account.
func (d *Device) User() string { return d.session.User() }

// PrivateKey returns a copy of the device key, for opening further sessions as this device.
func (d *Device) PrivateKey() ed25519.PrivateKey { return slices.Clone(d.session.Key()) }

// Err returns why the device has stopped (ErrClosed, ErrRevoked, ErrDeactivated or ErrStorage), or nil.
func (d *Device) Err() error { return d.session.Err() }

// Connect resumes work after Disconnect. It does not wait for the network.
func (d *Device) Connect() { d.session.Connect() }

// Disconnect closes the session and ends all background work. The state is kept.
func (d *Device) Disconnect() {
	d.dropSecretsBeforeDisconnect()
	d.session.Disconnect()
}

// SetClient replaces Config.Client for the next Connect. The device must be disconnected.
func (d *Device) SetClient(client *transport.Client) error { return d.session.SetClient(client) }

// Receive waits for the next event, as inbox.Inbox.Receive describes.
func (d *Device) Receive(ctx context.Context) (Event, error) { return d.inbox.Receive(ctx) }

// Acknowledge durably deletes events, which Receive returned, from the inbox.
func (d *Device) Acknowledge(events ...Event) error { return d.inbox.Acknowledge(events...) }

// Close stops the device and waits until its state is durable.
func (d *Device) Close() error {
	d.dropSecretsBeforeDisconnect()
	if !d.session.Close() || d.writer == nil || d.session.IsErased() {
		return nil
	}
	d.account.SaveKeyring()
	return d.writer.Close()
}

func (d *Device) scheduleGroups() {
	for _, g := range d.getGroups() {
		g.Schedule()
	}
}

func (d *Device) observe(observation api.Observation) {
	if d.config.Observe != nil {
		d.config.Observe(observation)
	}
}

// Erase closes the device and deletes everything in its store. It does not revoke the device.
func (d *Device) Erase() error {
	_ = d.Close() // It fails only if the state could not be written.
	if d.writer == nil {
		return nil
	}
	_ = d.writer.Close() // A concurrent Close may still be writing.
	if err := store.Erase(d.config.Store); err != nil {
		return fmt.Errorf("%w: %w", failure.ErrStorage, err)
	}
	return nil
}
