package scheduler

import (
	"maps"
	"time"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// SealPollInterval is the period at which a group with waiting members asks the stale leaves' accounts.
	SealPollInterval = 250 * time.Millisecond
	// HourlySealBudget is the time in an hour for which one user's leaves may block a group's senders.
	HourlySealBudget = time.Minute

	budgetPeriodMs = int64(time.Hour / time.Millisecond)
	// pollRefillMs is the time in which a budget regains one SealPollInterval.
	pollRefillMs = budgetPeriodMs / int64(HourlySealBudget/SealPollInterval)
	// maxUnstoredPolls spares an ordinary revocation the write, and bounds what a leader change forgets.
	maxUnstoredPolls = 24
	// verdictLifetime keeps a verdict about one revocation from being used for a later one.
	verdictLifetime = 2 * time.Second
)

// sealWait is what a group's leader knows about the users for whose refreshes its senders wait.
type sealWait struct {
	// version changes when a waiting request should read the group again.
	version  uint64
	deadline sealDeadline

	// Senders have waited without interruption from waitStart until lastWait, for seals or for a repair between them.
	waitStart, lastWait, lastPoll time.Time
	verdicts                      map[string]servicepb.ExpediteResponse_Verdict
	// hasNewEviction makes the next poll cover every user.
	hasNewEviction bool
	// budgets has the Unix millisecond at which each user's budget is full again.
	budgets map[string]int64
}

// SealPoll is a sender that waits in a sealed group.
type SealPoll struct {
	// AwaitedUsers have a stale leaf whose removal the service does not propose.
	AwaitedUsers []string
	// Seals have blocked the message for Waited, of MaxWait.
	Waited, MaxWait time.Duration
	// HasBacklog reports that refreshes are queued in the leader itself.
	HasBacklog bool
}

// AccountPoll tells the leader to call the accounts of Users, and to pass their answers to RecordVerdicts.
type AccountPoll struct {
	Users []string
	// OverdueUsers are evicted even if their siblings are working.
	OverdueUsers []string
	// WaitTime is the time for which senders have waited without interruption.
	WaitTime time.Duration
}

// PollSeal returns the poll that is due, or nil. The sender calls it again after SealPollInterval or a change of the
// version.
func (s *Scheduler) PollSeal(poll SealPoll, now time.Time) *AccountPoll {
	w := &s.seal
	w.deadline.recordSender(poll.Waited)
	if now.Sub(w.lastPoll) < SealPollInterval {
		return nil
	} else if now.Sub(w.lastPoll) >= verdictLifetime {
		w.verdicts = nil
	}
	if !w.extendWait(now) {
		w.waitStart, w.lastWait = now, now
	}
	w.lastPoll = now
	due := &AccountPoll{Users: poll.AwaitedUsers, WaitTime: now.Sub(w.waitStart)}
	if s.GetRefreshDelay(now) > 0 { // No user is evicted or charged while the leader delays the refresh.
		return nil
	}
	due.OverdueUsers = w.deadline.selectEvictions(poll.AwaitedUsers, poll.MaxWait, now)
	if len(due.OverdueUsers) == 0 {
		due.Users = w.selectPolledUsers(poll.AwaitedUsers, poll.HasBacklog)
	}
	return due
}

// extendWait takes a request that shows a blocked sender. It returns false if the previous wait has ended.
func (w *sealWait) extendWait(now time.Time) (isExtended bool) {
	if isExtended = now.Sub(w.lastWait) < verdictLifetime; isExtended {
		w.lastWait = now
	}
	return isExtended
}

// RecordVerdicts takes one account shard's answer to a poll, which is nil after a failure. The leader has proposed
// the evictions that it causes.
func (s *Scheduler) RecordVerdicts(users []string, response *servicepb.ExpediteResponse, now time.Time) {
	if response == nil {
		s.seal.deadline.recordFailure(now)
	}
	for index, user := range users {
		s.seal.recordVerdict(user, GetVerdict(response, index))
	}
}

// GetVerdict returns UNDECIDED if response, which may be nil, has no verdict at index.
func GetVerdict(response *servicepb.ExpediteResponse, index int) servicepb.ExpediteResponse_Verdict {
	if verdicts := response.GetVerdicts(); index < len(verdicts) {
		return verdicts[index]
	}
	return servicepb.ExpediteResponse_UNDECIDED
}

// selectPolledUsers returns the awaited users that a poll covers. Of those whose siblings are working
// it takes only the first, for whom the members wait in any case. A recall would otherwise cost a call and
// a read for each stale leaf in each SealPollInterval. With hasBacklog, refreshes are queued in the leader
// itself, and a user without a verdict counts as working.
func (w *sealWait) selectPolledUsers(awaitedUsers []string, hasBacklog bool) (users []string) {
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

func (w *sealWait) hasSender(now time.Time) bool {
	return now.Sub(w.lastPoll) < 2*SealPollInterval
}

// ChargeSealBudget charges user for one poll of a sender. member is the user's row. command, unless it is
// nil, updates that row, so that the next leader continues with the same budget.
func (s *Scheduler) ChargeSealBudget(
	user string, member *grouppb.Member, now time.Time,
) (command *grouppb.SealBudget, isExhausted bool) {
	w, nowMs, storedMs := &s.seal, now.UnixMilli(), member.GetSealBudgetFullUnixMs()
	if storedMs < nowMs || storedMs > nowMs+2*budgetPeriodMs { // The latter is from a wrong clock.
		storedMs = nowMs
	}
	fullMs := max(w.budgets[user], storedMs) + pollRefillMs
	if fullMs > nowMs+budgetPeriodMs {
		return nil, true
	}
	if w.budgets == nil {
		w.budgets = map[string]int64{}
	}
	w.budgets[user] = fullMs
	if fullMs-storedMs >= maxUnstoredPolls*pollRefillMs {
		command = &grouppb.SealBudget{User: user, FullUnixMs: fullMs}
	}
	return command, false
}

func (w *sealWait) recordVerdict(user string, verdict servicepb.ExpediteResponse_Verdict) {
	if w.verdicts == nil {
		w.verdicts = map[string]servicepb.ExpediteResponse_Verdict{}
	}
	if previous, found := w.verdicts[user]; !found || previous != verdict {
		w.verdicts[user] = verdict
		w.hasNewEviction = w.hasNewEviction || verdict == servicepb.ExpediteResponse_EVICT
		w.version++
	}
}

func (w *sealWait) isIdle(now time.Time) bool {
	maps.DeleteFunc(w.budgets, func(_ string, fullMs int64) bool { return fullMs <= now.UnixMilli() })
	return len(w.budgets) == 0 && now.Sub(w.lastWait) >= verdictLifetime && !now.Before(w.deadline.expiry)
}
