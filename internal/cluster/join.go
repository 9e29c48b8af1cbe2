package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
	"korvel.example/korvel/internal/protocol/release"
)

const (
	topologyFileName  = "topology.json"
	discoveryInterval = 20 * time.Millisecond
	discoveryTimeout  = 2 * time.Second
)

// discovery is the reply to methodDiscover, whose tag is the caller's topology version.
type discovery struct {
	// Topology is set if it is newer than the caller's.
	Topology *Topology `json:"topology,omitempty"`
	// InitialReplicaID is set by a node that belongs to no cluster.
	InitialReplicaID rafthost.ReplicaID `json:"initial_replica_id,omitempty"`
	// Origin accompanies it if the node was restored from a backup.
	Origin      string       `json:"origin,omitempty"`
	LoadFailure *LoadFailure `json:"load_failure,omitempty"`
}

func (n *Node) handleDiscover(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var result discovery
	switch topology := n.topology.Load(); {
	case topology != nil && topology.Version > message.Tag:
		result.Topology = topology
	case topology == nil && n.host != nil && n.host.GetStatistics().ReplicaCount == 0:
		result.InitialReplicaID, result.Origin, result.LoadFailure = n.initialReplicaID, n.getOrigin(), n.config.LoadFailure
	}
	reply(json.Marshal(result))
}

// discoverNodes returns the newest topology beyond version that one of nodes
// has, and the replica IDs offered by those that belong to no cluster and have this node's origin.
// failures has the error of each node's call, in the order of nodes.
func (n *Node) discoverNodes(
	ctx context.Context, nodes []shard.NodeID, version uint64,
) (_ *Topology, _ map[shard.NodeID]rafthost.ReplicaID, failures []error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	results, failures := make([]discovery, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			reply, err := rafthost.CallPeer(ctx, n.transport, node, peer.LaneRequest, peer.Message{Method: methodDiscover, Tag: version})
			failures[index] = err
			if err != nil || json.Unmarshal(reply, &results[index]) != nil || n.isForeignTopology(results[index].Topology) {
				results[index] = discovery{}
			} else if results[index].Topology != nil {
				time.AfterFunc(discoveryInterval, cancel) // do not wait for paused nodes
			}
		})
	}
	calls.Wait()
	var newest *Topology
	offers := map[shard.NodeID]rafthost.ReplicaID{}
	for index, result := range results {
		if result.Origin == n.getOrigin() {
			offers[nodes[index]] = result.InitialReplicaID
		}
		if result.Topology != nil && result.Topology.Version > version {
			newest, version = result.Topology, result.Topology.Version
		}
	}
	return newest, offers, failures
}

// isForeignTopology reports whether topology, which may be nil, is that of another cluster. A retired machine stays in
// InitialMembers, and may run a trial restore with the same secrets.
func (n *Node) isForeignTopology(topology *Topology) bool {
	switch current, origin := n.topology.Load(), n.getOrigin(); {
	case topology == nil:
		return false
	case current != nil: // A connection from before the join has not compared the IDs.
		return topology.ClusterID != current.ClusterID
	case topology.Origin == "", origin != "" && origin != topology.Origin: // checkOrigin reports the latter.
		return false
	}
	isNoFounder := func(member Member) bool {
		return !slices.ContainsFunc(topology.Founders, func(f founder) bool {
			return f.ID == member.ID && (f.Address == member.Address || topology.Nodes[f.ID].Address == member.Address)
		})
	}
	if slices.ContainsFunc(n.config.InitialMembers, isNoFounder) {
		return true
	}
	// If all initial members are retired, a trial can have the same founders. It has none of SeedMembers.
	isListed := func(member Member) bool { _, found := topology.Nodes[member.ID]; return found }
	seeds := n.config.SeedMembers
	return len(seeds) > 0 && !isListed(Member{ID: n.config.NodeID}) && !slices.ContainsFunc(seeds, isListed)
}

func (n *Node) listSeedNodes() []shard.NodeID {
	var nodes []shard.NodeID
	for _, member := range slices.Concat(n.config.SeedMembers, n.config.InitialMembers) {
		nodes = append(nodes, member.ID)
	}
	return nodes
}

