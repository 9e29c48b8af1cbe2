// Package affinity assigns each user up to three home gateways, in different zones, so that few gateways
// serve an organization. The homes follow the user's groups even while no device is connected to them, and
// clients are directed to them. Any gateway still serves any device.
//
// The organizations lie side by side on a line, each with a length in proportion to its sessions, and a
// hash of the name selects a user's point in the organization's interval. The gateways, sorted by zone, form
// three tiers. The line is cut into sectionCount sections, and each tier divides every section equally. So the
// load is even, a small organization has one gateway in each zone, and a large one has several.
//
// The plan is soft state of the leader of the first account shard. See journal/home-gateways.md.
//
// An organization with 1% of the sessions uses about 8% of each zone's gateways. Data nodes are no homes if at least
// three gateway-only nodes outnumber them, and with three gateways or fewer, all are homes. A user's home in each zone
// is chosen independently, so a lost gateway's devices spread over the other zones. New gateways get their shares
// together, once none has been added for 4 s, and a stopped one keeps its share for 10 minutes. A node names a client's
// homes at authentication, and within 100 s of a change.
package affinity

import (
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/service/servicepb"
)

// HomeCount is the number of a user's home gateways. In a cluster with no more gateways, all are homes.
const HomeCount = tierCount

const (
	tierCount = 3
	// An organization has at most one in sectionCount of a gateway's users, unless it uses all gateways. Its
	// traffic for each session may be several times that of the others.
	sectionCount = 8
)

// interval is a part of the line [0, 1).
type interval struct{ start, length float64 }

// locateUser returns the point of user in a tier, in [0, 1). Each tier has its own hash, and rotates each section by
// its own angle. So the users of one gateway have their other homes on many, even if organizations are small.
func (i interval) locateUser(user string, tierIndex int) float64 {
	hash := xxhash.Sum64String(strconv.Itoa(tierIndex) + user)
	section, point := math.Modf(sectionCount * (i.start + i.length*float64(hash>>32)/(1<<32)))
	return math.Mod(point+section*float64(tierIndex)*math.Phi, 1)
}

// plan is an AffinityPlan with its intervals. It is immutable.
type plan struct {
	*servicepb.AffinityPlan
	intervals    map[string]interval
	sessionCount uint64
	// candidates are the gateways that may be homes.
	candidates []*servicepb.GatewayRecord
}

func newPlan(message *servicepb.AffinityPlan) *plan {
	candidates := slices.DeleteFunc(slices.Clone(message.Gateways), func(gateway *servicepb.GatewayRecord) bool {
		return !gateway.IsGatewayOnly
	})
	if len(candidates) < tierCount || 2*len(candidates) <= len(message.Gateways) {
		candidates = message.Gateways
	}
	return &plan{message, computeIntervals(message.Organizations), sumWeights(message.Organizations), candidates}
}

func sumWeights(weights []*servicepb.OrganizationWeight) (sessionCount uint64) {
	for _, weight := range weights {
		sessionCount += weight.SessionCount
	}
	return sessionCount
}

func computeIntervals(weights []*servicepb.OrganizationWeight) map[string]interval {
	total, start := float64(sumWeights(weights)), 0.0
	intervals := make(map[string]interval, len(weights))
	for _, weight := range weights {
		length := float64(weight.SessionCount) / max(total, 1)
		intervals[weight.Organization] = interval{start, length}
		start += length
	}
	return intervals
}

func (p *plan) getTier(index int) []*servicepb.GatewayRecord {
	count := len(p.candidates)
	return p.candidates[index*count/tierCount : (index+1)*count/tierCount]
}

func hasNode(gateways []*servicepb.GatewayRecord, nodeID uint64) bool {
	return slices.ContainsFunc(gateways, func(gateway *servicepb.GatewayRecord) bool { return gateway.NodeId == nodeID })
}

// listHomes returns the homes of user, first the one in the tier of the node nodeID. It returns none for
// an organization that the plan lacks.
func (p *plan) listHomes(organization, user string, nodeID uint64) (homes []*servicepb.GatewayRecord) {
	own, found := p.intervals[organization]
	if !found && len(p.Gateways) > tierCount {
		return nil
	}
	firstTier := 0
	if !hasNode(p.candidates, nodeID) {
		firstTier = int(xxhash.Sum64String(user) >> 16 % tierCount)
	}
	for index := range tierCount {
		tierIndex := (firstTier + index) % tierCount
		tier, point := p.getTier(tierIndex), own.locateUser(user, tierIndex)
		if len(tier) == 0 {
			continue
		}
		home := tier[min(int(point*float64(len(tier))), len(tier)-1)]
		if hasNode(tier, nodeID) {
			homes = slices.Insert(homes, 0, home)
		} else {
			homes = append(homes, home)
		}
	}
	return homes
}
