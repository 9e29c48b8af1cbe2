package wake

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
)

// The wake of a pending revocation repeats after half its age, within these bounds, because push
// services throttle an application that they wake often.
const (
	minRepeatDelay = 15 * time.Second
	maxRepeatDelay = time.Hour
)

func computeRepeatDelay(state *accountpb.Account) time.Duration {
	age := time.Since(time.UnixMilli(state.Revocations[len(state.Revocations)-1].ReportedUnixMs))
	return min(max(age/2, minRepeatDelay), maxRepeatDelay)
}

func (s *accountService) observeRevocation(user string) {
	s.revokedUsers.addValue(user, reasonRevocation)
	select {
	case s.revocationSignal <- struct{}{}:
	default:
	}
}

// resumeRevocations observes the revocations that earlier leaders left pending.
func (s *accountService) resumeRevocations(reader shard.Reader) error {
	for _, user := range account.ListPendingUsers(reader) {
		s.observeRevocation(user)
	}
	return nil
}

func (s *accountService) postRevocationWakes(ctx context.Context) {
	for s.replica.ViewSnapshot(s.resumeRevocations) != nil && shard.SleepContext(ctx, retryDelay) {
	}
	var posts sync.WaitGroup
	defer posts.Wait()
	// The zero time marks a first wake, which is posted even if the revocation is done.
	dueTimes := map[string]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.revocationSignal:
		case <-time.After(retryDelay):
		}
		now := time.Now()
		for user := range s.revokedUsers.takeDue() {
			dueTimes[user] = time.Time{}
		}
		var dueUsers []string
		for user, dueTime := range dueTimes {
			if !dueTime.After(now) {
				dueUsers = append(dueUsers, user)
			}
		}
		if users := s.advanceDueTimes(dueUsers, dueTimes); len(users) > 0 {
			posts.Go(func() { s.wakeSiblings(ctx, users) }) // A slow reply must not delay the next revocation.
		}
	}
}

// advanceDueTimes schedules the next wakes of dueUsers, and returns those who need one now.
func (s *accountService) advanceDueTimes(dueUsers []string, dueTimes map[string]time.Time) (users []string) {
	if len(dueUsers) == 0 {
		return nil
	}
	accounts, err := s.readAccounts(dueUsers)
	if err != nil {
		return nil
	}
	for index, user := range dueUsers {
		isPending := account.IsPending(accounts[index])
		if isPending || dueTimes[user].IsZero() {
			users = append(users, user)
		}
		if isPending {
			dueTimes[user] = time.Now().Add(computeRepeatDelay(accounts[index]))
		} else {
			delete(dueTimes, user)
		}
	}
	return users
}

func (s *accountService) retryRevocationWakes(ctx context.Context) {
	for shard.SleepContext(ctx, retryDelay) {
		s.wakeSiblings(ctx, slices.Collect(maps.Keys(s.failedRevocations.takeDue())))
	}
}

// wakeSiblings posts the wakes of users, and leaves the failed ones to retryRevocationWakes. It includes connected
// devices, because the connection of a suspended application can stay open.
func (s *accountService) wakeSiblings(ctx context.Context, users []string) {
	if len(users) == 0 {
		return
	}
	accounts, err := s.readAccounts(users)
	if err == nil {
		var wakes []Wake
		for index, user := range users {
			wakes = appendWake(wakes, user, accounts[index].GetActiveKeys(), reasonRevocation)
		}
		users = s.postWakes(ctx, wakes)
	}
	for _, user := range users {
		s.failedRevocations.addValue(user, reasonRevocation)
	}
}
