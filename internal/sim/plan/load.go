package plan

import "math"

const (
	sizeSampleCount = 100_000
	// commitCost is the CPU time to process a commit, relative to a message.
	commitCost = 3
	// setupLoadFraction is the weight of set-up and verification, against the measured phase, in a worker's load.
	setupLoadFraction = 0.2
)

// estimateGroupSizes returns the mean size of a group, and of a group drawn in proportion to size.
func (p *Plan) estimateGroupSizes() (mean, weightedMean float64) {
	drawSize := p.newSizeGenerator(p.NewRandom("group sizes", 0))
	var sum, squareSum float64
	for range sizeSampleCount {
		size := float64(min(drawSize(), p.Workload.Population.OrganizationSize))
		sum, squareSum = sum+size, squareSum+size*size
	}
	return sum / sizeSampleCount, squareSum / sum
}

// normalizeWeights scales weights to a sum of 1, unless all are zero.
func normalizeWeights(weights []float64) []float64 {
	var sum float64
	for _, weight := range weights {
		sum += weight
	}
	fractions := make([]float64, len(weights))
	for index, weight := range weights {
		if weight > 0 {
			fractions[index] = weight / sum
		}
	}
	return fractions
}

// assignTraffic interleaves the Zipf ranks of the organizations, by their expected group counts. An
// organization's traffic can then be drawn without the groups of the others.
func (p *Plan) assignTraffic() {
	meanSize, _ := p.estimateGroupSizes()
	groupCounts := make([]float64, len(p.Organizations))
	for index, o := range p.Organizations {
		if o.onlineDeviceCount > 0 {
			membershipCount := float64(o.endUser-o.firstUser) * p.Workload.Population.GroupsPerUser
			groupCounts[index] = max(math.Ceil(membershipCount/meanSize), float64(o.minGroupCount))
		}
	}
	order, weights := p.NewRandom("ranks", 0).Perm(len(groupCounts)), make([]float64, len(groupCounts))
	for index, fraction := range normalizeWeights(groupCounts) {
		o := p.Organizations[index]
		o.rankOffset, o.rankStride = float64(order[index])/float64(len(order)), 1/fraction
		for rank := range int(groupCounts[index]) {
			weights[index] += p.computeZipfWeight(o, rank)
		}
	}
	for index, fraction := range normalizeWeights(weights) {
		p.Organizations[index].trafficFraction = fraction
	}
}

// computeZipfWeight returns the weight of the group that has rank, from 0, within o.
func (p *Plan) computeZipfWeight(o *Organization, rank int) float64 {
	return math.Pow(1+(float64(rank)+o.rankOffset)*o.rankStride, -p.Workload.Traffic.ZipfExponent)
}

// estimateLoads returns each organization's share of the work of background devices. Hot groups and
// refreshes fall on the first one.
func (p *Plan) estimateLoads() []float64 {
	w := p.Workload
	meanSize, weightedMeanSize := p.estimateGroupSizes()
	loads := make([]float64, len(p.Organizations))
	for index, o := range p.Organizations {
		loads[index] = o.trafficFraction * (w.Traffic.MessagesPerSecond + commitCost*w.Traffic.CommitsPerSecond) * meanSize
	}
	for _, hot := range w.HotGroups {
		loads[0] += float64(hot.Count*p.countOrdinaryMembers(hot)) * (hot.MessagesPerSecond + commitCost*hot.CommitsPerSecond)
	}
	for _, revocation := range p.Revocations {
		loads[0] += commitCost * float64(revocation.GroupCount) * weightedMeanSize / w.Duration.Seconds()
	}
	if incident := w.Incident; incident != nil {
		loads[0] += float64(incident.UserCount) * w.Population.GroupsPerUser * weightedMeanSize / w.Duration.Seconds()
	}
	for index, fraction := range normalizeWeights(loads) {
		o := p.Organizations[index]
		loads[index] = (1-setupLoadFraction)*fraction + setupLoadFraction*float64(o.endUser-o.firstUser)/float64(len(p.Users))
	}
	return normalizeWeights(loads)
}
