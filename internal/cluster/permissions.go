package cluster

import (
	"fmt"
	"slices"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
)

// maxGatewayVersionLead bounds how far one report of a gateway can raise the topology's version.
const maxGatewayVersionLead = 1 << 10

// Permissions lists the methods of Config.Services, and the node methods, that one role may call.
type Permissions struct {
	ShardMethods map[shard.Kind][]shard.Method
	NodeMethods  []shard.Method
}

// isPermitted is peer.Config.IsPermitted.
func (n *Node) isPermitted(message peer.Message) bool {
	role := message.Sender.Role
	switch message.Method {
	case methodShardRequest:
		kind, method := shard.ID(message.Tag>>32).Kind(), shard.Method(message.Tag)
		if kind != shard.KindPlacement {
			return slices.Contains(n.config.Permissions[role].ShardMethods[kind], method)
		} else if role == pki.RoleOperator {
			return method != placementReport
		}
		return method == placementReport || method == placementGetStatus
	case methodFindLeader, methodDiscover, methodGetSpeeds, methodGetWallClock:
		return true
	case methodRestartShard, methodReadChunk, methodClaimChain, methodFindRecoveryPoint, methodLoadArchive, methodFindShardPoint:
		return role == pki.RoleOperator
	}
	return rafthost.IsPermitted(message) || slices.Contains(n.config.Permissions[role].NodeMethods, shard.Method(message.Method))
}

// checkReport lets a gateway register only itself, and never as a node that stores replicas.
func (l *placementLeader) checkReport(report *nodeReport, sender *pki.Principal) error {
	if sender == nil || sender.Role == pki.RoleDataNode {
		return nil
	}
	if report.ID != shard.NodeID(sender.NodeID) || !report.GatewayOnly ||
		len(report.LedShards)+len(report.SegmentShards) > 0 {
		return fmt.Errorf("the certificate of %s does not permit this report for node %d", sender, report.ID)
	}
	report.TopologyVersion = min(report.TopologyVersion, l.getTopology().Version+maxGatewayVersionLead)
	report.ClusterVersion = min(report.ClusterVersion, l.getTopology().ClusterVersion)
	return nil
}
