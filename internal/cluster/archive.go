package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"korvel.example/korvel/internal/archive"
	"korvel.example/korvel/internal/archive/archivepb"
	"korvel.example/korvel/internal/archive/objectstore"
	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
)

const chunkReadTimeout = 10 * time.Second

// openChain requires that the node has joined its cluster.
func (n *Node) openChain(id shard.ID) archive.Chain {
	return n.config.Archive.OpenChain(n.topology.Load().ClusterID, id)
}

// OpenChainReader reads a shard's archive through the data nodes, so the caller needs no credentials for the store.
func (n *Node) OpenChainReader(id shard.ID) archive.Reader { return remoteChain{n, id} }

type remoteChain struct {
	node *Node
	id   shard.ID
}

func (c remoteChain) ReadHead(ctx context.Context) (archive.Chunk, error) {
	chunk, err := c.ReadLinkedChunk(ctx, &archivepb.Link{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return archive.Chunk{}, nil
	}
	return chunk, err
}

// ReadLinkedChunk prefers the shard's leader, which has probably just used the archive.
func (c remoteChain) ReadLinkedChunk(ctx context.Context, link *archivepb.Link) (archive.Chunk, error) {
	payload, err := link.MarshalVT()
	if err != nil {
		return archive.Chunk{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*chunkReadTimeout)
	defer cancel()
	request := peer.Message{Method: methodReadChunk, Tag: uint64(c.id), Payload: payload}
	reply, err := rafthost.CallPeer(ctx, c.node.transport, c.selectNode(), peer.LaneRequest, request)
	if err != nil {
		return archive.Chunk{}, fmt.Errorf("%w: read the archive: %w", shard.ErrNotApplied, err)
	} else if len(reply) == 0 {
		return archive.Chunk{}, fmt.Errorf("archive: chunk %d of shard %s: %w", link.Number, c.id, objectstore.ErrNotFound)
	}
	return archive.DecodeChunk(reply)
}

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

// handleReadChunk takes a link, which is empty for the head. It replies with nothing if the chunk does not exist, or a
// linked one is damaged.
func (n *Node) handleReadChunk(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	link := &archivepb.Link{}
	if err := link.UnmarshalVT(message.Payload); err != nil || n.topology.Load() == nil {
		reply(nil, errors.Join(err, fmt.Errorf("node %d cannot read the archive", n.config.NodeID)))
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(n.ctx, chunkReadTimeout)
		defer cancel()
		chain := n.openChain(shard.ID(message.Tag))
		if link.Number == 0 {
			head, err := chain.ReadHead(ctx)
			reply(head.GetEncoding(), err)
			return
		}
		chunk, err := chain.ReadLinkedChunk(ctx, link)
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrCorrupted) {
			n.config.Logger.Error("a chunk of the archive is lost", "error", err)
			err = nil
		}
		reply(chunk.GetEncoding(), err)
	}()
}

// AcceptRollbacks calls rafthost.Host.AcceptRollbacks on each reachable data node. A replica that has yet to compare
// its disk with the archive needs another call.
func (n *Node) AcceptRollbacks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusInspectionTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range n.ListDataNodes() {
		calls.Go(func() {
			_, _ = rafthost.CallPeer(ctx, n.transport, node, peer.LaneControl, peer.Message{Method: methodAcceptRollbacks})
		})
	}
	calls.Wait()
}

func (n *Node) handleAcceptRollbacks(_ shard.NodeID, _ peer.Message, reply peer.ReplyFunc) {
	go func() { reply(nil, n.host.AcceptRollbacks()) }()
}
