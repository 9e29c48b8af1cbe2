package rafthost

import (
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/wal"
	"korvel.example/korvel/internal/platform/pacing"
)

// logWrite is one group commit and the actions that wait for it.
type logWrite struct {
	batch     wal.Batch
	callbacks []func()
}

// batchTimer delays an action of the event loop once. The zero value is not started.
type batchTimer struct {
	expiry     <-chan time.Time
	hasExpired bool
}

// isDue reports whether the action may run, and otherwise starts the timer if necessary.
func (t *batchTimer) isDue(delay time.Duration) bool {
	if t.expiry == nil && delay > 0 {
		t.expiry = time.After(delay)
	}
	return t.expiry == nil || t.hasExpired
}

// eventLoop is the part of Host that only the event loop's goroutine accesses.
type eventLoop struct {
	isStarted       bool
	isHandingOver   bool
	tickCount       int
	targets         map[shard.ID][]shard.NodeID
	dirty           []*replica                    // may have a Raft Ready
	scheduled       []*replica                    // have proposals or reads for the next round
	outbox          map[outboxKey][]byte          // encoded Raft messages
	epochBuffer     []byte                        // reused by queueMessage
	stagedSnapshots map[uint64]*stagedSnapshot    // by transfer ID
	exports         map[uint64]chan exportRequest // by export ID
	// ledGroupShardCount is updated at each tick, for spreadLeadership.
	ledGroupShardCount, nextSpreadTick int
	// isReserveNeeded is updated at each tick, for impairmentNeededReserve.
	isReserveNeeded bool
	// hasArchiveFailure is updated at each tick, for impairmentArchive.
	hasArchiveFailure        bool
	archiveImpairmentEndTick int
	// roundTimer delays the next Raft round, and writeTimer the next log write.
	roundTimer, writeTimer batchTimer
	// appliersDone holds, for each shard, a channel that closes when its newest
	// applier exits. The applier of a replacement replica waits for it.
	appliersDone map[shard.ID]chan struct{}

	// nextWrite accumulates records. idleWrite is nil while the writer has it.
	nextWrite, idleWrite *logWrite
	writes               chan *logWrite
	writeStartTick       int
}

func (l *eventLoop) initialize(logEnd uint64) {
	l.outbox, l.appliersDone = map[outboxKey][]byte{}, map[shard.ID]chan struct{}{}
	l.nextWrite, l.idleWrite, l.writes = &logWrite{}, &logWrite{}, make(chan *logWrite, 1)
	l.nextWrite.batch.Reset(logEnd)
	l.exports = map[uint64]chan exportRequest{}
	l.stagedSnapshots = map[uint64]*stagedSnapshot{}
}

// runAfterSync runs callback on the loop once every record appended so far is durable.
func (l *eventLoop) runAfterSync(callback func()) {
	l.nextWrite.callbacks = append(l.nextWrite.callbacks, callback)
}

func (h *Host) runEventLoop() {
	defer h.stopReplicas()
	ticker := time.NewTicker(h.config.TickInterval)
	defer ticker.Stop()
	for {
		isTick := false
		select {
		case <-h.ctx.Done():
			return
		case <-h.events.ready:
		case <-h.loop.roundTimer.expiry:
			h.loop.roundTimer.hasExpired = true
		case <-h.loop.writeTimer.expiry:
			h.loop.writeTimer.hasExpired = true
		case <-ticker.C:
			isTick = true
		}
		// Events go first, so that a queued heartbeat precedes an election timeout.
		h.events.drain(func(event func()) { event() })
		if isTick && h.loop.isStarted {
			h.tickReplicas()
		}
		h.advanceReplicas()
		h.flushOutbox()
	}
}

// advanceReplicas turns the pending work of all replicas into one log write
// and one frame for each peer and lane.
func (h *Host) advanceReplicas() {
	l := &h.loop
	for isActive := true; isActive; isActive = len(l.dirty) > 0 {
		h.startRoundIfDue()
		for index := 0; index < len(l.dirty); index++ { // processReady may append to l.dirty
			l.dirty[index].processReady()
		}
		l.dirty = l.dirty[:0]
		h.startLogWrite()
		h.startRoundIfDue() // processReady may have scheduled reads
	}
}

