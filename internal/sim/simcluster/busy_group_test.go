package simcluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/workload"
)

// callTimeout is that of the simulator's operations.
const callTimeout = time.Minute

// maxRoundTripCount allows for four epochs, each with a device's return, its proposal, a pause and the commit.
const maxRoundTripCount = 16

// busyGroupCase offers a group ten commits and two messages in each round trip of its fastest members.
type busyGroupCase struct {
	name string
	// The members have these round trips in turn.
	roundTrips                 []time.Duration
	memberCount, intervalCount int
	// maxEpochCount bounds a call, unless it is zero. That needs equal round trips, and one call of a device at a time.
	maxEpochCount int
}

// callResult describes one call. EpochCount includes the epoch in which the call began.
type callResult struct {
	Kind       string
	Duration   time.Duration
	EpochCount int
	Error      string
}

func TestBusyGroupStarvesNoCall(t *testing.T) {
	t.Parallel()
	const slow = 2500 * time.Millisecond
	for _, c := range []busyGroupCase{
		{"near", []time.Duration{100 * time.Millisecond}, 96, 16, 3},
		{"distant", []time.Duration{slow}, 96, 16, 3},
		{"few_devices", []time.Duration{slow}, 2, 16, 0},
		{"mixed", []time.Duration{400 * time.Millisecond, slow, time.Second}, 24, 25, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.checkResults(t, runInBubble(t, c.runCalls))
		})
	}
}

func (c busyGroupCase) checkResults(t *testing.T, results []callResult) {
	for _, kind := range []string{"add", "remove", "update", "send"} {
		var durations []time.Duration
		var errors []string
		epochCounts := map[int]int{}
		maxEpochCount := 0
		for _, result := range results {
			if result.Kind != kind {
				continue
			} else if durations = append(durations, result.Duration); result.Error != "" {
				errors = append(errors, result.Error)
			} else {
				maxEpochCount = max(maxEpochCount, result.EpochCount)
				epochCounts[result.EpochCount]++
			}
		}
		slices.Sort(durations)
		t.Logf("%s: %d calls, %d failed, median %v, maximum %v, calls by epochs %v", kind, len(durations), len(errors),
			durations[len(durations)/2].Round(time.Millisecond), slices.Max(durations).Round(time.Millisecond), epochCounts)
		maxDuration := maxRoundTripCount * slices.Max(c.roundTrips)
		if len(errors) > 0 || c.maxEpochCount > 0 && maxEpochCount > c.maxEpochCount || slices.Max(durations) > maxDuration {
			t.Errorf("%s: errors %q, expected none, at most %d epochs and at most %v",
				kind, errors[:min(len(errors), 3)], c.maxEpochCount, maxDuration)
		}
	}
}

// busyGroup is a group on a cluster in virtual time. observer has no delay.
type busyGroup struct {
	*testing.T
	*fixture.Fixture
	simulation *simulation
	id         engine.GroupID
	observer   *fixture.Device
}

func startBusyGroup(t *testing.T, directory string) *busyGroup {
	g := &busyGroup{T: t, simulation: newSimulation(Scenario{Workload: &workload.Workload{}})}
	var err error
	g.Fixture, err = fixture.Start(t.Context(), localcluster.Options{Directory: directory, Simulation: g.simulation})
	requireSuccess(t, err)
	g.observer = g.enrolUsers("observer", 1, 0)[0]
	return g
}

func (g *busyGroup) enrolUsers(prefix string, count int, roundTrips ...time.Duration) []*fixture.Device {
	devices := make([]*fixture.Device, count)
	var configs []engine.Config
	for index := range count {
		phone, user := g.simulation.StartPhone(roundTrips[index%len(roundTrips)], 0), fmt.Sprint(prefix, index)
		configs = append(configs, engine.Config{
			User: user, Name: "phone", SignIn: g.Cluster.SignIn(user), SelfUpdateInterval: -1, KeyPackageCount: -1,
			Client: g.Dial(transport.Config{DialContext: phone.DialContext}),
		})
	}
	requireSuccess(g.T, fixture.RunParallel(g.Context(), count, func(ctx context.Context, index int) (err error) {
		devices[index], err = g.StartDevice(ctx, engine.Enrol, configs[index])
		return err
	}))
	return devices
}

