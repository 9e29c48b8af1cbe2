package group

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/servicepb"
)

const (
	// InquiryInterval is the period at which a group with waiting members asks the stale leaves' accounts.
	InquiryInterval = 250 * time.Millisecond
	// HourlySealBudget is the time in an hour for which one user's leaves may block a group's senders.
	HourlySealBudget = time.Minute

	budgetInquiryCount = int(HourlySealBudget / InquiryInterval)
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
	// budgets has one token for each InquiryInterval.
	budgets map[string]*rate.Limiter
}

// StartInquiry reports whether the accounts of users should be asked now. For a sender it charges
// their budgets, and returns the users who have none left and must be evicted.
func (w *SealWait) StartInquiry(users []string, isSender bool, now time.Time) (overdueUsers []string, isDue bool) {
	previous := w.lastInquiry
	if isSender {
		previous = w.lastSenderInquiry
	}
	if now.Sub(previous) < InquiryInterval {
		return nil, false
	}
	if now.Sub(w.lastInquiry) >= verdictLifetime {
		w.verdicts = nil
	}
	w.lastInquiry = now
	if !isSender {
		return nil, true
	}
	if now.Sub(w.lastSenderInquiry) >= verdictLifetime {
		w.firstSenderInquiry = now
	}
	w.lastSenderInquiry = now
	return slices.DeleteFunc(slices.Clone(users), func(user string) bool { return w.chargeBudget(user, now) }), true
}

// GetWaitTime returns for how long senders had waited without interruption at their latest inquiry.
func (w *SealWait) GetWaitTime() time.Duration { return w.lastSenderInquiry.Sub(w.firstSenderInquiry) }

func (w *SealWait) chargeBudget(user string, now time.Time) (isWithinBudget bool) {
	if w.budgets == nil {
		w.budgets = map[string]*rate.Limiter{}
	}
	if w.budgets[user] == nil {
		w.budgets[user] = rate.NewLimiter(rate.Every(time.Hour/time.Duration(budgetInquiryCount)), budgetInquiryCount)
	}
	return w.budgets[user].AllowN(now, 1)
}

// RecordVerdict takes the answer to an inquiry, after any eviction that it caused has been proposed.
func (w *SealWait) RecordVerdict(user string, verdict servicepb.ExpediteResponse_Verdict) {
	if w.verdicts == nil {
		w.verdicts = map[string]servicepb.ExpediteResponse_Verdict{}
	}
	if previous, found := w.verdicts[user]; !found || previous != verdict {
		w.verdicts[user] = verdict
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
	maps.DeleteFunc(w.budgets, func(_ string, budget *rate.Limiter) bool {
		return budget.TokensAt(now) >= float64(budgetInquiryCount)
	})
	return len(w.budgets) == 0 && now.Sub(w.lastInquiry) >= verdictLifetime
}
