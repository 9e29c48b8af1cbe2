package cluster

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// runtimeRecord names the clusters in which a node has run since its machine booted. It is in the runtime directory,
// so it shows that the data directory has been exchanged for that of another cluster.
type runtimeRecord struct {
	// ClusterID is that of the log which the high-water mark describes. It is 0 before the node has joined.
	ClusterID uint64 `json:"cluster_id"`
	// RestoredClusterID is the cluster with the latest Topology.RestoreUnixMs.
	RestoredClusterID uint64 `json:"restored_cluster_id"`
	RestoreUnixMs     int64  `json:"restore_unix_ms"`
}

func (c *Config) getRuntimeRecordPath() string {
	return c.Environment.RuntimeFS.PathJoin(c.RuntimeDirectory, fmt.Sprintf("node-%d.json", c.NodeID))
}

func (c *Config) readRuntimeRecord() (record runtimeRecord, found bool) {
	found, _ = durable.ReadJSON(c.Environment.RuntimeFS, c.getRuntimeRecordPath(), &record) // It is only a hint.
	return record, found
}

func (c *Config) getRestoreRecordPath() string {
	return c.Environment.FS.PathJoin(c.LedgerDirectory, "restored-cluster.json")
}

// readRestoreRecord returns the copy of the runtimeRecord that survives a reboot. Its ClusterID is not kept current.
func (c *Config) readRestoreRecord() (record runtimeRecord) {
	if c.LedgerDirectory != "" {
		_, _ = durable.ReadJSON(c.Environment.FS, c.getRestoreRecordPath(), &record) // It is only a hint.
	}
	return record
}

func (c *Config) recordCluster(topology *Topology) error {
	record, _ := c.readRuntimeRecord()
	record.ClusterID = topology.ClusterID
	if topology.RestoreUnixMs > record.RestoreUnixMs {
		record.RestoredClusterID, record.RestoreUnixMs = topology.ClusterID, topology.RestoreUnixMs
	}
	if c.LedgerDirectory != "" && record.RestoreUnixMs > c.readRestoreRecord().RestoreUnixMs {
		err := durable.WriteJSON(c.Environment.FS, c.getRestoreRecordPath(), record)
		if err != nil {
			c.Logger.Warn("recording the restore in the ledger directory failed", "error", err)
		}
	}
	return durable.WriteJSON(c.Environment.RuntimeFS, c.getRuntimeRecordPath(), record)
}

// prepareExchangedVolume precedes the opening of the host.
func (n *Node) prepareExchangedVolume(host rafthost.HostConfig) error {
	var stored Topology
	hasTopology, _ := durable.ReadJSON(n.config.DataFS, n.getTopologyPath(), &stored) // loadTopology handles an error.
	record, hasRecord := n.config.readRuntimeRecord()
	if kept := n.config.readRestoreRecord(); kept.RestoreUnixMs > record.RestoreUnixMs {
		record.RestoredClusterID, record.RestoreUnixMs = kept.RestoredClusterID, kept.RestoreUnixMs
	}
	switch {
	case !hasTopology:
	case record.RestoredClusterID != stored.ClusterID && record.RestoreUnixMs > stored.RestoreUnixMs &&
		n.isClusterRunning(record.RestoredClusterID):
		// Only a former member joins unaided. For any other node, that cluster may be a trial.
		directory, err := rafthost.MoveDataAside(host, successorFileName, topologyFileName)
		n.config.Logger.Warn("the data directory precedes a restore of the cluster, and will be rebuilt", "old_data", directory)
		return err
	case hasRecord && record.ClusterID != stored.ClusterID:
		return rafthost.DiscardMark(host)
	}
	return nil
}

// isClusterRunning asks the seeds through a client, whose connections to another cluster end with it.
func (n *Node) isClusterRunning(clusterID uint64) bool {
	ctx, cancel := context.WithTimeout(n.ctx, 2*discoveryTimeout)
	defer cancel()
	config := n.config
	config.NodeID, config.GatewayOnly = clientNodeID, true
	discoverer := newNode(config)
	topology, err := discoverer.discoverTopology(ctx)
	return errors.Join(err, discoverer.Close()) == nil && topology.ClusterID == clusterID
}
