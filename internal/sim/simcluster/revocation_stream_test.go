package simcluster

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// revocationStream revokes a device of another member of one group in each interval, for streamDuration.
type revocationStream struct {
	// roundTrip is that of every connected device.
	roundTrip, interval time.Duration
	// callKind is "update" or "send". Three members make one such call each, 2 s after the first report.
	callKind string
	// duration replaces streamDuration, and callerRoundTrip the callers' roundTrip, unless they are zero.
	duration, callerRoundTrip time.Duration
	// hasOlderSDK adds an offline member who cannot read wrapped messages.
	hasOlderSDK bool
}

const streamDuration = 25 * time.Second

type streamResult struct {
	Calls []callResult
	// SlowestRevocation is the longest time from a report until it is done.
	SlowestRevocation time.Duration
}

// enrolTheftVictims returns each user's phone, and the laptop that it will revoke.
func (g *busyGroup) enrolTheftVictims(count int, roundTrip time.Duration) ([]*fixture.Device, []engine.ID) {
	phones, laptops := g.enrolUsers("victim", count, roundTrip), make([]engine.ID, count)
	dialer := g.simulation.StartPhone(0, 0)
	requireSuccess(g.T, fixture.RunParallel(g.Context(), count, func(ctx context.Context, index int) error {
		config := phones[index].Config
		config.Name, config.Client = "laptop", g.Dial(transport.Config{DialContext: dialer.DialContext})
		defer config.Client.Close()
		laptop, err := g.StartDevice(ctx, phones[index].LinkSibling, config)
		if err != nil {
			return err
		}
		laptops[index] = laptop.ID()
		return laptop.Close()
	}))
	return phones, laptops
}

func revokeUntilDone(ctx context.Context, phone *fixture.Device, laptop engine.ID) error {
	status, err := phone.Revoke(ctx, laptop)
	for err == nil && !status.GetDone() {
		time.Sleep(100 * time.Millisecond)
		status, err = phone.GetRevocation(ctx, laptop)
	}
	return err
}

func (s revocationStream) runCalls(t *testing.T, directory string) (result streamResult) {
	g := startBusyGroup(t, directory)
	callers := g.enrolUsers("caller", 3, cmp.Or(s.callerRoundTrip, s.roundTrip))
	phones, laptops := g.enrolTheftVictims(int(cmp.Or(s.duration, streamDuration)/s.interval), s.roundTrip)
	members := append(callers, phones...)
	var users []string
	for _, member := range members[1:] {
		users = append(users, member.User())
	}
	if s.hasOlderSDK {
		config := engine.Config{User: "outdated", Name: "phone", SignIn: g.Cluster.SignIn("outdated"), Client: g.observer.Config.Client}
		config.Hooks.ClientVersion = korvelv1.ClientVersion3
		outdated, err := g.StartDevice(t.Context(), engine.Enrol, config)
		requireSuccess(t, err)
		requireSuccess(t, outdated.Close())
		users = append(users, config.User)
	}
	var err error
	g.id, err = callers[0].CreateGroupWith(t.Context(), users...)
	requireSuccess(t, err)
	g.observer = callers[0] // A member without delay would commit every Replacement at once.
	g.syncMembers(members)

	var tasks sync.WaitGroup
	durations := make([]time.Duration, len(phones))
	for index, phone := range phones {
		tasks.Go(func() {
			time.Sleep(time.Duration(index) * s.interval)
			start := time.Now()
			requireSuccess(t, revokeUntilDone(t.Context(), phone, laptops[index]))
			durations[index] = time.Since(start)
		})
	}
	result.Calls = make([]callResult, len(callers))
	for index, caller := range callers {
		tasks.Go(func() {
			time.Sleep(2 * time.Second)
			result.Calls[index] = g.measureCall(s.callKind, func(ctx context.Context) (engine.Position, error) {
				if s.callKind == "send" {
					return caller.Send(ctx, g.id, []byte("text"))
				}
				return caller.UpdateLeaf(ctx, g.id)
			})
		})
	}
	tasks.Wait()
	result.SlowestRevocation = slices.Max(durations)
	return result
}

func (s revocationStream) checkDurations(t *testing.T, maxCallDuration time.Duration) {
	const maxRevocationDuration = 15 * time.Second
	result := runInBubble(t, s.runCalls)
	t.Logf("%+v", result)
	for _, call := range result.Calls {
		if call.Error != "" {
			t.Errorf("%s failed: %s", call.Kind, call.Error)
		} else if call.Duration > maxCallDuration {
			t.Errorf("%s took %v, expected at most %v", call.Kind, call.Duration, maxCallDuration)
		}
	}
	if result.SlowestRevocation > maxRevocationDuration {
		t.Errorf("a revocation took %v, expected at most %v", result.SlowestRevocation, maxRevocationDuration)
	}
}

func TestRevocationsStarveNoLeafUpdate(t *testing.T) {
	t.Parallel()
	revocationStream{roundTrip: time.Second, interval: time.Second, callKind: "update"}.checkDurations(t, 20*time.Second)
}

func TestFastRefreshesStarveNoDistantSender(t *testing.T) {
	t.Parallel()
	stream := revocationStream{roundTrip: 100 * time.Millisecond, callerRoundTrip: 3 * time.Second, interval: time.Second, callKind: "send"}
	stream.checkDurations(t, maxSealedSendMs*time.Millisecond)
}