// discoverTopology blocks until another node supplies the topology. The first
// initial member creates it instead if every initial member is empty. A single
// empty disk therefore never starts a second cluster.
func (n *Node) discoverTopology(ctx context.Context) (*Topology, error) {
	members, seeds := n.config.InitialMembers, n.listSeedNodes()
	isCreator, lastRefusal := n.config.NodeID == members[0].ID, ""
	lastFailures := map[shard.NodeID]error{}
	for attempt := 1; ; attempt++ {
		nodes := seeds
		if !isCreator { // two nodes at a time, so that connections grow linearly
			nodes = []shard.NodeID{seeds[0], seeds[attempt%len(seeds)]}
		}
		topology, offers, failures := n.discoverNodes(ctx, nodes, 0)
		if topology != nil {
			return topology, nil
		}
		for index, node := range nodes {
			if _, isKnown := lastFailures[node]; !isKnown || ctx.Err() == nil && !errors.Is(failures[index], context.DeadlineExceeded) {
				lastFailures[node] = failures[index]
			}
		}
		hasAllOffers := isCreator && !slices.ContainsFunc(members, func(member Member) bool { return offers[member.ID] == 0 })
		var refusal error
		if hasAllOffers {
			refusal = n.checkArchiveIsEmpty(ctx)
		}
		if refusal != nil {
			if refusal.Error() != lastRefusal {
				n.config.Logger.Error("all initial members are empty, but they form no cluster", "error", refusal)
			}
			lastRefusal = refusal.Error()
			shard.SleepContext(ctx, time.Second)
		} else if hasAllOffers {
			topology = createTopology(&n.config, offers)
			if topology.Origin = n.getOrigin(); topology.Origin != "" && !strings.HasPrefix(topology.Origin, cloneOriginPrefix) {
				topology.RestoreUnixMs = time.Now().UnixMilli()
			}
			return topology, nil
		}
		if attempt%100 == 0 {
			n.config.Logger.Warn("waiting for a cluster member, or for all initial members to start with empty disks "+
				"or restored from the same backup; a restored cluster must have this node's initial_members, "+
				"and one of its seed_members if there are any", "nodes", seeds)
		}
		if !shard.SleepContext(ctx, discoveryInterval*time.Duration(min(1+attempt/10, 10))) {
			return nil, fmt.Errorf("no node supplied the topology: %w%s", ctx.Err(), describeDiscoveryFailures(lastFailures))
		}
	}
}

// describeDiscoveryFailures returns a line for each node. A nil error is a reply without a usable topology.
func describeDiscoveryFailures(failures map[shard.NodeID]error) string {
	var text strings.Builder
	for _, node := range slices.Sorted(maps.Keys(failures)) {
		if err := failures[node]; err != nil {
			fmt.Fprintf(&text, "\nnode %d: %v", node, err)
		} else {
			fmt.Fprintf(&text, "\nnode %d is in another cluster, or is empty and waits for the other nodes, for the archive or for korvel recover, "+
				"as the first initial member's log shows", node)
		}
	}
	return text.String()
}

func (n *Node) getTopologyPath() string {
	return n.config.DataFS.PathJoin(n.config.DataDirectory, topologyFileName)
}

// topologyFile is a node's copy of the topology.
type topologyFile struct {
	Topology
	directoryGeneration
	// Address is the advertised address of the machine that wrote the file.
	Address string `json:"address,omitempty"`
}

// directoryGeneration is higher on a replacement machine than on the machine that it replaces.
type directoryGeneration struct {
	// JoinVersion is the topology version at which the data directory joined the cluster, or 0 for that of a founder.
	JoinVersion uint64 `json:"join_version,omitempty"`
	// MoveCount counts its changes of address, which tell apart the copies of one directory.
	MoveCount uint32 `json:"move_count,omitempty"`
}

// setGeneration must precede the first adoptTopology.
func (n *Node) setGeneration(generation directoryGeneration) {
	n.generation = generation
	n.transport.SetGeneration((generation.JoinVersion+1)<<32 | uint64(generation.MoveCount))
}

func (n *Node) storeTopology(topology *Topology) error {
	return durable.WriteJSON(n.config.DataFS, n.getTopologyPath(), topologyFile{*topology, n.generation, n.config.AdvertiseAddress})
}

func (n *Node) loadTopology() error {
	var stored topologyFile
	if found, err := n.host.ReadMetadata(topologyFileName, &stored); !found {
		return cmp.Or(err, n.config.recordCluster(&Topology{}))
	}
	if cmp.Or(stored.Address, stored.Nodes[n.config.NodeID].Address) != n.config.AdvertiseAddress {
		// A clone ignores production's archive and receipts, so nothing else would reveal its volumes at production's addresses.
		if strings.HasPrefix(stored.Origin, cloneOriginPrefix) {
			return fmt.Errorf("the data directory belongs to a clone at %s, which cannot move to %s; attach this node's own volume",
				stored.Address, n.config.AdvertiseAddress)
		}
		stored.MoveCount++
	}
	n.setGeneration(stored.directoryGeneration)
	return n.adoptTopology(&stored.Topology)
}

// repairTopologyFile stores the topology again if its file is missing or damaged.
func (n *Node) repairTopologyFile(host *rafthost.Host) error {
	n.topologyMutex.Lock()
	defer n.topologyMutex.Unlock()
	current := n.topology.Load()
	if current == nil {
		return nil
	}
	if found, err := host.ReadMetadata(topologyFileName, &topologyFile{}); found || err != nil {
		return err
	}
	return n.storeTopology(current)
}

