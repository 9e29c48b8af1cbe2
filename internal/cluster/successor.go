package cluster

import (
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/shard/durable"
)

// successorFileName keeps a node stopped even if the cluster that has replaced its own is unreachable.
const successorFileName = "superseded.json"

// ErrSuperseded stops a node that has missed a restore. Such nodes would serve revoked devices as a second cluster (P9).
var ErrSuperseded = errors.New("a restore has replaced this node's cluster")

// successor describes a node of a restored cluster that has answered at the address of a peer.
type successor struct {
	Address     string    `json:"address"`
	RestoreTime time.Time `json:"restore_time"`
}

func (s successor) buildError() error {
	return fmt.Errorf("%w: the cluster at %s was restored at %s; start this node with an empty data directory to join it",
		ErrSuperseded, s.Address, s.RestoreTime.Format(time.RFC3339))
}

func (n *Node) handleSuccessor(address string, restoreUnixMs int64) {
	found := successor{address, time.UnixMilli(restoreUnixMs).UTC()}
	n.topologyMutex.Lock()
	defer n.topologyMutex.Unlock()
	var err error
	if !n.config.GatewayOnly {
		err = durable.WriteJSON(n.config.DataFS, n.config.DataFS.PathJoin(n.config.DataDirectory, successorFileName), found)
	}
	n.fail(errors.Join(found.buildError(), err))
}

func (n *Node) checkSuccessor() error {
	var stored successor
	if found, err := n.host.ReadMetadata(successorFileName, &stored); !found {
		return err
	}
	return stored.buildError()
}
