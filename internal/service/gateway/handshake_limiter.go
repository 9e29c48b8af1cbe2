package gateway

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// Urgent clients have this part of Limits.MaxConnections, and add as much to the rate of handshakes. Anybody
	// can claim urgency, so it is a small part.
	urgentDivisor = 256
	// handshakeBurstDivisor bounds a burst of handshakes to those of a tenth of a second.
	handshakeBurstDivisor = 10
	// An optional move counts as this many handshakes, because it must not be noticed by connected devices.
	optionalHandshakeCost = 2
	// No optional move is admitted while goroutines wait saturatedDelay for the processors.
	saturatedDelay = 10 * time.Millisecond
)

var errConnectionRefused = errors.New("the connection was refused before its key exchange")

// handshakeLimiter decides at once whether a ClientHello is answered. A queue would look like a lost node to its
// clients, which would dial again and abandon their handshakes. Instead each refused client is given a time at which
// to return. See journal/recovery.md. It is safe for concurrent use.
//
// A client that only moves, to its home or off a slow node, is admitted at up to half the rate, and only if no other
// client waits, the processors are not saturated, no session has waited 0.2 s for the index, the streams are current,
// no catch-up has waited 2 s for the link, and the node is neither slow nor cut off.
type handshakeLimiter struct {
	ordinary, urgent  *rate.Limiter
	interval          time.Duration
	getProcessorDelay func() time.Duration

	mutex sync.Mutex
	// lastReturnTime is the latest time that a client was given.
	lastReturnTime time.Duration
}

func newHandshakeLimiter(perSecond int64, getProcessorDelay func() time.Duration) *handshakeLimiter {
	burst := int(perSecond/handshakeBurstDivisor) + optionalHandshakeCost
	return &handshakeLimiter{
		ordinary: rate.NewLimiter(rate.Limit(perSecond), burst),
		urgent:   rate.NewLimiter(rate.Limit(perSecond/urgentDivisor+1), burst),
		interval: time.Second / time.Duration(perSecond), getProcessorDelay: getProcessorDelay,
	}
}

func (l *handshakeLimiter) hasSpareProcessors() bool {
	return l.getProcessorDelay == nil || l.getProcessorDelay() < saturatedDelay
}

// scheduleReturn returns the delay until the first handshake that no refused client is expected to use.
func (l *handshakeLimiter) scheduleReturn() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := readClock()
	delay := max(l.lastReturnTime-now, 0) + l.interval
	if delay > korvelv1.MaxConnectionRetryDelay {
		return korvelv1.MaxConnectionRetryDelay - backoff.DrawJitter(korvelv1.MaxConnectionRetryDelay/2)
	}
	l.lastReturnTime = now + delay
	return delay
}

func (l *handshakeLimiter) hasWaitingClients() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastReturnTime > readClock()
}

// admitConnection returns the limit that refuses a client with these ALPN protocols, or "", and the argument of
// korvelv1.EncodeConnectionRefusal.
func (g *Gateway) admitConnection(protocols []string) (limit string, retryDelay time.Duration) {
	l, isUrgent := g.handshakes, slices.Contains(protocols, korvelv1.UrgentProtocol)
	switch {
	case isUrgent && l.urgent.Allow():
	case !isUrgent && g.socketCount.Load() > g.limits.MaxConnections-g.limits.MaxConnections/urgentDivisor:
		return "connections", 0
	case slices.Contains(protocols, korvelv1.OptionalProtocol):
		hasCapacity := l.hasSpareProcessors() && g.isolation.Load() == nil && !g.hub.IsLagging() && !l.hasWaitingClients()
		if !hasCapacity || !l.ordinary.AllowN(time.Now(), optionalHandshakeCost) {
			return "moves", 0
		}
	case !l.ordinary.Allow():
		return "handshakes", l.scheduleReturn()
	}
	return "", 0
}

// screenClientHello runs before the key exchange, so a refusal costs no public-key operation.
func (g *Gateway) screenClientHello(hello *tls.ClientHelloInfo) error {
	limit, retryDelay := g.admitConnection(hello.SupportedProtos)
	if limit == "" {
		g.metrics.handshakes.Inc()
		return nil
	}
	g.metrics.shedRequests.WithLabelValues(limit).Inc()
	_, err := hello.Conn.Write(korvelv1.EncodeConnectionRefusal(retryDelay))
	return errors.Join(errConnectionRefused, err, hello.Conn.Close())
}
