package accountservice

import (
	"context"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// These divide Config.EvictionDelay for a revocation of a job, which must be done within half of its default.
const (
	// absentSiblingDivisor applies until a sibling has uploaded a Replacement.
	absentSiblingDivisor = 5
	// unsealedDivisor applies to a user with no device while a group shard has not confirmed the seal.
	unsealedDivisor = 20
)

func (w *revocationWorker) selectEvictionDelay(state *accountpb.Account, status *korvelv1.RevocationStatus) time.Duration {
	switch hasDevice := len(state.ActiveKeys) > 0; {
	case state.Deactivated, status.JobId != "" && !hasDevice && status.Sealed:
		return 0
	case status.JobId != "" && !hasDevice:
		return w.config.EvictionDelay / unsealedDivisor
	case status.JobId != "" && state.ReplacementCount < status.RevocationCount:
		return w.config.EvictionDelay / absentSiblingDivisor
	}
	return w.config.EvictionDelay
}

// findDueEviction returns the highest count of a revocation whose eviction delay has elapsed. The
// wall clock is read once per revocation and term, so a jump cannot extend the delay without bound.
func (w *revocationWorker) findDueEviction(state *accountpb.Account) (dueCount uint64, timeout time.Duration) {
	now, timeout := time.Now(), maxReconcileInterval
	for _, status := range state.Revocations {
		startTime, found := w.startTimes[status.RevocationCount]
		if !found {
			wallTime := time.UnixMilli(max(status.ReportedUnixMs, state.ReopenedUnixMs))
			startTime = now.Add(-max(0, w.config.ReadTime().Sub(wallTime)))
			w.startTimes[status.RevocationCount] = startTime
		}
		if status.PendingCount == 0 {
			continue
		}
		if remaining := w.selectEvictionDelay(state, status) - now.Sub(startTime); remaining <= 0 {
			dueCount = status.RevocationCount
		} else {
			timeout = min(timeout, remaining)
		}
	}
	return dueCount, timeout
}

// buildEviction returns the request for stale, whose groups are in the shard id. That shard must know the surviving
// devices before it evicts, so seal is nil only if it has confirmed one.
func (w *revocationWorker) buildEviction(
	state *accountpb.Account, revocationCount uint64, id shard.ID, stale []*korvelv1.Membership,
) (seal *servicepb.SealRequest, eviction *servicepb.EvictRequest) {
	eviction = &servicepb.EvictRequest{User: w.user, RevocationCount: revocationCount, MayRejoin: !state.Deactivated}
	for _, membership := range stale {
		eviction.GroupIds = append(eviction.GroupIds, membership.GroupId)
	}
	if !account.IsShardSealed(state, state.RevocationCount, id) {
		seal = &servicepb.SealRequest{
			User: w.user, RevocationCount: state.RevocationCount, DeviceKeys: state.ActiveKeys, GroupIds: eviction.GroupIds,
		}
	}
	return seal, eviction
}

func (t revocationTask) listStaleLeaves(ctx context.Context, revocationCount uint64) (stale []*korvelv1.Membership, err error) {
	err = t.viewMemberships(ctx, func(reader shard.Reader) { stale = account.ListStaleLeaves(reader, t.user, revocationCount) })
	return stale, err
}

func (w *revocationWorker) evictStaleLeaves(ctx context.Context, state *accountpb.Account, revocationCount uint64) error {
	task := revocationTask{w.service, w.user, nil}
	stale, err := task.listStaleLeaves(ctx, revocationCount)
	if err != nil {
		return err
	}
	err = callGroupShards(w.router.Layout(), stale, func(id shard.ID, batch []*korvelv1.Membership) error {
		seal, eviction := w.buildEviction(state, revocationCount, id, batch)
		if seal != nil {
			if err := w.sendSeal(ctx, id, seal); err != nil {
				return err
			}
		}
		_, err := servicepb.Evict.Call(ctx, w.router, id, eviction)
		return err
	})
	if err != nil {
		return err
	}
	return task.recordEviction(ctx, state, revocationCount)
}

// repeatJobEvictions queues the evictions unless it has just done so. It waits for no group shard, because the
// repetitions continue until the revocation is done, whatever Account.eviction_count is.
func (w *revocationWorker) repeatJobEvictions(ctx context.Context, state *accountpb.Account, revocationCount uint64) error {
	task := revocationTask{w.service, w.user, w.jobs}
	if !time.Now().Before(w.nextEvictionTime) {
		stale, err := task.listStaleLeaves(ctx, revocationCount)
		if err != nil {
			return err
		}
		for id, memberships := range partitionByGroupShard(w.router.Layout(), stale) {
			seal, eviction := w.buildEviction(state, revocationCount, id, memberships)
			batch := &servicepb.RevocationBatch{Seals: splitSeal(seal), Evictions: []*servicepb.EvictRequest{eviction}}
			w.queuedEvictions.enqueueRequest(ctx, w.jobs, id, batch)
		}
		w.nextEvictionTime = time.Now().Add(servicepb.MaxOfferInterval)
	}
	if revocationCount <= state.EvictionCount {
		return nil
	}
	return task.recordEviction(ctx, state, revocationCount)
}

func (t revocationTask) recordEviction(ctx context.Context, state *accountpb.Account, revocationCount uint64) error {
	// An open intent may still become a stale leaf. Closing it wakes the worker again.
	if account.CountBelow(state.Intents, revocationCount) > 0 {
		return nil
	}
	eviction := &accountpb.RecordEviction{User: t.user, RevocationCount: revocationCount, Deactivated: state.Deactivated}
	return t.proposeStep(ctx, &accountpb.Command{Body: &accountpb.Command_RecordEviction{RecordEviction: eviction}})
}
