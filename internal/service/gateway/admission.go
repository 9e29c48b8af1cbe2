package gateway

import (
	"cmp"
	"runtime"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	inactiveSessionDivisor     = 10
	maxSessionsPerConnection   = 16384
	maxSubscriptionsPerSession = 65536
)

// Limits bounds the memory of a Gateway. A zero field takes the default in parentheses.
type Limits struct {
	// MaxConnections bounds the client connections (100,000).
	MaxConnections int64 `toml:"max_connections,omitempty"`
	// MaxSessions bounds the sessions of all connections (500,000).
	MaxSessions int64 `toml:"max_sessions,omitempty"`
	// MaxRequestBytes bounds the ordinary requests in flight (256 MiB). Requests with priority may
	// use as much again, and so may unverified subscriptions.
	MaxRequestBytes int64 `toml:"max_request_bytes,omitempty"`
	// MaxHandshakesPerSecond bounds the rate of accepted connections (250 for each core).
	MaxHandshakesPerSecond int64 `toml:"max_handshakes_per_second,omitempty"`
	// MaxInputBytes bounds the large frames that are partly received (256 MiB).
	MaxInputBytes int64 `toml:"max_input_bytes,omitempty"`
	// MaxOutputBytes is the unread output above which slow readers get smaller queues (256 MiB).
	MaxOutputBytes int64 `toml:"max_output_bytes,omitempty"`
}

// WithDefaults returns l with every zero field set to its default.
func (l Limits) WithDefaults() Limits {
	return Limits{
		MaxConnections:         cmp.Or(l.MaxConnections, 100_000),
		MaxSessions:            cmp.Or(l.MaxSessions, 500_000),
		MaxRequestBytes:        cmp.Or(l.MaxRequestBytes, 256<<20),
		MaxHandshakesPerSecond: cmp.Or(l.MaxHandshakesPerSecond, 250*int64(runtime.GOMAXPROCS(0))),
		MaxInputBytes:          cmp.Or(l.MaxInputBytes, 256<<20),
		MaxOutputBytes:         cmp.Or(l.MaxOutputBytes, 256<<20),
	}
}

// admitRequest charges request to ticket, or returns an OVERLOADED error.
func (g *Gateway) admitRequest(ticket *flowcontrol.Ticket, request flowcontrol.Request) *korvelv1.Error {
	scope := g.flow.Admit(ticket, request)
	if scope != "" {
		return g.shedRequest(scope, "the "+scope+" has too many requests in flight")
	}
	return nil
}

// shedRequest counts a refusal and returns its error.
func (g *Gateway) shedRequest(limit, message string) *korvelv1.Error {
	g.metrics.shedRequests.WithLabelValues(limit).Inc()
	retryAfter := uint32(traffic.RetryDelay.Milliseconds())
	return &korvelv1.Error{Code: korvelv1.Error_OVERLOADED, Message: message, RetryAfterMs: retryAfter}
}