// startRoundIfDue passes the queued proposals and reads to Raft. A round costs CPU for
// each shard in it, almost whatever the number of commands, so a node that is not
// paced still starts only one for each log write.
func (h *Host) startRoundIfDue() {
	l := &h.loop
	if len(l.scheduled) == 0 || !l.roundTimer.isDue(h.pacer.GetDelay(pacing.StageReplicate)) {
		return
	}
	if l.idleWrite == nil && !l.roundTimer.hasExpired {
		return
	}
	scheduled := l.scheduled
	l.scheduled, l.roundTimer = nil, batchTimer{}
	for _, r := range scheduled {
		r.appendQueuedProposals()
		r.requestReadIndex()
	}
}

func (h *Host) startLogWrite() {
	l := &h.loop
	for l.idleWrite != nil && l.nextWrite.batch.Len()+len(l.nextWrite.callbacks) > 0 {
		if l.nextWrite.batch.Len() > 0 && !l.writeTimer.isDue(h.pacer.GetLinger()) {
			return
		}
		l.writeTimer = batchTimer{}
		write := l.nextWrite
		l.nextWrite, l.idleWrite, l.writeStartTick = l.idleWrite, nil, l.tickCount
		l.nextWrite.batch.Reset(write.batch.EndPosition())
		if write.batch.Len() > 0 {
			l.writes <- write
		} else {
			l.finishLogWrite(write)
		}
	}
}

func (l *eventLoop) finishLogWrite(write *logWrite) {
	for _, callback := range write.callbacks {
		callback()
	}
	clear(write.callbacks)
	write.callbacks, l.idleWrite = write.callbacks[:0], write
}

func (h *Host) runLogWriter() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case write := <-h.loop.writes:
			h.counters.logSyncStopwatch.SetRunning(true)
			if err := h.storage.writeBatch(&write.batch); err != nil {
				h.fail(err)
				return
			}
			h.counters.logSyncs.Add(1)
			h.counters.logSyncStopwatch.SetRunning(false)
			h.events.push(func() { h.loop.finishLogWrite(write) })
		}
	}
}

func (h *Host) tickReplicas() {
	h.loop.tickCount++
	silentLeaders := map[shard.NodeID]struct{}{}
	isCongested, needsReserve, ledGroupShardCount := h.isLogWriteOlderThan(1), false, 0
	hasArchiveFailure := h.loop.tickCount < h.loop.archiveImpairmentEndTick
	for _, r := range h.getReplicas() {
		hasArchiveFailure = hasArchiveFailure || r.raft != nil && r.archiveFailure != nil
		if r.isArchiveWriterStuck(r.leadership.Load(), archiveLagTicks) {
			h.loop.archiveImpairmentEndTick = h.loop.tickCount + archiveImpairmentTicks
		}
		isCongested = r.checkApplierLag() || isCongested
		r.tick()
		needsReserve = needsReserve || r.needsReserve
		if r.isLeaderSilent() {
			silentLeaders[r.leader.NodeID()] = struct{}{}
		}
		if r.id.Kind() == shard.KindGroup && r.leadership.Load() != nil {
			ledGroupShardCount++
		}
	}
	h.loop.ledGroupShardCount, h.loop.hasArchiveFailure = ledGroupShardCount, hasArchiveFailure
	h.loop.isReserveNeeded = needsReserve && h.disk.isLow.Load() && !h.disk.isFull.Load()
	if isCongested {
		h.counters.congestedTicks.Add(1)
	}
	for node := range silentLeaders {
		h.probeLeaderNode(node)
	}
}

func (h *Host) isLogWriteOlderThan(tickCount int) bool {
	return h.loop.idleWrite == nil && h.loop.tickCount-h.loop.writeStartTick > tickCount
}

// canLead reports whether this node should hold or seek leadership.
func (h *Host) canLead() bool {
	const stalledWriteTicks = 10
	return !h.loop.isHandingOver && !h.isLogWriteOlderThan(stalledWriteTicks) && !h.disk.isFull.Load()
}

func (h *Host) stopReplicas() {
	for _, r := range h.getReplicas() {
		r.stop(false)
	}
}

// awaitLoop runs start on the event loop and blocks until it calls done.
func (h *Host) awaitLoop(start func(done func(error))) error {
	result := make(chan error, 1)
	h.events.push(func() { start(func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-h.ctx.Done():
		return errHostStopped
	}
}

// runOnLoop runs action on the event loop. If the host stops, action may still
// be running, so the caller must not read its outputs after an error.
func (h *Host) runOnLoop(action func() error) error {
	return h.awaitLoop(func(done func(error)) { done(action()) })
}

// waitForSync blocks until every record appended before the call is durable.
func (h *Host) waitForSync() error {
	return h.awaitLoop(func(done func(error)) { h.loop.runAfterSync(func() { done(nil) }) })
}
