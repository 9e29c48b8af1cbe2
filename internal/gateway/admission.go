package gateway

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"sync/atomic"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxSessionsPerDevice       = 16
	maxInactiveSessionsPerUser = 2 * korvelv1.MaxDevices
	inactiveSessionDivisor     = 10
	maxSessionsPerConnection   = 16384
	maxSubscriptionsPerSession = 65536
	// requestOverheadBytes is charged for each request in addition to its size.
	requestOverheadBytes = 4 << 10
	// fairShareBytes is what a session or group may have in flight before it yields to others.
	fairShareBytes   = 8 * requestOverheadBytes
	groupBucketCount = 1 << 14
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
	// MaxHandshakesPerSecond bounds the rate of accepted connections (1,000 for each core).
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
		MaxHandshakesPerSecond: cmp.Or(l.MaxHandshakesPerSecond, 1000*int64(runtime.GOMAXPROCS(0))),
		MaxInputBytes:          cmp.Or(l.MaxInputBytes, 256<<20),
		MaxOutputBytes:         cmp.Or(l.MaxOutputBytes, 256<<20),
	}
}

// usage is the cost, in bytes, of the requests in flight in one scope.
type usage = atomic.Int64

// admission sheds requests before they reach a shard. One session, one group and one unavailable
// shard can each occupy only a fraction of the node's budget.
type admission struct {
	maxBytes int64
	seed     maphash.Seed
	node     usage
	groups   [groupBucketCount]usage
	// Each of these has the budget of one shard.
	authentications, longPolls usage
	// subscriptions has the budget of a node, apart from node. Those of a failed node's devices
	// therefore wait here without retries, and make no other request wait or fail.
	subscriptions usage

	admittedCount, refusedCount, retryDelay atomic.Int64
}

// permit is the share of the budgets that one request holds. Only node and session are never nil.
type permit struct {
	cost                                  int64
	node, session, shard, group, priority *usage
}

func (a *admission) newPermit(s *session, byteCount int) permit {
	return permit{cost: int64(byteCount) + requestOverheadBytes, node: &a.node, session: &s.usage}
}

func (a *admission) newSubscriptionPermit(s *session, byteCount int) permit {
	return permit{cost: int64(byteCount) + requestOverheadBytes, node: &a.subscriptions, session: &s.subscriptionUsage}
}

// countBytes returns the cost of all requests in flight.
func (a *admission) countBytes() int64 { return a.node.Load() + a.subscriptions.Load() }

func (a *admission) getMaxShardBytes() int64 { return a.maxBytes / 4 }

func (a *admission) getGroupUsage(id []byte) *usage {
	return &a.groups[maphash.Bytes(a.seed, id)%groupBucketCount]
}

// findExhaustedScope returns the name of a scope that cannot take p, or "". A scope below its
// limit takes a request of any size.
func (a *admission) findExhaustedScope(p permit, hasPriority bool) string {
	node, session := p.node.Load(), p.session.Load()
	switch {
	case hasPriority && session < a.maxBytes/4 && node < 2*a.maxBytes:
		return ""
	case session >= a.maxBytes/8, session >= fairShareBytes && node >= a.maxBytes/2:
		return "session"
	case p.group != nil && p.group.Load() >= a.maxBytes/16:
		return "group"
	case p.shard != nil && p.shard.Load() >= a.getMaxShardBytes():
		return "shard"
	case node >= a.maxBytes:
		return "node"
	}
	return ""
}

func (p permit) release() { p.addUsage(-p.cost) }

func (p permit) addUsage(delta int64) {
	for _, scope := range [...]*usage{p.node, p.session, p.shard, p.group, p.priority} {
		if scope != nil {
			scope.Add(delta)
		}
	}
}

func (p permit) exceedsFairShare() bool {
	return p.session.Load()-p.cost >= fairShareBytes || p.group != nil && p.group.Load()-p.cost >= fairShareBytes
}

// acquirePermit charges p to its scopes, or returns an OVERLOADED error.
func (g *Gateway) acquirePermit(p permit, hasPriority bool) *korvelv1.Error {
	if scope := g.admission.findExhaustedScope(p, hasPriority); scope != "" {
		return g.shedRequest(scope, "the "+scope+" has too many requests in flight")
	}
	p.addUsage(p.cost)
	g.admission.admittedCount.Add(1)
	return nil
}

// shedRequest counts a refusal and returns its error.
func (g *Gateway) shedRequest(limit, message string) *korvelv1.Error {
	g.metrics.shedRequests.WithLabelValues(limit).Inc()
	g.admission.refusedCount.Add(1)
	return &korvelv1.Error{Code: korvelv1.Error_OVERLOADED, Message: message, RetryAfterMs: uint32(g.admission.getRetryDelay().Milliseconds())}
}
