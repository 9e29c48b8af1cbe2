package deviceengine

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// refreshStallTimeout is how long deferred work yields to refreshes that make no progress.
	refreshStallTimeout = 3 * time.Second
	// transferTimePerMember is what a resync of a blank tree takes at 1 Mbit/s.
	transferTimePerMember = 4 * time.Millisecond
	// maxCommitFailures is the number of errors after which a refresh stops using the local state.
	maxCommitFailures = 2
	// membersPerReplayRecord scales the replay limit with the size of the tree that a resync needs.
	membersPerReplayRecord = 8
	// resyncOverheadBytes stands for a resync's GroupInfo and extra round trip.
	resyncOverheadBytes = 1 << 10
	// A larger group than maxUncontendedMembers replays even if a resync is smaller, because many of its
	// users may refresh at once, and each resync takes an epoch of its own.
	maxUncontendedMembers = 512
)

// processStart is the origin of monotonic times that are stored as integers.
var processStart = time.Now()

// refresher is the device's part in the refresh that follows a revocation. No device owns that job:
// the sibling that made the inner Remove starts, the others take a share, and each takes over the
// rest when progress stops.
type refresher struct {
	// enabledCount is the revocation count up to which this device refreshes leaves.
	enabledCount atomic.Uint64
	// share is the latest refresh that another sibling has started, or nil.
	share atomic.Pointer[refreshShare]
	// isOrderOutdated ends the running dispatchRefreshes early, because a stale group has been added.
	isOrderOutdated atomic.Bool
	activeCount     atomic.Int64
	// transferEndTime is until when, since processStart, a slow attempt does not count as a stall.
	transferEndTime atomic.Int64
	// progressTime is when a refresh by any sibling last completed a step, since processStart.
	progressTime               atomic.Int64
	idle                       signal
	dispatchTask, takeoverTask task
}

// isDue reports that this device must refresh the leaf now.
func (r *refresher) isDue(view groupView) bool {
	return view.isStale(max(r.enabledCount.Load(), view.dispatchedCount))
}

func (r *refresher) recordProgress() {
	r.progressTime.Store(int64(time.Since(processStart)))
}

func (r *refresher) getTimeSinceProgress() time.Duration {
	return time.Since(processStart) - time.Duration(r.progressTime.Load())
}