// adoptTopology stores and publishes topology if it is newer than the current one.
func (n *Node) adoptTopology(topology *Topology) error {
	n.topologyMutex.Lock()
	defer n.topologyMutex.Unlock()
	current := n.topology.Load()
	if current != nil && (topology.Version <= current.Version || topology.ClusterID != current.ClusterID) {
		return nil
	}
	if topology.Layout != n.config.Layout {
		return fmt.Errorf("the cluster has layout %+v, but this node is configured with %+v", topology.Layout, n.config.Layout)
	}
	if err := n.config.Versions.checkSupport(topology); err != nil {
		return err
	}
	if n.host != nil {
		// Only the first copy is essential: it marks the disk as part of a cluster.
		if err := n.storeTopology(topology); err != nil && current == nil {
			return err
		} else if err != nil {
			n.config.Logger.Warn("storing the topology failed", "error", err)
		}
		if current == nil {
			if err := n.config.recordCluster(topology); err != nil {
				return err
			}
		}
		n.host.SetClusterVersion(topology.GetClusterVersion())
		n.host.SetTargets(topology.Targets)
	}
	n.publishTopology(topology)
	return nil
}

func (n *Node) publishTopology(topology *Topology) {
	n.transport.SetRestoreTime(topology.RestoreUnixMs)
	n.transport.SetClusterID(topology.ClusterID)
	n.topology.Store(topology)
}

func (n *Node) runMembership() {
	err := n.joinCluster()
	if err == nil && n.host != nil {
		n.goroutines.Go(n.findMovedPeers)
	}
	for err == nil && n.ctx.Err() == nil {
		err = n.refreshTopology()
		shard.SleepContext(n.ctx, n.config.getReportInterval())
	}
	if n.ctx.Err() == nil {
		n.fail(err)
	}
}

func (n *Node) joinCluster() error {
	var initialVoters map[shard.ID][]rafthost.ReplicaID
	if n.topology.Load() == nil {
		topology, err := n.discoverTopology(n.ctx)
		if err != nil {
			return err
		}
		if err := n.checkOrigin(topology); err != nil {
			return err
		}
		initialVoters = topology.listInitialVoters(n.initialReplicaID)
		if initialVoters != nil || n.listInterruptedVoters(topology) != nil {
			n.setGeneration(directoryGeneration{})
		} else if n.host != nil {
			n.setGeneration(directoryGeneration{JoinVersion: topology.Version})
		}
		if err := n.adoptTopology(topology); err != nil {
			return err
		}
	}
	if n.host == nil {
		return nil
	}
	startHost := n.host.Start
	if voters := n.listInterruptedVoters(n.topology.Load()); initialVoters == nil && voters != nil {
		startHost, initialVoters = n.host.StartInterruptedImport, voters
	}
	err := startHost(initialVoters)
	if err == nil {
		n.config.deleteOfferedIDs()
	}
	return err
}

// listInterruptedVoters is listInitialVoters for a founder that has restarted before it created its replicas.
// If a majority did, the cluster would otherwise never form. A later version of a restored topology shows that it has formed.
func (n *Node) listInterruptedVoters(topology *Topology) map[shard.ID][]rafthost.ReplicaID {
	index := slices.IndexFunc(topology.Founders, func(f founder) bool { return f.ID == n.config.NodeID })
	if index < 0 {
		return nil
	}
	hasImport := topology.Version == 1 && topology.Origin != "" && topology.Origin == n.getOrigin()
	if !hasImport && !slices.Contains(n.earlierOfferedIDs, topology.Founders[index].ReplicaID) {
		return nil
	}
	return topology.listInitialVoters(topology.Founders[index].ReplicaID)
}

// sampleNewerTopology asks one known data node and one seed, at random. It may return nil. A gateway is not asked,
// because its topology could assign replicas to itself.
func (n *Node) sampleNewerTopology() *Topology {
	current := n.topology.Load()
	nodes, seeds := n.ListDataNodes(), n.listSeedNodes()
	if len(nodes) == 0 {
		nodes = seeds
	}
	newer, _, _ := n.discoverNodes(n.ctx, []shard.NodeID{nodes[rand.IntN(len(nodes))], seeds[rand.IntN(len(seeds))]}, current.Version)
	return newer
}

func (n *Node) isRegistered() bool {
	topology := n.topology.Load()
	return topology != nil && topology.Nodes[n.config.NodeID].Address == n.config.AdvertiseAddress
}

// refreshTopology reports to the placement leader, which replies with any
// changes. If the cached topology no longer leads there, it asks other nodes.
func (n *Node) refreshTopology() error {
	current := n.topology.Load()
	report := nodeReport{
		Member: Member{n.config.NodeID, n.config.AdvertiseAddress, n.config.Zone}, GatewayOnly: n.config.GatewayOnly,
		TopologyVersion: current.Version, TopologyRevision: current.Revision, Version: release.Version,
		Versions: n.config.Versions, ClusterVersion: current.ClusterVersion,
	}
	if n.host != nil {
		var err error
		if report.LedShards, err = n.host.ListLedShards(); err != nil {
			return err
		}
		report.SegmentShards = n.host.GetSegmentStore().ListLocalShards()
		report.IsDiskFull = n.host.GetStatistics().IsDiskFull
	}
	var update topologyUpdate
	if err := n.callPlacement(n.ctx, placementReport, report, &update); err != nil {
		n.announceRegistration()
		update = topologyUpdate{Whole: n.sampleNewerTopology()}
	}
	newer := update.applyTo(current)
	if newer == nil {
		return nil
	}
	return n.adoptTopology(newer)
}
