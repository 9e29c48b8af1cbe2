package wake

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/shard"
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
		for users := range slices.Chunk(dueUsers, maxBatchSize) {
			if s.wakeSiblings(ctx, users, dueTimes) != nil {
				break
			}
		}
	}
}

// wakeSiblings posts the wakes of users and then advances their dueTimes. It includes connected
// devices, because the connection of a suspended application can stay open.
func (s *accountService) wakeSiblings(ctx context.Context, users []string, dueTimes map[string]time.Time) error {
	accounts, err := s.readAccounts(users)
	if err != nil {
		return err
	}
	var wakes []Wake
	for index, user := range users {
		if dueTimes[user].IsZero() || account.IsPending(accounts[index]) {
			wakes = appendWake(wakes, user, accounts[index].GetActiveKeys(), reasonRevocation)
		}
	}
	if err := s.postWakes(ctx, wakes); err != nil {
		return err
	}
	for index, user := range users {
		if account.IsPending(accounts[index]) {
			dueTimes[user] = time.Now().Add(computeRepeatDelay(accounts[index]))
		} else {
			delete(dueTimes, user)
		}
	}
	return nil
}
