package cluster

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

// MaxMaintenanceDuration bounds the time for which a forgotten maintenance leaves shards with fewer replicas.
const MaxMaintenanceDuration = 7 * 24 * time.Hour

// maintenanceEdit is the request of placementSetMaintenance. It selects NodeIDs and the nodes of Zones.
type maintenanceEdit struct {
	NodeIDs  []shard.NodeID `json:"node_ids"`
	Zones    []string       `json:"zones"`
	Duration time.Duration  `json:"duration"`
}

// SetMaintenance keeps the replicas of the nodes ids, and of the nodes of zones, from being rebuilt for duration.
// Those nodes receive no new replica either. A duration of 0 ends their maintenance. It returns the selected nodes.
func (n *Node) SetMaintenance(
	ctx context.Context, ids []shard.NodeID, zones []string, duration time.Duration,
) (selected []shard.NodeID, err error) {
	if duration < 0 || duration > MaxMaintenanceDuration {
		return nil, fmt.Errorf("the duration is %v, expected 0 to %v", duration, MaxMaintenanceDuration)
	}
	err = n.callPlacement(ctx, placementSetMaintenance, maintenanceEdit{ids, zones, duration}, &selected)
	return selected, err
}

func (l *placementLeader) setMaintenance(edit maintenanceEdit) (any, error) {
	var selected []shard.NodeID
	err := l.updateTopology(func(next *Topology, _ observations) (err error) {
		if selected, err = next.selectNodes(edit.NodeIDs, edit.Zones); err != nil {
			return err
		}
		for _, id := range selected {
			record := next.Nodes[id]
			if record.MaintenanceEndUnixMs = 0; edit.Duration > 0 {
				record.MaintenanceEndUnixMs = l.readTime().Add(edit.Duration).UnixMilli()
			}
			next.Nodes[id] = record
		}
		return nil
	})
	return selected, err
}

func (t *Topology) selectNodes(ids []shard.NodeID, zones []string) ([]shard.NodeID, error) {
	for _, zone := range zones {
		previousCount := len(ids)
		for _, id := range t.listNodeIDs() {
			if t.Nodes[id].Zone == zone {
				ids = append(ids, id)
			}
		}
		if len(ids) == previousCount {
			return nil, fmt.Errorf("the cluster has no zone %q", zone)
		}
	}
	for _, id := range ids {
		if _, found := t.Nodes[id]; !found {
			return nil, fmt.Errorf("the cluster has no node %d", id)
		}
	}
	return ids, nil
}

func (t *Topology) expireMaintenance(now time.Time) {
	for id, record := range t.Nodes {
		if record.MaintenanceEndUnixMs != 0 && record.MaintenanceEndUnixMs <= now.UnixMilli() {
			record.MaintenanceEndUnixMs = 0
			t.Nodes[id] = record
		}
	}
}
