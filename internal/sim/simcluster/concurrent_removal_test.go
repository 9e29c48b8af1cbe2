package simcluster

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

const removerRoundTrip, removedUserCount = time.Second, 20

// startRemovalGroup returns a member who has reserved generations, and the users that it may remove.
func startRemovalGroup(t *testing.T, directory string) (_ *busyGroup, remover *fixture.Device, users []string) {
	g := startBusyGroup(t, directory)
	remover, users = g.enrolUsers("remover", 1, removerRoundTrip)[0], g.enrolOfflineUsers("leaver", removedUserCount)
	var err error
	g.id, err = g.observer.CreateGroupWith(t.Context(), append(slices.Clone(users), remover.User())...)
	requireSuccess(t, err)
	_, err = remover.UpdateLeaf(t.Context(), g.id)
	requireSuccess(t, err)
	time.Sleep(removerRoundTrip)
	return g, remover, users
}

// removeConcurrently makes one call for each of users, a microsecond apart. The first call has firstTimeout.
func (g *busyGroup) removeConcurrently(remover *fixture.Device, users []string, firstTimeout time.Duration) []callResult {
	results := make([]callResult, len(users))
	var calls sync.WaitGroup
	for index, user := range users {
		calls.Go(func() {
			results[index] = g.measureCall(user, func(ctx context.Context) (engine.Position, error) {
				if index == 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, firstTimeout)
					defer cancel()
				}
				position, err := remover.RemoveMembers(ctx, g.id, user)
				for _, kind := range []error{engine.ErrOutcomeUnknown, engine.ErrNotMember} {
					if errors.Is(err, kind) {
						return position, kind
					}
				}
				return position, err
			})
		})
		time.Sleep(time.Microsecond)
	}
	calls.Wait()
	return results
}

func TestConcurrentRemovalsShareOneCommit(t *testing.T) {
	t.Parallel()
	results := runInBubble(t, func(t *testing.T, directory string) []callResult {
		g, remover, users := startRemovalGroup(t, directory)
		results := g.removeConcurrently(remover, users, callTimeout)
		g.requireMembers([]*fixture.Device{g.observer, remover}, []string{g.observer.User(), remover.User()})
		return results
	})
	for _, result := range results {
		if result.Error != "" || result.EpochCount != 1 || result.Duration >= 2*removerRoundTrip {
			t.Errorf("the result is %+v, expected success in one epoch and one round trip of %v", result, removerRoundTrip)
		}
	}
}

func TestInvalidRemovalFailsNoConcurrentOne(t *testing.T) {
	t.Parallel()
	results := runInBubble(t, func(t *testing.T, directory string) []callResult {
		g, remover, users := startRemovalGroup(t, directory)
		results := g.removeConcurrently(remover, slices.Concat(users, []string{"stranger", users[0]}), callTimeout)
		g.requireMembers([]*fixture.Device{g.observer, remover}, []string{g.observer.User(), remover.User()})
		return results
	})
	var failedUsers []string
	for _, result := range results {
		if result.Error == engine.ErrNotMember.Error() {
			failedUsers = append(failedUsers, result.Kind)
		} else if result.Error != "" {
			t.Errorf("the result is %+v, expected success or ErrNotMember", result)
		}
	}
	if slices.Sort(failedUsers); strings.Join(failedUsers, ",") != "leaver0,stranger" {
		t.Errorf("the calls for %q failed, expected one of the two for leaver0, and that for stranger", failedUsers)
	}
}

func TestCancelledRemovalGivesNoConcurrentOneAFinalRefusal(t *testing.T) {
	t.Parallel()
	results := runInBubble(t, func(t *testing.T, directory string) []callResult {
		g, remover, users := startRemovalGroup(t, directory)
		results := g.removeConcurrently(remover, users, removerRoundTrip*3/4)
		g.requireMembers([]*fixture.Device{g.observer, remover}, []string{g.observer.User(), remover.User()})
		return results
	})
	for _, result := range results {
		if result.Error != "" && result.Error != engine.ErrOutcomeUnknown.Error() {
			t.Errorf("the result is %+v although the user is removed, expected success or ErrOutcomeUnknown", result)
		}
	}
}
