package group

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
)

const (
	// InquiryInterval is the period at which a group with waiting members asks the stale leaves' accounts.
	InquiryInterval = 250 * time.Millisecond
	// HourlySealBudget is the time in an hour for which one user's leaves may block a group's senders.
	HourlySealBudget = time.Minute

	budgetPeriodMs = int64(time.Hour / time.Millisecond)
	// inquiryRefillMs is the time in which a budget regains one InquiryInterval.
	inquiryRefillMs = budgetPeriodMs / int64(HourlySealBudget/InquiryInterval)
	// maxUnstoredInquiries spares an ordinary revocation the write, and bounds what a leader change forgets.
	maxUnstoredInquiries = 24
	// verdictLifetime keeps a verdict about one revocation from being used for a later one.
	verdictLifetime = 2 * time.Second
)

// SealWait is what a group's leader knows about the users for whose refreshes its members wait. It is
// soft state, and the caller serializes its methods.
type SealWait struct {
	// Version changes when a waiting request should read the group again.
	Version uint64

	lastInquiry, lastSenderInquiry, firstSenderInquiry time.Time
	verdicts                                           map[string]servicepb.ExpediteResponse_Verdict
	// hasNewEviction makes the next inquiry cover every user.
	hasNewEviction bool
	// budgets has the Unix millisecond at which each user's budget is full again.
	budgets map[string]int64
}

// StartInquiry reports whether the accounts of the awaited users should be asked now.
func (w *SealWait) StartInquiry(isSender bool, now time.Time) (isDue bool) {
	previous := w.lastInquiry
	if isSender {
		previous = w.lastSenderInquiry
	}
	if now.Sub(previous) < InquiryInterval {
		return false
	}
	if now.Sub(w.lastInquiry) >= verdictLifetime {
		w.verdicts = nil
	}
	w.lastInquiry = now
	if !isSender {
		return true
	}
	if now.Sub(w.lastSenderInquiry) >= verdictLifetime {
		w.firstSenderInquiry = now
	}
	w.lastSenderInquiry = now
	return true
}

// SelectInquiredUsers returns the awaited users that an inquiry covers. Of those whose siblings are working
// it takes only the first, for whom the members wait in any case. A recall would otherwise cost a call and
// a read for each stale leaf in each InquiryInterval. With hasBacklog, refreshes are queued in the leader
// itself, and a user without a verdict counts as working.
func (w *SealWait) SelectInquiredUsers(awaitedUsers []string, hasBacklog bool) (users []string) {
	hasRefreshingUser := false
	for _, user := range awaitedUsers {
		verdict, found := w.verdicts[user]
		isRefreshing := verdict == servicepb.ExpediteResponse_REFRESHING || hasBacklog && !found
		if !isRefreshing || !hasRefreshingUser || w.hasNewEviction {
			users = append(users, user)
		}
		hasRefreshingUser = hasRefreshingUser || isRefreshing
	}
	w.hasNewEviction = false
	return users
}

// HasSender reports whether a sender is waiting.
func (w *SealWait) HasSender(now time.Time) bool {
	return now.Sub(w.lastSenderInquiry) < 2*InquiryInterval
}

// GetWaitTime returns for how long senders had waited without interruption at their latest inquiry.
func (w *SealWait) GetWaitTime() time.Duration { return w.lastSenderInquiry.Sub(w.firstSenderInquiry) }

// ChargeBudget charges user for one inquiry of a sender. member is the user's row. command, unless it is
// nil, updates that row, so that the next leader continues with the same budget.
func (w *SealWait) ChargeBudget(user string, member *grouppb.Member, now time.Time) (command *grouppb.SealBudget, isExhausted bool) {
	nowMs, storedMs := now.UnixMilli(), member.GetSealBudgetFullUnixMs()
	if storedMs < nowMs || storedMs > nowMs+2*budgetPeriodMs { // The latter is from a wrong clock.
		storedMs = nowMs
	}
	fullMs := max(w.budgets[user], storedMs) + inquiryRefillMs
	if fullMs > nowMs+budgetPeriodMs {
		return nil, true
	}
	if w.budgets == nil {
		w.budgets = map[string]int64{}
	}
	w.budgets[user] = fullMs
	if fullMs-storedMs >= maxUnstoredInquiries*inquiryRefillMs {
		command = &grouppb.SealBudget{User: user, FullUnixMs: fullMs}
	}
	return command, false
}

// RecordVerdict takes the answer to an inquiry, after any eviction that it caused has been proposed.
func (w *SealWait) RecordVerdict(user string, verdict servicepb.ExpediteResponse_Verdict) {
	if w.verdicts == nil {
		w.verdicts = map[string]servicepb.ExpediteResponse_Verdict{}
	}
	if previous, found := w.verdicts[user]; !found || previous != verdict {
		w.verdicts[user] = verdict
		w.hasNewEviction = w.hasNewEviction || verdict == servicepb.ExpediteResponse_EVICT
		w.Version++
	}
}

// ExpectsRefresh reports whether a sibling of one of users is working, or the first verdict is outstanding.
func (w *SealWait) ExpectsRefresh(users []string) bool {
	return slices.ContainsFunc(users, func(user string) bool {
		verdict, found := w.verdicts[user]
		return !found || verdict == servicepb.ExpediteResponse_REFRESHING
	})
}

// IsIdle reports whether w holds no state that needs to be kept.
func (w *SealWait) IsIdle(now time.Time) bool {
	maps.DeleteFunc(w.budgets, func(_ string, fullMs int64) bool { return fullMs <= now.UnixMilli() })
	return len(w.budgets) == 0 && now.Sub(w.lastInquiry) >= verdictLifetime
}
