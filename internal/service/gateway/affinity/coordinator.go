package affinity

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// gatewayTimeout is how long a silent gateway stays in the plan. Meanwhile its users are at their other
	// homes, so a short outage moves nobody else.
	gatewayTimeout = 10 * time.Minute
	// weightHalfLife keeps an organization's interval through nights and weekends.
	weightHalfLife = 14 * 24 * time.Hour
	// The weights are replaced once an interval would move by maxShift of one gateway's share.
	maxShift = 0.1
)

// WrapAccountFactory returns a factory whose services also serve servicepb.MethodReportGateway.
func WrapAccountFactory(factory shard.ServiceFactory) shard.ServiceFactory {
	return func(replica shard.Replica, router shard.Router) shard.Service {
		return &service{Service: factory(replica, router)}
	}
}

type service struct {
	shard.Service

	mutex       sync.Mutex
	leadership  context.Context
	coordinator *coordinator
}

// HandleRequest implements shard.Service.
func (s *service) HandleRequest(request shard.Request) {
	if request.Method == servicepb.MethodReportGateway {
		reportGateway.ServeInGoroutine(request, s.serveReport)
	} else {
		s.Service.HandleRequest(request)
	}
}

func (s *service) serveReport(leadership context.Context, report *servicepb.GatewayReport) (*servicepb.AffinityPlan, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leadership == nil || s.leadership.Err() != nil {
		s.leadership, s.coordinator = leadership, newCoordinator(time.Now())
	}
	return s.coordinator.applyReport(report, time.Now()), nil
}

type receivedReport struct {
	*servicepb.GatewayReport
	receiveTime time.Time
}

// coordinator computes the plan during one leadership. It does no I/O.
type coordinator struct {
	plan       *servicepb.AffinityPlan
	reports    map[uint64]receivedReport
	peakCounts map[string]float64
	// startTime is that of the latest report of an unknown gateway, or else of the first, and updateTime that of the latest updatePlan.
	startTime, updateTime time.Time
}

func newCoordinator(now time.Time) *coordinator {
	return &coordinator{
		plan: &servicepb.AffinityPlan{}, reports: map[uint64]receivedReport{}, peakCounts: map[string]float64{},
		startTime: now, updateTime: now,
	}
}

func (c *coordinator) applyReport(report *servicepb.GatewayReport, now time.Time) *servicepb.AffinityPlan {
	if c.plan.Version == 0 && report.Plan != nil {
		c.adoptPlan(report.Plan, now)
	}
	if _, isKnown := c.reports[report.Gateway.GetNodeId()]; !isKnown {
		c.startTime = now
	}
	c.reports[report.Gateway.GetNodeId()] = receivedReport{report, now}
	// A new leader first hears every gateway, which may have the previous plan. A new gateway also waits for those that
	// start with it: the tiers of a partial plan would direct clients to other zones, where they would then stay.
	if now.Sub(c.updateTime) >= reportInterval && now.Sub(c.startTime) >= 2*reportInterval {
		c.updatePlan(now)
	}
	if report.PlanVersion == c.plan.Version {
		return &servicepb.AffinityPlan{Version: c.plan.Version}
	}
	return c.plan
}

func (c *coordinator) adoptPlan(previous *servicepb.AffinityPlan, now time.Time) {
	c.plan = previous
	for _, gateway := range previous.Gateways {
		if _, found := c.reports[gateway.NodeId]; !found {
			c.reports[gateway.NodeId] = receivedReport{&servicepb.GatewayReport{Gateway: gateway}, now}
		}
	}
	for _, weight := range previous.Organizations {
		c.peakCounts[weight.Organization] = float64(weight.SessionCount)
	}
}

func (c *coordinator) updatePlan(now time.Time) {
	maps.DeleteFunc(c.reports, func(_ uint64, report receivedReport) bool { return now.Sub(report.receiveTime) > gatewayTimeout })
	next := &servicepb.AffinityPlan{Version: rand.Uint64() | 1, Gateways: c.listGateways(), Organizations: c.plan.Organizations}
	weights := c.updateWeights(now)
	isShifted := computeShift(c.plan.Organizations, weights)*float64(len(next.Gateways))/tierCount > maxShift
	if isShifted {
		next.Organizations = weights
	}
	hasSameRuns := slices.EqualFunc(next.Gateways, c.plan.Gateways, func(a, b *servicepb.GatewayRecord) bool { return a.RunId == b.RunId })
	if isShifted || !hasSameRuns {
		c.plan = next
	}
	c.updateTime = now
}

func (c *coordinator) listGateways() (gateways []*servicepb.GatewayRecord) {
	for _, report := range c.reports {
		gateways = append(gateways, report.Gateway)
	}
	slices.SortFunc(gateways, func(a, b *servicepb.GatewayRecord) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.NodeId, b.NodeId))
	})
	return gateways
}

func (c *coordinator) updateWeights(now time.Time) (weights []*servicepb.OrganizationWeight) {
	decay := math.Exp2(-float64(now.Sub(c.updateTime)) / float64(weightHalfLife))
	counts := map[string]float64{}
	for _, report := range c.reports {
		if now.Sub(report.receiveTime) > 2*reportInterval {
			continue // Its sessions have probably moved.
		}
		for _, weight := range report.Organizations {
			counts[weight.Organization] += float64(weight.SessionCount)
		}
	}
	for organization, peakCount := range c.peakCounts {
		if count := max(counts[organization], peakCount*decay); math.Round(count) > 0 {
			counts[organization] = count
		}
	}
	c.peakCounts = counts
	for _, organization := range slices.Sorted(maps.Keys(counts)) {
		count := uint64(math.Round(counts[organization]))
		weights = append(weights, &servicepb.OrganizationWeight{Organization: organization, SessionCount: count})
	}
	return weights
}

// computeShift returns the largest distance that an interval moves. It is infinite for a new organization.
func computeShift(previous, next []*servicepb.OrganizationWeight) (shift float64) {
	previousIntervals := computeIntervals(previous)
	for organization, moved := range computeIntervals(next) {
		original, found := previousIntervals[organization]
		if !found {
			return math.Inf(1)
		}
		shift = max(shift, math.Abs(moved.start-original.start), math.Abs(moved.length-original.length))
	}
	return shift
}
