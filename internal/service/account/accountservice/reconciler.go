package accountservice

import (
	"context"
	"errors"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxReconcileInterval is the longest time between two reconciliations of a pending account.
const maxReconcileInterval = time.Minute

// reconciler runs one worker for each account with a revocation that is not done.
type reconciler struct {
	*service
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	workers  map[string]*revocationWorker
	sealRuns map[string]*sealRun
}

func newReconciler(s *service) *reconciler {
	return &reconciler{service: s, workers: map[string]*revocationWorker{}, sealRuns: map[string]*sealRun{}}
}

// runWorkers resumes the revocations of earlier terms, and returns once ctx and all workers have ended.
func (r *reconciler) runWorkers(ctx context.Context) {
	r.retryUntilSuccess(ctx, "list pending revocations", func() error {
		return r.replica.ViewSnapshot(func(reader shard.Reader) error {
			for _, user := range account.ListPendingUsers(reader) {
				state := account.GetAccount(reader, user)
				r.observeAccount(ctx, user, state, true)
				r.startSealer(ctx, user, false)
				r.startOffers(ctx, user, state)
			}
			for _, user := range account.ListUnannouncedUsers(reader) {
				r.startSealer(ctx, user, true)
			}
			return nil
		})
	})
	<-ctx.Done()
	r.mutex.Lock() // After this critical section, observeAccount starts no worker.
	r.workers = nil
	r.mutex.Unlock()
	r.goroutines.Wait()
}

func (r *reconciler) observeAccount(ctx context.Context, user string, state *accountpb.Account, isSnapshot bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	worker := r.workers[user]
	switch {
	case worker != nil && isSnapshot: // The worker has seen a later state.
		return
	case worker != nil:
		worker.changed.notify()
	case account.IsPending(state) && ctx.Err() == nil:
		worker = &revocationWorker{service: r.service, user: user, changed: newNotifier(), evictionTimes: map[uint64]time.Time{}}
		r.workers[user] = worker
		r.goroutines.Go(func() { r.runWorker(ctx, worker) })
	default:
		return
	}
	worker.activity.observeAccount(state, time.Now())
	worker.progress.observeAccount(state, r.config.ReadTime(), r.config.Metrics.stages)
}

func (r *reconciler) runWorker(ctx context.Context, worker *revocationWorker) {
	r.config.Metrics.addWorker(worker)
	defer r.config.Metrics.removeWorker(worker)
	backoff := retryInterval
	for ctx.Err() == nil {
		isPending, timeout, err := worker.reconcileAccount(ctx)
		if err != nil {
			r.logFailure(ctx, "reconcile revocation", err)
			timeout, backoff = backoff, min(2*backoff, time.Second)
		} else if !isPending && r.removeIdleWorker(worker) {
			return
		}
		worker.changed.waitWithTimeout(ctx, timeout)
	}
}

// removeIdleWorker fails if the account has changed since the worker last waited.
func (r *reconciler) removeIdleWorker(worker *revocationWorker) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(worker.changed) > 0 {
		return false
	}
	delete(r.workers, worker.user)
	worker.offers.stop()
	return true
}

// revocationWorker does the service's part of one account's revocations. It derives its work from
// the stored state, so a new leader continues it.
type revocationWorker struct {
	*service
	user    string
	changed notifier
	// evictionTimes is indexed by revocation count. It uses the monotonic clock.
	evictionTimes map[uint64]time.Time
	// hasEvicted is false in each new term, which repeats a deactivation's requests: release 0.2.0 left some unfinished.
	hasEvicted bool
	progress   revocationProgress
	// The remaining fields are guarded by the reconciler's mutex.
	activity siblingActivity
	offers   *offerRun
}

func (w *revocationWorker) isOnline() bool { return w.config.IsOnline(w.replica.ShardID(), w.user) }

// reconcileAccount does the work that is due and returns the time until more can be due.
func (w *revocationWorker) reconcileAccount(ctx context.Context) (isPending bool, timeout time.Duration, err error) {
	state, err := readThrough(w.replica.View, func(reader shard.Reader) (*accountpb.Account, error) {
		return account.GetAccount(reader, w.user), nil
	})
	if err != nil || !account.IsPending(state) {
		return false, 0, err
	}
	w.progress.samplePresence(w.isOnline())
	if account.CountBelow(state.Intents, state.RevocationCount) > 0 {
		err = w.resolveStaleIntents(ctx, state.RevocationCount)
	}
	dueCount, timeout := w.findDueEviction(state)
	if dueCount > state.EvictionCount || dueCount > 0 && state.Deactivated && !w.hasEvicted {
		err = errors.Join(err, w.evictStaleLeaves(ctx, state, dueCount))
		w.hasEvicted = err == nil
	}
	if account.HasRejoinsToCancel(state) {
		err = errors.Join(err, w.cancelRejoins(ctx, state.RevocationCount))
	}
	return true, timeout, err
}

