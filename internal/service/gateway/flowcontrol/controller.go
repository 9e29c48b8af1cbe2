package flowcontrol

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

const (
	groupBucketCount = 1 << 14
	// controlInterval is the resolution of the push lag and of the deadlines of waiting requests.
	controlInterval = 100 * time.Millisecond
	// permitsPerInterval is the number of batches in which a limited gateway starts the records of an interval.
	permitsPerInterval = 5
)

// Config configures a Controller.
type Config struct {
	Layout shard.Layout
	// MaxBytes is the size of the largest memory pools.
	MaxBytes int64
	// Link is the node's. If it is not nil, the three functions are required.
	Link *traffic.Link
	// CountPushes returns the gateway's totals of the pushes that it has queued, and that it has written.
	CountPushes func() (queuedCount, writtenCount int64)
	// CountSessions returns the number of open sessions.
	CountSessions func() int64
	// ExchangePushLag converts the node's push lag to that of the cluster.
	ExchangePushLag func(time.Duration) time.Duration
	// MeasureQueueDelay, if set, returns the wait for the processors or links of the node or of most of its peers.
	MeasureQueueDelay func() time.Duration
}

// Controller admits the requests of one gateway. It is safe for concurrent use.
type Controller struct {
	config  Config
	seed    maphash.Seed
	node    Usage
	groups  [groupBucketCount]atomic.Int64
	windows map[shard.ID]*[traffic.WindowedKindCount]window
	// recordWindows are those of the kinds that append records.
	recordWindows []*window
	organizations organizationTable
	// pushLag and recordRate belong to Run.
	pushLag    pushLagMeter
	recordRate recordRate
}

// Usage is the cost of the admitted requests of one session. The zero value is ready for use.
type Usage struct {
	pools        [traffic.PoolCount]atomic.Int64
	organization atomic.Pointer[Organization]
}

// GetOrganization returns nil until Controller.JoinOrganization.
func (u *Usage) GetOrganization() *Organization { return u.organization.Load() }

// IsWithinFairShare reports whether the session has few requests in the pool of kind.
func (u *Usage) IsWithinFairShare(kind traffic.Kind) bool {
	return u.pools[kind.GetPolicy().Pool].Load() < traffic.FairShareBytes
}

// SelectRepeatKind returns the kind for a request of kind that follows a conflict in its group. An earlier attempt
// has passed the window. This one would lose its epoch again there, while other members may be waiting for it, and
// its own wait in the shard would keep the window full. See journal/contended-groups.md.
func (u *Usage) SelectRepeatKind(kind traffic.Kind) traffic.Kind {
	const maxBytes = traffic.MaxRepeatCount * traffic.RequestOverheadBytes
	if kind == traffic.KindRead || u.pools[traffic.KindLongPoll.GetPolicy().Pool].Load() >= maxBytes {
		return kind
	}
	return traffic.KindLongPoll
}

// NewController returns a Controller whose waiting requests expire while Run runs.
func NewController(config Config) *Controller {
	c := &Controller{config: config, seed: maphash.MakeSeed(), windows: map[shard.ID]*[traffic.WindowedKindCount]window{}}
	c.pushLag.Config, c.organizations.byName = &c.config, map[string]*Organization{}
	for _, id := range config.Layout.ListShards(shard.KindAccount, shard.KindGroup) {
		c.windows[id] = new([traffic.WindowedKindCount]window)
		for kind := range traffic.WindowedKindCount {
			w := &c.windows[id][kind]
			w.policy, w.limit = kind.GetPolicy(), traffic.NewWindow(kind)
			if w.policy.AppendsRecord {
				c.recordWindows = append(c.recordWindows, w)
			}
		}
	}
	return c
}

// Run limits the rates of new records and expires waiting requests until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var limiters []*excessLimiter
	for ctx.Err() == nil {
		if limit := c.recordRate.limit; limit == 0 && len(limiters) == 0 {
			shard.SleepContext(ctx, controlInterval)
		} else {
			for range permitsPerInterval {
				for _, limiter := range limiters {
					limiter.releaseTickets()
				}
				c.grantPermits(limit * controlInterval.Seconds() / permitsPerInterval)
				shard.SleepContext(ctx, controlInterval/permitsPerInterval)
			}
		}
		c.adjustRecordRate()
		limiters = c.adjustExcessLimits()
		c.expireRequests()
	}
}

// adjustExcessLimits returns the limiters that have a limit.
func (c *Controller) adjustExcessLimits() (active []*excessLimiter) {
	var delay time.Duration
	if c.config.MeasureQueueDelay != nil {
		delay = c.config.MeasureQueueDelay()
	}
	organizations := c.organizations.updateShares()
	var total load
	for _, o := range organizations {
		o.limiter.measureLoad()
		total.offered, total.finished = total.offered+o.limiter.offered, total.finished+o.limiter.finished
	}
	for _, o := range organizations {
		if c.recordRate.limit > 0 { // The links deliver fewer records than the shards have accepted.
			o.limiter.capacity = min(o.limiter.capacity, total.finished)
		}
		o.limiter.adjustLimit(o.share.GetFraction(), total, delay)
		if o.limiter.isLimited.Load() {
			active = append(active, &o.limiter)
		}
	}
	return active
}

