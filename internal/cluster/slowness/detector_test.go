package slowness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// modelNode has a capacity of 1 for each resource unless a test changes it. demand is in the same unit.
type modelNode struct {
	capacities        [ResourceCount]float64
	demand, clockRate float64
	sample            Sample
	detector          Detector
	verdict           Verdict
}

func (n *modelNode) measureUsage(random *rand.Rand) Usage {
	const coreCount, linkBytes, syncCount, readCount = 4, 25e6, 100, 100
	scale := func(fraction float64) time.Duration { return time.Duration(fraction * float64(CheckInterval)) }
	previous, s, demand := n.sample, &n.sample, n.demand*(0.7+0.6*random.Float64())
	if n.verdict.HasSlowResource() {
		demand = 0.01
	}
	s.Time += CheckInterval
	s.SentBytes += int64(linkBytes * min(demand, n.capacities[Link]))
	if demand > n.capacities[Link] {
		s.LinkWaitDuration += CheckInterval
	}
	s.SyncCount += uint64(syncCount * min(demand, n.capacities[Disk]))
	s.SyncDuration += scale(min(demand/n.capacities[Disk], 1))
	s.ReadCount += uint64(readCount * min(demand, n.capacities[DiskRead]))
	s.ReadDuration += scale(min(demand/n.capacities[DiskRead], 1))
	runFraction := min(demand/2/n.clockRate, n.capacities[Processor])
	s.RunDuration += coreCount * scale(runFraction)
	if runFraction == n.capacities[Processor] {
		s.StallDuration += scale(max(1-runFraction, 0.5))
	}
	s.CoreCount, s.CalibrationDuration = coreCount, time.Duration(5000/n.clockRate)
	return ComputeUsage(previous, *s)
}

type modelCluster struct {
	nodes  []modelNode
	random *rand.Rand
}

func newModelCluster(nodeCount int) *modelCluster {
	healthy := modelNode{capacities: [ResourceCount]float64{1, 1, 1, 1}, demand: 0.35, clockRate: 1}
	c := &modelCluster{slices.Repeat([]modelNode{healthy}, nodeCount), rand.New(rand.NewPCG(1, 2))}
	c.runChecks(5 * time.Second)
	return c
}

// runChecks returns the time for which each node was slow.
func (c *modelCluster) runChecks(duration time.Duration) []time.Duration {
	slowDurations := make([]time.Duration, len(c.nodes))
	for range duration / CheckInterval {
		for index := range c.nodes {
			var peers []Speeds
			for offset := 1; offset < len(c.nodes); offset++ {
				peers = append(peers, c.nodes[(index+offset)%len(c.nodes)].verdict.Speeds)
			}
			n := &c.nodes[index]
			n.verdict = n.detector.CheckUsage(n.measureUsage(c.random), peers)
			if n.verdict.HasSlowResource() {
				slowDurations[index] += CheckInterval
			}
		}
	}
	return slowDurations
}

func TestOnlyTheResourceWithATenthOfItsSpeedIsSlow(t *testing.T) {
	for name, fault := range map[string]struct {
		resource Resource
		inject   func(*modelNode)
	}{
		"bandwidth":  {Link, func(n *modelNode) { n.capacities[Link] = 0.1 }},
		"CPU quota":  {Processor, func(n *modelNode) { n.capacities[Processor] = 0.1 }},
		"clock rate": {Processor, func(n *modelNode) { n.clockRate = 0.1 }},
		"disk":       {Disk, func(n *modelNode) { n.capacities[Disk] = 0.1 }},
		"reads":      {DiskRead, func(n *modelNode) { n.capacities[DiskRead] = 0.1 }},
	} {
		c := newModelCluster(3)
		fault.inject(&c.nodes[0])
		slowDurations := c.runChecks(4 * time.Second)
		var expected [ResourceCount]bool
		expected[fault.resource] = true
		if actual := c.nodes[0].verdict.IsSlow; actual != expected || slices.Max(slowDurations[1:]) > 0 {
			t.Errorf("%s: IsSlow is %v, expected %v; the nodes were slow for %v", name, actual, expected, slowDurations)
		}
	}
}

