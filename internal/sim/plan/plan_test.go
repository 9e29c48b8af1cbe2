package plan

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/workload"
	"korvel.example/korvel/internal/test/tier"
)

func buildPlan(t *testing.T, name string, seed int64) *Plan {
	t.Helper()
	w, err := workload.Load("../../../workloads/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	w.Seed = seed
	p := New(w)
	p.BuildGroups(p.Organizations[0])
	return p
}

func assertNear(t *testing.T, name string, actual int, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)/expected-1) > 0.06 {
		t.Errorf("%s = %d, expected about %.0f", name, actual, expected)
	}
}

func TestSeedDeterminesThePlan(t *testing.T) {
	expandPlan := func(seed int64) []any {
		p := buildPlan(t, "random", seed)
		return []any{p.Organizations[0].Groups, slices.Collect(p.GenerateTraffic(p.Organizations[0])), p.ListFaults()}
	}
	first, repeated, other := expandPlan(1), expandPlan(1), expandPlan(2)
	for index := range first {
		if !reflect.DeepEqual(first[index], repeated[index]) || reflect.DeepEqual(first[index], other[index]) {
			t.Errorf("%T is not a function of the seed", first[index])
		}
	}
}

func TestPopulationMatchesTheWorkload(t *testing.T) {
	p := buildPlan(t, "faults", 1)
	var ordinaryMemberships, memberships, onlineCount, fillerCount int
	for index, user := range p.Users {
		if onlineCount += user.OnlineCount; !p.IsRevoked(index) {
			ordinaryMemberships += user.GroupCount
		} else if r := p.Revocations[index]; user.GroupCount != r.GroupCount || !slices.Equal(r.Groups[:2], []int{0, 1}) {
			t.Errorf("user %d is in %d groups, expected %d that start with the hot groups", index, user.GroupCount, r.GroupCount)
		}
	}
	for index, group := range p.Organizations[0].Groups {
		memberships, fillerCount = memberships+len(group.Members), fillerCount+len(group.FillerIndexes)
		if distinct := slices.Compact(slices.Sorted(slices.Values(group.Members))); len(distinct) != len(group.Members) || p.IsRevoked(int(group.Members[0])) {
			t.Errorf("group %d has a duplicate member or a revoked owner", index)
		}
	}
	assertNear(t, "size of the hot group", len(p.Organizations[0].Groups[0].Members), 300)
	assertNear(t, "memberships of ordinary users", ordinaryMemberships, (2000-41)*100)
	assertNear(t, "online devices", onlineCount, (2000-41)*3.55*0.3)
	assertNear(t, "fillers", fillerCount, float64(memberships)*0.2)
}

func TestSetupCommitsAddEveryMemberOnce(t *testing.T) {
	group := Group{Members: []int32{10, 11, 12, 13}, FillerIndexes: []int{2, 3}}
	expected := []SetupCommit{{10, []int32{11, 12}, false}, {12, []int32{13}, true}, {13, []int32{}, true}}
	if actual := group.ListSetupCommits(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("ListSetupCommits = %v, expected %v", actual, expected)
	}
}

func TestOperationIsDescribedWithItsGroupClass(t *testing.T) {
	p := buildPlan(t, "headline", 1)
	pair := slices.IndexFunc(p.Organizations[0].Groups, func(group Group) bool { return len(group.Members) == 2 })
	for expected, operation := range map[string]Operation{
		"reconnect":                            {Kind: OperationReconnect},
		"update in a hot group of 200 members": {Kind: OperationUpdate, Group: 1},
		"send in a group of 2-10 members":      {Kind: OperationSend, Group: pair},
	} {
		if actual := p.DescribeOperation(operation); actual != expected {
			t.Errorf("DescribeOperation = %q, expected %q", actual, expected)
		}
	}
}

