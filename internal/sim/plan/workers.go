package plan

import (
	"math"
	"slices"
)

// usersPerSiblingWorker is the number of ordinary users on a worker for siblings. They claim
// KeyPackages of its revoked users and make the stale adds.
const usersPerSiblingWorker = 8

// Workers describes the workers of a run.
type Workers struct {
	Count int
	// SiblingCount reserves the first workers for revoked users. With zero, those are spread over the
	// workers of the first organization.
	SiblingCount int
	// ReservesProbeWorker leaves the last worker, which runs the latency probe, without users.
	ReservesProbeWorker bool
}

// CountBackgroundWorkers returns the number of workers that are not reserved.
func (w Workers) CountBackgroundWorkers() int {
	if w.ReservesProbeWorker {
		return w.Count - w.SiblingCount - 1
	}
	return w.Count - w.SiblingCount
}

// AssignUsers returns the index of each user's worker. Each organization gets consecutive workers in
// proportion to its expected load. A worker holds the trees of most large groups of its
// organizations, so two of them share a worker only if there are too few workers.
func (p *Plan) AssignUsers(workers Workers) []int32 {
	assignment, loads := make([]int32, len(p.Users)), p.estimateLoads()
	backgroundCount := float64(workers.CountBackgroundWorkers())
	isAligned := slices.Min(loads)*backgroundCount >= 1
	var start, cumulativeLoad float64
	for index, o := range p.Organizations {
		cumulativeLoad += loads[index]
		end := cumulativeLoad * backgroundCount
		if isAligned {
			end = math.Round(end)
		}
		for user := o.firstUser; user < o.endUser; user++ {
			position := start + (end-start)*float64(user-o.firstUser)/float64(o.endUser-o.firstUser)
			assignment[user] = int32(workers.SiblingCount + int(position))
		}
		start = end
	}
	first, hostCount := p.Organizations[0], workers.SiblingCount
	if hostCount == 0 {
		hostCount = int(assignment[first.endUser-1]) + 1
	}
	for user := range p.Revocations {
		assignment[user] = int32(user % hostCount)
	}
	ordinaryCount := first.endUser - first.firstUser
	movedCount := min(usersPerSiblingWorker*workers.SiblingCount, ordinaryCount/2)
	for index := range movedCount {
		assignment[first.firstUser+index*ordinaryCount/movedCount] = int32(index % hostCount)
	}
	return assignment
}
