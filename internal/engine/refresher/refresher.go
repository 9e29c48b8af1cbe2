package refresher

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/grouptable"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const yieldPollInterval = 3 * time.Second

// Config has the options of engine.Config and engine.Hooks that concern the refresh.
type Config struct {
	TakeoverTimeout                                                            time.Duration
	MaxReplayRecords                                                           uint64
	DisableRefresh, DisableReplacement, DisableHedging, IgnoreUnattendedGroups bool
	// HandleRefreshStart may be nil.
	HandleRefreshStart func(api.GroupID)
	Logger             *slog.Logger
}

// Refresher feeds the device's refresh.Scheduler and carries out its actions.
type Refresher struct {
	config  Config
	session *session.Session
	account *account.Account
	groups  *grouptable.Table
	// idle is broadcast when deferred work need no longer yield.
	idle concurrency.Signal

	// mutex guards the remaining fields.
	mutex     sync.Mutex
	scheduler refresh.Scheduler
	// connection is the one that has last resumed.
	connection *session.Connection
	// revocationCount is the latest that the scheduler knows.
	revocationCount uint64
	timer           *time.Timer
}

// New returns a Refresher that knows no revocation.
func New(config Config, deviceSession *session.Session, userAccount *account.Account, groups *grouptable.Table) *Refresher {
	r := &Refresher{config: config, session: deviceSession, account: userAccount, groups: groups}
	r.scheduler.Config = refresh.Config{
		TakeoverTimeout:    config.TakeoverTimeout + backoff.DrawJitter(config.TakeoverTimeout/4),
		MaxReplayRecords:   config.MaxReplayRecords,
		DisableReplacement: config.DisableReplacement,
		DisableHedging:     config.DisableHedging,
	}
	return r
}

// HandleEvent does not block.
func (r *Refresher) HandleEvent(event refresh.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handleEventLocked(event)
}

func (r *Refresher) handleEventLocked(event refresh.Event) {
	if r.config.DisableRefresh {
		return
	}
	for _, action := range r.scheduler.HandleEvent(event, time.Now()) {
		switch action := action.(type) {
		case refresh.StartAttempt:
			if handleStart := r.config.HandleRefreshStart; handleStart != nil {
				handleStart(action.ID)
			}
			r.startAttempt(action)
		case refresh.SetTimer:
			if r.timer != nil {
				r.timer.Stop()
			}
			r.timer = time.AfterFunc(time.Until(action.Time), func() { r.HandleEvent(refresh.TimerFired{}) })
		case refresh.UploadReplacement:
			r.account.ScheduleReplacementUpload()
		case refresh.ReplaceKeyPackages:
			r.account.ScheduleKeyPackageUpload()
		}
	}
	if r.scheduler.GetYieldDeadline().IsZero() {
		r.idle.Broadcast()
	}
}

// queryScheduler returns the result of query under the refresher's mutex.
func queryScheduler[T any](r *Refresher, query func(*refresh.Scheduler) T) T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return query(&r.scheduler)
}

// describeGroup returns the state of g for an event.
func (r *Refresher) describeGroup(g *outergroup.Group) refresh.Group {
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

// TakeInvitation implements outergroup.Refresher.
func (r *Refresher) TakeInvitation(id api.GroupID, replacements []*korvelv1.Replacement) bool {
	if !queryScheduler(r, func(s *refresh.Scheduler) bool { return s.IsResponsibleFor(id) }) {
		return false
	}
	r.HandleEvent(refresh.InvitationReceived{ID: id, Replacements: replacements})
	return true
}

// ReportGroup tells the scheduler that g has changed to view, if that concerns a stale leaf.
func (r *Refresher) ReportGroup(g *outergroup.Group, view groupstate.State) {
	if view.NeedsRefreshReport(r.account.GetRevocationCount()) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.handleEventLocked(refresh.GroupChanged{Group: r.describeGroup(g)})
	}
}

// ReportAccount implements account.Refresher.
func (r *Refresher) ReportAccount(event refresh.AccountChanged, changedGroups []api.GroupID) {
	if r.config.IgnoreUnattendedGroups {
		event.UnattendedGroups = nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	groups := r.groups.FindAll(changedGroups)
	if event.RevocationCount > r.revocationCount {
		r.revocationCount, groups = event.RevocationCount, r.groups.List()
	}
	for _, g := range groups {
		event.Groups = append(event.Groups, r.describeGroup(g))
	}
	r.handleEventLocked(event)
}

// ReportReplacement implements account.Refresher.
func (r *Refresher) ReportReplacement(revocationCount uint64) {
	r.HandleEvent(refresh.ReplacementUploaded{RevocationCount: revocationCount})
}

// IsResponsible implements account.Refresher.
func (r *Refresher) IsResponsible() bool {
	return queryScheduler(r, (*refresh.Scheduler).IsResponsible)
}

// NeedsReplacement implements account.Refresher.
func (r *Refresher) NeedsReplacement() bool {
	return queryScheduler(r, (*refresh.Scheduler).NeedsReplacement)
}

// CountRemainingAttempts implements account.Refresher.
func (r *Refresher) CountRemainingAttempts() int {
	return queryScheduler(r, (*refresh.Scheduler).CountRemainingAttempts)
}

// ReportResumption starts the refreshes on c once it has read the account and the groups' heads.
func (r *Refresher) ReportResumption(c *session.Connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if c.IsResumed() {
		r.connection = c
		r.handleEventLocked(refresh.Resumed{})
	}
}

// WaitUntilIdle returns when no refresh is running or none is making progress.
func (r *Refresher) WaitUntilIdle(ctx context.Context) error {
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

// startAttempt runs action in the background. The caller holds the mutex.
func (r *Refresher) startAttempt(action refresh.StartAttempt) {
	c, g := r.connection, r.groups.Find(action.ID)
	ctx := cpulimit.WithPriority(c.Context(), cpulimit.PriorityRefresh)
	ctx = transport.WithDequeueCallback(ctx, func() { r.HandleEvent(refresh.RequestSent{ID: g.ID}) })
	if action.IsUrgent {
		ctx = session.WithRetryPriority(ctx)
	}
	c.Spawn(func() {
		conflict, err := g.AttemptRefresh(ctx, action)
		r.endAttempt(c, g, conflict, err)
		g.Schedule()
	})
}

func (r *Refresher) endAttempt(c *session.Connection, g *outergroup.Group, conflict *korvelv1.Conflict, err error) {
	g.HandleEvent(groupstate.RefreshEnded{})
	if c.Context().Err() != nil {
		return
	}
	outcome := classifyOutcome(conflict, err)
	if outcome == refresh.OutcomeError {
		r.config.Logger.Warn("refresh failed", "user", r.session.User(), "group", g.ID, "error", err)
	}
	if errors.Is(err, failure.ErrNotMember) {
		r.account.RequestSync()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handleEventLocked(refresh.AttemptEnded{Group: r.describeGroup(g), Outcome: outcome, Conflict: conflict})
}

func classifyOutcome(conflict *korvelv1.Conflict, err error) refresh.Outcome {
	switch {
	case errors.Is(err, failure.ErrLargeBacklog):
		return refresh.OutcomeLargeBacklog
	case err != nil && !failure.IsAny(err, replica.ErrNotActive, handshake.ErrStateChanged):
		return refresh.OutcomeError
	case conflict != nil:
		return refresh.OutcomeConflict
	}
	return refresh.OutcomeChanged
}