// cancelRejoins removes a deactivated user from the groups that had evicted the user.
func (w *revocationWorker) cancelRejoins(ctx context.Context, revocationCount uint64) error {
	evictions, err := readThrough(w.replica.ViewSnapshot, func(reader shard.Reader) ([]*korvelv1.Membership, error) {
		return account.ListEvictions(reader, w.user), nil
	})
	if err != nil {
		return err
	}
	return callGroupShards(w.router.Layout(), evictions, func(id shard.ID, batch []*korvelv1.Membership) error {
		request := &servicepb.EvictRequest{User: w.user, RevocationCount: revocationCount}
		for _, membership := range batch {
			request.GroupIds = append(request.GroupIds, membership.GroupId)
		}
		_, err := servicepb.Evict.Call(ctx, w.router, id, request)
		return err
	})
}

func (w *revocationWorker) resolveStaleIntents(ctx context.Context, revocationCount uint64) error {
	attempts, err := readThrough(w.replica.ViewSnapshot, func(reader shard.Reader) ([]*servicepb.JoinAttempt, error) {
		return account.ListIntents(reader, w.user, revocationCount), nil
	})
	if err != nil {
		return err
	}
	return w.resolveAttempts(ctx, attempts)
}

// findDueEviction returns the highest count of a revocation whose eviction delay has elapsed. The
// wall clock is read once per revocation and term, so a jump cannot extend the delay without bound.
func (w *revocationWorker) findDueEviction(state *accountpb.Account) (dueCount uint64, timeout time.Duration) {
	now, timeout := time.Now(), maxReconcileInterval
	for _, status := range state.Revocations {
		evictionTime, found := w.evictionTimes[status.RevocationCount]
		if !found {
			startTime := time.UnixMilli(max(status.ReportedUnixMs, state.ReopenedUnixMs))
			evictionTime = now.Add(w.config.EvictionDelay - max(0, w.config.ReadTime().Sub(startTime)))
			w.evictionTimes[status.RevocationCount] = evictionTime
		}
		if status.PendingCount == 0 {
			continue
		}
		if state.Deactivated || !now.Before(evictionTime) {
			dueCount = status.RevocationCount
		} else {
			timeout = min(timeout, evictionTime.Sub(now))
		}
	}
	return dueCount, timeout
}

func (w *revocationWorker) evictStaleLeaves(ctx context.Context, state *accountpb.Account, revocationCount uint64) error {
	stale, err := readThrough(w.replica.ViewSnapshot, func(reader shard.Reader) ([]*korvelv1.Membership, error) {
		return account.ListStaleLeaves(reader, w.user, revocationCount), nil
	})
	if err != nil {
		return err
	}
	err = callGroupShards(w.router.Layout(), stale, func(id shard.ID, batch []*korvelv1.Membership) error {
		request := &servicepb.EvictRequest{User: w.user, RevocationCount: revocationCount, MayRejoin: !state.Deactivated}
		for _, membership := range batch {
			request.GroupIds = append(request.GroupIds, membership.GroupId)
		}
		// The shard must know the surviving devices before it evicts.
		if !account.IsShardSealed(state, state.RevocationCount, id) {
			seal := &servicepb.SealRequest{
				User: w.user, RevocationCount: state.RevocationCount, DeviceKeys: state.ActiveKeys, GroupIds: request.GroupIds,
			}
			if err := w.sendSeal(ctx, id, seal); err != nil {
				return err
			}
		}
		_, err := servicepb.Evict.Call(ctx, w.router, id, request)
		return err
	})
	// An open intent may still become a stale leaf. Closing it wakes this worker again.
	if err != nil || account.CountBelow(state.Intents, revocationCount) > 0 {
		return err
	}
	eviction := &accountpb.RecordEviction{User: w.user, RevocationCount: revocationCount, Deactivated: state.Deactivated}
	_, err = w.proposeCommand(ctx, &accountpb.Command{Body: &accountpb.Command_RecordEviction{RecordEviction: eviction}})
	return err
}
