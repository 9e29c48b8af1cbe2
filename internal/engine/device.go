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
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/storepb"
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

	config     Config
	key        ed25519.PrivateKey
	trust      *trustDomain
	clock      *serviceClock
	mlsConfig  *mls.Config
	keyring    *virtualclient.Keyring
	account    *account
	writer     *persist.Writer
	inbox      inbox
	sendLog    sendLog
	history    historyEvidence
	refresher  refresher
	stateCache stateCache
	// repairChanged is broadcast when groupstate.State.AwaitsRepair of any group may have changed.
	repairChanged signal

	// ctx ends, with the cause that Err returns, when the device stops for good.
	ctx                            context.Context
	cancel                         context.CancelCauseFunc
	isEnrolled, isClosed, isErased atomic.Bool

	lifecycleMutex               sync.Mutex
	connection                   atomic.Pointer[connection]
	maintenanceTask, keyringTask task

	downloadTask task
	// downloadMutex serialises downloadBatch.
	downloadMutex contextMutex
	// queuedBytes is the size of all groups' queues.
	queuedBytes atomic.Int64
	// capacityChanged is broadcast when the queues gain capacity, and when the inbox gains or loses it.
	capacityChanged signal

	groupsMutex sync.RWMutex
	groups      map[GroupID]*group

	consumedSecrets pendingBatch
}

func newDevice(config Config, stored *storepb.Account) *Device {
	config.User, config.Name = stored.User, stored.DeviceName
	d := &Device{config: config, key: ed25519.NewKeyFromSeed(stored.DeviceKeySeed), groups: map[GroupID]*group{}}
	d.senderTag = rand.Uint32()
	d.ctx, d.cancel = context.WithCancelCause(context.Background())
	d.trust, d.clock = config.Shared.getTrustDomain(config.RootKey, config.IssuerKeys), &serviceClock{}
	d.mlsConfig = d.trust.buildMLSConfig(d.clock, config.Store != nil)
	if config.Store != nil {
		d.writer = persist.NewWriter(config.Store, d.stop)
	}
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
	d.Connect()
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
		return nil, fmt.Errorf("%w: reading key %q: %w", ErrStorage, accountKey, err)
	case value == nil: // On a full disk, a lockout replaces the device.
		return nil, checkLockout(source)
	case stored.FormatVersion == 0 || stored.FormatVersion > storeFormatVersion:
		return nil, fmt.Errorf("%w: format version is %d, expected 1 to %d", ErrStorage, stored.FormatVersion, storeFormatVersion)
	case len(stored.DeviceKeySeed) != ed25519.SeedSize:
		return nil, fmt.Errorf("%w: device key seed has %d bytes, expected %d",
			ErrStorage, len(stored.DeviceKeySeed), ed25519.SeedSize)
	}
	stored.NeedsEscrowKey = stored.NeedsEscrowKey || stored.FormatVersion < firstEscrowKeyFormatVersion && len(stored.InnerGroup) > 0
	upgradeReplacedLeaves(stored)
	stored.FormatVersion = storeFormatVersion
	return stored, nil
}

func loadDevice(config Config, source store.Store) (*Device, error) {
	stored, err := readAccount(source)
	if err != nil {
		return nil, err
	} else if len(stored.GetInnerGroup()) == 0 {
		return nil, ErrNotEnrolled
	} else if err := checkLockout(source); err != nil {
		return nil, err
	}
	d := newDevice(config, stored)
	if err := d.loadRows(source); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStorage, err)
	}
	stored.NeedsEscrowKey = stored.NeedsEscrowKey && d.account.lacksEscrowKey()
	d.markEnrolled()
	return d, nil
}

func (d *Device) markEnrolled() {
	d.account.revocationCount.Store(d.account.stored.RevocationCount)
	d.refresher.reportAccount(refresh.AccountChanged{OwnCount: d.account.stored.RevocationCount}, nil)
	d.history.setEnrolment(d.account.stored)
	d.account.startDeviceEvents()
	d.isEnrolled.Store(true)
}

func (a *account) load(source store.Store) (err error) {
	if a.inner, err = virtualclient.ParseInnerGroup(a.stored.InnerGroup); err != nil {
		return err
	}
	if a.credential, err = credential.Parse(a.stored.Credential); err != nil {
		return err
	}
	loadEpoch := func(_ string, value []byte) error { return a.device.keyring.Load(value) }
	return cmp.Or(a.trustIssuers(), source.Scan(keyringPrefix, loadEpoch), source.Scan(pendingPrefix, a.loadPending))
}

func (d *Device) loadGroups(source store.Store) error {
	scan := func(prefix string, load func(*group, []byte) error) error {
		return source.Scan(prefix, func(key string, value []byte) error {
			id, err := ParseGroupID(strings.TrimPrefix(key, prefix))
			if err != nil {
				return err
			}
			g := d.getOrAddGroup(id)
			g.handleEvent(groupstate.Loaded{})
			return load(g, value)
		})
	}
	return cmp.Or(
		scan(progressPrefix, func(g *group, value []byte) error {
			var stored storepb.Progress
			err := stored.UnmarshalVT(value)
			g.adoptStoredProgress(&stored)
			return err
		}),
		scan(membershipPrefix, func(g *group, value []byte) error {
			membership := &korvelv1.Membership{}
			err := membership.UnmarshalVT(value)
			g.handleEvent(groupstate.MembershipChanged{Membership: membership})
			return err
		}),
	)
}

// ID returns the device's identifier.
func (d *Device) ID() ID { return ID(d.getPublicKey()) }

// User returns the name of the device's account.
func (d *Device) User() string { return d.config.User }

// PrivateKey returns a copy of the device key, for opening further sessions as this device.
func (d *Device) PrivateKey() ed25519.PrivateKey { return slices.Clone(d.key) }

func (d *Device) getPublicKey() ed25519.PublicKey { return d.key.Public().(ed25519.PublicKey) }

// Err returns why the device has stopped (ErrClosed, ErrRevoked, ErrDeactivated or ErrStorage), or nil.
func (d *Device) Err() error {
	if d.isClosed.Load() {
		return ErrClosed
	} else if d.isErased.Load() {
		return ErrErased
	}
	return context.Cause(d.ctx)
}

// stop ends all network activity for good. It does not block.
func (d *Device) stop(cause error) {
	if !isAnyError(context.Cause(d.ctx), ErrRevoked, ErrDeactivated) {
		d.saveLockout(cause)
	}
	d.watchForErasure(cause) // The application may call Close as soon as it sees cause.
	d.cancel(cause)
	if c := d.connection.Load(); c != nil {
		go c.close(cause)
	}
}

// Close stops the device and waits until its state is durable.
func (d *Device) Close() error {
	d.dropSecretsBeforeDisconnect()
	if d.isClosed.Swap(true) {
		return nil
	}
	d.cancel(ErrClosed)
	d.Disconnect()
	if d.writer == nil || d.isErased.Load() {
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
