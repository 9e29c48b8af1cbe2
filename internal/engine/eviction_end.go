package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An undo, a deactivation and cancel_rejoin end an eviction without a commit that names the user, but they close the
// epoch. A device that has reported MemberEvicted therefore asks the service after each commit.

// evictionCheckInterval is the minimum time between two checks of one group.
const evictionCheckInterval = 5 * time.Second

// loadReportedEvictions resumes the checks after a restart.
func (g *group) loadReportedEvictions() error {
	var stored escrowpb.VerifiedEvictions
	encoded, err := g.device.writer.FindIntact(persist.FormerMembersPrefix + g.id.String())
	err = cmp.Or(err, stored.UnmarshalVT(encoded))
	g.escrow.hasReportedEvictions.Store(slices.ContainsFunc(stored.Evictions, (*escrowpb.Eviction).GetIsReported))
	return err
}

func (g *group) needsEvictionCheck(view groupstate.State) bool {
	return g.escrow.hasReportedEvictions.Load() && view.IsActive() && view.Epoch != g.escrow.lastCheckedEpoch.Load()
}

func (g *group) scheduleEvictionCheck(view groupstate.State) {
	if g.needsEvictionCheck(view) {
		g.device.session.ScheduleTask(&g.escrow.endCheckTask, g.checkEvictions)
	}
}

func (g *group) checkEvictions(ctx context.Context) error {
	if !g.needsEvictionCheck(g.getView()) {
		return nil
	}
	var epoch uint64
	var candidates escrow.Evictions
	err := g.updateActive(func(t *transaction) error {
		epoch = t.Epoch
		return t.updateEvictions(func(evictions escrow.Evictions) { candidates = t.selectEndableEvictions(evictions) })
	})
	if err == nil && len(candidates) > 0 {
		err = g.reportEndedEvictions(ctx, epoch, candidates)
	}
	if errors.Is(err, errNotActive) {
		return nil
	} else if err != nil && !failure.IsUnusable(err) && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	g.escrow.lastCheckedEpoch.Store(epoch)
	if len(candidates) == 0 {
		return nil
	}
	return backoff.Sleep(ctx, evictionCheckInterval)
}

// selectEndableEvictions returns the reported evictions of users without a leaf, and updates hasReportedEvictions.
// It omits the users who have a deposit of the current epoch, so that a false answer cannot hide a reader.
func (t *transaction) selectEndableEvictions(evictions escrow.Evictions) escrow.Evictions {
	selected, hasReportedEvictions := escrow.Evictions{}, false
	for user, eviction := range evictions {
		if !eviction.IsReported {
			continue
		}
		_, leaf, err := t.mls.Tree().FindLeaf([]byte(user))
		hasReportedEvictions = hasReportedEvictions || leaf == nil
		if err == nil && leaf == nil && max(eviction.FirstEpoch, eviction.LastDepositEpoch) < t.Epoch {
			selected[user] = eviction
		}
	}
	t.group.escrow.hasReportedEvictions.Store(hasReportedEvictions)
	return selected
}

// reportEndedEvictions emits MemberRemovedByService for those of candidates who may no longer rejoin. Their evictions
// stay stored, so a later deposit would follow another MemberEvicted.
func (g *group) reportEndedEvictions(ctx context.Context, epoch uint64, candidates escrow.Evictions) error {
	for _, includeRejoiningUsers := range []bool{false, true} { // That option reads every member's row.
		request := &korvelv1.GetEvictionsRequest{Epoch: epoch, IncludeRejoiningUsers: includeRejoiningUsers}
		var response *korvelv1.Response
		err := g.device.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
			response, err = g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetEvictions{GetEvictions: request}})
			return err
		})
		listed := response.GetEvictions()
		for _, user := range slices.AppendSeq(listed.GetRejoiningUsers(), maps.Keys(listed.GetFirstEpochs())) {
			delete(candidates, user)
		}
		if err != nil || len(candidates) == 0 {
			return err
		}
	}
	// The answer also lacks the users whom a commit has given a leaf or has removed.
	err := g.fetchRecords(ctx, foregroundFetchBytes)
	if err == nil {
		err = g.catchUp(ctx)
	}
	if err != nil {
		return err
	}
	return g.updateActive(func(t *transaction) error {
		return t.reportEvictions(func(evictions escrow.Evictions) (changes []inbox.MemberChange) {
			for _, eviction := range t.selectEndableEvictions(evictions).List() {
				if earlier := candidates[eviction.User]; earlier != nil && earlier.LastDepositEpoch == eviction.LastDepositEpoch {
					eviction.IsReported = false
					changes = append(changes, inbox.MemberChange{User: eviction.User, Kind: inbox.MemberRemovedByService})
				}
			}
			return changes
		})
	})
}
