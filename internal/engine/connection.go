package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/erasure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxRetryDelay = 5 * time.Second

// connection is one online period of a Device. All background goroutines belong to it.
type connection struct {
	session *transport.Session
	client  *transport.Client
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// headsKnown is closed once the first subscription has reported which groups are behind.
	// accountKnown is closed after the first account sync.
	headsKnown, accountKnown         chan struct{}
	markHeadsKnown, markAccountKnown func()
	// timeKnown is closed after the first authentication, which sets the device's clock.
	timeKnown        chan struct{}
	markTimeKnown    func()
	maintenanceTimer *time.Timer
	backgroundWindow *backgroundWindow
	// minCallTime is the duration of the fastest call, which is about the round trip.
	minCallTime atomic.Int64
	// erasureWatcher runs from a lockout until Disconnect.
	erasureWatcher erasure.Watcher

	// mutex orders addWork before the Wait that follows close.
	mutex      sync.RWMutex
	goroutines sync.WaitGroup
}

// addWork makes Disconnect wait for a call of c.goroutines.Done. It returns false if c is closed.
func (c *connection) addWork() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.goroutines.Add(1)
	return true
}

// spawn runs work in a goroutine, unless c is closed.
func (c *connection) spawn(work func()) bool {
	if !c.addWork() {
		return false
	}
	go func() {
		defer c.goroutines.Done()
		work()
	}()
	return true
}

func (c *connection) cancelWork(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancel(cause)
}

func (c *connection) close(cause error) {
	c.cancelWork(cause)
	c.session.Close()
	c.maintenanceTimer.Stop()
	c.markHeadsKnown()
	c.markAccountKnown()
	c.markTimeKnown()
}

// Connect resumes work after Disconnect. It does not wait for the network.
func (d *Device) Connect() {
	d.lifecycleMutex.Lock()
	defer d.lifecycleMutex.Unlock()
	if d.connection.Load() != nil || d.Err() != nil {
		return
	}
	d.account.mutex.Lock()
	d.account.restartEpochsDeadline()
	d.account.mutex.Unlock()
	c := &connection{client: d.config.Client, backgroundWindow: newBackgroundWindow()}
	reportResumption := func() { d.refresher.reportResumption(c) }
	c.headsKnown, c.markHeadsKnown = newLatch(reportResumption)
	c.accountKnown, c.markAccountKnown = newLatch(reportResumption)
	c.timeKnown, c.markTimeKnown = newLatch(func() {})
	c.minCallTime.Store(int64(maxRoundTrip))
	c.maintenanceTimer = time.AfterFunc(math.MaxInt64, func() { d.scheduleTask(&d.maintenanceTask, d.runMaintenance) })
	c.ctx, c.cancel = context.WithCancelCause(d.ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session = d.config.Client.OpenSession(d.User(), d.key, transport.Handler{
		HandlesDeposits: true,
		ClientVersion:   cmp.Or(d.config.Hooks.ClientVersion, korvelv1.ClientVersion),
		GetHistory:      d.history.getEvidence,
		GetLogReceipts:  d.history.log.listReceipts,
		LogReceipt:      d.keepLogReceipt,
		CheckHello:      d.history.checkDeployment,
		Connected: func(hello *korvelv1.Hello, response *korvelv1.AuthenticateResponse) {
			d.clock.setTime(response.GetUnixMs(), response.GetRetentionClockMs())
			d.history.keepReceipt(d.writer, response.GetHistoryReceipt(), false)
			c.markTimeKnown()
			if response.GetState() == korvelv1.Device_ACTIVE && d.isEnrolled.Load() {
				c.spawn(func() { d.resume(c, hello) })
			}
		},
		GroupUpdate:   d.handleGroupUpdate,
		AccountUpdate: d.account.handlePush,
		Ended:         func(err error) { d.stop(translateError(err)) },

		HasPendingRevocation:   d.account.hasPendingRevocation,
		AcceptsAbridgedCommits: true,
	})
	d.connection.Store(c)
}

func (a *account) hasPendingRevocation() bool {
	return readLocked(a, func() bool {
		for _, status := range a.revocations {
			if !status.Done {
				return true
			}
		}
		return false
	})
}

// Disconnect closes the session and ends all background work. The state is kept.
func (d *Device) Disconnect() {
	d.dropSecretsBeforeDisconnect()
	waitForWakeRequest := func() {}
	defer func() { waitForWakeRequest() }()
	d.lifecycleMutex.Lock()
	defer d.lifecycleMutex.Unlock()
	if c := d.connection.Swap(nil); c != nil {
		c.cancelWork(ErrOffline)
		if slices.ContainsFunc(d.getGroups(), (*group).hasUnprocessedPush) {
			waitForWakeRequest = c.session.CloseWithWake()
		}
		c.close(ErrOffline)
		c.goroutines.Wait()
		c.erasureWatcher.Stop()
		d.refresher.handleEvent(refresh.Disconnected{})
	}
}

// SetClient replaces Config.Client for the next Connect. The device must be disconnected.
func (d *Device) SetClient(client *transport.Client) error {
	d.lifecycleMutex.Lock()
	defer d.lifecycleMutex.Unlock()
	if client == nil || d.connection.Load() != nil {
		return fmt.Errorf("%w: SetClient needs a client and a disconnected device", ErrInvalidArgument)
	}
	d.config.Client = client
	return nil
}

// resume follows each authentication. Push is soft state, so every head is compared again.
func (d *Device) resume(c *connection, hello *korvelv1.Hello) {
	if err := d.account.applyHello(hello); err != nil {
		d.config.Logger.Warn("applying Hello failed", "error", err)
	}
	d.account.requestSync()
	d.scheduleMaintenance(firstMaintenanceDelay)
	d.resumeGroups(c)
}

func (d *Device) handleGroupUpdate(update *korvelv1.GroupUpdate) {
	if len(update.GroupId) != len(GroupID{}) {
		return
	}
	if g := d.findGroup(GroupID(update.GroupId)); g != nil {
		g.recordPush(update)
		g.enqueueRecords(update.HeadSequence, update.Records, true)
		g.acceptInvitation(update.CommitInvitation)
		if g.shareCommits(update.Records) {
			// The devices that the commit adds need its tree now, not after the backlog of handshakes.
			g.handleEvent(groupstate.WorkRequested{Work: groupstate.Follow})
		}
		g.schedule()
	}
}

func (d *Device) getConnection() (*connection, error) {
	if err := d.Err(); err != nil {
		return nil, err
	}
	if c := d.connection.Load(); c != nil {
		return c, nil
	}
	return nil, ErrOffline
}

// call sends request and retries it until it is answered, ctx ends or the device disconnects.
func (d *Device) call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	c, err := d.getConnection()
	if err != nil {
		return nil, err
	}
	request.FollowsConflict = ctx.Value(conflictKey{}) != nil
	start := time.Now()
	response, err := c.session.Call(ctx, request)
	if err == nil && !d.clock.isSet() {
		// A response can overtake the handler of the authentication that preceded it.
		err = waitForChannel(ctx, c.timeKnown)
	}
	if err == nil {
		d.history.keepReceipt(d.writer, response.HistoryReceipt, response.GetCommit() != nil)
		c.minCallTime.Store(min(c.minCallTime.Load(), int64(time.Since(start))))
		if isBackground(ctx) {
			c.backgroundWindow.recordCall(request.SizeVT() + response.SizeVT())
		}
		return response, nil
	}
	err = translateError(err)
	if isAnyError(err, ErrRevoked, ErrDeactivated) {
		d.stop(err)
	} else if c.ctx.Err() != nil {
		err = errors.Join(err, context.Cause(c.ctx))
	}
	return nil, err
}

