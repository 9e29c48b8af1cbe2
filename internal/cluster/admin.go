package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// clientNodeID identifies an operator's connection, which is not a member.
const clientNodeID = rafthost.MaxNodeID + 1

const maxConnectAttempts = 3

// stillReportingText identifies a refusal of placementEditNode, whose errors cross the network as text.
const stillReportingText = "is drained but still reporting; stop it, then repeat the removal"

// Connect returns a Node that only administers the cluster of initialMembers and seeds. It
// neither listens nor appears in the topology.
func Connect(ctx context.Context, tlsConfig *tls.Config, initialMembers []Member, seeds ...Member) (*Node, error) {
	if len(initialMembers) == 0 {
		return nil, errors.New("no node to connect to")
	}
	config := Config{NodeID: clientNodeID, GatewayOnly: true, TLS: tlsConfig, InitialMembers: initialMembers, SeedMembers: seeds}
	config.applyDefaults()
	n, err := discoverAsClient(ctx, config)
	// The topology's addresses replace those of the seeds. A seed that has just moved has yet to record its new one.
	for attempt := 1; err == nil && attempt < maxConnectAttempts; attempt++ {
		if topology, _, _ := n.discoverNodes(ctx, n.listSeedNodes(), 0); topology != nil {
			break
		}
		_ = n.Close() // It stores nothing.
		shard.SleepContext(ctx, config.getReportInterval())
		n, err = discoverAsClient(ctx, config)
	}
	if err != nil {
		return nil, err
	}
	n.goroutines.Go(func() {
		for shard.SleepContext(n.ctx, config.getReportInterval()) {
			if newer := n.sampleNewerTopology(); newer != nil {
				n.publishTopology(newer)
			}
		}
	})
	return n, nil
}

func discoverAsClient(ctx context.Context, config Config) (*Node, error) {
	// A router is built for one layout, so a first node discovers the layout.
	discoverer := newNode(config)
	topology, err := discoverer.discoverTopology(ctx)
	if err = errors.Join(err, discoverer.Close()); err != nil {
		return nil, err
	}
	config.Layout = topology.Layout
	n := newNode(config)
	n.publishTopology(topology)
	return n, nil
}

// ListDataNodes returns the nodes of the known topology that store data.
func (n *Node) ListDataNodes() []shard.NodeID {
	topology := n.topology.Load()
	if topology == nil {
		return nil
	}
	return slices.DeleteFunc(topology.listNodeIDs(), func(id shard.NodeID) bool { return topology.Nodes[id].GatewayOnly })
}

// nodeEdit is the request of placementEditNode.
type nodeEdit struct {
	ID       shard.NodeID `json:"id"`
	Draining bool         `json:"draining"`
	Remove   bool         `json:"remove"`
	// AllowsZoneMajority stays in effect until the drain is cancelled.
	AllowsZoneMajority bool `json:"allows_zone_majority,omitempty"`
}

// editNode returns the number of shards that still depend on the node.
func (l *placementLeader) editNode(edit nodeEdit) (any, error) {
	shardCount := 0
	err := l.updateTopology(func(next *Topology, observed observations) error {
		record, found := next.Nodes[edit.ID]
		if !found && edit.Remove {
			return nil // a retry
		} else if !found {
			return fmt.Errorf("the cluster has no node %d", edit.ID)
		}
		record.Draining, record.AllowsZoneMajority = edit.Draining, edit.Draining && (record.AllowsZoneMajority || edit.AllowsZoneMajority)
		next.Nodes[edit.ID], shardCount = record, countDependentShards(next, observed, edit.ID)
		if remaining := countStorageNodes(next, observed); edit.Draining && shardCount > 0 && remaining < next.ReplicationFactor {
			return fmt.Errorf("draining node %d would leave %d data nodes for %d replicas of each shard; add a node first",
				edit.ID, remaining, next.ReplicationFactor)
		}
		if edit.Draining {
			if err := checkDrainZones(next, observed, edit.ID); err != nil {
				return err
			}
		}
		if shardCount == 0 && observed.liveness[edit.ID] != LivenessDead {
			shardCount = len(l.copyReports()[edit.ID].SegmentShards)
		}
		if !edit.Remove || shardCount > 0 {
			return nil
		}
		if liveness := observed.liveness[edit.ID]; liveness == LivenessLive || liveness == LivenessDiskFull {
			return fmt.Errorf("node %d %s", edit.ID, stillReportingText)
		}
		delete(next.Nodes, edit.ID)
		return nil
	})
	return shardCount, err
}

// countDependentShards also counts shards without a leader, whose members are unknown.
func countDependentShards(topology *Topology, observed observations, node shard.NodeID) (count int) {
	for id, targets := range topology.Targets {
		membership, isKnown := observed.memberships[id]
		if !isKnown || slices.Contains(targets, node) || slices.Contains(rafthost.ListNodes(membership.Voters), node) {
			count++
		}
	}
	return count
}

func countStorageNodes(topology *Topology, observed observations) (count int) {
	for id, record := range topology.Nodes {
		if node := (plannedNode{NodeRecord: record, liveness: observed.liveness[id]}); !node.mustBeEvacuated() {
			count++
		}
	}
	return count
}

// DrainNode moves every replica off a node, and blocks until that is done. The
// drain continues if ctx ends.
func (n *Node) DrainNode(ctx context.Context, id shard.NodeID) error {
	return n.repeatEditUntilDrained(ctx, nodeEdit{ID: id, Draining: true})
}

// StartDrainAcrossZones starts a drain that may give one zone a majority of a shard. DrainNode waits for it.
func (n *Node) StartDrainAcrossZones(ctx context.Context, id shard.NodeID) error {
	return n.callPlacement(ctx, placementEditNode, nodeEdit{ID: id, Draining: true, AllowsZoneMajority: true}, new(int))
}

// ResumeNode cancels DrainNode, so that the node receives replicas again.
func (n *Node) ResumeNode(ctx context.Context, id shard.NodeID) error {
	return n.callPlacement(ctx, placementEditNode, nodeEdit{ID: id}, new(int))
}

// RemoveNode drains a stopped node and deletes it from the topology.
func (n *Node) RemoveNode(ctx context.Context, id shard.NodeID) error {
	if err := n.DrainNode(ctx, id); err != nil {
		return err
	}
	// A node that has just stopped counts as live for suspectReportCount intervals.
	return n.repeatWhileRefused(ctx, stillReportingText, func() error {
		return n.repeatEditUntilDrained(ctx, nodeEdit{ID: id, Draining: true, Remove: true})
	})
}

// repeatWhileRefused repeats call while its error contains refusalText, until the placement leader's view of the nodes has settled.
func (n *Node) repeatWhileRefused(ctx context.Context, refusalText string, call func() error) error {
	interval := n.config.getReportInterval()
	for deadline := time.Now().Add(3 * suspectReportCount * interval); ; {
		err := call()
		isRefused := err != nil && strings.Contains(err.Error(), refusalText)
		if !isRefused || time.Now().After(deadline) || !shard.SleepContext(ctx, interval/2) {
			return err
		}
	}
}

func (n *Node) repeatEditUntilDrained(ctx context.Context, edit nodeEdit) error {
	for {
		var shardCount int
		if err := n.callPlacement(ctx, placementEditNode, edit, &shardCount); err != nil || shardCount == 0 {
			return err
		}
		if !shard.SleepContext(ctx, n.config.getReportInterval()/2) {
			return fmt.Errorf("%d shards still depend on node %d: %w", shardCount, edit.ID, ctx.Err())
		}
	}
}