func TestTrafficMatchesRatesAndMembership(t *testing.T) {
	p := buildPlan(t, "faults", 1)
	p.Workload.Duration.Duration = time.Minute
	isMember, counts := map[membershipKey]bool{}, map[OperationKind]int{}
	for index, group := range p.Organizations[0].Groups {
		for _, user := range group.Members {
			isMember[membershipKey{index, user}] = true
		}
	}
	for o := range p.GenerateTraffic(p.Organizations[0]) {
		if counts[o.Kind]++; o.Kind != OperationReconnect && !isMember[membershipKey{o.Group, int32(o.User)}] {
			t.Fatalf("%+v: the sender is not a member", o)
		}
		if target := (membershipKey{o.Group, int32(o.Target)}); o.Kind == OperationAdd || o.Kind == OperationRemove {
			if isMember[target] == (o.Kind == OperationAdd) || o.Target == o.User || p.IsRevoked(o.Target) {
				t.Fatalf("%+v: invalid target", o)
			}
			isMember[target] = o.Kind == OperationAdd
		}
	}
	for kind, rate := range map[OperationKind]float64{OperationSend: 4020, OperationUpdate: 320, OperationAdd: 80, OperationRemove: 40, OperationReconnect: 20} {
		assertNear(t, kind.String(), counts[kind], rate*60)
	}
}

func TestOrganizationsAreIndependentAndShareTheTraffic(t *testing.T) {
	w := buildPlan(t, "faults", 1).Workload
	w.Population.UserCount, w.Duration.Duration = 4500, 20*time.Second
	whole, part := New(w), New(w)
	sendCount := 0
	for _, o := range whole.Organizations {
		whole.BuildGroups(o)
		for operation := range whole.GenerateTraffic(o) {
			if whole.GetOrganization(operation.User) != o {
				t.Fatalf("%+v: the user is outside organization %d", operation, o.Index)
			} else if operation.Kind == OperationSend {
				sendCount++
			}
		}
	}
	assertNear(t, "messages", sendCount, 4020*20)
	expected, actual := whole.Organizations[2], part.Organizations[2]
	part.BuildGroups(actual)
	if !reflect.DeepEqual(actual, expected) || !slices.Equal(slices.Collect(part.GenerateTraffic(actual)), slices.Collect(whole.GenerateTraffic(expected))) {
		t.Error("an organization depends on which others are built")
	}
}

func TestAssignUsersKeepsOrganizationsApart(t *testing.T) {
	tier.SkipIfShort(t)
	p, workers := buildPlan(t, "peak", 1), Workers{Count: 80, SiblingCount: 10, ReservesProbeWorker: true}
	organizations, workerCounts := map[int32]*Organization{}, map[int]int{}
	for user, worker := range p.AssignUsers(workers) {
		o := p.GetOrganization(user)
		if organizations[worker] == nil {
			organizations[worker] = o
			workerCounts[o.Index]++
		}
		if organizations[worker] != o || p.IsRevoked(user) && worker >= 10 || worker >= 79 {
			t.Fatalf("user %d of organization %d is on worker %d", user, o.Index, worker)
		}
	}
	if len(organizations) != 79 || workerCounts[0] < 10+3*workerCounts[1] {
		t.Errorf("workers by organization = %v, expected 79 in all and most in the first", workerCounts)
	}
}

func TestAssignUsersBoundsTheConnectionsOfAWorker(t *testing.T) {
	tier.SkipIfShort(t)
	p := buildPlan(t, "peak", 1)
	for workerCount := 19; workerCount < 50; workerCount++ {
		connectionCounts := make([]int, workerCount)
		for user, worker := range p.AssignUsers(Workers{Count: workerCount}) {
			connectionCounts[worker] += p.Users[user].OnlineCount
		}
		if slices.Max(connectionCounts) > 19_500 || slices.Min(connectionCounts) == 0 {
			t.Errorf("connections of %d workers = %v, expected 1 to 19,500 for each", workerCount, connectionCounts)
		}
	}
}

func TestSurgeAddsItsRateToTheLastOrganization(t *testing.T) {
	w, err := workload.Load("../../../workloads/surge.toml")
	if err != nil {
		t.Fatal(err)
	}
	p := New(w)
	for _, o := range p.Organizations[len(p.Organizations)-2:] {
		p.BuildGroups(o)
		var earlyRate, lateRate, expectedIncrease float64
		for operation := range p.GenerateTraffic(o) {
			if operation.At < w.Surge.At.Duration {
				earlyRate += 1 / w.Surge.At.Seconds()
			} else {
				lateRate += 1 / (w.Duration.Seconds() - w.Surge.At.Seconds())
			}
		}
		if o.Index == len(p.Organizations)-1 {
			expectedIncrease = w.Surge.MessagesPerSecond
		}
		if increase := lateRate - earlyRate; increase < expectedIncrease-50 || increase > expectedIncrease+50 {
			t.Errorf("the rate of organization %d rose by %.0f, expected %.0f", o.Index, increase, expectedIncrease)
		}
	}
}
