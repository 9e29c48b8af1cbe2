package cluster

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/slowness"
	"korvel.example/korvel/internal/cluster/traffic"
)

// Collector returns the node's replication and transport metrics.
func (n *Node) Collector() prometheus.Collector { return prometheus.CollectorFunc(n.collectMetrics) }

func (n *Node) collectMetrics(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, value float64) {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("korvel_"+name, help, nil, nil), valueType, value)
	}
	transport := n.transport.GetStatistics()
	emit("peer_connections", "Open connections to other nodes.", float64(transport.ConnectionCount))
	emit("peer_writes_total", "Coalesced writes to other nodes.", float64(transport.WriteCount))
	emit("peer_sent_bytes_total", "Bytes sent to other nodes.", float64(transport.SentBytes))
	emit("pacing_period_seconds", "Period at which the node batches its work; 0 under light load.",
		n.transport.Pacer().GetPeriod().Seconds())
	toGauge := map[bool]float64{true: 1}
	for resource, isSlow := range n.speed.verdict.Load().IsSlow {
		emit("slow_"+slowness.Resource(resource).String(), "1 while the node takes no work because this resource is slow.", toGauge[isSlow])
	}
	emit("processor_wait_seconds", "Recent median wait of a goroutine that is ready to run.",
		n.transport.GetProcessorMeter().GetDelay().Seconds())
	link := n.GetLink().GetStatistics()
	emit("link_window_bytes", "Limit of the ordinary bytes in flight on the node's network link.", float64(link.WindowBytes))
	for queue := range traffic.QueueCount {
		emit("link_"+queue.String()+"_wait_seconds", "Age of the oldest write of this kind that waits for the network link.",
			link.WaitDurations[queue].Seconds())
	}
	if topology := n.topology.Load(); topology != nil {
		emit("shards_without_zone_redundancy", "Shards of the cluster with a majority in one zone, although it has enough zones.",
			float64(len(topology.findMajorityZones())))
		emit("cluster_version", "The cluster version that the node knows.", float64(topology.GetClusterVersion()))
		emit("maintenance_end_timestamp_seconds", "End of the node's maintenance, or 0.",
			float64(topology.Nodes[n.config.NodeID].MaintenanceEndUnixMs)/1000)
	}
	emit("max_cluster_version", "The highest cluster version that the node's program supports.", float64(n.config.Versions.Max))
	if leader := n.placementLeader.Load(); leader != nil && leader.ctx.Err() == nil {
		emit("shards_with_absent_replicas", "Shards with a replica on a silent node that is not in maintenance. Only the placement leader reports it.",
			float64(leader.countShardsWithAbsentReplicas()))
	}
	if n.host == nil {
		return
	}
	host := n.host.GetStatistics()
	emit("shard_disk_full", "1 if free disk space is below the minimum.", toGauge[host.IsDiskFull])
	emit("store_damaged", "1 if a file is damaged and the node is waiting to stop.", toGauge[host.IsDamaged])
	emit("ledger_failed", "1 while the commit marks in the ledger directory cannot be written.", toGauge[host.HasCommitMarkFailure])
	emit("store_scrub_passes_total", "Completed verifications of all data files.", float64(host.ScrubPassCount))
	emit("shard_replicas", "Replicas on this node.", float64(host.ReplicaCount))
	emit("shard_leaders", "Shards that this node leads.", float64(host.LeaderCount))
	emit("shard_leaderless_replicas", "Replicas on this node that know no leader.", float64(host.LeaderlessCount))
	emit("shard_proposed_bytes", "Size of the proposals that await an answer.", float64(host.ProposedBytes))
	emit("shard_applied_commands_total", "Commands applied on this node.", float64(host.AppliedCommandCount))
	emit("shard_refused_proposals_total", "Proposals refused before reaching the log.", float64(host.RefusedProposalCount))
	emit("shard_leaderships_total", "Terms in which this node became a shard's leader.", float64(host.LeadershipCount))
	emit("shard_installed_snapshots_total", "Snapshots installed on this node.", float64(host.InstalledSnapshotCount))
	emit("shard_log_syncs_total", "Group commits of the write-ahead log.", float64(host.LogSyncCount))
	emit("shard_log_sync_seconds_total", "Time spent writing and syncing the write-ahead log.", host.LogSyncDuration.Seconds())
	emit("shard_congested_seconds_total", "Time for which the log or a replica's state was more than a heartbeat interval behind.",
		host.CongestedDuration.Seconds())
	emit("archive_lag_seconds", "Longest time since the archive of a shard that this node leads was known to be current.",
		host.ArchiveLag.Seconds())
	emit("backup_lag_seconds", "Longest period of writes that a recovery would lose in a shard that this node leads.",
		host.BackupLag.Seconds())
	emit("backup_written_bytes_total", "Log entries and snapshots written to the archive.", float64(n.backups.GetWrittenBytes()))
	emit("backup_expiry_failures_total", "Failed deletions of expired backup objects and segments.", float64(n.backups.GetExpiryFailureCount()))
	segments := n.host.GetSegmentStore().GetStatistics()
	emit("segment_written_bytes_total", "Segments written to the archive.", float64(segments.WrittenBytes))
	emit("segment_reads_total", "Range reads of segments from the archive.", float64(segments.ReadCount))
	emit("segment_read_failures_total", "Reads that the archive did not answer, or of a lost segment.", float64(segments.ReadFailureCount))
	emit("segment_local_files", "Segments that the node has yet to move from its disk to the archive.", float64(segments.LocalFileCount))
	store := n.host.GetStoreStatistics()
	emit("store_bytes", "Size of the replicas' state on disk, without the write-ahead log.", float64(store.LiveBytes))
	emit("store_read_amplification", "Tables that a point read may consult.", float64(store.ReadAmplification))
	emit("store_cache_hits_total", "Blocks found in the block cache.", float64(store.CacheHitCount))
	emit("store_cache_misses_total", "Blocks read from files.", float64(store.CacheMissCount))
	emit("store_write_stalls_total", "Times that writes waited for a flush or a compaction.", float64(store.WriteStallCount))
}

func (l *placementLeader) countShardsWithAbsentReplicas() (count int) {
	topology := l.getTopology()
	observed := l.summarizeReports(topology, l.copyReports())
	isAbsent := func(id shard.NodeID) bool { // Each new placement leader takes a dead node for suspect at first.
		liveness := observed.liveness[id]
		return liveness == LivenessDead || liveness == LivenessSuspect && topology.Nodes[id].MaintenanceEndUnixMs == 0
	}
	for _, targets := range topology.Targets {
		if slices.ContainsFunc(targets, isAbsent) {
			count++
		}
	}
	return count
}

// IsLeaderless reports whether the node stores data and knows no established leader of the shard from a replica of its own.
func (n *Node) IsLeaderless(id shard.ID) bool {
	if n.host == nil {
		return false
	}
	leader, term := n.host.GetLeader(id)
	return term == 0 && (leader == 0 || leader == n.config.NodeID)
}
