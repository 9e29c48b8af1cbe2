package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ErrClosed is returned by calls on a closed Client or Session.
var ErrClosed = errors.New("transport: closed")

// maxResumableNodes is the number of host names for which a Client keeps a TLS session.
const maxResumableNodes = 4

// Config describes how to reach the service.
type Config struct {
	// Addresses are the host:port addresses of the nodes.
	Addresses []string
	// PreferredAddress is tried first, and the others in a random order. If it is not among Addresses,
	// a random one is preferred, which spreads clients evenly over the nodes. A client with one session
	// replaces it if it is not among its user's home gateways; see Client.GetPreferredAddress.
	PreferredAddress string
	// RebalancePeriod (default 2 minutes) bounds the random time after which a client on another node
	// tries to return to its preferred one. Calls in flight have 2 s to finish on the previous node.
	RebalancePeriod time.Duration
	// TLS verifies the nodes. Nil uses the system's roots. NextProtos is ignored.
	TLS *tls.Config
	// OpenStream replaces WebSocket. Set it to grpctransport.OpenStream behind a proxy that passes only
	// gRPC. That is not the default because it doubles a node's memory for the connection and costs more
	// CPU (journal/push-transport.md).
	OpenStream OpenStreamFunc
	// DialContext replaces the default dialer, which honours HTTPS_PROXY and NO_PROXY.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Observe, if set, is called after every transmission of a request. It must not block.
	Observe func(Attempt)
	// ObserveConnectionEnd, if set, is called after every connection and failed attempt to connect. It must not block.
	ObserveConnectionEnd func(ConnectionEnd)
}

// Attempt is one transmission of a request and its result.
type Attempt struct {
	User      string
	DeviceKey []byte
	Address   string
	Request   *korvelv1.Request
	// Response holds an OUTCOME_UNKNOWN error if the connection or the context ended first.
	Response   *korvelv1.Response
	Start, End time.Time
}

// Client is a self-repairing connection to the service. It is safe for concurrent use.
type Client struct {
	config        Config
	ctx           context.Context
	cancel        context.CancelCauseFunc
	stopped       chan struct{}
	sessionOpened chan struct{}
	// preferredAddress is a copy of the dialer's. sessionCount is the length of sessions.
	preferredAddress  atomic.Pointer[string]
	sessionCount      atomic.Int32
	urgentCallCount   atomic.Int32
	urgentCallStarted chan struct{}
	// isBackground is written under mutex.
	isBackground atomic.Bool

	mutex         sync.RWMutex
	current       *connection
	changed       chan struct{} // closed when current is replaced
	outage        chan struct{} // closed and replaced when every node has failed
	lastError     error
	sessions      map[uint32]*Session
	lastSessionID uint32
}

// Dial returns a Client that connects in the background.
func Dial(config Config) *Client {
	config.Addresses = slices.Clone(config.Addresses)
	config.TLS = cmp.Or(config.TLS.Clone(), &tls.Config{})
	config.TLS.NextProtos = nil // h2 would select gRPC, which adds it by itself
	if config.TLS.ClientSessionCache == nil {
		config.TLS.ClientSessionCache = tls.NewLRUClientSessionCache(maxResumableNodes)
	}
	c := &Client{
		config:            config,
		stopped:           make(chan struct{}),
		sessionOpened:     make(chan struct{}, 1),
		urgentCallStarted: make(chan struct{}, 1),
		changed:           make(chan struct{}),
		outage:            make(chan struct{}),
		sessions:          map[uint32]*Session{},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	if len(config.Addresses) == 0 {
		c.cancel(errors.New("transport: Config.Addresses is empty"))
	}
	go newConnector(c).maintainConnection()
	return c
}

// Close ends all sessions and the connection.
func (c *Client) Close() {
	c.cancel(ErrClosed)
	<-c.stopped
}

// Reconnect drops the connection and dials the next node. Call it when the network changes.
func (c *Client) Reconnect() {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.current != nil {
		c.current.cancel(errors.New("reconnect requested"))
	}
}

// WatchForOutage returns a channel that is closed when c next finds that all its nodes have failed. c keeps dialling.
func (c *Client) WatchForOutage() <-chan struct{} {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.outage
}

func (c *Client) reportOutage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.outage)
	c.outage = make(chan struct{})
}

// SetBackground says whether nobody is looking at the devices of c, as when their window is hidden. In the background
// messages arrive in batches, up to 10 s late, and a silent node is noticed after up to 20 s. That saves wake-ups here
// and CPU on the node. Responses, commits, invitations and account updates are not delayed.
func (c *Client) SetBackground(isBackground bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBackground.Store(isBackground)
	if c.current != nil {
		c.current.setBackground(isBackground)
	}
}

// waitForSession keeps an unused Client from reconnecting, because a node ends a connection that
// opens no session.
func (c *Client) waitForSession() {
	if c.countSessions() == 0 {
		select {
		case <-c.sessionOpened:
		case <-c.ctx.Done():
		}
	}
}

// setConnection publishes conn after queueing every session's authentication on it.
func (c *Client) setConnection(conn *connection, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if conn != nil {
		conn.setBackground(c.isBackground.Load())
		for _, session := range c.sessions {
			session.authenticate(conn, 0)
		}
	}
	c.current, c.lastError = conn, err
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *Client) isCurrent(conn *connection) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.current == conn
}

// getAnySession returns nil if there is no session.
func (c *Client) getAnySession() *Session {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, session := range c.sessions {
		return session
	}
	return nil
}

func (c *Client) countSessions() int { return int(c.sessionCount.Load()) }

func (c *Client) getSession(id uint32) *Session {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.sessions[id]
}

func (c *Client) dispatchPushes(frame *korvelv1.ServerFrame) {
	for _, update := range frame.AccountUpdates {
		for _, id := range update.SessionIds {
			if session := c.getSession(id); session != nil && session.handler.AccountUpdate != nil {
				session.reportLogReceipt(update.LogReceipt)
				session.handler.AccountUpdate(update)
			}
		}
	}
	for _, update := range frame.GroupUpdates {
		for _, id := range update.SessionIds {
			if session := c.getSession(id); session != nil && session.handler.GroupUpdate != nil {
				session.reportLogReceipt(update.LogReceipt)
				session.handler.GroupUpdate(update)
			}
		}
	}
	for _, end := range frame.SessionEnds {
		switch session := c.getSession(end.SessionId); {
		case session == nil:
		case end.Error == nil || end.Error.Code.IsRetryable():
			session.Reauthenticate()
		default:
			session.end(end.Error)
		}
	}
}

// waitBeforeRetry sleeps for a backoff that grows with attemptCount, and at least for the delay that
// refusal, which may be nil, requests. It returns early if ctx ends.
func waitBeforeRetry(ctx context.Context, refusal *korvelv1.Error, attemptCount int) {
	const maxBackoff = 480 * time.Millisecond
	requested := time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond
	// The offset skips the attempts that ComputeDelay repeats at once. Callers check ctx.
	_ = backoff.Sleep(ctx, max(backoff.ComputeDelay(attemptCount+2, maxBackoff), requested+backoff.DrawJitter(requested/2)))
}
