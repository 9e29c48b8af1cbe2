package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/tracing"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxHeldRequests bounds the requests that wait until a new leader serves.
	maxHeldRequests = 1 << 14
	retryDelay      = 100 * time.Millisecond
)

// Guards is what the shards of one node share.
type Guards struct {
	receiptKey  receiptKey
	forwarder   receiptForwarder
	fencedCount atomic.Int64
	incarnation atomic.Uint64
}

// NewGuards returns the Guards of a node. secret is the same on all nodes.
func NewGuards(secret []byte) *Guards {
	queues := map[shard.ID][]*korvelv1.HistoryReceipt{}
	g := &Guards{forwarder: receiptForwarder{queues: queues}}
	g.SetReceiptSecret(secret)
	return g
}

// GetIncarnation returns the latest incarnation that the cluster is known to have had. A recovery tells only the
// account shards and those that it rolls back.
func (g *Guards) GetIncarnation() uint64 { return g.incarnation.Load() }

// RaiseIncarnation records that a shard has had incarnation.
func (g *Guards) RaiseIncarnation(incarnation uint64) {
	for known := g.incarnation.Load(); known < incarnation && !g.incarnation.CompareAndSwap(known, incarnation); {
		known = g.incarnation.Load()
	}
}

// WrapFactory puts the ledger and the fence around the services of factory. The replicas must have the
// method ListVoterNodes. To the service, a fenced leader is a follower that receives only
// servicepb.MethodRestore.
func (g *Guards) WrapFactory(factory shard.ServiceFactory, logger *slog.Logger) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		wrapper := &guard{
			Guards: g, replica: replica.(listingReplica), router: router, fenceChanged: make(chan struct{}, 1),
			logger: logger.With("shard", replica.ShardID().String()), archiveRequests: make(chan struct{}, 1),
		}
		wrapper.Service = factory(&guardedReplica{replica, wrapper}, router)
		return wrapper
	}
}

type listingReplica interface {
	shard.Replica
	ListVoterNodes() []shard.NodeID
}

// guard is the shard.Service that the host sees.
type guard struct {
	shard.Service
	*Guards
	replica listingReplica
	router  shard.Router
	logger  *slog.Logger
	// needsTick is set by each of the service's commands, and cleared by a tick.
	needsTick    atomic.Bool
	fenceChanged chan struct{}
	// archiveRequests wakes the writer that calls FillChunk.
	archiveRequests chan struct{}
	// awaitedStep describes what this replica, as a leader, waits for before it serves. It may be nil.
	awaitedStep atomic.Pointer[string]
	// serviceWait is from ReportWait.
	serviceWait atomic.Pointer[string]
	// archival belongs to the latest period in which this replica has led without a fence.
	archival atomic.Pointer[archival]
	// run is nil until this process applies the start of one. indexBuffer belongs to Apply.
	run         atomic.Pointer[logRun]
	indexBuffer [8]byte

	mutex sync.Mutex
	// refusal is set while this replica leads a fenced shard.
	refusal string
	held    []shard.Request
}

// guardedReplica is the shard.Replica that the service sees.
type guardedReplica struct {
	shard.Replica
	guard *guard
}

func (r *guardedReplica) LeaderContext() context.Context { return r.guard.getServingContext() }

func (g *guard) getServingContext() context.Context {
	if current := g.archival.Load(); current != nil && current.isServing.Load() && current.ctx.Err() == nil {
		return current.ctx
	}
	return nil
}

func (g *guard) Apply(store shard.Store, encoded []byte) any {
	if len(encoded) == 0 || encoded[0] != shard.ReservedPrefix {
		if !g.needsTick.Load() {
			g.needsTick.Store(true)
		}
		g.countCommand(store)
		return g.Service.Apply(store, encoded)
	}
	command := &ledgerpb.Command{}
	requireCoded(command.UnmarshalVT(encoded[1:]))
	applyCommand(store, g.Service, command)
	if command.GetTick() != nil {
		g.needsTick.Store(false)
	} else if nonce := command.GetStartRun(); nonce != 0 {
		g.run.Store(g.newLogRun(store, nonce))
	} else {
		sendSignal(g.fenceChanged)
	}
	return nil
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (g *guard) HandleRequest(request shard.Request) {
	switch ctx := g.getServingContext(); {
	case request.Method == Control.Method && (ctx != nil || len(request.Payload) > 0):
		// A read of the status waits until the shard serves or is fenced, like the service's requests.
		Control.ServeInGoroutine(request, g.executeCommand)
	case request.Method == checkHistory.Method && ctx != nil:
		checkHistory.ServeInGoroutine(request, g.checkReceipts)
	case ctx != nil:
		request.Context = tracing.CopySpan(ctx, request.Context)
		g.serveAfterCheck(request)
	case request.Context.Err() != nil:
		request.Reply(nil, shard.ErrNotLeader)
	default:
		g.handleWhileClosed(request)
	}
}

func (g *guard) handleWhileClosed(request shard.Request) {
	g.mutex.Lock()
	refusal, hasChanged := g.refusal, g.getServingContext() != nil || request.Context.Err() != nil
	isHeld := refusal == "" && !hasChanged && len(g.held) < maxHeldRequests
	if isHeld {
		g.held = append(g.held, request)
	}
	g.mutex.Unlock()
	switch {
	case isHeld:
	case hasChanged:
		g.HandleRequest(request)
	case refusal == "":
		request.Reply(nil, shard.ErrOverloaded)
	case request.Method == Control.Method:
		Control.ServeInGoroutine(request, g.executeCommand)
	case request.Method == checkHistory.Method:
		checkHistory.ServeInGoroutine(request, g.checkReceipts)
	case request.Method == servicepb.MethodRestore:
		g.Service.HandleRequest(request)
	default:
		request.Reply(nil, fmt.Errorf("%w: shard %s is %s", shard.ErrNotApplied, g.replica.ShardID(), refusal))
	}
}

// ExplainFence makes the cluster's status report a fenced shard.
func (g *guard) ExplainFence() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.refusal
}

