// Package slowness decides whether a node's link, processors or disk have lost most of their speed.
//
// One rule covers them all: a resource is slow if it is busy, and most peers complete several times as much
// work in the time for which theirs is busy. Load does not lower that speed, so neither an overloaded
// cluster nor its busiest node is slow. The package does no I/O. See journal/slow-nodes.md.
//
// A node compares itself with up to four nodes of its role:
//
//   - The link is busy while a write waits for it. Its speed is the bytes sent in a busy second, and a link that is not
//     full counts as twice its traffic.
//   - The processors are busy while the process runs or waits to run. Their speed is the part of that time in which it
//     runs, times the clock rate.
//   - The disk is busy while the log is synced. Its speed is the syncs in a busy second, with 1 ms added to each. Reads
//     of the state are a separate resource, with 5 ms added to each.
//
// For a slow link or slow processors, the gateway asks a sixteenth of its clients to move every 0.1 s, until the
// resource is no longer busy.
package slowness

import "time"

// Resource is a part of a node that can be slow.
type Resource int

// The resources.
const (
	Link Resource = iota
	Processor
	// Disk is the syncs of the log, and DiskRead the reads of the state.
	Disk
	DiskRead
	ResourceCount
)

// String returns the label of r in logs and metrics.
func (r Resource) String() string {
	return [ResourceCount]string{"link", "processor", "disk", "disk_read"}[r]
}

// CheckInterval is the time between two calls of Detector.CheckUsage.
const CheckInterval = 250 * time.Millisecond

const (
	minBusyFraction = 0.5
	// speedFactor exceeds the difference between healthy machines of one type.
	speedFactor = 3
	// minPeerCount keeps a node from attributing a difference to itself without a second comparison.
	minPeerCount = 2
	// A resource is slow once the checks that found it so outnumber the others by slowScore.
	slowScore = int(3 * time.Second / CheckInterval)
	// An idle resource looks healthy, so it stays slow for a number of checks. That number doubles each time
	// the resource becomes slow again, until it has been healthy for minHoldCount checks.
	minHoldCount = int(30 * time.Second / CheckInterval)
	maxHoldCount = 16 * minHoldCount
	// smoothingFactor is the weight of the latest check in the speeds that a node reports.
	smoothingFactor = 0.25
	// A busy resource reports at most maxReportedFactor, which is below speedFactor, times its latest speed. After a
	// slowdown of all nodes, each would otherwise compare itself with the former speeds of the others.
	maxReportedFactor = 2
)

// Speeds holds the work that each resource completes in one busy second. The unit depends on the resource.
type Speeds [ResourceCount]float64

// Detector holds the state of one node's resources. The zero value is ready for use.
type Detector struct {
	resources [ResourceCount]resourceState
}

type resourceState struct {
	smoothedSpeed    float64
	score, holdCount int
	// remainingCount is positive while the resource is slow. Afterwards it falls to -minHoldCount.
	remainingCount int
}

// Verdict is the result of a check.
type Verdict struct {
	IsSlow [ResourceCount]bool
	// IsOverloaded marks the slow resources that were still busy in this check.
	IsOverloaded [ResourceCount]bool
	// Speeds are for the peers. They are zero on a slow node, so that fewer than half of the nodes that
	// compare themselves with each other become slow in succession.
	Speeds Speeds
}

// HasSlowResource reports whether any element of IsSlow is true.
func (v *Verdict) HasSlowResource() bool { return v.IsSlow != [ResourceCount]bool{} }

// CheckUsage compares the node's usage in the latest interval with the Verdict.Speeds of peers.
func (d *Detector) CheckUsage(usage Usage, peers []Speeds) (verdict Verdict) {
	for resource := range ResourceCount {
		own, state, fasterCount := usage[resource], &d.resources[resource], 0
		for _, speeds := range peers {
			if speeds[resource] > speedFactor*own.Speed {
				fasterCount++
			}
		}
		state.recordCheck(own.isBusy() && fasterCount >= minPeerCount && 2*fasterCount > len(peers))
		state.smoothedSpeed += (own.Speed - state.smoothedSpeed) * smoothingFactor
		if own.isBusy() {
			state.smoothedSpeed = min(state.smoothedSpeed, maxReportedFactor*own.Speed)
		}
		verdict.IsSlow[resource], verdict.Speeds[resource] = state.remainingCount > 0, state.smoothedSpeed
		verdict.IsOverloaded[resource] = verdict.IsSlow[resource] && own.isBusy()
	}
	if verdict.HasSlowResource() {
		verdict.Speeds = Speeds{}
	}
	return verdict
}

func (s *resourceState) recordCheck(isSlower bool) {
	s.remainingCount = max(s.remainingCount-1, -minHoldCount)
	if s.remainingCount == -minHoldCount {
		s.holdCount = 0
	}
	if !isSlower {
		s.score = max(s.score-1, 0)
		return
	}
	s.score = min(s.score+1, slowScore)
	if s.score < slowScore {
		return
	}
	if s.remainingCount <= 0 {
		s.holdCount = min(max(2*s.holdCount, minHoldCount), maxHoldCount)
	}
	s.remainingCount = s.holdCount
}
