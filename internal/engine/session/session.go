package session

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/erasure"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Config configures a Session.
type Config struct {
	User   string
	Client *transport.Client
	// ClientVersion, unless zero, is announced instead of korvelv1.ClientVersion.
	ClientVersion uint32
	Logger        *slog.Logger
}

// Handler receives what happens to a Session. A method without a context must not block.
type Handler interface {
	// HandleConnect precedes each connection, and HandleDisconnect follows the end of its goroutines.
	HandleConnect()
	HandleDisconnect()
	// HandleAuthentication follows each authentication of an enrolled, active device.
	HandleAuthentication(*Connection, *korvelv1.Hello)
	// HandleResumption is called when Connection.IsResumed may have become true.
	HandleResumption(*Connection)
	HandleGroupUpdate(*korvelv1.GroupUpdate)
	HandleAccountUpdate(*korvelv1.AccountUpdate)
	// HasPendingRevocation is that of transport.Handler.
	HasPendingRevocation() bool
	// HasUnprocessedPush makes Disconnect ask the service for a wake.
	HasUnprocessedPush() bool
	// WaitUntilIdle returns when deferred work need not yield to a refresh.
	WaitUntilIdle(context.Context) error
	// BuildErasureConfig follows a lockout of a device with a store.
	BuildErasureConfig(*transport.Client) erasure.Config
	// RunMaintenance is the work of ScheduleMaintenance and RequestMaintenance.
	RunMaintenance(context.Context) error
}

// Session is a device's access to the service, from its opening until it stops. It outlasts its connections.
type Session struct {
	config       Config
	key          ed25519.PrivateKey
	writer       *persist.Writer
	handler      Handler
	clock        Clock
	history      historyEvidence
	blockedReads blockedReads

	// ctx ends, with the cause that Err returns, when the device stops for good.
	ctx                            context.Context
	cancel                         context.CancelCauseFunc
	isEnrolled, isClosed, isErased atomic.Bool

	// lifecycleMutex guards config.Client and the changes of connection.
	lifecycleMutex  sync.Mutex
	connection      atomic.Pointer[Connection]
	maintenanceTask Task
}

