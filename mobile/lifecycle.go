// Package mobile wraps package device in the types that gobind binds for Java and Objective-C. Most of it is generated
// from the list that it shares with the npm package. Group and device IDs are hexadecimal strings.
//
// Every method is safe for concurrent use and may block, so none belongs on a UI thread. See docs/packages.md.
package mobile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/binding"
)

// Device is one device of a user. In the foreground it is connected and locks its store. In the
// background it holds no connection, file or lock, and its calls fail with ErrorBackground.
type Device struct {
	storePath        string
	config           device.Config
	storeKey         []byte
	transportConfig  transport.Config
	preferredAddress atomic.Value            // string
	session          atomic.Pointer[session] // nil in the background
}

// session is one period in the foreground.
type session struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	isEnrolment bool

	opened  chan struct{} // closed once device or openErr is set
	device  *binding.Device
	openErr error

	closed   chan struct{} // closed once the store is unlocked and closeErr is set
	closeErr error
}

// CodeListener is implemented by the application.
type CodeListener interface {
	// ShowCode receives, on a thread of the SDK, the code to pass to ApproveLink or ApproveRecovery on a sibling.
	ShowCode(code string)
}

// CreateDevice returns a Device in the background. storeKey is 32 random bytes from the platform's key store.
func CreateDevice(config *Config, storeKey []byte) (*Device, error) {
	if config == nil || config.StorePath == "" {
		return nil, addErrorCode(binding.NewArgumentError("Config.StorePath is empty"))
	}
	if len(storeKey) != store.KeyBytes {
		return nil, addErrorCode(binding.NewArgumentError("storeKey has %d bytes, expected %d", len(storeKey), store.KeyBytes))
	}
	transportConfig, err := config.buildTransportConfig()
	if err != nil {
		return nil, addErrorCode(err)
	}
	deviceConfig, err := config.buildDeviceConfig()
	if err != nil {
		return nil, addErrorCode(err)
	}
	// gobind frees a []byte argument when the call returns.
	return &Device{
		storePath: config.StorePath, config: deviceConfig, storeKey: slices.Clone(storeKey), transportConfig: transportConfig,
	}, nil
}

// EnterForeground opens the store and connects, without waiting for the network. It does nothing in the
// foreground. It fails with ErrorNotEnrolled until Enrol, Link or Recover has succeeded, and with
// ErrorStoreInUse while another Device, in any process, has the store in the foreground.
func (d *Device) EnterForeground() error {
	return addErrorCode(d.startSession(false, binding.OpenDevice))
}

// EnterBackground ends all calls with ErrorBackground, and returns once the state is durable and the store is
// unlocked. Unacknowledged events are received again in the foreground. Call it also to dispose of the Device.
func (d *Device) EnterBackground() error {
	s := d.session.Load()
	if s == nil {
		return nil
	}
	s.cancel(binding.ErrBackground)
	<-s.closed
	return addErrorCode(s.closeErr)
}

// Enrol creates the account of user with this as its first device, and enters the foreground.
func (d *Device) Enrol(cancellation *Cancellation, user, deviceName string) error {
	return d.startEnrolment(cancellation, binding.PrepareEnrolment(user, deviceName))
}

// Recover is Enrol for a user who has lost every device. If that needs approval, it waits for the approval
// of the code that listener receives, or fails with ErrorApprovalRequired if listener is nil.
func (d *Device) Recover(cancellation *Cancellation, user, deviceName string, listener CodeListener) error {
	return d.startEnrolment(cancellation, binding.PrepareRecovery(user, deviceName, wrapCodeListener(listener)))
}

// Link adds this device to the account of user. It returns in the foreground, once a sibling has approved
// the code that listener receives.
func (d *Device) Link(cancellation *Cancellation, user, deviceName string, listener CodeListener) error {
	return d.startEnrolment(cancellation, binding.PrepareLink(user, deviceName, wrapCodeListener(listener)))
}

func wrapCodeListener(listener CodeListener) func(code string) {
	if listener == nil {
		return nil
	}
	return func(code string) { go listener.ShowCode(code) }
}

