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
	jobs       *jobScheduler

	mutex    sync.Mutex
	workers  map[string]*revocationWorker
	sealRuns map[string]*sealRun
}

func newReconciler(ctx context.Context, s *service) *reconciler {
	return &reconciler{
		service: s, jobs: newJobScheduler(ctx, s), workers: map[string]*revocationWorker{}, sealRuns: map[string]*sealRun{},
	}
}

// runWorkers resumes the revocations of earlier terms, and returns once ctx and all workers have ended.
func (r *reconciler) runWorkers(ctx context.Context) {
	r.retryUntilSuccess(ctx, "list pending revocations", func() error {
		return r.replica.ViewSnapshot(func(reader shard.Reader) error {
			for _, user := range account.ListPendingUsers(reader) {
				state := account.GetAccount(reader, user)
				r.observeAccount(ctx, user, state, true)
				r.startSealer(ctx, user, state, false)
				r.startOffers(ctx, user, state)
			}
			for _, user := range account.ListUnannouncedUsers(reader) {
				r.startSealer(ctx, user, account.GetAccount(reader, user), true)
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
		worker = &revocationWorker{
			service: r.service, jobs: r.jobs, user: user, changed: newNotifier(), startTimes: map[uint64]time.Time{},
			queuedEvictions: requestRepeater{},
		}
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
	// startTimes has the start of the eviction delay for each revocation count. It uses the monotonic clock.
	startTimes map[uint64]time.Time
	jobs       *jobScheduler
	// nextEvictionTime and queuedEvictions are for the evictions of a job.
	nextEvictionTime time.Time
	queuedEvictions  requestRepeater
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
	if dueCount > 0 && account.IsRevokedByJob(state) {
		err = errors.Join(err, w.repeatJobEvictions(ctx, state, dueCount))
		timeout = min(timeout, time.Until(w.nextEvictionTime))
	} else if dueCount > state.EvictionCount || dueCount > 0 && state.Deactivated && !w.hasEvicted {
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
