package outergroup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/escrow"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An undo, a deactivation and cancel_rejoin end an eviction without a commit that names the user, but they close the
// epoch. A device that has reported MemberEvicted therefore asks the service after each commit.

// evictionCheckInterval is the minimum time between two checks of one group.
const evictionCheckInterval = 5 * time.Second

func (g *Group) needsEvictionCheck(view groupstate.State) bool {
	return g.HasReportedEvictions() && view.IsActive() && view.Epoch != g.evictionCheck.lastEpoch.Load()
}

func (g *Group) scheduleEvictionCheck(view groupstate.State) {
	if g.needsEvictionCheck(view) {
		g.pool.session.ScheduleTask(&g.evictionCheck.task, g.checkEvictions)
	}
}

func (g *Group) checkEvictions(ctx context.Context) error {
	if !g.needsEvictionCheck(g.GetView()) {
		return nil
	}
	var epoch uint64
	var candidates escrow.Evictions
	err := g.UpdateActive(func(t *replica.Transaction) (err error) {
		epoch = t.Epoch
		candidates, err = t.ListEndableEvictions()
		return err
	})
	if err == nil && len(candidates) > 0 {
		err = g.queryEndedEvictions(ctx, epoch, candidates)
	}
	if errors.Is(err, replica.ErrNotActive) {
		return nil
	} else if err != nil && !failure.IsUnusable(err) && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	g.evictionCheck.lastEpoch.Store(epoch)
	if len(candidates) == 0 {
		return nil
	}
	return backoff.Sleep(ctx, evictionCheckInterval)
}

// queryEndedEvictions reports those of candidates who may no longer rejoin.
func (g *Group) queryEndedEvictions(ctx context.Context, epoch uint64, candidates escrow.Evictions) error {
	for _, includeRejoiningUsers := range []bool{false, true} { // That option reads every member's row.
		request := &korvelv1.GetEvictionsRequest{Epoch: epoch, IncludeRejoiningUsers: includeRejoiningUsers}
		var listed *korvelv1.GetEvictionsResponse
		err := g.pool.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
			listed, err = g.client.GetEvictions(ctx, request)
			return err
		})

		for _, user := range slices.AppendSeq(listed.GetRejoiningUsers(), maps.Keys(listed.GetFirstEpochs())) {
			delete(candidates, user)
		}
		if err != nil || len(candidates) == 0 {
			return err
		}
	}
	// The answer also lacks the users whom a commit has given a leaf or has removed.
	err := g.Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes)
	if err == nil {
		err = g.Follower.CatchUp(ctx)
	}
	if err != nil {
		return err
	}
	return g.UpdateActive(func(t *replica.Transaction) error { return t.ReportEndedEvictions(candidates) })
}

// evictionCheckState runs task for each epoch other than lastEpoch, while the replica has reported evictions.
type evictionCheckState struct {
	task      session.Task
	lastEpoch atomic.Uint64
}
