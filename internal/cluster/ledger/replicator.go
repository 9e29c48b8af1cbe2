package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// tickInterval is the minimum time between two ticks. Only RecordRollback reveals a rollback of less.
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
	// startPosition is the shard's position before this leader served.
	startPosition uint64
	trialID       uint64
	// archivedPosition is one up to which the archive has every entry.
	archivedPosition atomic.Uint64
	// receipt is nil until a majority and the archive have stored a position of this leader.
	receipt atomic.Pointer[korvelv1.HistoryReceipt]

	mutex   sync.Mutex
	members shard.Members
	senders map[shard.Member]*sender
	// archivedHead describes the archive's last chunk. It may be nil.
	archivedHead *ledgerpb.Head
	// progressed is closed and replaced whenever members or a sender's head changes.
	progressed chan struct{}
}

// sender keeps one node's copy current.
type sender struct {
	*replicator
	node      NodeSource
	replicaID uint64
	wake      chan struct{}
	cancel    context.CancelFunc
	// head is the node's latest reply, and durable there. It is nil unless the copy is a prefix of the shard's ledger.
	// Writes hold the replicator's mutex.
	head *ledgerpb.Head
	// confirmedHead is the latest Head that the node has answered. It requires the replicator's mutex.
	confirmedHead *ledgerpb.Head
	// openingID is that of the node's store. No directory from which the store was copied before that opening has
	// passed openingPosition. Both require the replicator's mutex.
	openingID, openingPosition uint64
	// reportedOpeningID is the recorded_opening_id of the latest answered request. Writes hold the replicator's mutex.
	reportedOpeningID uint64
	// hasFailed and isUnreachable describe the latest call to the node.
	hasFailed, isUnreachable atomic.Bool
	// needsProbe makes the next request an empty one, which only obtains the head.
	needsProbe bool
	// expiryTickCount is the shard's tick count at the latest deletion of expired entries.
	expiryTickCount uint64
}

func newReplicator(ctx context.Context, g *guard) *replicator {
	return &replicator{guard: g, ctx: ctx, senders: map[shard.Member]*sender{}, progressed: make(chan struct{})}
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
	if err := r.waitForCopies(r.ctx, position); err != nil {
		return err
	}
	_, err := r.guard.executeTick(r.ctx, &ledgerpb.Tick{IsReplicated: true})
	return err
}

// waitForPosition returns once both the archive and a majority of the copies have position.
func (r *replicator) waitForPosition(ctx context.Context, position uint64) error {
	return r.waitForStorage(ctx, position, true)
}

func (r *replicator) waitForCopies(ctx context.Context, position uint64) error {
	return r.waitForStorage(ctx, position, false)
}

