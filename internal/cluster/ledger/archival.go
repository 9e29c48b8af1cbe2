package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// tickInterval is the minimum time between two ticks. Only a commit mark or a log receipt reveals a rollback of less.
	tickInterval = time.Second
	// pollInterval is the period at which the leader looks for a reason to tick.
	pollInterval = 250 * time.Millisecond
)

var errLeadershipEnded = fmt.Errorf("%w: leadership ended before the ledger was archived", shard.ErrOutcomeUnknown)

// archival follows the archive's copy of a shard's ledger while one leader is not fenced.
type archival struct {
	guard     *guard
	ctx       context.Context
	cloneID   uint64
	isServing atomic.Bool
	progress  atomic.Pointer[archivedPosition]
	// receipt is nil until the archive has a position.
	receipt atomic.Pointer[korvelv1.HistoryReceipt]
}

type archivedPosition struct {
	// position is one up to which the archive has every entry.
	position uint64
	// isCompared is false until the writer has found that the shard's history contains the archived one.
	isCompared bool
	// replaced is closed when another archivedPosition follows.
	replaced chan struct{}
}

func newArchival(ctx context.Context, g *guard, cloneID uint64) *archival {
	a := &archival{guard: g, ctx: ctx, cloneID: cloneID}
	a.progress.Store(&archivedPosition{replaced: make(chan struct{})})
	return a
}

// recordArchivedHead is called only by the archive's writer.
func (a *archival) recordArchivedHead(head *ledgerpb.Head) {
	if head.OriginUnixMs != 0 && head.Position > a.receipt.Load().GetPosition() {
		receipt := buildReceipt(a.guard.replica.ShardID(), head)
		receipt.TrialId = a.cloneID
		receipt.Mac = a.guard.receiptKey.computeMAC(receipt)
		a.receipt.Store(receipt) // A reply that has waited for the position carries its receipt.
	}
	position, previous := max(head.Position, head.LastIndex), a.progress.Load()
	if position != previous.position || !previous.isCompared {
		close(a.progress.Swap(&archivedPosition{position, true, make(chan struct{})}).replaced)
	}
}

// archiveFirstPosition precedes the first request of a new, an upgraded or a resumed shard. Empty volumes and a second
// restore therefore serve nothing, and no incarnation is used that the archive lacks.
func (a *archival) archiveFirstPosition() error {
	a.guard.awaitedStep.Store(new("waiting for the archive before the first request"))
	err := a.waitForPosition(a.ctx, 0)
	if err != nil {
		return err
	}
	status, err := a.guard.executeTick(a.ctx, newFirstTick())
	if err == nil {
		err = a.waitForPosition(a.ctx, status.State.Position)
	}
	if err == nil {
		tick := &ledgerpb.Tick{IsReplicated: true, UsesArchive: true, ReplicatedPosition: status.State.Position}
		_, err = a.guard.executeTick(a.ctx, tick)
	}
	return err
}

// waitForLastEntry returns once the archive has the last applied entry.
func (a *archival) waitForLastEntry(ctx context.Context) error {
	status, err := a.guard.readStatus()
	if err != nil {
		return errLeadershipEnded
	}
	return a.waitForPosition(ctx, status.State.LastIndex)
}

func (a *archival) waitForPosition(ctx context.Context, position uint64) error {
	for {
		progress := a.progress.Load()
		if progress.isCompared && progress.position >= position {
			return nil
		}
		sendSignal(a.guard.archiveRequests)
		select {
		case <-progress.replaced:
		case <-a.ctx.Done():
			return errLeadershipEnded
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", shard.ErrOutcomeUnknown, ctx.Err())
		}
	}
}

func newFirstTick() *ledgerpb.Tick {
	return &ledgerpb.Tick{Nonce: rand.Uint64() | 1, UnixMs: time.Now().UnixMilli()}
}

// runTicks raises the position once, and then after the service's commands. An idle shard writes nothing.
func (a *archival) runTicks() {
	tick := newFirstTick()
	for delay := time.Duration(0); shard.SleepContext(a.ctx, delay); {
		if delay = pollInterval; tick.Nonce == 0 && !a.guard.needsTick.Load() {
			continue
		}
		delay, tick.ReplicatedPosition = tickInterval, a.progress.Load().position
		if _, err := a.guard.executeTick(a.ctx, tick); err == nil {
			tick = &ledgerpb.Tick{}
			sendSignal(a.guard.archiveRequests)
		}
	}
}
