package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/workload"
)

// The factor of a drawn bandwidth limit is uniform in this range.
const minBandwidthFactor, maxBandwidthFactor = 0.5, 2.0

// ListFaults returns the workload's faults, followed by those that [random_faults] draws.
func (p *Plan) ListFaults() []workload.Fault {
	if p.Workload.RandomFaults == nil {
		return p.Workload.Faults
	}
	targets := p.listFaultTargets()
	return slices.Concat(p.Workload.Faults,
		p.drawFaults("faults", targets, p.drawNodeFault),
		p.drawFaults("bandwidth limits", append(targets, workload.TargetAll), drawBandwidthLimit))
}

func (p *Plan) listFaultTargets() []string {
	targets := []string{workload.TargetAny}
	if len(p.Revocations) > 0 && p.Workload.Cluster.NodeCount >= 3 {
		targets = append(targets, workload.TargetAccountLeader, workload.TargetAccountFollower)
	}
	if slices.ContainsFunc(p.Workload.HotGroups, func(hot workload.HotGroups) bool { return hot.Count > 0 }) {
		targets = append(targets, workload.TargetHotGroupLeader, workload.TargetHotGroupQuorum)
	}
	if p.Workload.Cluster.ZoneCount >= 3 {
		targets = append(targets, workload.TargetZone)
	}
	if p.Workload.Cluster.GatewayCount > 0 {
		targets = append(targets, workload.TargetGateway)
	}
	return targets
}

// drawFaults returns a series of faults that do not overlap. drawKind completes each.
func (p *Plan) drawFaults(
	streamName string, targets []string, drawKind func(*rand.Rand, *workload.Fault),
) (faults []workload.Fault) {
	settings, random := p.Workload.RandomFaults, p.NewRandom(streamName, 0)
	for now := time.Duration(0); ; {
		now += time.Duration((0.5 + random.Float64()) * float64(settings.MeanInterval.Duration))
		if now >= p.Workload.Duration.Duration {
			return faults
		}
		fault := workload.Fault{At: &workload.Duration{Duration: now}, Target: targets[random.IntN(len(targets))]}
		drawKind(random, &fault)
		fault.Duration.Duration = time.Duration((0.1 + 0.9*random.Float64()) * float64(settings.MaxDuration.Duration))
		faults = append(faults, fault)
		now += fault.Duration.Duration
	}
}

func (p *Plan) drawNodeFault(random *rand.Rand, fault *workload.Fault) {
	kinds := []string{workload.FaultKill, workload.FaultPause, workload.FaultPartition}
	hasOneTarget := fault.Target != workload.TargetHotGroupQuorum && fault.Target != workload.TargetZone
	if hasOneTarget && fault.Target != workload.TargetGateway && p.Workload.Cluster.NodeCount >= 3 {
		kinds = append(kinds, workload.FaultEmptyDisk, workload.FaultOldDisk, workload.FaultPartialPartition)
	}
	fault.Kind = kinds[random.IntN(len(kinds))]
}

func drawBandwidthLimit(random *rand.Rand, fault *workload.Fault) {
	fault.Kind = workload.FaultLimitBandwidth
	fault.Factor = minBandwidthFactor + (maxBandwidthFactor-minBandwidthFactor)*random.Float64()
}