func (c *Controller) adjustRecordRate() {
	var startCount int64
	for _, w := range c.recordWindows {
		startCount += w.takeStartCount()
	}
	wasLimited := c.recordRate.limit > 0
	if c.config.Link != nil {
		c.recordRate.setSessionCount(c.config.CountSessions())
	}
	c.recordRate.adjustLimit(c.pushLag.measureClusterLag(), startCount)
	if isLimited := c.recordRate.limit > 0; isLimited != wasLimited {
		for _, w := range c.recordWindows {
			w.requirePermits(isLimited)
		}
	}
}

// grantPermits divides a mean of permitCount among the windows, in proportion to their demands.
func (c *Controller) grantPermits(permitCount float64) {
	demands, totalDemand := make([]float64, len(c.recordWindows)), 0.0
	for index, w := range c.recordWindows {
		demands[index] = w.computeDemand()
		totalDemand += demands[index]
	}
	if totalDemand == 0 {
		return
	}
	remainder := rand.Float64()
	for index, demand := range demands {
		var grantedCount float64
		grantedCount, remainder = math.Modf(remainder + permitCount*demand/totalDemand)
		if grantedCount > 0 {
			c.recordWindows[index].grantPermits(int(grantedCount))
		}
	}
}

func (c *Controller) expireRequests() {
	now := traffic.ReadClock()
	for _, windows := range c.windows {
		for kind := range windows {
			for _, ticket := range windows[kind].takeAbandonedTickets(now) {
				ticket.handler.ExpireRequest()
			}
		}
	}
}

// Request describes a request to Admit.
type Request struct {
	Kind    traffic.Kind
	Session *Usage
	// Shard is required for a kind that has windows. GroupID is optional.
	Shard     shard.ID
	GroupID   []byte
	ByteCount int
	// Timeout, unless it is zero, shortens the timeout of the policy.
	Timeout time.Duration
	// Waited is the time since the first transmission, to any gateway.
	Waited time.Duration
}

// Admit charges request to ticket, which must then be released. If a budget is exhausted, it returns the
// name of its scope instead. A budget below its limit takes a request of any size.
func (c *Controller) Admit(ticket *Ticket, request Request) (exhaustedScope string) {
	p := request.Kind.GetPolicy()
	*ticket = Ticket{
		cost: int64(request.ByteCount) + traffic.RequestOverheadBytes, arrivalTime: traffic.ReadClock(),
		node: &c.node.pools[p.Pool], session: &request.Session.pools[p.Pool], usage: request.Session, kind: request.Kind,
	}
	organization := request.Session.GetOrganization()
	if organization != nil {
		ticket.organizationPool = &organization.pools[p.Pool]
	}
	ticket.deadline = ticket.arrivalTime + min(cmp.Or(request.Timeout, p.Timeout), p.Timeout)
	ticket.callTime, ticket.queueDeadline = ticket.arrivalTime-request.Waited, ticket.deadline
	if p.AppendsRecord {
		ticket.queueDeadline -= min(ticket.deadline-ticket.callTime, p.Timeout) / traffic.ExpiryMarginDivisor
	}
	if request.Kind < traffic.WindowedKindCount {
		ticket.window = &c.windows[request.Shard][request.Kind]
		ticket.shard = &ticket.window.admittedBytes
		if len(request.GroupID) > 0 {
			ticket.group = &c.groups[maphash.Bytes(c.seed, request.GroupID)%groupBucketCount]
		}
	}
	switch node, session, poolBytes := ticket.node.Load(), ticket.session.Load(), c.config.MaxBytes/p.PoolDivisor; {
	case session >= c.config.MaxBytes/p.SessionDivisor, session >= traffic.FairShareBytes && node >= poolBytes/2:
		return "session"
	case ticket.group != nil && ticket.group.Load() >= c.config.MaxBytes/traffic.GroupDivisor:
		return "group"
	case ticket.shard != nil && ticket.shard.Load() >= c.config.MaxBytes/traffic.ShardDivisor:
		return "shard"
	case node >= poolBytes:
		return "node"
	case organization.exceedsShare(p.Pool, node, poolBytes),
		ticket.shard != nil && organization.exceedsShare(p.Pool, ticket.shard.Load(), c.config.MaxBytes/traffic.ShardDivisor):
		return "organization"
	}
	ticket.addUsage(ticket.cost)
	return ""
}

// IsCongested reports whether so many ordinary requests wait that further reads should stay in their
// connections, where they hold none of the pool.
func (c *Controller) IsCongested() bool {
	return c.GetPoolBytes(traffic.KindRead) >= c.config.MaxBytes/traffic.ShardDivisor/2
}

// GetPoolBytes returns the cost of the admitted requests in the pool of kind.
func (c *Controller) GetPoolBytes(kind traffic.Kind) int64 {
	return c.node.pools[kind.GetPolicy().Pool].Load()
}

// CountBytes returns the cost of all admitted requests.
func (c *Controller) CountBytes() (byteCount int64) {
	for index := range c.node.pools {
		byteCount += c.node.pools[index].Load()
	}
	return byteCount
}
