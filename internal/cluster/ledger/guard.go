package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/tracing"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxHeldRequests bounds the requests that wait for a new leader's comparison with the copies.
	maxHeldRequests   = 1 << 14
	comparisonTimeout = time.Second
)

// Guards is what the shards of one node share.
type Guards struct {
	receiptKey  receiptKey
	forwarder   receiptForwarder
	fencedCount atomic.Int64
	// store is nil without SetStore.
	store *Store
}

// NewGuards returns the Guards of a node. secret is the same on all nodes, and never changes.
func NewGuards(secret []byte) *Guards {
	queues := map[shard.ID][]*korvelv1.HistoryReceipt{}
	return &Guards{receiptKey: deriveReceiptKey(secret), forwarder: receiptForwarder{queues: queues}}
}

// SetStore names the node's own store. It must precede the creation of the replicas.
func (g *Guards) SetStore(store *Store) { g.store = store }

// WrapFactory puts the ledger and the fence around the services of factory. The replicas must have the
// method GetMembers. To the service, a fenced leader is a follower that receives only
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
	GetMembers() shard.Members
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
	// awaitsCopies is set while this replica leads, and serves nothing until a majority of the copies answer.
	awaitsCopies atomic.Bool
	// replicator belongs to the latest period in which this replica served.
	replicator atomic.Pointer[replicator]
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

// WaitForCopies precedes the export of the shard to a backup. It returns once a majority of the copies have the present
// position. After the restore of an older backup, a resume would take a later position for that of an unknown history.
// That refusal is safe, so a shard that is fenced, or has no such majority within nodeCallTimeout, is exported too.
func (g *guard) WaitForCopies(ctx context.Context) error {
	status, err := g.readStatus()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	for g.ExplainFence() == "" {
		if current := g.replicator.Load(); current != nil && current.waitForCopies(ctx, status.State.Position) == nil {
			break
		} else if g.replica.LeaderContext() == nil {
			return errLeadershipEnded
		} else if !shard.SleepContext(ctx, retryDelay) {
			g.logger.Warn("backing up a position that a majority of the ledgers lack", "position", status.State.Position)
			break
		}
	}
	return nil
}