func (g *busyGroup) enrolOfflineUsers(prefix string, count int) (users []string) {
	for _, device := range g.enrolUsers(prefix, count, 0) {
		users = append(users, device.User())
		requireSuccess(g.T, device.Close())
		device.Config.Client.Close()
	}
	return users
}

func (g *busyGroup) measureCall(kind string, call func(context.Context) (engine.Position, error)) callResult {
	ctx, cancel := context.WithTimeout(g.Context(), callTimeout)
	defer cancel()
	state, err := g.observer.GetGroup(g.id)
	requireSuccess(g.T, err)
	start := time.Now()
	position, err := call(ctx)
	result := callResult{Kind: kind, Duration: time.Since(start), EpochCount: int(position.Epoch) - int(state.Epoch) + 1}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

func (c busyGroupCase) runCalls(t *testing.T, directory string) []callResult {
	g, random := startBusyGroup(t, directory), rand.New(rand.NewPCG(uint64(*firstSeed), 0))
	kinds := slices.Repeat([]string{"update", "add", "remove", "send", "update", "add", "remove", "update", "add", "send",
		"remove", "update"}, c.intervalCount)
	random.Shuffle(len(kinds), reflect.Swapper(kinds))
	members := g.enrolUsers("member", c.memberCount, c.roundTrips...)
	joiners, leavers := g.enrolOfflineUsers("joiner", len(kinds)/4), g.enrolOfflineUsers("leaver", len(kinds)/4)
	// The last joiners are added when the group is busy.
	onlineJoiners := g.enrolUsers("online-joiner", 4, 0)
	for index, joiner := range onlineJoiners {
		joiners[len(joiners)-1-index] = joiner.User()
	}
	authors := map[string]string{}
	expectedMembers := append(slices.Clone(joiners), g.observer.User())
	for _, member := range members {
		expectedMembers = append(expectedMembers, member.User())
	}
	var err error
	g.id, err = g.observer.CreateGroupWith(t.Context(), slices.Concat(leavers, expectedMembers[len(joiners)+1:])...)
	requireSuccess(t, err)
	g.syncMembers(members)
	// A device's first commit would take one more round trip, to reserve generations.
	requireSuccess(t, fixture.RunParallel(t.Context(), len(members), func(ctx context.Context, index int) error {
		_, err := members[index].UpdateLeaf(ctx, g.id)
		return err
	}))
	g.syncMembers(members)

	results, interval := make([]callResult, len(kinds)), slices.Min(c.roundTrips)/12
	var calls sync.WaitGroup
	started := make(chan struct{})
	for index, kind := range kinds {
		member, change := members[index%len(members)], engine.Change{}
		switch kind {
		case "add":
			keyPackage, err := g.observer.ClaimKeyPackage(t.Context(), joiners[0])
			requireSuccess(t, err)
			authors[joiners[0]] = member.User()
			change.Add, joiners = []*engine.KeyPackage{keyPackage}, joiners[1:]
		case "remove":
			authors[leavers[0]] = member.User()
			change.Remove, leavers = leavers[:1], leavers[1:]
		}
		calls.Go(func() {
			<-started
			time.Sleep(time.Duration(index) * interval)
			results[index] = g.measureCall(kind, func(ctx context.Context) (engine.Position, error) {
				if kind == "send" {
					return member.Send(ctx, g.id, []byte("text"))
				}
				return member.Commit(ctx, g.id, change)
			})
		})
	}
	close(started)
	calls.Wait()
	if !slices.ContainsFunc(results, func(result callResult) bool { return result.Error != "" }) {
		g.requireMembers(members, expectedMembers)
		g.requireAuthors(authors, onlineJoiners)
	}
	return results
}

func (g *busyGroup) syncMembers(members []*fixture.Device) {
	requireSuccess(g.T, fixture.RunParallel(g.Context(), len(members), func(ctx context.Context, index int) error {
		return members[index].SyncGroup(ctx, g.id)
	}))
}

func (g *busyGroup) requireMembers(members []*fixture.Device, expected []string) {
	g.syncMembers(members)
	for _, member := range members {
		actual, err := member.ListMembers(g.id)
		requireSuccess(g.T, err)
		if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
			g.Fatalf("%s lists the members %q, expected %q", member.User(), actual, expected)
		}
	}
}

