package affinity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/servicepb"
)

// testCluster is a coordinator and gateways in three zones, each of which reports the same sessions.
type testCluster struct {
	coordinator *coordinator
	now         time.Time
	gateways    []*servicepb.GatewayRecord
	weights     []*servicepb.OrganizationWeight
}

func newTestCluster(gatewayCount int, sessionCounts ...uint64) *testCluster {
	c := &testCluster{coordinator: newCoordinator(time.Time{})}
	for id := range uint64(gatewayCount) {
		c.gateways = append(c.gateways, &servicepb.GatewayRecord{NodeId: id + 1, Zone: fmt.Sprint(id % 3), RunId: id})
	}
	for index, count := range sessionCounts {
		c.weights = append(c.weights, &servicepb.OrganizationWeight{Organization: fmt.Sprint("organization", index), SessionCount: count})
	}
	return c
}

func (c *testCluster) reportFor(duration time.Duration) *plan {
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(reportInterval) {
		for _, gateway := range c.gateways {
			c.coordinator.applyReport(&servicepb.GatewayReport{Gateway: gateway, Organizations: c.weights}, c.now)
		}
	}
	return newPlan(c.coordinator.plan)
}

func TestHomesAreBalancedAndFewForEachOrganization(t *testing.T) {
	const gatewayCount = 12
	for _, sizes := range [][]uint64{{20_000}, slices.Repeat([]uint64{2000}, 10), {14_000, 3000, 2000, 900, 90, 10}} {
		c := newTestCluster(gatewayCount, sizes...)
		current, userCounts := c.reportFor(time.Minute), map[uint64]int{}
		for _, weight := range c.weights {
			used := map[uint64]bool{}
			for index := range weight.SessionCount {
				homes := current.listHomes(weight.Organization, fmt.Sprint(weight.Organization, "/", index), c.gateways[1].NodeId)
				if len(homes) != 3 || homes[0].Zone != "1" || homes[1].Zone != "0" || homes[2].Zone != "2" {
					t.Fatalf("the homes are %v, expected one in each zone, from zone 1", homes)
				}
				for _, home := range homes {
					used[home.NodeId] = true
					userCounts[home.NodeId]++
				}
			}
			if limit := 3 * (2 + sectionCount*int(weight.SessionCount)*gatewayCount/3/20_000); len(used) > limit {
				t.Errorf("an organization of %d has %d gateways, expected at most %d", weight.SessionCount, len(used), limit)
			}
		}
		for _, gateway := range c.gateways {
			if count := userCounts[gateway.NodeId]; count < 4700 || count > 5300 {
				t.Errorf("with sizes %v, node %d is a home of %d users, expected about 5000", sizes, gateway.NodeId, count)
			}
		}
	}
}

func TestPlanChangesOnlyForLastingReasons(t *testing.T) {
	c := newTestCluster(6, 1000, 1000)
	previous := c.reportFor(time.Minute)
	expectChange := func(description string, duration time.Duration, isExpected bool) {
		t.Helper()
		next := c.reportFor(duration)
		if isChanged := next.Version != previous.Version; isChanged != isExpected {
			t.Errorf("%s changed the plan: %t, expected %t", description, isChanged, isExpected)
		}
		previous = next
	}
	c.weights[0].SessionCount = 10
	expectChange("one organization's night", 12*time.Hour, false)
	c.coordinator = newCoordinator(c.now)
	c.coordinator.applyReport(&servicepb.GatewayReport{Gateway: c.gateways[0], Plan: previous.AffinityPlan}, c.now)
	expectChange("a new leader", time.Minute, false)
	c.gateways = c.gateways[1:]
	expectChange("a short outage", gatewayTimeout/2, false)
	expectChange("a long outage", gatewayTimeout, true)
	c.weights[0].SessionCount = 3000
	expectChange("growth", time.Minute, true)
	c.gateways[0] = c.gateways[0].CloneVT()
	c.gateways[0].RunId += 100
	expectChange("a restart", time.Minute, true)
	if homes := previous.listHomes("unknown", "kofi", 1); homes != nil {
		t.Errorf("a user of an unknown organization has the homes %v, expected none", homes)
	}
}

func TestBusyOrganizationIsSpreadOverTheGatewayOnlyNodes(t *testing.T) {
	const dataNodeCount, gatewayOnlyCount, userCount, busyFactor = 3, 9, 2000, 5
	c := newTestCluster(dataNodeCount+gatewayOnlyCount, slices.Repeat([]uint64{userCount}, 10)...)
	for _, gateway := range c.gateways[dataNodeCount:] {
		gateway.IsGatewayOnly = true
	}
	current, loads, totalLoad := c.reportFor(time.Minute), map[*servicepb.GatewayRecord]int{}, 0
	for number, weight := range c.weights {
		load := 1
		if number == 0 {
			load = busyFactor
		}
		for index := range userCount {
			loads[current.listHomes(weight.Organization, fmt.Sprint(number, "/", index), c.gateways[0].NodeId)[0]] += load
			totalLoad += load
		}
	}
	for gateway, load := range loads {
		if limit := totalLoad / gatewayOnlyCount * 6 / 5; !gateway.IsGatewayOnly || load > limit {
			t.Errorf("node %d has load %d, expected at most %d and only on gateway-only nodes", gateway.NodeId, load, limit)
		}
	}
}

func TestGatewaysThatStartTogetherEnterThePlanTogether(t *testing.T) {
	c := newTestCluster(6, 1000)
	gateways := c.gateways
	c.gateways = gateways[:1]
	c.reportFor(time.Minute)
	for _, count := range []int{4, 5, 6, 6} {
		c.gateways = gateways[:count]
		if plannedCount := len(c.reportFor(reportInterval).Gateways); plannedCount != 1 && plannedCount != len(gateways) {
			t.Fatalf("the plan has %d gateways, expected the previous one or all %d", plannedCount, len(gateways))
		}
	}
	if plannedCount := len(c.reportFor(reportInterval).Gateways); plannedCount != len(gateways) {
		t.Errorf("the plan has %d gateways, expected %d", plannedCount, len(gateways))
	}
}
