// Package gateway serves device connections: it authenticates sessions, holds the leases that lock
// revoked devices out (P6), routes requests to shard leaders and pushes new records to members.
//
// Package session holds the sessions and leases, package flowcontrol admits the requests, package fanout
// routes the records, and a connection's outbox writes them.
//
// Locks are taken in the order fanout.Hub, session, lease, outbox, read queue. Those of a
// flowcontrol window and of the traffic.Link are taken last.
//
// # Budgets of requests
//
// With B = limits.max_request_bytes, authentications and long polls each have B/4. So have the messages, the commits,
// the reads and the other requests to one shard. A session has B/8, or B/4 for a revocation, and 8 requests while that
// budget of the node is half used. A refusal has a retry delay of 1 s. An ordinary request waits 0.5 s longer for its
// window if its session or group has over 8 in flight. While B/8 of the ordinary budget is used, a connection runs 4
// reads at a time, or one for each session.
//
// Revocations, inner commits, account synchronisation, revocation status and invited commits have priority, up to 8 of
// a session at a time and 2 MiB each. So does every request except send and long polls from a user whose revocation is
// not done, for up to ten minutes of a session.
//
// Behind the gateway, these queues also refuse with a retryable error:
//
//   - Writes that wait for Raft: 32 MiB for a shard, and 256 MiB for a node.
//   - Reads that wait for a shard's leader, and calls that wait for a route to a shard: 65,536 each.
//   - Fetches that wait for a core: 65,536, or 2 s.
//   - Output to one peer: 64 MiB, or 262,144 calls.
//
// # Slow clients
//
// These limits apply to a connection's unread output. The first three are divided by 64 while all connections together
// exceed limits.max_output_bytes.
//
//   - 2 MiB, with the expected responses of reads in flight: fetch, get_join, get_tree and get_group_info wait, unless
//     they have priority. While over 32 KiB of them wait for each session, the node reads no more requests.
//   - 16 MiB: the node reads no more requests.
//   - 32 MiB: large responses become OUTCOME_UNKNOWN.
//   - 64 MiB, or less than 64 KiB read in 30 to 60 s, or a full window unacknowledged for 30 s: the connection ends.
//
// While unfinished frames exceed limits.max_input_bytes, a frame that continues beyond 64 KiB ends the other such
// uploads that have no active device, or have grown by less than 64 KiB in 30 s. If there are none, its own connection
// is closed. For a frame beyond 2 MiB, half that budget applies.
package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/gateway/affinity"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	"korvel.example/korvel/internal/service/gateway/receipts"
	"korvel.example/korvel/internal/service/gateway/session"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxReadinessShards     = 24
	readinessTimeout       = 500 * time.Millisecond
	connectionExpiryPeriod = 10 * time.Minute
	// membershipsPerConnection scales Limits.MaxConnections to the size of the membership index.
	membershipsPerConnection = 256
)

// Config configures a Gateway.
type Config struct {
	Router shard.Router
	// Link, which may be nil, is the budget of what the node sends.
	Link *traffic.Link
	// BuildHello returns a new Hello with the service's public keys.
	BuildHello func() *korvelv1.Hello
	Limits     Limits
	// ReadTime returns the time that devices adopt. The default is time.Now.
	ReadTime func() time.Time
	// RunAfterClockPoll calls run once ReadTime is corrected, and must not block. The default calls it at once.
	RunAfterClockPoll func(run func())
	// IsIsolated, if set, reports whether the node is cut off from most of its peers.
	IsIsolated func() bool
	// IsSlow, if set, reports whether the node is much slower than its peers, and whether it is also too slow for its
	// present clients.
	IsSlow func() (isSlow, isOverloaded bool)
	// GetProcessorDelay, if set, returns traffic.ProcessorMeter.GetDelay of the node.
	GetProcessorDelay func() time.Duration
	// ExchangePushLag and MeasureQueueDelay are those of flowcontrol.Config.
	ExchangePushLag   func(time.Duration) time.Duration
	MeasureQueueDelay func() time.Duration
	// MeasureInputDelay, if set, returns the time for which packets wait for the node's incoming link.
	MeasureInputDelay func() time.Duration
	// MaxPushDelay is the time for which a heavily loaded gateway batches the pushes to a connection.
	MaxPushDelay time.Duration
	// Retention, unless it is zero, bounds the age of cached records.
	Retention time.Duration
	// Zone is that of the node. ClientAddress is its address as clients know it. Both may be empty.
	Zone, ClientAddress string
	// IsGatewayOnly reports that the node stores no shard.
	IsGatewayOnly bool
	// CoreCount is the number of cores of the node. Zero counts as one.
	CoreCount int
}

// Gateway is the device-facing part of a node. It is safe for concurrent use.
type Gateway struct {
	id         uint64
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	router     shard.Router
	layout     shard.Layout
	buildHello func() *korvelv1.Hello
	readTime   func() time.Time
	// runAfterClockPoll is that of the Config.
	runAfterClockPoll func(run func())
	limits            Limits
	flow              *flowcontrol.Controller
	link              *traffic.Link
	hub               *fanout.Hub
	receipts          *receipts.Table
	directory         *affinity.Directory
	handshakes        *handshakeLimiter
	refusals          refusalPacer
	flusher           *flusher
	heartbeats        heartbeatTable
	chunks            *chunkCache
	metrics           *metrics

	sessions *session.Table
	meters   *lru.Cache[meterKey, *byteMeter]

	generation atomic.Pointer[connectionGeneration]
	isDraining atomic.Bool
	// isolation, unless it is nil, accompanies each Hello.
	isolation    atomic.Pointer[korvelv1.Isolation]
	socketCount  atomic.Int64
	inputBytes   atomic.Int64
	inputCharges inputCharges
	outputBytes  atomic.Int64
}

