package simcluster

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// createVictimGroups gives a new user groupCount groups with the observer.
func (g *busyGroup) createVictimGroups(phone *fixture.Device, groupCount int) []engine.GroupID {
	groups := make([]engine.GroupID, groupCount)
	requireSuccess(g.T, fixture.RunParallel(g.Context(), groupCount, func(ctx context.Context, index int) (err error) {
		groups[index], err = g.observer.CreateGroupWith(ctx, phone.User())
		return err
	}))
	requireSuccess(g.T, phone.Sync(g.Context()))
	return groups
}

func TestSlowArchiveDelaysARevocationByAFewWrites(t *testing.T) {
	t.Parallel()
	const addedDuration, maxDelay = 50 * time.Millisecond, 150 * time.Millisecond
	groupCount := 48
	if *seedCount > 0 {
		groupCount = scaleCount(3000, *sizeFraction)
	}
	durations := runInBubble(t, func(t *testing.T, directory string) (durations []time.Duration) {
		g := startBusyGroup(t, directory)
		phones, laptops := g.enrolTheftVictims(2, 10*time.Millisecond)
		for index, phone := range phones {
			g.simulation.archive.writeDuration.Store(0)
			g.createVictimGroups(phone, groupCount)
			time.Sleep(5 * time.Second)
			g.simulation.archive.writeDuration.Store(int64(index) * int64(addedDuration))
			start := time.Now()
			_, err := phone.Revoke(t.Context(), laptops[index])
			requireSuccess(t, err)
			_, err = phone.WatchRevocation(t.Context(), laptops[index], nil)
			requireSuccess(t, err)
			durations = append(durations, time.Since(start))
		}
		return durations
	})
	t.Logf("%d groups took %v, and %v with %v for each write", groupCount, durations[0], durations[1], addedDuration)
	if delay := durations[1] - durations[0]; delay > maxDelay {
		t.Errorf("the delay is %v, expected at most %v", delay, maxDelay)
	}
}

func TestClusterServesThroughALongArchiveOutage(t *testing.T) {
	t.Parallel()
	outageDuration := time.Minute
	if *seedCount > 0 {
		outageDuration = 10 * time.Minute
	}
	recoveryDuration := runInBubble(t, func(t *testing.T, directory string) time.Duration {
		g := startBusyGroup(t, directory)
		phones, laptops := g.enrolTheftVictims(1, 10*time.Millisecond)
		groups := g.createVictimGroups(phones[0], 16)
		g.simulation.archive.isUnavailable.Store(true)
		_, err := phones[0].Revoke(t.Context(), laptops[0])
		requireSuccess(t, err)
		for start := time.Now(); time.Since(start) < outageDuration; time.Sleep(time.Second) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			probe, err := fixture.SendProbe(ctx, groups, g.observer)
			requireSuccess(t, err)
			requireSuccess(t, phones[0].ReceiveProbe(ctx, probe))
			cancel()
		}
		status, err := phones[0].GetRevocation(t.Context(), laptops[0])
		if err != nil || !status.Enforced || int(status.RefreshedCount) != len(groups) || status.Acknowledged {
			t.Fatalf("the status is %v with error %v, expected %d refreshed groups and no acknowledgement", status, err, len(groups))
		}
		g.simulation.archive.isUnavailable.Store(false)
		start := time.Now()
		_, err = phones[0].WatchRevocation(t.Context(), laptops[0], nil)
		requireSuccess(t, err)
		return time.Since(start)
	})
	if t.Log("done after", recoveryDuration); recoveryDuration > 15*time.Second {
		t.Errorf("the revocation was done %v after the outage, expected at most 15s", recoveryDuration)
	}
}
