package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	chainCallTimeout = 10 * time.Second
	// maxProbedChains is the number of chains of each kind in which an empty node looks for a history.
	maxProbedChains = 4
	// cloneOriginPrefix starts the Topology.Origin of a clone.
	cloneOriginPrefix = "clone-"
)

// GetCloneID returns the ID of a cluster that runs beside production, and otherwise 0. The node must have joined it.
func (n *Node) GetCloneID() uint64 {
	if topology := n.topology.Load(); strings.HasPrefix(topology.Origin, cloneOriginPrefix) {
		return topology.ClusterID
	}
	return 0
}

// openChain requires that the node has joined its cluster.
func (n *Node) openChain(id shard.ID) archive.Chain {
	if id == placementShard || n.GetCloneID() != 0 {
		return n.config.Archive.OpenPrivateChain(n.topology.Load().ClusterID, id)
	}
	return n.config.Archive.OpenChain(n.topology.Load().ClusterID, id)
}

var errArchivedHistory = errors.New("the archive has a history; start the nodes on the right volumes, or run korvel recover; " +
	"a new cluster needs an empty archive")

// checkArchiveIsEmpty precedes the creation of a cluster on empty nodes.
func (n *Node) checkArchiveIsEmpty(ctx context.Context) error {
	if n.getOrigin() != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, chainCallTimeout)
	defer cancel()
	owners, err := n.findArchiveOwners(ctx)
	if len(owners) > 0 {
		return errArchivedHistory
	}
	return err
}

// findArchiveOwners returns the clusters that have served with the archive, newest first. Any one chain may be lost.
func (n *Node) findArchiveOwners(ctx context.Context) ([]uint64, error) {
	for _, kind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		ids := n.config.Layout.ListShards(kind)
		for _, id := range ids[:min(len(ids), maxProbedChains)] {
			head, err := n.config.Archive.OpenChain(0, id).ReadHeadForRecovery(ctx)
			if err != nil || head.GetLedger().GetPosition() != 0 {
				return head.ListOwners(), err
			}
		}
	}
	return nil, nil
}

// OpenChainReader reads a shard's archive through the data nodes, so the caller needs no credentials for the store.
// Its ReadHead is archive.Chain.ReadHeadForRecovery. With isSource, a clone reads the chain of production.
func (n *Node) OpenChainReader(id shard.ID, isSource bool) archive.Reader {
	return remoteChain{n, id, isSource}
}

type remoteChain struct {
	node     *Node
	id       shard.ID
	isSource bool
}

// chainRequest is the payload of methodReadChunk, whose tag is a shard.
type chainRequest struct {
	IsSource bool `json:"is_source,omitempty"`
	// Link is nil for the head.
	Link *archivepb.Link `json:"link,omitempty"`
}

func (c remoteChain) ReadHead(ctx context.Context) (archive.Chunk, error) {
	chunk, err := c.ReadLinkedChunk(ctx, nil)
	if errors.Is(err, objectstore.ErrNotFound) {
		return archive.Chunk{}, nil
	}
	return chunk, err
}

func (c remoteChain) ReadLinkedChunk(ctx context.Context, link *archivepb.Link) (archive.Chunk, error) {
	reply, err := c.node.callForRecovery(ctx, c.selectNode(), methodReadChunk, c.id, chainRequest{c.isSource, link})
	if err != nil {
		return archive.Chunk{}, err
	} else if len(reply) == 0 {
		return archive.Chunk{}, fmt.Errorf("archive: chunk %d of shard %s: %w", link.GetNumber(), c.id, objectstore.ErrNotFound)
	}
	return archive.DecodeChunk(reply)
}

// selectNode prefers the shard's leader, which has probably just used the archive.
func (c remoteChain) selectNode() shard.NodeID {
	route := c.node.router.routes[c.id]
	route.mutex.Lock()
	defer route.mutex.Unlock()
	if route.leader != 0 {
		return route.leader
	}
	targets := c.node.topology.Load().Targets[c.id]
	return targets[rand.IntN(len(targets))]
}

// serveReadChunk returns nothing if the chunk does not exist, or a linked one is damaged.
func (n *Node) serveReadChunk(ctx context.Context, id shard.ID, request chainRequest) ([]byte, error) {
	chain := n.openChain(id)
	if request.IsSource {
		chain = n.config.Archive.OpenChain(0, id)
	}
	if request.Link == nil {
		head, err := chain.ReadHeadForRecovery(ctx)
		return head.GetEncoding(), err
	}
	chunk, err := chain.ReadLinkedChunk(ctx, request.Link)
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrCorrupted) {
		n.config.Logger.Error("a chunk of the archive is lost", "error", err)
		return nil, nil
	}
	return chunk.GetEncoding(), err
}