// ExplainWait makes the cluster's status report a leader that does not serve yet.
func (g *guard) ExplainWait() string {
	if step := g.awaitedStep.Load(); step != nil {
		return *step
	} else if reason := g.serviceWait.Load(); reason != nil {
		return *reason
	}
	return ""
}

// ReportWait makes the cluster's status name why the service of replica refuses requests. An empty reason ends that.
func ReportWait(replica shard.Replica, reason string) {
	if guarded, isGuarded := replica.(*guardedReplica); isGuarded {
		guarded.guard.serviceWait.Store(&reason)
	}
}

// releaseRequests sets refusal, which may be empty, and handles the held requests again.
func (g *guard) releaseRequests(refusal string) {
	g.mutex.Lock()
	held := g.held
	g.held, g.refusal = nil, refusal
	g.mutex.Unlock()
	for _, request := range held {
		g.HandleRequest(request)
	}
}

func (g *guard) RunLeader(ctx context.Context) {
	for ctx.Err() == nil {
		status, err := g.readStatus()
		switch {
		case err != nil:
			shard.SleepContext(ctx, retryDelay)
		case status.RollbackCause != "":
			g.refuseRequests(ctx, status)
		default:
			g.serveUntilFenced(ctx, status.State)
			shard.SleepContext(ctx, retryDelay)
			g.awaitedStep.Store(nil)
		}
		g.releaseRequests("")
	}
	g.releaseRequests("")
}

// refuseRequests returns when the fence may have been lifted.
func (g *guard) refuseRequests(ctx context.Context, status *ledgerpb.Status) {
	g.fencedCount.Add(1)
	defer g.fencedCount.Add(-1)
	cause := status.RollbackCause
	g.logger.Error("the shard is fenced until korvel recover has run", "cause", cause)
	g.releaseRequests(fmt.Sprintf("fenced (%s) until the operator runs korvel recover", cause))
	if HasLostHistory(status.State) {
		g.fenceAllShards(ctx)
	}
	g.waitForFence(ctx, false)
}

// waitForFence returns when the shard's fence has the expected state, or when ctx ends.
func (g *guard) waitForFence(ctx context.Context, expectsFence bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.fenceChanged:
		}
		if status, err := g.readStatus(); err == nil && (status.RollbackCause != "") == expectsFence {
			return
		}
	}
}

// serveUntilFenced runs the service until ctx ends or the shard is fenced.
func (g *guard) serveUntilFenced(ctx context.Context, state *ledgerpb.State) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		defer cancel()
		g.waitForFence(ctx, true)
	})
	if !state.UsesArchive && !g.checkLegacyCopies(ctx, state) {
		return
	}
	g.RaiseIncarnation(korvelv1.GetIncarnation(state.Position))
	current := newArchival(ctx, g, state.CloneId)
	g.archival.Store(current)
	if (!state.UsesArchive || !state.IsReplicated) && current.archiveFirstPosition() != nil || g.startRun(ctx) != nil {
		return
	}
	current.isServing.Store(true)
	g.awaitedStep.Store(nil)
	tasks.Go(func() { g.Service.RunLeader(ctx) })
	g.releaseRequests("")
	current.runTicks()
}

// fenceShard has no effect on a deposed leader, whose successor's chunks are ahead without any rollback.
func (g *guard) fenceShard(ctx context.Context, cause shard.RollbackCause) {
	_, _ = g.executeCommand(ctx, &ledgerpb.Command{Body: &ledgerpb.Command_Fence{Fence: string(cause)}})
}

func (g *guard) executeTick(ctx context.Context, tick *ledgerpb.Tick) (*ledgerpb.Status, error) {
	return g.executeCommand(ctx, &ledgerpb.Command{Body: &ledgerpb.Command_Tick{Tick: tick}})
}

func (g *guard) executeCommand(ctx context.Context, command *ledgerpb.Command) (*ledgerpb.Status, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	if command.Body == nil {
		err = g.replica.ReadBarrier(ctx)
	} else {
		_, err = g.replica.Propose(ctx, append([]byte{shard.ReservedPrefix}, encoded...))
	}
	if err != nil {
		return nil, err
	} else if command.Read == nil {
		return g.readStatus()
	}
	var status *ledgerpb.Status
	err = g.replica.ViewSnapshot(func(reader shard.Reader) error {
		status = readStatus(reader)
		status.Ledger = readOwnLedger(reader, status.State, command.Read.AfterIndex)
		return nil
	})
	return status, err
}

func (g *guard) readStatus() (status *ledgerpb.Status, err error) {
	err = g.replica.View(func(reader shard.Reader) error {
		status = readStatus(reader)
		return nil
	})
	return status, err
}
