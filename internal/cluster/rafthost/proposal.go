package rafthost

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/tracing"
)

const (
	// Proposals are refused while more than this many bytes await an answer.
	maxReplicaProposedBytes = 32 << 20
	maxHostProposedBytes    = 256 << 20
	// proposalOverheadBytes accounts for the caller's memory behind a proposal.
	proposalOverheadBytes = 256
	maxQueuedReads        = 1 << 16
	readIndexRetryTicks   = 2
)

var (
	errLeadershipLost = fmt.Errorf("%w: leadership was lost after the command was appended", shard.ErrOutcomeUnknown)
	errQueueFull      = fmt.Errorf("%w: the shard's queue is full", shard.ErrOverloaded)
)

type proposal struct {
	command  []byte
	callback func(any, error)
}

// appendedProposals are the commands of one Raft entry. The entry's data is
// entryHeader, the version, and then each command after its length as a varint.
type appendedProposals struct {
	index     uint64
	proposals []proposal
}

// confirmedReads may proceed once the entry at index is applied.
type confirmedReads struct {
	index     uint64
	callbacks []func(error)
}

// intake holds the requests of the current leadership that Raft has not seen.
type intake struct {
	mutex         sync.Mutex
	proposals     []proposal
	reads         []func(error)
	proposedBytes atomic.Int64
}

func (r *replica) Propose(ctx context.Context, command []byte) (any, error) {
	return shard.AwaitCallback(ctx, func(callback func(any, error)) { r.ProposeAsync(ctx, command, callback) })
}

func (r *replica) ProposeAsync(ctx context.Context, command []byte, callback func(any, error)) {
	callback = tracing.EndBeforeCallback(tracing.StartChildSpan(ctx, "log.propose"), callback)
	if err := r.enqueueProposal(ctx, proposal{command, callback}); err != nil {
		r.host.counters.refusedProposals.Add(1)
		callback(nil, err)
	}
}

func (r *replica) enqueueProposal(ctx context.Context, p proposal) error {
	// endLeadership cancels its context and empties the queue under this mutex,
	// which confines a proposal to the term of its context.
	r.intake.mutex.Lock()
	defer r.intake.mutex.Unlock()
	switch {
	case len(p.command) > shard.MaxCommandBytes:
		return shard.ErrTooLarge
	case r.leadership.Load() == nil:
		return shard.ErrNotLeader
	case !r.isCompared.Load():
		return errComparingStates
	case ctx.Err() != nil:
		return fmt.Errorf("%w: %w", shard.ErrNotApplied, context.Cause(ctx))
	case r.host.disk.isFull.Load():
		return errDiskFull
	case r.intake.proposedBytes.Load() > maxReplicaProposedBytes || r.host.proposedBytes.Load() > maxHostProposedBytes:
		return errQueueFull
	}
	r.addProposedBytes(len(p.command) + proposalOverheadBytes)
	if r.intake.proposals = append(r.intake.proposals, p); len(r.intake.proposals) == 1 {
		r.host.events.push(r.scheduleRound)
	}
	return nil
}

func (r *replica) addProposedBytes(size int) {
	r.intake.proposedBytes.Add(int64(size))
	r.host.proposedBytes.Add(int64(size))
}

func (r *replica) releaseProposals(proposals []proposal) {
	size := 0
	for _, p := range proposals {
		size += len(p.command) + proposalOverheadBytes
	}
	r.addProposedBytes(-size)
}

func (r *replica) failProposals(proposals []proposal, err error) {
	r.releaseProposals(proposals)
	for _, p := range proposals {
		p.callback(nil, err)
	}
}

func (r *replica) scheduleRound() {
	if leadership := r.leadership.Load(); leadership != nil && !leadership.isScheduled {
		leadership.isScheduled = true
		r.host.loop.scheduled = append(r.host.loop.scheduled, r)
	}
}

// appendQueuedProposals turns the queued commands into as few entries as possible.
func (r *replica) appendQueuedProposals() {
	r.processReady() // brings r.log and r.leadership up to date
	leadership := r.leadership.Load()
	if leadership == nil {
		return
	}
	leadership.isScheduled = false
	if r.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	r.intake.mutex.Lock()
	queued := r.intake.proposals
	r.intake.proposals = make([]proposal, 0, len(queued))
	r.intake.mutex.Unlock()
	for index := r.log.getLastIndex() + 1; len(queued) > 0; index++ {
		data, count := encodeCommands(r.selectStamp(), queued)
		if err := r.raft.Propose(data); err != nil {
			refused := queued
			r.host.goroutines.Go(func() { r.failProposals(refused, shard.ErrNotLeader) })
			break
		}
		leadership.appended = append(leadership.appended, appendedProposals{index, queued[:count]})
		queued = queued[count:]
	}
	r.markDirty()
}

