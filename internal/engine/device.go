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
	"sync/atomic"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/refresh"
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
	account   *account
	writer    *persist.Writer
	inbox     *inbox.Inbox
	sendLog   sendLog

	refresher  refresher
	stateCache stateCache
	// repairChanged is broadcast when groupstate.State.AwaitsRepair of any group may have changed.
	repairChanged concurrency.Signal

	keyringTask session.Task

	downloadTask session.Task
	// downloadMutex serialises downloadBatch.
	downloadMutex concurrency.ContextMutex
	// queuedBytes is the size of all groups' queues.
	queuedBytes atomic.Int64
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
	d.account = &account{device: d, stored: stored, pending: map[string]*virtualclient.Transition{}}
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
	d.account.stored.IsEnrolmentIncomplete = false
	d.session.Connect()
	return d, nil
}

// readAccount returns nil if source holds no device.
func readAccount(source store.Store) (*storepb.Account, error) {
	if source == nil {
		return nil, nil
	}
	stored := &storepb.Account{}
	value, err := readAccountRow(source)
	switch err = cmp.Or(err, stored.UnmarshalVT(value)); {
	case err != nil:
		return nil, fmt.Errorf("%w: reading key %q: %w", failure.ErrStorage, persist.AccountKey, err)
	case value == nil: // On a full disk, a lockout replaces the device.
		return nil, session.CheckLockout(source)
	case stored.FormatVersion == 0 || stored.FormatVersion > persist.StoreFormatVersion:
		return nil, fmt.Errorf("%w: format version is %d, expected 1 to %d", failure.ErrStorage, stored.FormatVersion, persist.StoreFormatVersion)
	case len(stored.DeviceKeySeed) != ed25519.SeedSize:
		return nil, fmt.Errorf("%w: device key seed has %d bytes, expected %d",
			failure.ErrStorage, len(stored.DeviceKeySeed), ed25519.SeedSize)
	}
	stored.NeedsEscrowKey = stored.NeedsEscrowKey || stored.FormatVersion < firstEscrowKeyFormatVersion && len(stored.InnerGroup) > 0
	upgradeReplacedLeaves(stored)
	stored.FormatVersion = persist.StoreFormatVersion
	return stored, nil
}

func loadDevice(config Config, source store.Store) (*Device, error) {
	stored, err := readAccount(source)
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
	stored.NeedsEscrowKey = stored.NeedsEscrowKey && d.account.lacksEscrowKey()
	d.markEnrolled()
	return d, nil
}

func (d *Device) markEnrolled() {
	d.account.revocationCount.Store(d.account.stored.RevocationCount)
	d.refresher.reportAccount(refresh.AccountChanged{OwnCount: d.account.stored.RevocationCount}, nil)
	d.account.startDeviceEvents()
	d.session.MarkEnrolled(d.account.stored)
}

func (a *account) load(source store.Store) (err error) {
	if a.inner, err = virtualclient.ParseInnerGroup(a.stored.InnerGroup); err != nil {
		return err
	}
	if a.credential, err = credential.Parse(a.stored.Credential); err != nil {
		return err
	}
	loadEpoch := func(_ string, value []byte) error { return a.device.keyring.Load(value) }
	return cmp.Or(a.trustIssuers(), source.Scan(persist.KeyringPrefix, loadEpoch), source.Scan(persist.PendingPrefix, a.loadPending))
}

func (d *Device) loadGroups(source store.Store) error {
	scan := func(prefix string, load func(*group, []byte) error) error {
		return source.Scan(prefix, func(key string, value []byte) error {
			id, err := api.ParseGroupID(strings.TrimPrefix(key, prefix))
			if err != nil {
				return err
			}
			g := d.getOrAddGroup(id)
			g.handleEvent(groupstate.Loaded{})
			return load(g, value)
		})
	}
	return cmp.Or(
		scan(persist.ProgressPrefix, func(g *group, value []byte) error {
			var stored storepb.Progress
			err := stored.UnmarshalVT(value)
			g.adoptStoredProgress(&stored)
			return err
		}),
		scan(persist.MembershipPrefix, func(g *group, value []byte) error {
			membership := &korvelv1.Membership{}
			err := membership.UnmarshalVT(value)
			g.handleEvent(groupstate.MembershipChanged{Membership: membership})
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
	d.saveKeyring()
	return d.writer.Close()
}

func (d *Device) scheduleGroups() {
	for _, g := range d.getGroups() {
		g.schedule()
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
