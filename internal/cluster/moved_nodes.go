package cluster

import (
	"errors"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

// findMovedPeers exchanges addresses through the archive while this data node cannot register its new one, as after all
// nodes have moved. A node that has not moved needs none of it, because its peers dial it and announce theirs.
func (n *Node) findMovedPeers() {
	isPublished := false
	for shard.SleepContext(n.ctx, suspectReportCount*n.config.getReportInterval()) {
		topology := n.topology.Load()
		if registered := topology.Nodes[n.config.NodeID].Address; registered == "" || registered == n.config.AdvertiseAddress {
			return
		}
		var err error
		if !isPublished {
			err = n.config.Archive.PublishAddress(n.ctx, topology.ClusterID, n.config.NodeID, n.config.AdvertiseAddress, time.Now())
			isPublished = err == nil
		}
		for _, id := range n.ListDataNodes() {
			address, readErr := n.config.Archive.ReadAddress(n.ctx, topology.ClusterID, id)
			if err = errors.Join(err, readErr); readErr != nil {
				break
			} else if address != "" {
				n.publishedAddresses.Store(id, address)
			}
		}
		if err != nil && n.ctx.Err() == nil {
			n.config.Logger.Warn("exchanging new addresses through the archive failed", "error", err)
		}
	}
}
