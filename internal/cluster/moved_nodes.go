package cluster

import (
	"errors"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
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

// registration is a node's address in one version of the topology.
type registration struct {
	address string
	version uint64
}

// findRegistration returns the latest known registration of a node. It is zero if there is none.
func (n *Node) findRegistration(id shard.NodeID) (latest registration) {
	if topology := n.topology.Load(); topology != nil {
		latest = registration{topology.Nodes[id].Address, topology.Version}
	}
	if announced, found := n.announcedRegistrations.Load(id); found && announced.(registration).version > latest.version {
		return announced.(registration)
	}
	return latest
}

// announceRegistration does not block. Of two copies of one volume, a peer accepts the one at the registered address.
// With an older topology it would refuse this node, which may be its only source of a newer one.
func (n *Node) announceRegistration() {
	topology := n.topology.Load()
	if n.generation.MoveCount == 0 || topology.Nodes[n.config.NodeID].Address != n.config.AdvertiseAddress {
		return
	}
	message := peer.Message{Method: methodAnnounceRegistration, Tag: topology.Version, Payload: []byte(n.config.AdvertiseAddress)}
	for _, id := range n.ListDataNodes() {
		_ = n.transport.Send(id, peer.LaneAnyMachine, message) // Each failed report repeats it.
	}
}

func (n *Node) handleAnnounceRegistration(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	if message.Tag > n.findRegistration(from).version {
		n.announcedRegistrations.Store(from, registration{string(message.Payload), message.Tag})
	}
	reply(nil, nil)
}
