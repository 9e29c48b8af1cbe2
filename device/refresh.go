package device

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// refreshStallTimeout is how long deferred work yields to refreshes that make no progress.
	refreshStallTimeout = time.Second
	// maxCommitFailures is the number of errors after which a refresh stops using the local state.
	maxCommitFailures = 2
)

// processStart is the origin of monotonic times that are stored as integers.
var processStart = time.Now()

// refresher is the device's part in the refresh that follows a revocation. No device owns that job:
// the sibling that made the inner Remove starts, and the others join in when progress stops.
type refresher struct {
	// enabledCount is the revocation count up to which this device refreshes leaves.
	enabledCount atomic.Uint64
	activeCount  atomic.Int64
	// progressTime is when any sibling last refreshed a leaf, since processStart.
	progressTime atomic.Int64
	idle         signal
	takeoverTask task
}

func (r *refresher) recordProgress() {
	r.progressTime.Store(int64(time.Since(processStart)))
}

func (r *refresher) getTimeSinceProgress() time.Duration {
	return time.Since(processStart) - time.Duration(r.progressTime.Load())
}

func (r *refresher) beginWork() {
	if r.activeCount.Add(1) == 1 {
		r.recordProgress()
	}
}

func (r *refresher) endWork() {
	if r.activeCount.Add(-1) == 0 {
		r.idle.broadcast()
	}
}

// waitUntilIdle returns when no refresh is running or none is making progress.
func (r *refresher) waitUntilIdle(ctx context.Context) error {
	for r.activeCount.Load() > 0 {
		idle, remaining := r.idle.getChannel(), refreshStallTimeout-r.getTimeSinceProgress()
		if remaining <= 0 || r.activeCount.Load() == 0 {
			break
		}
		select {
		case <-idle:
		case <-time.After(remaining):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// enableRefresh starts the refresh of every leaf whose count is below revocationCount.
func (d *Device) enableRefresh(revocationCount uint64) {
	for {
		enabledCount := d.refresher.enabledCount.Load()
		if enabledCount >= revocationCount {
			return
		} else if d.refresher.enabledCount.CompareAndSwap(enabledCount, revocationCount) {
			break
		}
	}
	d.scheduleGroups()
	d.scheduleTask(&d.account.keyPackageTask, d.replenishKeyPackages)
}

// takeOverRefresh enables the refresh once no sibling has made progress for TakeoverTimeout.
func (d *Device) takeOverRefresh(ctx context.Context) error {
	timeout := d.config.TakeoverTimeout + drawJitter(d.config.TakeoverTimeout/4)
	for {
		revocationCount := d.account.revocationCount.Load()
		remaining := timeout - d.refresher.getTimeSinceProgress()
		if remaining <= 0 || d.refresher.enabledCount.Load() >= revocationCount {
			d.enableRefresh(revocationCount)
			return nil
		} else if err := sleep(ctx, remaining); err != nil {
			return err
		}
	}
}

// refreshLeaf is the background work that replaces a stale leaf (P3).
func (g *group) refreshLeaf(ctx context.Context) error {
	d := g.device
	if !g.getView().isStale(d.refresher.enabledCount.Load()) {
		return nil
	}
	d.refresher.beginWork()
	defer d.refresher.endWork()
	if err := d.waitUntilResumed(ctx); err != nil {
		return err
	}
	attemptCtx, failureCount := withPriority(ctx, priorityRefresh), 0
	var result attemptResult
	d.retry(ctx, func(ctx context.Context) (err error) {
		for err == nil && g.getView().isStale(d.refresher.enabledCount.Load()) {
			if result, err = g.attemptRefresh(attemptCtx, result, failureCount < maxCommitFailures); result.conflict != nil {
				attemptCtx = transport.WithPriority(withPriority(ctx, priorityRetry))
			}
		}
		if failureCount++; errors.Is(err, ErrNotMember) {
			d.account.requestSync()
		}
		return err
	})
	d.refresher.recordProgress()
	if ctx.Err() == nil {
		g.schedule()
	}
	return nil
}

// attemptRefresh makes one attempt in the cheapest way, whose cost does not depend on the backlog.
func (g *group) attemptRefresh(ctx context.Context, previous attemptResult, usesState bool) (attemptResult, error) {
	view := g.getView()
	if usesState && view.status != statusLost && view.needsJoin() {
		return attemptResult{}, g.join(ctx)
	} else if !usesState || view.status != statusActive {
		return g.attemptResync(ctx)
	} else if err := sleep(ctx, computeConflictDelay(previous.conflict, 0)); err != nil {
		return attemptResult{}, err
	}
	isCurrent, err := g.replayShortBacklog(ctx)
	if err != nil || !g.getView().isStale(g.device.refresher.enabledCount.Load()) {
		return attemptResult{}, err
	} else if !isCurrent {
		return g.attemptResync(ctx)
	}
	return g.attemptCommit(ctx, commitPlan{}, previous.conflict)
}

// replayShortBacklog applies the known log if that takes at most one fetch of few records and bytes.
func (g *group) replayShortBacklog(ctx context.Context) (isCurrent bool, err error) {
	view := g.getView()
	if queuedSequence := g.getQueuedSequence(); queuedSequence < view.head {
		if view.head-queuedSequence > g.device.config.MaxReplayRecords {
			return false, nil
		}
		request := &korvelv1.FetchRequest{AfterSequence: queuedSequence, UseReplayLimit: true}
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
		g.enqueue(response.GetFetch().GetHeadSequence(), response.GetFetch().GetRecords(), math.MaxInt)
		if err != nil || g.getQueuedSequence() < view.head {
			return false, err
		}
	}
	for err == nil && len(g.getApplicableRecords()) > 0 && g.getView().sequence < view.head {
		err = g.applyQueue(ctx)
	}
	return true, err
}

// waitUntilResumed waits until this connection has read the account and the groups' heads.
func (d *Device) waitUntilResumed(ctx context.Context) error {
	c, err := d.getConnection()
	if err != nil {
		return err
	}
	return errors.Join(waitForChannel(ctx, c.accountKnown), waitForChannel(ctx, c.headsKnown), context.Cause(c.ctx))
}
