package accountservice

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

// minOfferInterval is the time to the first repetition of an offer. It doubles up to servicepb.MaxOfferInterval.
const minOfferInterval = time.Second

// offerReplacement offers the stored Replacement of user to the group shards, if there is one, until ctx ends. Their
// leaders keep it only in memory, so the repetitions reach a new leader, and a member who has connected since.
// After uploaded, the next one comes as soon as minOfferInterval allows.
func (t revocationTask) offerReplacement(ctx context.Context, uploaded notifier) {
	queued := requestRepeater{}
	for interval := minOfferInterval; ctx.Err() == nil; interval = min(2*interval, servicepb.MaxOfferInterval) {
		var offers map[shard.ID]*servicepb.OfferRequest
		err := t.viewMemberships(ctx, func(reader shard.Reader) { offers = account.BuildOffers(reader, t.user, t.router.Layout()) })
		t.logFailure(ctx, "read replacement", err)
		if t.jobs != nil {
			interval = servicepb.MaxOfferInterval
		}
		// An unavailable shard delays no other's repetition.
		roundContext, cancel := context.WithCancel(ctx)
		var calls sync.WaitGroup
		for id, offer := range offers {
			if t.jobs != nil {
				queued.enqueueRequest(ctx, t.jobs, id, &servicepb.RevocationBatch{Offers: []*servicepb.OfferRequest{offer}})
				continue
			}
			calls.Go(func() {
				_, err := servicepb.Offer.Call(roundContext, t.router, id, offer)
				t.logFailure(roundContext, "offer replacement", err)
			})
		}
		if shard.SleepContext(ctx, minOfferInterval) {
			uploaded.waitWithTimeout(ctx, interval-minOfferInterval)
		}
		cancel()
		calls.Wait()
	}
}

// offerRun is the running offerReplacement of one account.
type offerRun struct {
	revocationCount uint64
	uploaded        notifier
	cancel          context.CancelFunc
}

// startOffers follows an upload for the account state, or an election. The run ends with the account's revocationWorker.
func (r *reconciler) startOffers(ctx context.Context, user string, state *accountpb.Account) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	worker := r.workers[user]
	if worker == nil || ctx.Err() != nil {
		return
	} else if run := worker.offers; run != nil && run.revocationCount == state.ReplacementCount {
		run.uploaded.notify()
		return
	}
	worker.offers.stop()
	ctx, cancel := context.WithCancel(ctx)
	run := &offerRun{state.ReplacementCount, newNotifier(), cancel}
	worker.offers = run
	r.goroutines.Go(func() { r.newTask(user, state).offerReplacement(ctx, run.uploaded) })
}

// stop accepts a nil r.
func (r *offerRun) stop() {
	if r != nil {
		r.cancel()
	}
}

// reportUnattendedGroups tells the siblings to refresh the groups themselves.
func (s *service) reportUnattendedGroups(_ context.Context, report *servicepb.UnattendedGroups) (*servicepb.Empty, error) {
	leader := s.getLeader(s.replica.LeaderContext())
	if leader == nil {
		return nil, shard.ErrNotLeader
	}
	return &servicepb.Empty{}, s.replica.View(func(reader shard.Reader) error {
		leader.publisher.enqueueGroups(report.User, account.GetAccount(reader, report.User), nil, report.GroupIds)
		return nil
	})
}