// Erase enters the background and deletes the store's keys and messages. After ErrorRevoked or ErrorDeactivated,
// call it if the user agrees. After ErrorErased it lets the store hold a new device. It does not revoke the device.
func (d *Device) Erase() error {
	_ = d.EnterBackground() // It fails only if the state could not be written.
	database, err := d.openStore()
	if err == nil {
		err = wrapStorageError(errors.Join(store.Erase(database), database.Close()))
	}
	return addErrorCode(err)
}

func (d *Device) openStore() (*store.SQLite, error) {
	database, err := store.OpenSQLite(d.storePath, d.storeKey)
	return database, wrapStorageError(err)
}

func wrapStorageError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", device.ErrStorage, err)
}

func (d *Device) startEnrolment(cancellation *Cancellation, open binding.StartFunc) error {
	return addErrorCode(d.startSession(true, func(ctx context.Context, config device.Config) (started *device.Device, err error) {
		err = runCancellable(ctx, cancellation, func(ctx context.Context) (err error) {
			started, err = open(ctx, config)
			return err
		})
		return started, err
	}))
}

func (d *Device) startSession(isEnrolment bool, open binding.StartFunc) error {
	s := &session{isEnrolment: isEnrolment, opened: make(chan struct{}), closed: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	for !d.session.CompareAndSwap(nil, s) {
		switch current := d.session.Load(); {
		case current == nil:
		case current.ctx.Err() != nil:
			<-current.closed
		case isEnrolment:
			return cmp.Or(current.waitUntilOpen(), device.ErrAlreadyEnrolled)
		default:
			return current.waitUntilOpen()
		}
	}
	go func() {
		err := d.runSession(s, open)
		d.session.Store(nil)
		if s.device == nil {
			s.openErr = err
			close(s.opened)
		} else {
			s.closeErr = err
		}
		close(s.closed)
	}()
	<-s.opened
	return s.openErr
}

// runSession owns the store, the client and the device until open fails or s is cancelled.
func (d *Device) runSession(s *session, open binding.StartFunc) (err error) {
	database, err := d.openStore()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, wrapStorageError(database.Close())) }()

	transportConfig := d.transportConfig
	transportConfig.PreferredAddress, _ = d.preferredAddress.Load().(string)
	config := d.config
	config.Store, config.Client = database, transport.Dial(transportConfig)
	defer config.Client.Close()

	if s.device, err = binding.StartDevice(s.ctx, config, open); err != nil {
		return err
	}
	close(s.opened)
	<-s.ctx.Done()
	d.preferredAddress.Store(config.Client.GetPreferredAddress())
	return s.device.Close()
}

// waitUntilOpen does not wait for an enrolment, which depends on the network and the user.
func (s *session) waitUntilOpen() error {
	select {
	case <-s.opened:
	default:
		if s.isEnrolment {
			return fmt.Errorf("%w: Enrol, Link or Recover is in progress", device.ErrNotEnrolled)
		}
		<-s.opened
	}
	return s.openErr
}

// runCancellable calls run with a context that ends with sessionCtx or cancellation.
func runCancellable(sessionCtx context.Context, cancellation *Cancellation, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(cancellation.getContext())
	defer cancel()
	defer context.AfterFunc(sessionCtx, cancel)()
	err := run(ctx)
	if cause := cmp.Or(context.Cause(sessionCtx), ctx.Err()); err != nil && cause != nil && !errors.Is(err, cause) {
		err = fmt.Errorf("%w: %w", cause, err)
	}
	return err
}

// runCall calls run with the open device, and adds the code to its error.
func (d *Device) runCall(cancellation *Cancellation, run func(context.Context, *binding.Device) error) error {
	s := d.session.Load()
	if s == nil {
		return addErrorCode(binding.ErrBackground)
	}
	err := s.waitUntilOpen()
	if err == nil {
		err = runCancellable(s.ctx, cancellation, func(ctx context.Context) error { return run(ctx, s.device) })
	}
	return addErrorCode(err)
}