// New returns a disconnected session of the device with key. writer is nil without a store.
func New(config Config, key ed25519.PrivateKey, writer *persist.Writer, handler Handler) *Session {
	s := &Session{config: config, key: key, writer: writer, handler: handler}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// User returns the name of the device's account.
func (s *Session) User() string { return s.config.User }

// SetUser replaces Config.User. The device must be disconnected and not enrolled.
func (s *Session) SetUser(user string) { s.config.User = user }

// Key returns the device key, which must not be modified.
func (s *Session) Key() ed25519.PrivateKey { return s.key }

// PublicKey returns the public part of Key.
func (s *Session) PublicKey() ed25519.PublicKey { return s.key.Public().(ed25519.PublicKey) }

// Clock returns the service's clock.
func (s *Session) Clock() *Clock { return &s.clock }

// Context ends when the device stops.
func (s *Session) Context() context.Context { return s.ctx }

// MarkEnrolled starts the handling of pushes and lockouts. stored is the account at that time.
func (s *Session) MarkEnrolled(stored *storepb.Account) {
	s.history.setEnrolment(stored)
	s.isEnrolled.Store(true)
}

// IsEnrolled reports a call of MarkEnrolled.
func (s *Session) IsEnrolled() bool { return s.isEnrolled.Load() }

// LoadReceipts reads the receipts that the device presents at each authentication.
func (s *Session) LoadReceipts(source store.Store) error { return s.history.load(source) }

// IsErased reports that the store was erased on request, after which nothing may be written.
func (s *Session) IsErased() bool { return s.isErased.Load() }

// FindConnection returns nil while the device is disconnected. Unlike GetConnection, it may return a closed one.
func (s *Session) FindConnection() *Connection { return s.connection.Load() }

// Close stops the session and waits for its goroutines. It returns false if an earlier call has.
func (s *Session) Close() bool {
	if s.isClosed.Swap(true) {
		return false
	}
	s.cancel(failure.ErrClosed)
	s.Disconnect()
	return true
}

// Connect resumes work after Disconnect. It does not wait for the network.
func (s *Session) Connect() {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if s.connection.Load() != nil || s.Err() != nil {
		return
	}
	s.handler.HandleConnect()
	c := &Connection{client: s.config.Client, backgroundWindow: newBackgroundWindow(s.GetRoundTrip)}
	reportResumption := func() { s.handler.HandleResumption(c) }
	c.headsKnown, c.closeHeadsKnown = concurrency.NewLatch(reportResumption)
	c.accountKnown, c.closeAccountKnown = concurrency.NewLatch(reportResumption)
	c.timeKnown, c.closeTimeKnown = concurrency.NewLatch(func() {})
	c.minCallTime.Store(int64(maxRoundTrip))
	c.maintenanceTimer = time.AfterFunc(math.MaxInt64, s.RequestMaintenance)
	c.ctx, c.cancel = context.WithCancelCause(s.ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transport = s.config.Client.OpenSession(s.User(), s.key, transport.Handler{
		HandlesDeposits: true,
		ClientVersion:   cmp.Or(s.config.ClientVersion, korvelv1.ClientVersion),
		GetHistory:      s.history.getEvidence,
		GetLogReceipts:  s.history.log.listReceipts,
		LogReceipt:      s.keepLogReceipt,
		CheckHello:      s.history.checkDeployment,
		Connected: func(hello *korvelv1.Hello, response *korvelv1.AuthenticateResponse) {
			s.clock.setTime(response.GetUnixMs(), response.GetRetentionClockMs())
			s.KeepReceipt(response.GetHistoryReceipt(), false)
			c.closeTimeKnown()
			if response.GetState() == korvelv1.Device_ACTIVE && s.isEnrolled.Load() {
				s.handler.HandleAuthentication(c, hello)
			}
		},
		GroupUpdate:   s.handler.HandleGroupUpdate,
		AccountUpdate: s.handler.HandleAccountUpdate,
		Ended:         func(err error) { s.Stop(failure.Translate(err)) },

		HasPendingRevocation:   s.handler.HasPendingRevocation,
		AcceptsAbridgedCommits: true,
	})
	s.connection.Store(c)
}

// Disconnect closes the session and ends all background work. The state is kept.
func (s *Session) Disconnect() {
	waitForWakeRequest := func() {}
	defer func() { waitForWakeRequest() }()
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if c := s.connection.Swap(nil); c != nil {
		c.cancelWork(failure.ErrOffline)
		if s.handler.HasUnprocessedPush() {
			waitForWakeRequest = c.transport.CloseWithWake()
		}
		c.close(failure.ErrOffline)
		c.goroutines.Wait()
		c.erasureWatcher.Stop()
		s.handler.HandleDisconnect()
	}
}

// SetClient replaces Config.Client for the next Connect. The device must be disconnected.
func (s *Session) SetClient(client *transport.Client) error {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	if client == nil || s.connection.Load() != nil {
		return fmt.Errorf("%w: SetClient needs a client and a disconnected device", failure.ErrInvalidArgument)
	}
	s.config.Client = client
	return nil
}

// GetConnection returns an error if the device is disconnected or has stopped.
func (s *Session) GetConnection() (*Connection, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	if c := s.connection.Load(); c != nil {
		return c, nil
	}
	return nil, failure.ErrOffline
}

// WaitUntilResumed waits until this connection has read the account and the groups' heads.
func (s *Session) WaitUntilResumed(ctx context.Context) error {
	c, err := s.GetConnection()
	if err != nil {
		return err
	}
	if err := cmp.Or(concurrency.WaitForChannel(ctx, c.accountKnown), concurrency.WaitForChannel(ctx, c.headsKnown)); err != nil {
		return errors.Join(err, c.transport.GetWaitReason(), context.Cause(c.ctx))
	}
	return context.Cause(c.ctx)
}

// WaitForHello returns once the device has the service's time.
func (s *Session) WaitForHello(ctx context.Context) (*korvelv1.Hello, error) {
	c := s.connection.Load()
	hello, err := c.transport.WaitForHello(ctx)
	if err != nil {
		return nil, failure.Translate(err)
	}
	return hello, concurrency.WaitForChannel(ctx, c.timeKnown)
}

// Err returns why the device has stopped (ErrClosed, ErrRevoked, ErrDeactivated or ErrStorage), or nil.
func (s *Session) Err() error {
	if s.isClosed.Load() {
		return failure.ErrClosed
	} else if s.isErased.Load() {
		return failure.ErrErased
	}
	return context.Cause(s.ctx)
}

// Stop ends all network activity for good. It does not block.
func (s *Session) Stop(cause error) {
	if !failure.IsAny(context.Cause(s.ctx), failure.ErrRevoked, failure.ErrDeactivated) {
		s.saveLockout(cause)
	}
	s.watchForErasure(cause) // The application may call Close as soon as it sees cause.
	s.cancel(cause)
	if c := s.connection.Load(); c != nil {
		go c.close(cause)
	}
}

// IsConnected reports that FindConnection would return a connection.
func (s *Session) IsConnected() bool { return s.connection.Load() != nil }
