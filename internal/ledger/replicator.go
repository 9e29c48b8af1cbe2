package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/ledger/ledgerpb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// tickInterval is the minimum time between two ticks. A rollback of less may go unnoticed.
	tickInterval = time.Second
	// pollInterval is the period at which the leader looks for new members and for a reason to tick.
	pollInterval = 250 * time.Millisecond
	// probeInterval is the period at which the leader of an idle shard looks for a copy that was emptied.
	probeInterval = 3 * time.Second
	retryDelay    = 100 * time.Millisecond
	// expiryIntervalTicks spaces the deletions from the copies, each of which is a range deletion.
	expiryIntervalTicks = 3600
)

var errLeadershipEnded = fmt.Errorf("%w: leadership ended before the ledger was replicated", shard.ErrOutcomeUnknown)

// replicator copies a shard's ledger to the nodes of its replicas while one leader serves.
type replicator struct {
	guard *guard
	ctx   context.Context
	// receipt is nil until a majority has stored a position of this leader.
	receipt atomic.Pointer[korvelv1.HistoryReceipt]

	mutex   sync.Mutex
	voters  []shard.NodeID
	senders map[shard.NodeID]*sender
	// progressed is closed and replaced whenever voters or a sender's head changes.
	progressed chan struct{}
}

// sender keeps one node's copy current.
type sender struct {
	*replicator
	node   NodeSource
	wake   chan struct{}
	cancel context.CancelFunc
	// head is the node's latest reply, and durable there. Writes hold the replicator's mutex.
	head *ledgerpb.Head
	// needsProbe makes the next request an empty one, which only obtains the head.
	needsProbe bool
	// expiryTickCount is the shard's tick count at the latest deletion of expired entries.
	expiryTickCount uint64
}

func newReplicator(ctx context.Context, g *guard) *replicator {
	return &replicator{guard: g, ctx: ctx, senders: map[shard.NodeID]*sender{}, progressed: make(chan struct{})}
}

// waitForMajority returns once a majority of the voters have stored the last applied entry.
func (r *replicator) waitForMajority(ctx context.Context) error {
	status, err := r.guard.readStatus()
	if err != nil {
		return errLeadershipEnded
	}
	return r.waitForPosition(ctx, status.State.LastIndex)
}

// markReplicated records that a majority has a copy, so that the data never again serves without one.
func (r *replicator) markReplicated(position uint64) error {
	if err := r.waitForPosition(r.ctx, position); err != nil {
		return err
	}
	_, err := r.guard.executeTick(r.ctx, &ledgerpb.Tick{IsReplicated: true})
	return err
}

func (r *replicator) waitForPosition(ctx context.Context, position uint64) error {
	for {
		isStored, progressed := r.requestPosition(position)
		if isStored {
			return nil
		}
		select {
		case <-progressed:
		case <-r.ctx.Done():
			return errLeadershipEnded
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", shard.ErrOutcomeUnknown, ctx.Err())
		}
	}
}

// requestPosition wakes the senders whose copy is behind position.
func (r *replicator) requestPosition(position uint64) (isOnMajority bool, progressed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, voter := range r.voters {
		if s := r.senders[voter]; s.head.GetPosition() < position {
			sendSignal(s.wake)
		}
	}
	return r.isOnMajority(position), r.progressed
}

// isOnMajority requires the mutex.
func (r *replicator) isOnMajority(position uint64) bool {
	count := 0
	for _, voter := range r.voters {
		if r.senders[voter].head.GetPosition() >= position {
			count++
		}
	}
	return 2*count > len(r.voters)
}

// recordProgress runs change under the mutex and wakes waitForMajority.
func (r *replicator) recordProgress(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	close(r.progressed)
	r.progressed = make(chan struct{})
}

// renewReceipt follows a node's confirmation of sent. The caller holds the mutex.
func (r *replicator) renewReceipt(sent *ledgerpb.Head) {
	if sent.GetOriginUnixMs() == 0 || sent.Position <= r.receipt.Load().GetPosition() || !r.isOnMajority(sent.Position) {
		return
	}
	receipt := buildReceipt(r.guard.replica.ShardID(), sent)
	receipt.Mac = r.guard.receiptKey.computeMAC(receipt)
	r.receipt.Store(receipt)
}

func newFirstTick() *ledgerpb.Tick {
	return &ledgerpb.Tick{Nonce: rand.Uint64() | 1, UnixMs: time.Now().UnixMilli()}
}

