package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// successorFileName keeps a node stopped even if the cluster that has replaced its own is unreachable.
const successorFileName = "superseded.json"

// ErrSuperseded stops a node that has missed a restore. Such nodes would serve revoked devices as a second cluster (P9).
var ErrSuperseded = errors.New("a restore has replaced this node's cluster")

// ErrRejoinable accompanies ErrSuperseded if the node has run in a restored cluster. Its next start may rebuild it.
var ErrRejoinable = errors.New("the data directory is older than this node's membership of a restored cluster")

// successor describes a node of a restored cluster that has answered at the address of a peer.
type successor struct {
	Address     string    `json:"address"`
	RestoreTime time.Time `json:"restore_time"`
}

func (s successor) buildError() error {
	return fmt.Errorf("%w: the cluster at %s was restored at %s; start this node with an empty data directory to join it, "+
		"or if that was a trial, stop it and delete only %s",
		ErrSuperseded, s.Address, s.RestoreTime.Format(time.RFC3339), successorFileName)
}

// handleSuccessor is called during a dial, so it must not wait for other nodes.
func (n *Node) handleSuccessor(address string, restoreUnixMs int64) {
	if n.topology.Load() != nil && n.isListedAddress(n.topology.Load(), address) && !n.isCheckingSuccessor.Swap(true) {
		n.goroutines.Go(func() {
			defer n.isCheckingSuccessor.Store(false)
			n.stopUnlessMoved(address, restoreUnixMs)
		})
	}
}

// isListedAddress is false for an address that only the configuration still has. That machine may run a trial restore.
func (n *Node) isListedAddress(topology *Topology, address string) bool {
	return slices.ContainsFunc(topology.listNodeIDs(), func(id shard.NodeID) bool {
		return address == cmp.Or(n.config.AddressOverrides[id], topology.Nodes[id].Address)
	})
}

// stopUnlessMoved first asks the node's own cluster for a newer topology.
func (n *Node) stopUnlessMoved(address string, restoreUnixMs int64) {
	current := n.topology.Load()
	newer, _, _ := n.discoverNodes(n.ctx, n.ListDataNodes(), current.Version)
	newest := cmp.Or(newer, current)
	if n.ctx.Err() != nil || newest.RestoreUnixMs >= restoreUnixMs || !n.isListedAddress(newest, address) {
		return
	}
	found := successor{address, time.UnixMilli(restoreUnixMs).UTC()}
	n.topologyMutex.Lock()
	defer n.topologyMutex.Unlock()
	var err error
	if !n.config.GatewayOnly {
		err = durable.WriteJSON(n.config.DataFS, n.config.DataFS.PathJoin(n.config.DataDirectory, successorFileName), found)
		record, _ := n.config.readRuntimeRecord()
		if err == nil && max(record.RestoreUnixMs, n.config.readRestoreRecord().RestoreUnixMs) > current.RestoreUnixMs {
			err = ErrRejoinable
		}
	}
	n.fail(errors.Join(found.buildError(), err))
}

// raiseRestoreTime makes the cluster the successor of each one that its recovery deposes, even of one that was created
// later. The node must lead the placement shard.
func (n *Node) raiseRestoreTime() error {
	leader := n.placementLeader.Load()
	if leader == nil {
		return shard.ErrNotLeader
	}
	return leader.updateTopology(func(next *Topology, _ observations) error {
		next.RestoreUnixMs = max(next.RestoreUnixMs, leader.readTime().UnixMilli())
		return nil
	})
}

func (n *Node) checkSuccessor() error {
	var stored successor
	if found, err := n.host.ReadMetadata(successorFileName, &stored); !found {
		return err
	}
	return stored.buildError()
}
