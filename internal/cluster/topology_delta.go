package cluster

import (
	"maps"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
)

// maxRetainedDeltas is how many versions a node may lag before it gets the whole topology.
const maxRetainedDeltas = 64

// topologyDelta is the difference between two versions of a Topology.
type topologyDelta struct {
	BaseVersion  uint64                      `json:"base_version"`
	Version      uint64                      `json:"version"`
	Revision     uint64                      `json:"revision"`
	Nodes        map[shard.NodeID]NodeRecord `json:"nodes,omitempty"`
	RemovedNodes []shard.NodeID              `json:"removed_nodes,omitempty"`
	Targets      map[shard.ID][]shard.NodeID `json:"targets,omitempty"`
	// ClusterVersion and RestoreUnixMs are set if they have risen.
	ClusterVersion shard.Version `json:"cluster_version,omitempty"`
	RestoreUnixMs  int64         `json:"restore_unix_ms,omitempty"`
	baseRevision   uint64
}

// topologyUpdate is the reply to a nodeReport. At most one field is set.
type topologyUpdate struct {
	Whole  *Topology       `json:"whole,omitempty"`
	Deltas []topologyDelta `json:"deltas,omitempty"`
}

func computeDelta(base, next *Topology) topologyDelta {
	delta := topologyDelta{
		BaseVersion: base.Version, baseRevision: base.Revision, Version: next.Version, Revision: next.Revision,
		Nodes: map[shard.NodeID]NodeRecord{}, Targets: map[shard.ID][]shard.NodeID{},
	}
	if next.GetClusterVersion() > base.GetClusterVersion() {
		delta.ClusterVersion = next.ClusterVersion
	}
	if next.RestoreUnixMs > base.RestoreUnixMs {
		delta.RestoreUnixMs = next.RestoreUnixMs
	}
	for id, record := range next.Nodes {
		if record != base.Nodes[id] {
			delta.Nodes[id] = record
		}
	}
	for id := range base.Nodes {
		if _, found := next.Nodes[id]; !found {
			delta.RemovedNodes = append(delta.RemovedNodes, id)
		}
	}
	for id, targets := range next.Targets {
		if !slices.Equal(targets, base.Targets[id]) {
			delta.Targets[id] = targets
		}
	}
	return delta
}

func (d topologyDelta) isEmpty() bool {
	return d.Version == d.BaseVersion+1 && len(d.Nodes)+len(d.RemovedNodes)+len(d.Targets) == 0 &&
		d.ClusterVersion == 0 && d.RestoreUnixMs == 0
}

// buildUpdate returns what the reporting node lacks of current. deltas end at current.
func buildUpdate(current *Topology, deltas []topologyDelta, report nodeReport) topologyUpdate {
	if current.Version <= report.TopologyVersion {
		return topologyUpdate{}
	}
	for index, delta := range deltas {
		if delta.BaseVersion == report.TopologyVersion && delta.baseRevision == report.TopologyRevision {
			return topologyUpdate{Deltas: deltas[index:]}
		}
	}
	return topologyUpdate{Whole: current}
}

// applyTo returns the topology that follows from the reported one, or nil if there is none.
func (u topologyUpdate) applyTo(reported *Topology) *Topology {
	if len(u.Deltas) == 0 {
		return u.Whole
	}
	next := reported.buildNextVersion()
	for _, delta := range u.Deltas {
		next.Version, next.Revision = delta.Version, delta.Revision
		next.ClusterVersion = max(next.ClusterVersion, delta.ClusterVersion)
		next.RestoreUnixMs = max(next.RestoreUnixMs, delta.RestoreUnixMs)
		maps.Copy(next.Nodes, delta.Nodes)
		maps.Copy(next.Targets, delta.Targets)
		for _, id := range delta.RemovedNodes {
			delete(next.Nodes, id)
		}
	}
	return next
}