// encodeCommands returns the entry data for the first count proposals.
func encodeCommands(version shard.Version, proposals []proposal) (data []byte, count int) {
	size := 0
	for ; count < len(proposals) && size < maxEntryBytes; count++ {
		size += binary.MaxVarintLen32 + len(proposals[count].command)
	}
	data = append(append(make([]byte, 0, len(entryHeader)+1+size), entryHeader...), byte(version))
	for _, p := range proposals[:count] {
		data = protowire.AppendBytes(data, p.command)
	}
	return data, count
}

func (r *replica) ReadBarrier(ctx context.Context) error {
	_, err := shard.AwaitCallback(ctx, func(callback func(any, error)) {
		r.ReadBarrierAsync(func(err error) { callback(nil, err) })
	})
	return err
}

func (r *replica) ReadBarrierAsync(callback func(error)) {
	if err := r.enqueueRead(callback); err != nil {
		callback(err)
	}
}

func (r *replica) enqueueRead(callback func(error)) error {
	r.intake.mutex.Lock()
	defer r.intake.mutex.Unlock()
	if r.leadership.Load() == nil {
		return shard.ErrNotLeader
	}
	if !r.isCompared.Load() {
		return errComparingStates
	}
	if len(r.intake.reads) >= maxQueuedReads {
		return errQueueFull
	}
	if r.intake.reads = append(r.intake.reads, callback); len(r.intake.reads) == 1 {
		r.host.events.push(r.scheduleReads)
	}
	return nil
}

// scheduleReads lets the reads of a busy node share the frames of its next round.
func (r *replica) scheduleReads() {
	r.intake.mutex.Lock()
	readCount := len(r.intake.reads)
	r.intake.mutex.Unlock()
	if readCount > 0 && r.host.pacer.GetPeriod() > 0 {
		r.scheduleRound()
	} else {
		r.requestReadIndex()
	}
}

// requestReadIndex starts a quorum round for the queued reads, unless one is in flight.
func (r *replica) requestReadIndex() {
	leadership := r.leadership.Load()
	if leadership == nil || len(leadership.unconfirmed) > 0 || !r.isCurrentLeader(leadership.term) {
		return
	}
	r.intake.mutex.Lock()
	leadership.unconfirmed, r.intake.reads = r.intake.reads, nil
	r.intake.mutex.Unlock()
	if len(leadership.unconfirmed) > 0 {
		leadership.readRound++
		r.sendReadIndex(leadership)
	}
}

func (r *replica) sendReadIndex(l *leadership) {
	l.readIndexTick = r.host.loop.tickCount
	r.raft.ReadIndex(l.encodeReadContext())
	r.markDirty()
}

// encodeReadContext identifies the unconfirmed reads, so that a second answer to
// a repeated request cannot confirm reads that began after it.
func (l *leadership) encodeReadContext() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, l.term), l.readRound)
}

// retryReadIndex repeats an unanswered request. Raft checks a request's quorum only when a
// heartbeat response arrives, and none does after the leader has become the only member.
func (r *replica) retryReadIndex(l *leadership) {
	if len(l.unconfirmed) > 0 && r.host.loop.tickCount-l.readIndexTick >= readIndexRetryTicks && r.isCurrentLeader(l.term) {
		r.sendReadIndex(l)
	}
}

func (r *replica) advanceReads(states []raft.ReadState) {
	leadership := r.leadership.Load()
	if leadership == nil {
		return
	}
	for _, state := range states {
		if len(leadership.unconfirmed) == 0 || !bytes.Equal(state.RequestCtx, leadership.encodeReadContext()) {
			continue
		}
		leadership.confirmed = append(leadership.confirmed, confirmedReads{state.Index, leadership.unconfirmed})
		leadership.unconfirmed = nil
		r.scheduleReads()
	}
	for len(leadership.confirmed) > 0 && leadership.confirmed[0].index <= r.dispatchedIndex {
		callbacks := leadership.confirmed[0].callbacks
		leadership.confirmed = slices.Delete(leadership.confirmed, 0, 1)
		r.applier.tasks.push(func() { // runs after the entries that were dispatched before it
			for _, callback := range callbacks {
				callback(r.applier.unavailable)
			}
		})
	}
}