func (g *guard) getServingContext() context.Context {
	if current := g.replicator.Load(); current != nil && current.ctx.Err() == nil {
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
		// A read of the status waits for the comparison with the copies, like the service's requests.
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

// ExplainWait makes the cluster's status report each failed copy. Without a majority, the shard can neither
// acknowledge a revocation nor replace a voter. A node reports its own unrecorded opening, because the leader of an
// idle shard may not know of it yet.
func (g *guard) ExplainWait() string {
	if g.awaitsCopies.Load() {
		return "waiting for a majority of the ledger directories"
	} else if current := g.replicator.Load(); current != nil && current.ctx.Err() == nil {
		if nodes, unreachableNodes := current.listFailedVoters(); len(nodes) > 0 {
			return fmt.Sprintf("the ledger directories of nodes %v cannot be written; revocations need a majority", nodes)
		} else if len(unreachableNodes) > 0 {
			return fmt.Sprintf("the leader cannot reach nodes %v", unreachableNodes)
		}
	}
	if g.store != nil && !g.store.isOpeningRecorded(g.replica.ShardID()) {
		return "waiting for the other ledger directories to record this node's start"
	}
	return ""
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
			g.awaitsCopies.Store(true)
			g.verifyAndServe(ctx, status.State)
			shard.SleepContext(ctx, retryDelay)
			g.awaitsCopies.Store(false)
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
	g.logger.Error("the shard is fenced until korvel backup resume has run", "cause", cause)
	g.releaseRequests(fmt.Sprintf("fenced (%s) until the operator runs korvel backup resume", cause))
	if hasLostHistory(status.State) {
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

// verifyAndServe runs the service until ctx ends or the shard is fenced.
func (g *guard) verifyAndServe(ctx context.Context, state *ledgerpb.State) {
	cause, isDecided := g.detectRollback(ctx, state)
	if cause != "" {
		g.fenceShard(ctx, cause)
	}
	if cause != "" || !isDecided {
		return
	}
	// Data that has served a request of this format has a position, so a restore knows where its ledger continues.
	if state.Position == 0 {
		if _, err := g.executeTick(ctx, newFirstTick()); err != nil {
			return
		}
	}
	if g.startRun(ctx) != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	current := newReplicator(ctx, g)
	current.startPosition, current.trialID = state.Position, state.TrialId
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(current.runSenders)
	if !state.IsReplicated && current.markReplicated(max(state.Position, 1)) != nil {
		return
	}
	g.replicator.Store(current)
	g.awaitsCopies.Store(false)
	tasks.Go(func() { g.Service.RunLeader(ctx) })
	tasks.Go(current.runTicks)
	g.releaseRequests("")
	g.waitForFence(ctx, true)
}

// detectRollback compares state with the voters' copies. It needs the answers of a majority, and of all
// voters to conclude that none has a copy. An empty copy may have been the one that was ahead, so without a
// majority of copies it waits for the other voters until comparisonTimeout. It waits longer for the answers that it
// needs, because a read of a slow ledger directory follows the writes in progress.
func (g *guard) detectRollback(ctx context.Context, state *ledgerpb.State) (_ shard.RollbackCause, isDecided bool) {
	voters, answers := g.replica.GetMembers().Voters, make(chan headAnswer)
	ctx, cancel := context.WithTimeout(traffic.WithClass(ctx, traffic.Control), nodeCallTimeout)
	defer cancel()
	for _, voter := range voters {
		go g.pollHead(ctx, voter.NodeID, answers)
	}
	answerCount, copyCount, pendingCount, timeout := 0, 0, len(voters), time.After(comparisonTimeout)
	hasMajority := func() bool { return copyCount > 0 && 2*answerCount > len(voters) }
	for answerCount < len(voters) && (pendingCount > 0 || !hasMajority()) {
		var head *ledgerpb.Head
		select {
		case answer := <-answers:
			if head = answer.head; !answer.isRetry {
				pendingCount--
			}
		case <-timeout:
			pendingCount = 0
		case <-ctx.Done():
			return "", false
		}
		if head == nil {
			continue
		}
		relation, err := g.compareCopy(head)
		if err != nil {
			return "", false
		} else if relation == copyIsAhead {
			return shard.CauseBehindLedger, true
		}
		answerCount++
		// The replicas of release 0.2.0 could disagree on their entries.
		isOwn := relation == copyIsPrefix || head.OriginUnixMs == 0
		if isOwn && head.Position > 0 && isSameIncarnation(head.Position, state.Position) || !state.IsReplicated {
			copyCount++
		}
		if 2*copyCount > len(voters) {
			return "", true
		}
	}
	if copyCount == 0 && answerCount == len(voters) {
		return shard.CauseMissingLedger, true
	}
	return "", hasMajority()
}

type headAnswer struct {
	head    *ledgerpb.Head // nil after a failure
	isRetry bool
}

// pollHead sends the result of each attempt to answers, until one succeeds or ctx ends.
func (g *guard) pollHead(ctx context.Context, node shard.NodeID, answers chan<- headAnswer) {
	for isRetry := false; ; isRetry = true {
		response, _ := NodeSource{g.router, node}.ReadLedger(ctx, newHeadRequest(g.replica.ShardID()))
		select {
		case answers <- headAnswer{response.GetHead(), isRetry}:
		case <-ctx.Done():
		}
		if response.GetHead() != nil || !shard.SleepContext(ctx, retryDelay) {
			return
		}
	}
}

func (g *guard) compareCopy(head *ledgerpb.Head) (relation copyRelation, err error) {
	err = g.replica.View(func(reader shard.Reader) error {
		relation = classifyCopy(reader, head)
		return nil
	})
	return relation, err
}

// HasRecordedVoters tells the host whether it may change voters, the shard's present ones. A majority of any earlier
// list of voters then includes a copy that names a later list, so a resume cannot take that majority as complete.
// A fenced shard acknowledges nothing.
func (g *guard) HasRecordedVoters(voters []shard.Member) bool {
	if current := g.replicator.Load(); current != nil && current.ctx.Err() == nil {
		return current.hasRecordedVoters(voters)
	}
	return g.ExplainFence() != ""
}

// RecordRollback tells a majority of the copies that the shard's replicas have lost a committed command. That loss
// may lie between two ticks. The next leader hears one of those copies, and fences the shard.
func (g *guard) RecordRollback(ctx context.Context, voters []shard.NodeID) error {
	ctx = traffic.WithClass(ctx, traffic.Control)
	results := make(chan error, len(voters))
	for _, voter := range voters {
		go func() {
			request := &ledgerpb.AppendRequest{ShardId: uint32(g.replica.ShardID()), ReportsRollback: true}
			_, err := NodeSource{g.router, voter}.appendEntries(ctx, request)
			results <- err
		}()
	}
	var failures []error
	for range voters {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	if 2*len(failures) < len(voters) {
		return nil
	}
	return errors.Join(failures...)
}

// fenceShard has no effect on a deposed leader, whose successor's copies are ahead without any rollback.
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
