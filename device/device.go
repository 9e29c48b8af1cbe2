package device

import (
	"context"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
)

// Device is one device of a user.
type Device struct{ engine *engine.Device }

// ID identifies a device. It is the device's Ed25519 public key.
type ID = credential.DeviceID

func wrapDevice(engine *engine.Device, err error) (*Device, error) {
	if err != nil {
		return nil, err
	}
	return &Device{engine}, nil
}

// Enrol creates the account of config.User with this as its first device. When it returns, other
// users can add the user to groups. After a failure or crash, call it again with the same store.
func Enrol(ctx context.Context, config Config) (*Device, error) {
	return wrapDevice(startEngine(ctx, config, engine.Enrol))
}

// Recover is Enrol for a user who has lost every device. It revokes them all, and resyncs each of
// the user's groups. Earlier messages are reported as gaps. For a week after a
// report of theft or another recovery it needs approval: see Config.ShowRecoveryCode.
//
// It returns once it has joined every group, so the device can read each message that is sent later. If ctx ends
// during that wait, the recovery stands: with the same store, Recover waits again and Open returns the device at once.
// It skips a group that refuses the join. If the sign-in owns no account, it returns ErrNotEnrolled. In a cluster that
// was ever restored it creates the account instead, if the name is free.
func Recover(ctx context.Context, config Config) (*Device, error) {
	return wrapDevice(startEngine(ctx, config, engine.Recover))
}

// Open resumes the device in config.Store and connects it. It does not wait for the network, and
// loads a group's secrets and tree on first use. It returns ErrRevoked or ErrDeactivated if the device has
// ever stopped with that error. Such a device first waits up to 3 s to ask whether its erasure is requested: see ErrErased.
func Open(config Config) (*Device, error) {
	if err := config.checkStore(); err != nil {
		return nil, err
	}
	return wrapDevice(engine.Open(config.buildEngineConfig()))
}

// ID returns the device's identifier.
func (d *Device) ID() ID {
	return d.engine.ID()
}

// User returns the ID of the device's account, which can differ from Config.User.
func (d *Device) User() string {
	return d.engine.User()
}

// Err returns why the device has stopped (ErrClosed, ErrRevoked, ErrErased, ErrDeactivated or ErrStorage), or nil.
func (d *Device) Err() error {
	return d.engine.Err()
}

// Connect resumes work after Disconnect. It does not wait for the network.
func (d *Device) Connect() {
	d.engine.Connect()
}

// Disconnect closes the session and ends all background work. The state is kept.
func (d *Device) Disconnect() {
	d.engine.Disconnect()
}

// Close stops the device and waits until its state is durable.
func (d *Device) Close() error {
	return d.engine.Close()
}

// Erase closes the device and deletes its keys and unread messages from the store, which can then hold a new
// device. After ErrRevoked or ErrDeactivated, call it if the user agrees. It does not revoke the device.
func (d *Device) Erase() error {
	return d.engine.Erase()
}

// Sync reads the account, calls SyncGroup for each of its groups and waits for the store. A
// connected device stays current without this; Sync is for a caller that must know that it is.
// The account lists a group a moment after the commit that adds the user; SyncGroup has no such lag.
// It skips a group that is too large for the user's rejoin: GroupState.NeedsResync is then set, and SyncGroup returns the refusal.
func (d *Device) Sync(ctx context.Context) error {
	return d.engine.Sync(ctx)
}

// SyncAccount reads the account, after which ListGroups has every group that the account lists.
// It also refills a low pool of KeyPackages.
func (d *Device) SyncAccount(ctx context.Context) error {
	return d.engine.SyncAccount(ctx)
}

// ComputeStateDigest returns a hash of the revocation count and of every group's epoch
// authenticator. Siblings that have converged have equal digests.
func (d *Device) ComputeStateDigest() ([]byte, error) {
	return d.engine.ComputeStateDigest()
}