func (g *busyGroup) receiveEvent(d *fixture.Device, kind engine.EventKind) engine.Event {
	ctx, cancel := context.WithTimeout(g.Context(), callTimeout)
	defer cancel()
	for {
		event, err := d.Receive(ctx)
		requireSuccess(g.T, err)
		if event.Kind == kind {
			return event
		}
	}
}

// requireAuthors checks that events name the caller for each user in authors, whoever has committed the change.
func (g *busyGroup) requireAuthors(authors map[string]string, joiners []*fixture.Device) {
	for _, joiner := range joiners {
		if event := g.receiveEvent(joiner, engine.EventJoined); event.Sender != authors[joiner.User()] {
			g.Fatalf("%s was added by %q, expected %q", joiner.User(), event.Sender, authors[joiner.User()])
		}
	}
	for len(authors) > 0 {
		event := g.receiveEvent(g.observer, engine.EventMembersChanged)
		for _, change := range event.Changes {
			if event.Sender == g.observer.User() {
				continue
			} else if event.Sender != authors[change.User] {
				g.Fatalf("%v has the sender %q, expected %q", change, event.Sender, authors[change.User])
			}
			delete(authors, change.User)
		}
	}
}

func TestSendDoesNotWaitForTheDevicesOwnUpdate(t *testing.T) {
	const roundTrip = time.Second
	results := runInBubble(t, func(t *testing.T, directory string) (results []callResult) {
		g, ctx := startBusyGroup(t, directory), t.Context()
		members := g.enrolUsers("member", 4, roundTrip)
		var err error
		g.id, err = g.observer.CreateGroupWith(ctx, members[0].User(), members[1].User(), members[2].User(), members[3].User())
		requireSuccess(t, err)
		g.syncMembers(members)
		for _, member := range members {
			go func() {
				for _, err := member.UpdateLeaf(ctx, g.id); err == nil; _, err = member.UpdateLeaf(ctx, g.id) {
				}
			}()
		}
		for index := range 20 {
			results = append(results, g.measureCall("send", func(ctx context.Context) (engine.Position, error) {
				return members[index%len(members)].Send(ctx, g.id, []byte("text"))
			}))
		}
		return results
	})
	// A device that knows of a record which it lacks fetches that first, whether or not it has an Update.
	fetchCount := 0
	for _, result := range results {
		if result.Error != "" || result.Duration >= 2*roundTrip+roundTrip/10 {
			t.Errorf("a send returned %q after %v, expected success in at most two round trips of %v", result.Error, result.Duration, roundTrip)
		} else if result.Duration >= 2*roundTrip {
			fetchCount++
		}
	}
	if fetchCount > len(results)/4 {
		t.Errorf("%d of %d sends took two round trips, expected at most a quarter", fetchCount, len(results))
	}
}

func TestUpdatesThatTimeOutStillEndTheDevicesLaterCalls(t *testing.T) {
	const roundTrip, callCount = time.Second, 12
	successCount := runInBubble(t, func(t *testing.T, directory string) int32 {
		g := startBusyGroup(t, directory)
		member := g.enrolUsers("member", 1, roundTrip)[0]
		var err error
		g.id, err = member.CreateGroupWith(t.Context(), g.observer.User())
		requireSuccess(t, err)
		_, err = member.UpdateLeaf(t.Context(), g.id)
		requireSuccess(t, err)
		// Each call would get the device's turn half a round trip before its timeout.
		var calls sync.WaitGroup
		var successCount atomic.Int32
		for index := range callCount {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index+1)*roundTrip/2-time.Millisecond)
				defer cancel()
				if _, err := member.UpdateLeaf(ctx, g.id); err == nil {
					successCount.Add(1)
				}
			})
			time.Sleep(time.Microsecond)
		}
		calls.Wait()
		return successCount.Load()
	})
	if expected := int32(callCount - 4); successCount < expected {
		t.Errorf("%d of %d calls succeeded, expected all %d that outlast two commits", successCount, callCount, expected)
	}
}