func (r *replicator) waitForStorage(ctx context.Context, position uint64, needsArchive bool) error {
	for {
		isStored, progressed := r.requestPosition(position)
		if isStored && (!needsArchive || r.archivedPosition.Load() >= position) {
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

// requestPosition wakes the senders whose copy is behind position, and likewise the archive's writer.
func (r *replicator) requestPosition(position uint64) (isOnMajority bool, progressed <-chan struct{}) {
	if r.archivedPosition.Load() < position {
		sendSignal(r.guard.archiveRequests)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, voter := range r.members.Voters {
		if s := r.senders[voter]; s.head.GetPosition() < position {
			sendSignal(s.wake)
		}
	}
	return r.isOnMajority(position), r.progressed
}

// isOnMajority requires the mutex.
func (r *replicator) isOnMajority(position uint64) bool {
	return r.hasMajority(func(head *ledgerpb.Head) bool { return head.GetPosition() >= position })
}

// hasMajority reports whether the heads of most voters match. It requires the mutex.
func (r *replicator) hasMajority(matches func(*ledgerpb.Head) bool) bool {
	count := 0
	for _, voter := range r.members.Voters {
		if matches(r.senders[voter].head) {
			count++
		}
	}
	return 2*count > len(r.members.Voters)
}

// getReplicatedPosition returns the highest position that a majority has stored.
func (r *replicator) getReplicatedPosition() (position uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.senders {
		if r.isOnMajority(s.head.GetPosition()) {
			position = max(position, s.head.GetPosition())
		}
	}
	return position
}

func (r *replicator) hasRecordedVoters(voters []shard.Member) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Equal(r.members.Voters, voters) &&
		r.hasMajority(func(head *ledgerpb.Head) bool { return listsVoters(head, voters) })
}

// listFailedVoters returns the nodes whose copies cannot be written, and separately those that cannot be reached.
func (r *replicator) listFailedVoters() (nodes, unreachableNodes []shard.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, voter := range r.members.Voters {
		if s := r.senders[voter]; s.isUnreachable.Load() {
			unreachableNodes = append(unreachableNodes, voter.NodeID)
		} else if s.hasFailed.Load() {
			nodes = append(nodes, voter.NodeID)
		}
	}
	return nodes, unreachableNodes
}

func listsVoters(head *ledgerpb.Head, voters []shard.Member) bool {
	return slices.EqualFunc(head.GetVoterReplicaIds(), voters, func(id uint64, voter shard.Member) bool {
		return id == voter.ReplicaID
	})
}

func (r *replicator) getMembers() shard.Members {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.members
}

// recordProgress runs change under the mutex and wakes waitForMajority.
func (r *replicator) recordProgress(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	close(r.progressed)
	r.progressed = make(chan struct{})
}

// renewReceipt follows a node's confirmation of sent. That may complete the majority of another node's lower position.
// The caller holds the mutex.
func (s *sender) renewReceipt(sent *ledgerpb.Head) {
	if sent != nil {
		s.confirmedHead = sent
	}
	s.issueReceipts()
}

// issueReceipts requires the mutex.
func (r *replicator) issueReceipts() {
	for _, s := range r.senders {
		r.issueReceipt(s.confirmedHead)
	}
	r.issueReceipt(r.archivedHead)
}

// issueReceipt raises the receipt to sent, if that is on a majority and in the archive. A resume from either then has
// every receipt's position. The caller holds the mutex.
func (r *replicator) issueReceipt(sent *ledgerpb.Head) {
	if sent.GetOriginUnixMs() == 0 || sent.Position <= r.receipt.Load().GetPosition() || !r.isOnMajority(sent.Position) ||
		sent.Position > r.archivedHead.GetPosition() {
		return
	}
	receipt := buildReceipt(r.guard.replica.ShardID(), sent)
	receipt.TrialId = r.trialID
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
		if tick.Nonce == 0 && !r.guard.needsTick.Load() && !r.hasStoreOpenedAt(status.State.Position) {
			continue
		}
		delay, tick.ReplicatedPosition = tickInterval, r.getReplicatedPosition()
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
		current := r.guard.replica.GetMembers()
		members := slices.Concat(current.Voters, current.Learners)
		r.recordProgress(func() {
			for member, s := range r.senders {
				if !slices.Contains(members, member) {
					s.cancel()
					delete(r.senders, member)
				} else if current.Version != r.members.Version {
					sendSignal(s.wake)
				}
			}
			r.members = current
			for _, member := range members {
				if r.senders[member] == nil {
					ctx, cancel := context.WithCancel(r.ctx)
					s := &sender{
						replicator: r, node: NodeSource{r.guard.router, member.NodeID}, replicaID: member.ReplicaID,
						wake: make(chan struct{}, 1), cancel: cancel,
					}
					r.senders[member] = s
					tasks.Go(func() { s.sendEntries(ctx) })
				}
			}
		})
	}
	tasks.Wait()
}

func (s *sender) sendEntries(ctx context.Context) {
	for ctx.Err() == nil {
		isCurrent, err := s.sendBatch(ctx)
		s.isUnreachable.Store(errors.Is(err, shard.ErrNotLeader) || errors.Is(err, shard.ErrOutcomeUnknown))
		hadFailed := s.hasFailed.Swap(err != nil)
		if err != nil && !hadFailed && ctx.Err() == nil {
			s.guard.logger.Warn("copying the ledger failed and will be retried", "node", s.node.NodeID, "error", err)
		}
		if err != nil {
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
	request := newAppendRequest(s.guard.replica.ShardID(), s.head)
	request.RecordedOpeningId = s.getRecordedOpeningID()
	class := traffic.Revocation
	if s.head != nil && !s.needsProbe {
		var state *ledgerpb.State
		describesVoters := listsVoters(s.head, s.getMembers().Voters) && s.excludesFormerCopies(s.head)
		err := s.guard.replica.ViewSnapshot(func(reader shard.Reader) error {
			state = readState(reader)
			if isCurrent = state.Position == s.head.Position && describesVoters; !isCurrent {
				s.fillRequest(request, reader, state)
			}
			return nil
		})
		switch {
		case err != nil || isCurrent && request.RecordedOpeningId == s.reportedOpeningID:
			return true, err
		case isCurrent:
		case request.Head != nil && compareHeads(request.Head, s.head) < 0: // The copy accepts the next position.
			return true, nil
		case request.Head == nil && !s.isNeededForMajority(state.LastIndex):
			class = traffic.Bulk
		}
	}
	ctx = traffic.WithClass(ctx, class)
	head, err := s.node.appendEntries(ctx, request)
	if err != nil {
		return false, err
	}
	return false, s.acceptHead(ctx, head, request)
}

// acceptHead takes the node's reply to request.
func (s *sender) acceptHead(ctx context.Context, head *ledgerpb.Head, request *ledgerpb.AppendRequest) error {
	relation, err := s.guard.compareCopy(head)
	if err != nil {
		return err
	}
	s.needsProbe = false
	s.recordProgress(func() {
		previous := s.head
		s.reportedOpeningID = request.RecordedOpeningId
		if s.head = nil; relation == copyIsPrefix {
			s.head = head
			s.trackOpening(previous, request.Head)
			s.wakeRecordedSenders()
			s.renewReceipt(request.Head)
		}
	})
	switch relation {
	case copyIsAhead: // This node was not among those that the leader first heard.
		s.guard.fenceShard(ctx, shard.CauseBehindLedger)
		return fmt.Errorf("the shard's history lacks position %d of the copy", head.Position)
	case copyIsObsolete:
		_, err = s.node.appendEntries(ctx, newArchiveRequest(s.guard.replica.ShardID(), head))
	}
	return err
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
	if request.AfterIndex < state.LastIndex {
		request.Entries = readBatch(reader, request.AfterIndex)
		if request.Entries[len(request.Entries)-1].Index < state.LastIndex {
			return
		}
	}
	head, members := buildHead(state), s.getMembers()
	head.CurrentUnixMs, head.ReplicaId, head.MembershipVersion = time.Now().UnixMilli(), s.replicaID, members.Version
	for _, voter := range members.Voters {
		head.VoterNodeIds = append(head.VoterNodeIds, uint64(voter.NodeID))
		head.VoterReplicaIds = append(head.VoterReplicaIds, voter.ReplicaID)
		head.VoterPositions = append(head.VoterPositions, s.findCopyPosition(voter))
	}
	request.Head = head
}
