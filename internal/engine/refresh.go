package engine

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
)

const yieldPollInterval = 3 * time.Second

// refresher feeds the device's refresh.Scheduler and carries out its actions.
type refresher struct {
	device *Device
	// idle is broadcast when deferred work need no longer yield.
	idle concurrency.Signal

	// mutex guards the remaining fields. It follows account.mutex and precedes group.mutex.
	mutex     sync.Mutex
	scheduler refresh.Scheduler
	// connection is the one that has last resumed.
	connection *session.Connection
	// revocationCount is the latest that the scheduler knows.
	revocationCount uint64
	timer           *time.Timer
}

func (r *refresher) initialize(d *Device) {
	r.device, r.scheduler.Config = d, refresh.Config{
		TakeoverTimeout:    d.config.TakeoverTimeout + backoff.DrawJitter(d.config.TakeoverTimeout/4),
		MaxReplayRecords:   d.config.MaxReplayRecords,
		DisableReplacement: d.config.Hooks.DisableReplacement,
		DisableHedging:     d.config.Hooks.DisableHedging,
	}
}

// handleEvent does not block.
func (r *refresher) handleEvent(event refresh.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handleEventLocked(event)
}

func (r *refresher) handleEventLocked(event refresh.Event) {
	d := r.device
	if d.config.Hooks.DisableRefresh {
		return
	}
	for _, action := range r.scheduler.HandleEvent(event, time.Now()) {
		switch action := action.(type) {
		case refresh.StartAttempt:
			if handleStart := d.config.Hooks.HandleRefreshStart; handleStart != nil {
				handleStart(action.ID)
			}
			r.startAttempt(action)
		case refresh.SetTimer:
			if r.timer != nil {
				r.timer.Stop()
			}
			r.timer = time.AfterFunc(time.Until(action.Time), func() { r.handleEvent(refresh.TimerFired{}) })
		case refresh.UploadReplacement:
			d.account.ScheduleReplacementUpload()
		case refresh.ReplaceKeyPackages:
			d.account.ScheduleKeyPackageUpload()
		}
	}
	if r.scheduler.GetYieldDeadline().IsZero() {
		r.idle.Broadcast()
	}
}

// queryScheduler returns the result of query under the refresher's mutex.
func queryScheduler[T any](r *refresher, query func(*refresh.Scheduler) T) T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return query(&r.scheduler)
}

// describeGroup returns the state of g for an event.
func (r *refresher) describeGroup(g *group) refresh.Group {
	view := g.HandleEvent(groupstate.RefreshNotified{RevocationCount: r.revocationCount})
	described := refresh.Group{
		ID: g.ID, HasLeaf: view.HasLeaf(), LeafCount: view.GetLeafCount(), MemberCount: view.MemberCount,
		CreatorTag: view.Membership.GetCreatorTag(), ReceivedSequence: g.GetQueuedSequence(), HeadSequence: view.Head,
	}
	// Any later join may end an eviction, whose messages are read first.
	if view.IsNew() && view.NeedsJoin() {
		described.State = refresh.StateInvited
	} else if !view.IsActive() {
		described.State = refresh.StateLost
	}
	return described
}

// reportGroup tells the scheduler that g has changed to view, if that concerns a stale leaf.
func (r *refresher) reportGroup(g *group, view groupstate.State) {
	if view.NeedsRefreshReport(r.device.account.GetRevocationCount()) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.handleEventLocked(refresh.GroupChanged{Group: r.describeGroup(g)})
	}
}

// ReportAccount implements account.Refresher.
func (r *refresher) ReportAccount(event refresh.AccountChanged, changedGroups []api.GroupID) {
	d := r.device
	if d.config.Hooks.IgnoreUnattendedGroups {
		event.UnattendedGroups = nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	groups := d.findGroups(changedGroups)
	if event.RevocationCount > r.revocationCount {
		r.revocationCount, groups = event.RevocationCount, d.getGroups()
	}
	for _, g := range groups {
		event.Groups = append(event.Groups, r.describeGroup(g))
	}
	r.handleEventLocked(event)
}

// ReportReplacement implements account.Refresher.
func (r *refresher) ReportReplacement(revocationCount uint64) {
	r.handleEvent(refresh.ReplacementUploaded{RevocationCount: revocationCount})
}

// IsResponsible implements account.Refresher.
func (r *refresher) IsResponsible() bool {
	return queryScheduler(r, (*refresh.Scheduler).IsResponsible)
}

// NeedsReplacement implements account.Refresher.
func (r *refresher) NeedsReplacement() bool {
	return queryScheduler(r, (*refresh.Scheduler).NeedsReplacement)
}

// CountRemainingAttempts implements account.Refresher.
func (r *refresher) CountRemainingAttempts() int {
	return queryScheduler(r, (*refresh.Scheduler).CountRemainingAttempts)
}

// reportResumption starts the refreshes on c once it has read the account and the groups' heads.
func (r *refresher) reportResumption(c *session.Connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.IsResumed() {
		r.connection = c
		r.handleEventLocked(refresh.Resumed{})
	}
}

// waitUntilIdle returns when no refresh is running or none is making progress.
func (r *refresher) waitUntilIdle(ctx context.Context) error {
	for !queryScheduler(r, (*refresh.Scheduler).GetYieldDeadline).IsZero() {
		idle := r.idle.GetChannel()
		remaining := time.Until(queryScheduler(r, (*refresh.Scheduler).GetYieldDeadline))
		if remaining <= 0 {
			break
		}
		select {
		case <-idle:
		case <-time.After(min(remaining, yieldPollInterval)): // The end of a large attempt advances the deadline.
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