// task is background work that runs in at most one goroutine, and in none while idle.
type task struct {
	requestCount atomic.Int32
}

// scheduleTask makes step run until it succeeds, starting after this call. It does not block, and
// does nothing while the device is offline.
func (d *Device) scheduleTask(t *task, step func(context.Context) error) {
	if t.requestCount.Add(1) > 1 {
		return
	}
	for {
		c := d.connection.Load()
		if c != nil && c.spawn(func() { d.runTask(c.ctx, t, step) }) {
			return
		}
		// A request that a newer connection made meanwhile must not be dropped.
		if count := t.requestCount.Load(); d.connection.Load() == c && t.requestCount.CompareAndSwap(count, 0) {
			return
		}
	}
}

func (d *Device) runTask(ctx context.Context, t *task, step func(context.Context) error) {
	for {
		count := t.requestCount.Load()
		d.retry(ctx, step)
		if t.requestCount.CompareAndSwap(count, 0) {
			return
		}
	}
}

// retry calls step, with backoff, until it succeeds or ctx ends.
func (d *Device) retry(ctx context.Context, step func(context.Context) error) {
	for failureCount := 0; backoff.Sleep(ctx, backoff.ComputeDelay(failureCount, maxRetryDelay)) == nil; failureCount++ {
		err := step(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		d.config.Logger.Warn("background work failed", "user", d.User(), "failure_count", failureCount+1, "error", err)
		if failureCount == 0 {
			d.reconnectIfIssuerUnknown(err)
		}
	}
}

// reconnectIfIssuerUnknown obtains a new Hello, which lists a rotated issuer key.
func (d *Device) reconnectIfIssuerUnknown(err error) {
	if errors.Is(err, credential.ErrUnknownIssuer) {
		d.config.Client.Reconnect()
	}
}

// waitUntilResumed waits until this connection has read the account and the groups' heads.
func (d *Device) waitUntilResumed(ctx context.Context) error {
	c, err := d.getConnection()
	if err != nil {
		return err
	}
	if err := cmp.Or(waitForChannel(ctx, c.accountKnown), waitForChannel(ctx, c.headsKnown)); err != nil {
		return errors.Join(err, c.session.GetWaitReason(), context.Cause(c.ctx))
	}
	return context.Cause(c.ctx)
}

// maxRoundTrip is assumed until a call has been faster.
const maxRoundTrip = 5 * time.Second

func (d *Device) getRoundTrip() time.Duration {
	if c := d.connection.Load(); c != nil {
		return time.Duration(c.minCallTime.Load())
	}
	return maxRoundTrip
}

// getRoundTripMs returns CommitRequest.round_trip_ms, which is positive.
func (d *Device) getRoundTripMs() uint32 { return uint32(d.getRoundTrip().Milliseconds()) + 1 }
