package plan

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/workload"
)

// ListFaults returns the workload's [[faults]], followed by those that [random_faults] draws.
// Drawn faults do not overlap each other, and never take the disks of a quorum.
func (p *Plan) ListFaults() []workload.Fault {
	faults, settings := slices.Clone(p.Workload.Faults), p.Workload.RandomFaults
	if settings == nil {
		return faults
	}
	kinds := []string{
		workload.FaultKill, workload.FaultPause, workload.FaultPartition,
		workload.FaultEmptyDisk, workload.FaultOldDisk, workload.FaultPartialPartition,
	}
	const quorumKindCount = 3
	targets := []string{workload.TargetAny}
	isReplicated := p.Workload.Cluster.NodeCount >= 3
	if len(p.Revocations) > 0 && isReplicated {
		targets = append(targets, workload.TargetAccountLeader, workload.TargetAccountFollower)
	}
	if slices.ContainsFunc(p.Workload.HotGroups, func(hot workload.HotGroups) bool { return hot.Count > 0 }) {
		targets = append(targets, workload.TargetHotGroupLeader, workload.TargetHotGroupQuorum)
	}
	random := p.NewRandom("faults", 0)
	for now := time.Duration(0); ; {
		now += time.Duration((0.5 + random.Float64()) * float64(settings.MeanInterval.Duration))
		if now >= p.Workload.Duration.Duration {
			return faults
		}
		fault := workload.Fault{At: &workload.Duration{Duration: now}, Target: targets[random.IntN(len(targets))]}
		kindCount := len(kinds)
		if fault.Target == workload.TargetHotGroupQuorum || !isReplicated {
			kindCount = quorumKindCount
		}
		fault.Kind = kinds[random.IntN(kindCount)]
		fault.Duration.Duration = time.Duration((0.1 + 0.9*random.Float64()) * float64(settings.MaxDuration.Duration))
		faults = append(faults, fault)
		now += fault.Duration.Duration
	}
}
