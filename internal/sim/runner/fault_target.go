package runner

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/workload"
)

// faultSlot is what one fault occupies. A node has one bandwidth limit, one jitter and one other fault at a time.
type faultSlot struct {
	node *localcluster.Node
	// kind is empty unless the fault only degrades the link.
	kind string
}

func newFaultSlot(node *localcluster.Node, fault workload.Fault) faultSlot {
	if fault.DegradesLink() {
		return faultSlot{node, fault.Kind}
	}
	return faultSlot{node: node}
}

// listNodes returns either the gateway-only nodes or the data nodes.
func (i *injector) listNodes(isGatewayOnly bool) []*localcluster.Node {
	return slices.DeleteFunc(i.cluster.Nodes(), func(node *localcluster.Node) bool { return node.IsGatewayOnly() != isGatewayOnly })
}

// listCandidates returns the nodes that target may name, in order of preference, and how many it needs.
func (i *injector) listCandidates(ctx context.Context, faultIndex int, target string) (nodes []*localcluster.Node, count int) {
	shuffleNodes := func(nodes []*localcluster.Node) []*localcluster.Node {
		i.plan.NewRandom("fault target", faultIndex).Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		return nodes
	}
	var placement localcluster.Placement
	var err error
	switch target {
	case workload.TargetAny:
		return shuffleNodes(i.cluster.Nodes()), 1
	case workload.TargetGateway:
		return shuffleNodes(i.listNodes(true)), 1
	case workload.TargetAll:
		return i.cluster.Nodes(), len(i.cluster.Nodes())
	case workload.TargetZone:
		zone := shuffleNodes(i.cluster.Nodes())[0].Zone
		nodes = slices.DeleteFunc(i.cluster.Nodes(), func(node *localcluster.Node) bool { return node.Zone != zone })
		return nodes, len(nodes)
	case workload.TargetAccountLeader, workload.TargetAccountFollower:
		placement, err = i.cluster.FindAccountShard(ctx, i.formatUserName(0))
	default:
		hotGroup := i.buildGroupID(0)
		placement, err = i.cluster.FindGroupShard(ctx, hotGroup[:])
	}
	switch replicas := append([]*localcluster.Node{placement.Leader}, placement.Followers...); {
	case err != nil:
		return nil, 1
	case target == workload.TargetAccountFollower:
		return placement.Followers, 1
	case target == workload.TargetHotGroupQuorum:
		return shuffleNodes(replicas), len(replicas)/2 + 1
	default:
		return replicas[:1], 1
	}
}

// acquireTargets occupies the slots of the fault's target. It returns nil if too few are free.
func (i *injector) acquireTargets(ctx context.Context, faultIndex int, fault workload.Fault) []*localcluster.Node {
	nodes, count := i.listCandidates(ctx, faultIndex, fault.Target)
	if fault.LosesDisk() && fault.Target == workload.TargetAny {
		nodes = slices.DeleteFunc(nodes, (*localcluster.Node).IsGatewayOnly)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	nodes = slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return i.isOccupied[newFaultSlot(node, fault)] })
	if len(nodes) < count {
		return nil
	}
	for _, node := range nodes[:count] {
		i.isOccupied[newFaultSlot(node, fault)] = true
	}
	return nodes[:count]
}

func (i *injector) releaseTargets(nodes []*localcluster.Node, fault workload.Fault) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, node := range nodes {
		delete(i.isOccupied, newFaultSlot(node, fault))
	}
}
