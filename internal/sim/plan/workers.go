package plan

import (
	"math"
	"slices"
)

// usersPerSiblingWorker is the number of ordinary users on a worker for siblings. They claim
// KeyPackages of its revoked users and make the stale adds.
const usersPerSiblingWorker = 8

// maxRoundingFraction bounds the change of an organization's share when a boundary moves to that of a worker.
const maxRoundingFraction = 0.125

// maxMeanConnections is what a worker on 8 cores carries through its garbage collections. See
// journal/load-generator.md.
const maxMeanConnections = 11_000

// Workers describes the workers of a run.
type Workers struct {
	Count int
	// SiblingCount reserves the first workers for revoked users. With zero, those are spread over the
	// workers of the first organization.
	SiblingCount int
	// FirstOrganizationCount is the number of background workers for the first organization. With
	// zero, it follows from the expected load.
	FirstOrganizationCount int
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
	fraction := min(loads[0], p.computeMaxFirstFraction(backgroundCount))
	if workers.FirstOrganizationCount > 0 {
		fraction = float64(workers.FirstOrganizationCount) / backgroundCount
	}
	if fraction != loads[0] {
		loads[0] = 0
		for index, load := range normalizeWeights(loads) {
			loads[index] = load * (1 - fraction)
		}
		loads[0] = fraction
	}
	var start, cumulativeLoad float64
	for index, o := range p.Organizations {
		cumulativeLoad += loads[index]
		end := cumulativeLoad * backgroundCount
		if rounded := math.Round(end); math.Abs(rounded-end) < slices.Min(loads[index:min(index+2, len(loads))])*backgroundCount*maxRoundingFraction {
			end = rounded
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

// computeMaxFirstFraction returns the share of workerCount that the other organizations' connections leave to
// the first, which is never below its share of the connections.
func (p *Plan) computeMaxFirstFraction(workerCount float64) float64 {
	firstCount, devicesPerConnection := p.Organizations[0].onlineDeviceCount, p.Workload.Population.DevicesPerConnection
	if devicesPerConnection == 0 || firstCount == 0 {
		return 1
	}
	otherWorkerCount := float64(p.OnlineDeviceCount-firstCount) / float64(devicesPerConnection) / maxMeanConnections
	return max(1-otherWorkerCount/workerCount, float64(firstCount)/float64(p.OnlineDeviceCount))
}

// ListWorkers returns, in order, the workers to which assignment gives users of organizations.
func (p *Plan) ListWorkers(assignment []int32, organizations []*Organization) (workers []int) {
	for _, o := range organizations {
		for _, worker := range assignment[o.Index*p.Workload.Population.OrganizationSize : o.endUser] {
			workers = append(workers, int(worker))
		}
	}
	slices.Sort(workers)
	return slices.Clone(slices.Compact(workers))
}