// runTicks raises the position once, and then after the service's commands. An idle shard writes nothing.
func (r *replicator) runTicks() {
	tick := newFirstTick()
	for delay := time.Duration(0); shard.SleepContext(r.ctx, delay); {
		delay = pollInterval
		status, err := r.guard.readStatus()
		if err != nil {
			continue
		}
		r.requestPosition(status.State.Position)
		if tick.Nonce == 0 && !r.guard.needsTick.Load() {
			continue
		}
		delay = tickInterval
		if status, err := r.guard.executeTick(r.ctx, tick); err == nil {
			tick = &ledgerpb.Tick{}
			r.requestPosition(status.State.Position)
		}
	}
}

// runSenders keeps one sender for each replica's node.
func (r *replicator) runSenders() {
	var tasks sync.WaitGroup
	for isActive := true; isActive; isActive = shard.SleepContext(r.ctx, pollInterval) {
		voters, learners := r.guard.replica.ListMemberNodes()
		members := slices.Concat(voters, learners)
		r.recordProgress(func() {
			if r.voters != nil && !slices.Equal(r.voters, voters) {
				r.guard.needsTick.Store(true) // The copies learn the voters with the next position.
			}
			r.voters = voters
			for node, s := range r.senders {
				if !slices.Contains(members, node) {
					s.cancel()
					delete(r.senders, node)
				}
			}
			for _, node := range members {
				if r.senders[node] == nil {
					ctx, cancel := context.WithCancel(r.ctx)
					s := &sender{
						replicator: r, node: NodeSource{r.guard.router, node}, wake: make(chan struct{}, 1), cancel: cancel,
					}
					r.senders[node] = s
					tasks.Go(func() { s.sendEntries(ctx) })
				}
			}
		})
	}
	tasks.Wait()
}

func (s *sender) sendEntries(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; {
		isCurrent, err := s.sendBatch(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			s.guard.logger.Warn("copying the ledger failed and will be retried", "node", s.node.NodeID, "error", err)
		}
		hasFailed = err != nil
		if hasFailed {
			shard.SleepContext(ctx, retryDelay)
		} else if isCurrent {
			select {
			case <-s.wake:
			case <-time.After(probeInterval):
				s.needsProbe = true
			case <-ctx.Done():
			}
		}
	}
}

func (s *sender) sendBatch(ctx context.Context) (isCurrent bool, err error) {
	request := &ledgerpb.AppendRequest{ShardId: uint32(s.guard.replica.ShardID()), AfterIndex: s.head.GetLastIndex()}
	class := traffic.Revocation
	if s.head != nil && !s.needsProbe {
		var state *ledgerpb.State
		err := s.guard.replica.ViewSnapshot(func(reader shard.Reader) error {
			if state = readState(reader); state.Position > s.head.Position {
				s.fillRequest(request, reader, state)
			}
			return nil
		})
		switch {
		case err != nil || state.Position == s.head.Position:
			return true, err
		case state.Position < s.head.Position: // This node was not among those that the leader first heard.
			s.guard.fenceShard(ctx, shard.CauseBehindLedger)
			return false, fmt.Errorf("the copy has position %d, the shard only %d", s.head.Position, state.Position)
		case request.Head == nil && !s.isNeededForMajority(state.LastIndex):
			class = traffic.Bulk
		}
	}
	head, err := s.node.appendEntries(traffic.WithClass(ctx, class), request)
	if err == nil {
		s.needsProbe = false
		s.recordProgress(func() {
			s.head = head
			s.renewReceipt(request.Head)
		})
	}
	return false, err
}

func (s *sender) isNeededForMajority(position uint64) bool {
	isOnMajority, _ := s.requestPosition(position)
	return !isOnMajority
}

// fillRequest adds the next entries to request, and the head if they are the last.
func (s *sender) fillRequest(request *ledgerpb.AppendRequest, reader shard.Reader, state *ledgerpb.State) {
	if state.TickCount > max(retentionTicks, s.expiryTickCount+expiryIntervalTicks) {
		s.expiryTickCount = state.TickCount
		scanEntries(reader, 0, func(entry *ledgerpb.Entry) bool {
			request.FirstIndex = entry.Index
			return false
		})
	}
	lastIndex, byteCount := request.AfterIndex, 0
	if lastIndex < state.LastIndex {
		scanEntries(reader, lastIndex, func(entry *ledgerpb.Entry) bool {
			request.Entries, lastIndex, byteCount = append(request.Entries, entry), entry.Index, byteCount+entry.SizeVT()
			return byteCount < maxBatchBytes
		})
	}
	if lastIndex < state.LastIndex {
		return
	}
	request.Head = &ledgerpb.Head{
		Position: state.Position, OriginUnixMs: state.OriginUnixMs, HistoryHash: state.HistoryHash,
		CurrentUnixMs: time.Now().UnixMilli(),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, voter := range s.voters {
		request.Head.VoterNodeIds = append(request.Head.VoterNodeIds, uint64(voter))
	}
}