// Start returns a running Gateway.
func Start(config Config) *Gateway {
	g := &Gateway{
		id: rand.Uint64(), router: config.Router, layout: config.Router.Layout(), buildHello: config.BuildHello,
		limits: config.Limits.WithDefaults(), link: config.Link, readTime: config.ReadTime,
	}
	if g.runAfterClockPoll = config.RunAfterClockPoll; g.runAfterClockPoll == nil {
		g.runAfterClockPoll = func(run func()) { run() }
	}
	if g.readTime == nil {
		g.readTime = time.Now
	}
	g.ctx, g.cancel = context.WithCancelCause(context.Background())
	g.flow = flowcontrol.NewController(flowcontrol.Config{
		Layout: g.layout, MaxBytes: g.limits.MaxRequestBytes, Link: g.link,
		CountPushes: func() (int64, int64) { return g.hub.CountPushes() }, ExchangePushLag: config.ExchangePushLag,
		CountSessions: func() int64 { return g.sessions.CountSessions() }, MeasureQueueDelay: config.MeasureQueueDelay,
	})
	g.metrics, g.chunks, g.flusher = newMetrics(), newChunkCache(), newFlusher()
	g.handshakes = newHandshakeLimiter(g.limits.MaxHandshakesPerSecond, config.GetProcessorDelay)
	g.refusals.ctx, g.refusals.measureInputDelay = g.ctx, config.MeasureInputDelay
	g.meters, _ = lru.New[meterKey, *byteMeter](maxByteMeters)
	g.generation.Store(newConnectionGeneration())
	g.sessions = session.NewTable(session.Config{
		Router: g.router, GatewayID: g.id, MaxInactiveSessions: int(g.limits.MaxSessions/inactiveSessionDivisor) + 1,
		BuildOverloadError: func(message string) *korvelv1.Error { return g.shedRequest("sessions", message) },
		CountLeaseFailure:  g.metrics.leaseFailures.Inc,
	})
	g.goroutines.Go(func() { g.sessions.Run(g.ctx) })
	g.receipts = receipts.NewTable(g.ctx, g.router)
	g.hub = fanout.StartHub(g.ctx, fanout.Config{
		Router: g.router, ReadClock: readClock, MaxPushDelay: config.MaxPushDelay, CoreCount: config.CoreCount,
		MaxMemberships: int(g.limits.MaxConnections) * membershipsPerConnection,
		CacheBytes:     int(2 * g.limits.MaxOutputBytes), Retention: config.Retention, Link: g.link, Receipts: g.receipts,
	})
	g.goroutines.Go(g.hub.Wait)
	g.directory = affinity.NewDirectory(affinity.Config{
		Router: g.router, Zone: config.Zone, ClientAddress: config.ClientAddress, IsGatewayOnly: config.IsGatewayOnly,
		Sessions: g.visitActiveSessions, RetainUser: g.hub.RetainUser,
	})
	g.goroutines.Go(func() { g.directory.Run(g.ctx) })
	g.goroutines.Go(func() { g.monitorNode(config) })
	g.goroutines.Go(func() { g.flusher.run(g.ctx) })
	g.goroutines.Go(func() { g.heartbeats.run(g.ctx) })
	g.goroutines.Go(func() { g.flow.Run(g.ctx) })
	return g
}

// CheckReadiness returns nil if the gateway accepts connections and reaches the leaders of most
// shards. Requiring all of them would take every node out of service when one shard fails.
func (g *Gateway) CheckReadiness(ctx context.Context) error {
	if g.isDraining.Load() {
		return errShuttingDown
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	// A fixed sample keeps the checks of a large cluster from connecting every pair of nodes.
	ids := g.layout.ListShards(shard.KindAccount, shard.KindGroup)
	rand.New(rand.NewPCG(g.id, 0)).Shuffle(len(ids), reflect.Swapper(ids))
	ids = ids[:min(len(ids), maxReadinessShards)]
	results := make(chan error, len(ids))
	for _, id := range ids {
		servicepb.GetHeads.CallAsync(ctx, g.router, id, &servicepb.HeadsRequest{}, func(_ *servicepb.HeadsResponse, err error) { results <- err })
	}
	var failures []error
	for range ids {
		select {
		case err := <-results:
			failures = append(failures, err)
		case <-ctx.Done():
			failures = append(failures, ctx.Err())
		}
	}
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if 2*len(failures) >= len(ids) {
		return fmt.Errorf("%d of %d shards are unreachable, for example: %w", len(failures), len(ids), failures[0])
	}
	return nil
}

// connectionGeneration is cancelled by the next ExpireConnections.
type connectionGeneration struct {
	context.Context
	cancel context.CancelFunc
}

func newConnectionGeneration() *connectionGeneration {
	ctx, cancel := context.WithCancel(context.Background())
	return &connectionGeneration{ctx, cancel}
}

// ExpireConnections ends each current connection at a random time within connectionExpiryPeriod.
func (g *Gateway) ExpireConnections() { g.generation.Swap(newConnectionGeneration()).cancel() }

// Drain refuses new connections and requests, and waits until the responses to earlier requests
// are written or ctx ends.
func (g *Gateway) Drain(ctx context.Context) {
	g.isDraining.Store(true)
	for shard.SleepContext(ctx, 5*time.Millisecond) && (g.flow.CountBytes() > 0 || g.outputBytes.Load() > 0) {
	}
}

// Close ends every connection.
func (g *Gateway) Close() {
	g.cancel(errShuttingDown)
	g.goroutines.Wait()
}
