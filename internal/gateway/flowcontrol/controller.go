package flowcontrol

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
)

const groupBucketCount = 1 << 14

// Config configures a Controller.
type Config struct {
	Layout shard.Layout
	// MaxBytes is the size of the largest memory pools.
	MaxBytes int64
	// Link is the node's. If it is not nil, the two functions are required.
	Link *traffic.Link
	// CountPushes returns the gateway's totals of the pushes that it has queued, and that it has written.
	CountPushes func() (queuedCount, writtenCount int64)
	// ExchangePushLag converts the node's push lag to that of the cluster.
	ExchangePushLag func(time.Duration) time.Duration
}

// Controller admits the requests of one gateway. It is safe for concurrent use.
type Controller struct {
	maxBytes int64
	pushLag  pushLagMeter
	seed     maphash.Seed
	node     Usage
	groups   [groupBucketCount]atomic.Int64
	windows  map[shard.ID]*[windowKindCount]window
}

// Usage is the cost of the admitted requests of one session. The zero value is ready for use.
type Usage struct{ pools [poolCount]atomic.Int64 }

// IsWithinFairShare reports whether the session has few requests in the pool of kind.
func (u *Usage) IsWithinFairShare(kind Kind) bool {
	return u.pools[policies[kind].pool].Load() < fairShareBytes
}

// NewController returns a Controller whose waiting requests expire while Run runs.
func NewController(config Config) *Controller {
	c := &Controller{maxBytes: config.MaxBytes, seed: maphash.MakeSeed(), windows: map[shard.ID]*[windowKindCount]window{}}
	c.pushLag.Config = config
	for _, id := range config.Layout.ListShards(shard.KindAccount, shard.KindGroup) {
		c.windows[id] = new([windowKindCount]window)
		for kind := range windowKindCount {
			c.windows[id][kind].prefersNewest = policies[kind].appendsRecord
			c.windows[id][kind].limit = traffic.NewWindow(buildWindowPolicy(policies[kind], config))
		}
	}
	return c
}

func buildWindowPolicy(p policy, config Config) traffic.WindowPolicy {
	const initialSize = InitialWindowCount * RequestOverheadBytes
	return traffic.WindowPolicy{
		TargetDelay: p.targetDelay, MinSize: p.minWindowCount * RequestOverheadBytes,
		InitialSize: initialSize, MaxSize: max(initialSize, config.MaxBytes/shardDivisor), HasVariableDelay: true,
	}
}

// Run pauses, resumes and expires waiting requests until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	for shard.SleepContext(ctx, controlInterval) {
		now, isBehind := traffic.ReadClock(), c.pushLag.measureClusterLag() > maxPushLag
		for _, windows := range c.windows {
			for kind := range windows {
				if policies[kind].appendsRecord {
					windows[kind].setPaused(isBehind, now)
				}
				for _, ticket := range windows[kind].takeExpiredTickets(now) {
					ticket.handler.ExpireRequest()
				}
			}
		}
	}
}

// Request describes a request to Admit.
type Request struct {
	Kind    Kind
	Session *Usage
	// Shard is required for a kind that has windows. GroupID is optional.
	Shard     shard.ID
	GroupID   []byte
	ByteCount int
	// Timeout, unless it is zero, shortens the timeout of the policy.
	Timeout time.Duration
}

// Admit charges request to ticket, which must then be released. If a budget is exhausted, it returns the
// name of its scope instead. A budget below its limit takes a request of any size.
func (c *Controller) Admit(ticket *Ticket, request Request) (exhaustedScope string) {
	p := &policies[request.Kind]
	*ticket = Ticket{
		cost: int64(request.ByteCount) + RequestOverheadBytes, arrivalTime: traffic.ReadClock(),
		node: &c.node.pools[p.pool], session: &request.Session.pools[p.pool],
	}
	ticket.deadline = ticket.arrivalTime + min(cmp.Or(request.Timeout, p.timeout), p.timeout)
	if request.Kind < windowKindCount {
		ticket.window = &c.windows[request.Shard][request.Kind]
		ticket.shard = &ticket.window.admittedBytes
		if len(request.GroupID) > 0 {
			ticket.group = &c.groups[maphash.Bytes(c.seed, request.GroupID)%groupBucketCount]
		}
	}
	switch node, session, poolBytes := ticket.node.Load(), ticket.session.Load(), c.maxBytes/p.poolDivisor; {
	case session >= c.maxBytes/p.sessionDivisor, session >= fairShareBytes && node >= poolBytes/2:
		return "session"
	case ticket.group != nil && ticket.group.Load() >= c.maxBytes/groupDivisor:
		return "group"
	case ticket.shard != nil && ticket.shard.Load() >= c.maxBytes/shardDivisor:
		return "shard"
	case node >= poolBytes:
		return "node"
	}
	ticket.addUsage(ticket.cost)
	return ""
}

// IsCongested reports whether so many ordinary requests wait that further reads should stay in their
// connections, where they hold none of the pool.
func (c *Controller) IsCongested() bool { return c.GetPoolBytes(Read) >= c.maxBytes/shardDivisor/2 }

// GetPoolBytes returns the cost of the admitted requests in the pool of kind.
func (c *Controller) GetPoolBytes(kind Kind) int64 { return c.node.pools[policies[kind].pool].Load() }

// CountBytes returns the cost of all admitted requests.
func (c *Controller) CountBytes() (byteCount int64) {
	for index := range c.node.pools {
		byteCount += c.node.pools[index].Load()
	}
	return byteCount
}
