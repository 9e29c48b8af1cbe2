package engine

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/grouptable"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/refresher"
	"korvel.example/korvel/internal/engine/safety"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// ID identifies a device. It is the device's Ed25519 public key.
type ID = credential.DeviceID

// Device is one device of a user. It holds the parts, and none of them holds it.
type Device struct {
	config    Config
	mlsConfig *mls.Config
	keyring   *virtualclient.Keyring
	// writer is nil without a store.
	writer    *persist.Writer
	session   *session.Session
	inbox     *inbox.Inbox
	account   *account.Account
	groupPool *outergroup.Pool
	groups    *grouptable.Table
	refresher *refresher.Refresher

	safetyNumbers safety.Tracker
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
	d.groups.DropSecretsBeforeDisconnect()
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
	d.groups.DropSecretsBeforeDisconnect()
	if !d.session.Close() || d.writer == nil || d.session.IsErased() {
		return nil
	}
	d.account.SaveKeyring()
	return d.writer.Close()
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
