package session

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/erasure"
)

// Connection is one online period of a Session. All background goroutines belong to it.
type Connection struct {
	transport *transport.Session
	client    *transport.Client
	ctx       context.Context
	cancel    context.CancelCauseFunc
	// headsKnown is closed once the first subscription has reported which groups are behind.
	// accountKnown is closed after the first account sync.
	headsKnown, accountKnown           chan struct{}
	closeHeadsKnown, closeAccountKnown func()
	// timeKnown is closed after the first authentication, which sets the device's clock.
	timeKnown        chan struct{}
	closeTimeKnown   func()
	maintenanceTimer *time.Timer
	backgroundWindow *backgroundWindow
	// minCallTime is the duration of the fastest call, which is about the round trip.
	minCallTime atomic.Int64
	// erasureWatcher runs from a lockout until Disconnect.
	erasureWatcher erasure.Watcher

	// mutex orders AddWork before the Wait that follows close.
	mutex      sync.RWMutex
	goroutines sync.WaitGroup
}

// AddWork makes Disconnect wait for a call of EndWork. It returns false if c is closed.
func (c *Connection) AddWork() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.goroutines.Add(1)
	return true
}

// EndWork follows a successful AddWork.
func (c *Connection) EndWork() { c.goroutines.Done() }

// Spawn runs work in a goroutine, unless c is closed.
func (c *Connection) Spawn(work func()) bool {
	if !c.AddWork() {
		return false
	}
	go func() {
		defer c.EndWork()
		work()
	}()
	return true
}

func (c *Connection) cancelWork(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancel(cause)
}

func (c *Connection) close(cause error) {
	c.cancelWork(cause)
	c.transport.Close()
	c.maintenanceTimer.Stop()
	c.MarkHeadsKnown()
	c.MarkAccountKnown()
	c.closeTimeKnown()
}

// Context ends when c closes.
func (c *Connection) Context() context.Context { return c.ctx }

// MarkHeadsKnown records that a subscription has reported which groups are behind.
func (c *Connection) MarkHeadsKnown() { c.closeHeadsKnown() }

// MarkAccountKnown records a complete sync of the account.
func (c *Connection) MarkAccountKnown() { c.closeAccountKnown() }

// IsResumed reports that c is open, and has read the account and the groups' heads.
func (c *Connection) IsResumed() bool {
	return concurrency.IsClosed(c.accountKnown) && concurrency.IsClosed(c.headsKnown) && c.ctx.Err() == nil
}

// IsAccountKnown reports a call of MarkAccountKnown, or that c has closed.
func (c *Connection) IsAccountKnown() bool { return concurrency.IsClosed(c.accountKnown) }

// IsAuthenticated reports that the first authentication has completed, or that c has closed.
func (c *Connection) IsAuthenticated() bool { return concurrency.IsClosed(c.timeKnown) }

// IsWaiting reports that a call would now wait for the transport.
func (c *Connection) IsWaiting() bool { return c.transport.GetWaitReason() != nil }

// Reauthenticate follows the device's activation.
func (c *Connection) Reauthenticate() { c.transport.Reauthenticate() }