func TestNoHealthyNodeIsSlow(t *testing.T) {
	for name, change := range map[string]func(index int, n *modelNode){
		"overloaded cluster": func(_ int, n *modelNode) { n.demand = 3 },
		"nearly full links":  func(index int, n *modelNode) { n.demand = 1.2 - 0.1*float64(index) },
		"all links capped":   func(_ int, n *modelNode) { n.capacities[Link] = 0.05 },
		"all CPUs contended": func(index int, n *modelNode) { n.capacities[Processor] = 0.02 * float64(1+index) },
		"one busy node":      func(index int, n *modelNode) { n.demand = 3 / float64(1+30*index) },
		"one full link":      func(index int, n *modelNode) { n.demand = 1.3 / float64(1+30*index) },
		"unequal machines": func(index int, n *modelNode) {
			n.demand, n.clockRate = 0.6, float64(min(1+index, 2))/2
			n.capacities[Disk] = n.clockRate
		},
	} {
		for _, nodeCount := range []int{3, 5} {
			c := newModelCluster(nodeCount)
			for index := range c.nodes {
				change(index, &c.nodes[index])
			}
			if slowDurations := c.runChecks(10 * time.Minute); slices.Max(slowDurations) > 0 {
				t.Errorf("%s: the nodes were slow for %v, expected 0", name, slowDurations)
			}
		}
	}
}

func TestShortStallsMoveNoWork(t *testing.T) {
	c := newModelCluster(3)
	for range 20 {
		c.nodes[0].capacities[Disk] = 0.01
		if c.runChecks(2500 * time.Millisecond)[0] > 0 {
			t.Fatal("a stall of 2.5 s made the node slow")
		}
		c.nodes[0].capacities[Disk] = 1
		c.runChecks(3 * time.Second)
	}
}

func TestSuccessiveFaultsLeaveAMajorityWorking(t *testing.T) {
	for _, nodeCount := range []int{2, 3, 5} {
		c := newModelCluster(nodeCount)
		for index := range c.nodes {
			c.nodes[index].capacities[Resource(index)%ResourceCount] = 0.1
			c.runChecks(4 * time.Second)
		}
		slow := slices.DeleteFunc(c.nodes, func(n modelNode) bool { return !n.verdict.HasSlowResource() })
		if expected := (nodeCount - 1) / 2; len(slow) != expected {
			t.Errorf("%d of %d nodes are slow, expected %d", len(slow), nodeCount, expected)
		}
	}
}

func TestWorkReturnsRarelyToALastingFaultAndSoonAfterAShortOne(t *testing.T) {
	c := newModelCluster(3)
	c.nodes[0].capacities[Link] = 0.1
	if workDuration := time.Hour - c.runChecks(time.Hour)[0]; workDuration > 40*time.Second {
		t.Errorf("the slow node had work for %v of an hour, expected at most 40 s", workDuration)
	}
	c.nodes[0].capacities[Link] = 1
	c.runChecks(10 * time.Minute)
	c.nodes[0].capacities[Link] = 0.1
	c.runChecks(5 * time.Second)
	c.nodes[0].capacities[Link] = 1
	if slowDuration := c.runChecks(time.Hour)[0]; slowDuration == 0 || slowDuration > 30*time.Second {
		t.Errorf("the node was slow for %v after a short fault, expected up to 30 s", slowDuration)
	}
}

// The nodes share one storage system, whose syncs go from 1 ms to 110 ms. A peer's reply is one check old.
func TestCommonSlowdownMakesNoNodeSlow(t *testing.T) {
	var detector Detector
	var peerSpeeds Speeds
	for _, usage := range []Usage{{Disk: {0.25, 450}}, {Disk: {1, 9}}} {
		for range 10 * time.Second / CheckInterval {
			verdict := detector.CheckUsage(usage, []Speeds{peerSpeeds, peerSpeeds})
			if verdict.HasSlowResource() {
				t.Fatalf("the node is slow beside identical peers that report the speeds %v", peerSpeeds)
			}
			peerSpeeds = verdict.Speeds
		}
	}
}
