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

// stallTimeoutFactor is the time for which a connected sibling may make no progress, in units of SiblingTimeout.
const stallTimeoutFactor = 2

// siblingActivity is what the leader has seen of an account's siblings since the revocation or its election.
type siblingActivity struct {
	// stepCount rises with each revocation, credential for a new revocation count, and refreshed leaf.
	stepCount                uint64
	progressTime, onlineTime time.Time
}

func (a *siblingActivity) observeAccount(state *accountpb.Account, now time.Time) {
	stepCount := state.GetRevocationCount() + state.GetCredentialRevocationCount()
	for _, status := range state.GetRevocations() {
		stepCount += uint64(status.RefreshedCount)
	}
	if stepCount > a.stepCount || a.progressTime.IsZero() {
		a.progressTime, a.onlineTime = now, now
	}
	a.stepCount = stepCount
}

// expediteRefreshes tells the siblings of each user that a group is urgent, and the group whether to wait for them.
func (s *service) expediteRefreshes(ctx context.Context, request *servicepb.ExpediteRequest) (*servicepb.ExpediteResponse, error) {
	leader := s.getLeader(s.replica.LeaderContext())
	if leader == nil {
		return nil, shard.ErrNotLeader
	}
	response := &servicepb.ExpediteResponse{Verdicts: make([]servicepb.ExpediteResponse_Verdict, len(request.Users))}
	var decisions []func()
	for index, user := range request.Users {
		state, err := readThrough(s.replica.View, func(reader shard.Reader) (*accountpb.Account, error) {
			return account.GetAccount(reader, user), nil
		})
		if err != nil {
			return nil, err
		}
		leader.publisher.enqueueGroups(user, state, [][]byte{request.GroupId}, nil)
		decisions = append(decisions, func() { response.Verdicts[index] = leader.reconciler.decideVerdict(ctx, user, state, request) })
	}
	// The pushes need not wait for this, but a deposed leader sees neither sessions nor progress.
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	var tasks sync.WaitGroup
	for _, decide := range decisions {
		tasks.Go(decide)
	}
	tasks.Wait()
	return response, nil
}

func (r *reconciler) decideVerdict(
	ctx context.Context, user string, state *accountpb.Account, request *servicepb.ExpediteRequest,
) servicepb.ExpediteResponse_Verdict {
	if len(state.GetActiveKeys()) == 0 {
		return servicepb.ExpediteResponse_EVICT
	}
	isOnline := r.config.IsOnline(r.replica.ShardID(), user)
	activity, isPending := r.observePresence(user, isOnline)
	groupAvailableFor := time.Duration(request.AvailableMs) * time.Millisecond
	// The absent users of one group share one timeout, or successive revocations would add theirs up.
	isAbsent := time.Since(activity.onlineTime) >= r.config.SiblingTimeout ||
		!isOnline && request.WaitedMs >= r.config.SiblingTimeout.Milliseconds()
	isStalled := min(time.Since(activity.progressTime), groupAvailableFor) >= stallTimeoutFactor*r.config.SiblingTimeout
	if isPending && (isAbsent || isStalled) {
		deviceKeys, isKnown := r.config.GetPresence(ctx, r.replica.ShardID(), user)
		if isKnown && (isStalled || len(deviceKeys) == 0) {
			return servicepb.ExpediteResponse_EVICT
		}
	}
	if isOnline && !isStalled {
		return servicepb.ExpediteResponse_REFRESHING
	}
	return servicepb.ExpediteResponse_UNDECIDED
}

func (r *reconciler) observePresence(user string, isOnline bool) (_ siblingActivity, isPending bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	worker := r.workers[user]
	if worker == nil {
		return siblingActivity{}, false
	}
	if isOnline {
		worker.activity.onlineTime = time.Now()
	}
	return worker.activity, true
}