// extendTransfer makes deferred work yield for duration, so that a reservation does not expire behind it.
// end cancels that, unless another attempt has extended it further.
func (r *refresher) extendTransfer(duration time.Duration) (end func()) {
	endTime := int64(time.Since(processStart) + duration)
	for previous := r.transferEndTime.Load(); previous < endTime && !r.transferEndTime.CompareAndSwap(previous, endTime); {
		previous = r.transferEndTime.Load()
	}
	return func() { r.transferEndTime.CompareAndSwap(endTime, 0) }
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
		remaining = max(remaining, time.Duration(r.transferEndTime.Load())-time.Since(processStart))
		if remaining <= 0 || r.activeCount.Load() == 0 {
			break
		}
		select {
		case <-idle:
		case <-time.After(min(remaining, refreshStallTimeout)):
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
	d.scheduleRefreshes()
	d.scheduleTask(&d.account.keyPackageTask, d.replenishKeyPackages)
}

// refreshShare is this device's part in a refresh that another sibling has started.
type refreshShare struct {
	revocationCount uint64
	// index is the device's among the helperCount siblings that did not make the inner Remove.
	index, helperCount int
}

// shareRefresh makes this device work from the end of the refresh order, its own stripe first. The
// first sibling works from the start through all groups, so the two meet wherever their speeds
// decide, and nothing waits for a sibling that is offline or slow.
func (d *Device) shareRefresh(share refreshShare) {
	if share.helperCount > 0 && !d.config.DisableSharedRefresh {
		d.refresher.share.Store(new(share))
		d.scheduleRefreshes()
	}
}

func (d *Device) scheduleRefreshes() {
	d.scheduleTask(&d.refresher.dispatchTask, d.dispatchRefreshes)
}

// takeOverRefresh enables the refresh once no sibling has made progress for TakeoverTimeout.
func (d *Device) takeOverRefresh(ctx context.Context) error {
	timeout := d.config.TakeoverTimeout + backoff.DrawJitter(d.config.TakeoverTimeout/4)
	for {
		revocationCount := d.account.revocationCount.Load()
		remaining := timeout - d.refresher.getTimeSinceProgress()
		if remaining <= 0 || d.refresher.enabledCount.Load() >= revocationCount {
			d.enableRefresh(revocationCount)
			return nil
		} else if err := backoff.Sleep(ctx, remaining); err != nil {
			return err
		}
	}
}

// refreshLeaf replaces a stale leaf (P3), unless ctx ends. It calls releaseSlots at the first
// conflict or error, after which it may wait for long.
func (g *group) refreshLeaf(ctx context.Context, releaseSlots func()) {
	d, attemptCtx, failureCount := g.device, ctx, 0
	wasUnloaded := g.isUnloaded()
	result, endTransfer := attemptResult{}, func() {}
	d.retry(ctx, func(ctx context.Context) (err error) {
		g.isRefreshing.Store(true)
		for err == nil && d.refresher.isDue(g.getView()) {
			reservedFor := time.Duration(result.conflict.GetReservedMs()) * time.Millisecond
			endTransfer = d.refresher.extendTransfer(max(reservedFor, transferTimePerMember*time.Duration(g.getView().memberCount)))
			if result, err = g.attemptRefresh(attemptCtx, result, failureCount < maxCommitFailures); result.conflict != nil {
				attemptCtx = withRetryPriority(ctx)
				releaseSlots()
			}
		}
		releaseSlots()
		if g.isRefreshing.Store(false); err != nil {
			g.schedule()
		}
		if failureCount++; errors.Is(err, ErrNotMember) {
			d.account.requestSync()
		}
		return err
	})
	d.refresher.recordProgress()
	endTransfer()
	// A state that was loaded only for the refresh is freed at once. followLog repeats a failure.
	if wasUnloaded && len(g.getApplicableRecords()) > 0 && g.applyQueue(withPriority(ctx, priorityRetry)) == nil {
		g.tryUnload(true)
	}
}

// attemptRefresh makes one attempt in the cheapest way, whose cost does not depend on the backlog.
func (g *group) attemptRefresh(ctx context.Context, previous attemptResult, usesState bool) (attemptResult, error) {
	view := g.getView()
	// Any later join may end an eviction, whose messages are read first.
	if usesState && view.status == statusNew && view.needsJoin() {
		return attemptResult{}, g.join(ctx)
	} else if !usesState || view.status != statusActive {
		return g.attemptResync(ctx)
	} else if err := backoff.Sleep(ctx, computeConflictDelay(previous.conflict, 0)); err != nil {
		return attemptResult{}, err
	}
	if g.device.config.Hooks.DelegateRefreshes && previous.allowsDelegation(view) {
		return g.attemptDelegation(ctx, previous.conflict)
	}
	isCurrent, err := g.replayShortBacklog(ctx, previous.conflict)
	if err != nil || !g.device.refresher.isDue(g.getView()) {
		return attemptResult{}, err
	} else if !isCurrent {
		return g.attemptResync(ctx)
	}
	isObsolete := func(view groupView) bool { return !g.device.refresher.isDue(view) }
	return g.attemptCommit(ctx, commitPlan{isObsolete: isObsolete}, previous.conflict)
}

// replayShortBacklog applies the known log if that takes at most one fetch of few records and bytes.
func (g *group) replayShortBacklog(ctx context.Context, conflict *korvelv1.Conflict) (isCurrent bool, err error) {
	view := g.getView()
	target := view.head
	if conflict.GetReservedMs() > 0 || conflict.GetSubmitProposal() {
		// While the epoch is held, later records are messages, which are not worth a round trip.
		target = conflict.HeadSequence
	}
	if queuedSequence := g.getQueuedSequence(); queuedSequence < target {
		// A resync takes an epoch of its own, so where other users wait, a larger fetch is cheaper.
		isContended := conflict.GetSubmitProposal() || len(conflict.GetProposals()) > 0
		// A conflict lacks records only after a resync, or if they exceed the service's replay limit.
		isLong := queuedSequence < conflict.GetHeadSequence() ||
			target-queuedSequence > g.device.config.MaxReplayRecords+uint64(view.memberCount/membersPerReplayRecord)
		if isLong && !isContended {
			return false, nil
		}
		if err := g.fetchBacklog(ctx, queuedSequence, isContended); err != nil || g.getQueuedSequence() < target {
			return false, err
		}
	}
	for err == nil && len(g.getApplicableRecords()) > 0 && g.getView().sequence < target {
		err = g.applyQueue(ctx)
	}
	return true, err
}

// fetchBacklog queues the records after afterSequence, unless a resync is cheaper.
func (g *group) fetchBacklog(ctx context.Context, afterSequence uint64, isContended bool) (err error) {
	request := &korvelv1.FetchRequest{AfterSequence: afterSequence, OnlyIfComplete: !isContended}
	switch {
	case isContended:
	case g.getView().memberCount > maxUncontendedMembers:
		request.UseReplayLimit = true
	default:
		if request.MaxBytes, err = g.estimateResyncBytes(ctx); err != nil {
			return err
		}
	}
	response, err := g.call(transport.WithPriority(ctx), &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if err == nil {
		g.device.refresher.recordProgress()
		g.enqueue(response.GetFetch().GetHeadSequence(), response.GetFetch().GetRecords(), math.MaxInt)
	}
	return err
}

// estimateResyncBytes returns the cost of a resync as a download size, from the last known tree.
func (g *group) estimateResyncBytes(ctx context.Context) (byteCount uint32, err error) {
	err = g.compute(ctx, func(t *transaction) error {
		pruned, err := t.mls.Tree().MarshalPruned(t.mls.OwnIndex(), t.mls.OwnIndex())
		byteCount = uint32(len(pruned)) + resyncOverheadBytes
		return err
	})
	return byteCount, err
}

// waitUntilResumed waits until this connection has read the account and the groups' heads.
func (d *Device) waitUntilResumed(ctx context.Context) error {
	c, err := d.getConnection()
	if err != nil {
		return err
	}
	return errors.Join(waitForChannel(ctx, c.accountKnown), waitForChannel(ctx, c.headsKnown), context.Cause(c.ctx))
}
