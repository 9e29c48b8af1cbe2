package scheduler

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/servicepb"
)

func TestPollCoversOneRefreshingUserUntilAnEviction(t *testing.T) {
	var wait sealWait
	users := []string{"a", "b", "c", "d"}
	requireSelection := func(expected ...string) {
		t.Helper()
		if selected := wait.selectPolledUsers(users, false); !slices.Equal(selected, expected) {
			t.Fatalf("the poll covers %v, expected %v", selected, expected)
		}
	}
	requireSelection(users...)
	for _, user := range users[:3] {
		wait.recordVerdict(user, servicepb.ExpediteResponse_REFRESHING)
	}
	wait.recordVerdict("d", servicepb.ExpediteResponse_UNDECIDED)
	requireSelection("a", "d")
	wait.recordVerdict("a", servicepb.ExpediteResponse_EVICT)
	requireSelection(users...)
	requireSelection("a", "b", "d")
}

func TestLeaderWithABacklogPollsOneUnknownUser(t *testing.T) {
	var wait sealWait
	wait.recordVerdict("absent", servicepb.ExpediteResponse_UNDECIDED)
	actual, expected := wait.selectPolledUsers([]string{"first", "second", "absent"}, true), []string{"first", "absent"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the poll covers %q, expected %q", actual, expected)
	}
}

func TestWaitForARepairContinuesTheWaitForSeals(t *testing.T) {
	var s Scheduler
	now, poll := time.Unix(1000, 0), SealPoll{AwaitedUsers: []string{"stale"}, MaxWait: time.Minute}
	s.PollSeal(poll, now)
	for range 5 {
		now = now.Add(time.Second)
		s.AcquireRepair(RepairClaim{User: "sender", DeviceKey: []byte("key")}, now)
	}
	continued, restarted := s.PollSeal(poll, now).WaitTime, s.PollSeal(poll, now.Add(verdictLifetime)).WaitTime
	if continued != 5*time.Second || restarted != 0 {
		t.Errorf("WaitTime is %v after a repair and %v after a pause, expected 5s and 0s", continued, restarted)
	}
}

func TestNoUserBecomesOverdueDuringAHold(t *testing.T) {
	s := &schedulerScript{now: time.Unix(1000, 0), requests: map[string]Arrival{}}
	poll := SealPoll{AwaitedUsers: []string{"kofi"}, Waited: time.Minute, MaxWait: 15 * time.Second}
	pollFor := func(duration time.Duration) (isOverdue bool) {
		for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(SealPollInterval) {
			due := s.PollSeal(poll, s.now)
			isOverdue = isOverdue || due != nil && len(due.OverdueUsers) > 0
		}
		return isOverdue
	}
	s.enterRequest("update", "a", nil)
	pollFor(updateStarvationTime)
	s.executeLine([]string{"replace"})
	if pollFor(maxHold) {
		t.Error("the user is overdue during the hold")
	}
	if !pollFor(time.Second) {
		t.Error("the user is not overdue after the hold")
	}
}
