package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	chainCallTimeout = 10 * time.Second
	// originClusterSeparator precedes the ID of a backup's cluster in Topology.Origin.
	originClusterSeparator = "/cluster-"
)

// openChain requires that the node has joined its cluster.
func (n *Node) openChain(id shard.ID) archive.Chain {
	return n.config.Archive.OpenChain(n.topology.Load().ClusterID, id)
}

func buildBackupOrigin(source *backup.Backup) string {
	if source.ClusterID == 0 {
		return source.ID
	}
	return fmt.Sprintf("%s%s%x", source.ID, originClusterSeparator, source.ClusterID)
}

// GetClusterIDs returns the cluster's ID, and that of the cluster whose backup it was restored from, or 0.
func (n *Node) GetClusterIDs() (ownID, backupID uint64) {
	topology := n.topology.Load()
	if _, text, found := strings.Cut(topology.Origin, originClusterSeparator); found {
		_, _ = fmt.Sscanf(text, "%x", &backupID) // buildBackupOrigin wrote it.
	}
	return topology.ClusterID, backupID
}

// OpenChainReader reads a shard's archive through the data nodes, so the caller needs no credentials for the store.
func (n *Node) OpenChainReader(clusterID uint64, id shard.ID) archive.Reader {
	return remoteChain{n, clusterID, id}
}

// ReplaceChain names this cluster as the successor of clusterID in a shard's archive.
func (n *Node) ReplaceChain(ctx context.Context, clusterID uint64, id shard.ID) error {
	_, err := remoteChain{n, clusterID, id}.callNode(ctx, methodReplaceChain, nil)
	return err
}

type remoteChain struct {
	node      *Node
	clusterID uint64
	id        shard.ID
}

// chainRequest is the payload of a call whose tag is a shard.
type chainRequest struct {
	ClusterID uint64 `json:"cluster_id"`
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
	reply, err := c.callNode(ctx, methodReadChunk, link)
	if err != nil {
		return archive.Chunk{}, err
	} else if len(reply) == 0 {
		return archive.Chunk{}, fmt.Errorf("archive: chunk %d of shard %s: %w", link.GetNumber(), c.id, objectstore.ErrNotFound)
	}
	return archive.DecodeChunk(reply)
}

// callNode fails with an error that permits a retry, because each call is idempotent.
func (c remoteChain) callNode(ctx context.Context, method peer.Method, link *archivepb.Link) ([]byte, error) {
	payload, err := json.Marshal(chainRequest{c.clusterID, link})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*chainCallTimeout)
	defer cancel()
	request := peer.Message{Method: method, Tag: uint64(c.id), Payload: payload}
	reply, err := rafthost.CallPeer(ctx, c.node.transport, c.selectNode(), peer.LaneRequest, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", shard.ErrOutcomeUnknown, err)
	}
	return reply, nil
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

// buildChainHandler returns a handler that calls serve on a goroutine of its own.
func (n *Node) buildChainHandler(
	serve func(context.Context, archive.Chain, *archivepb.Link) ([]byte, error),
) func(shard.NodeID, peer.Message, peer.ReplyFunc) {
	return func(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		var request chainRequest
		if err := json.Unmarshal(message.Payload, &request); err != nil || n.topology.Load() == nil {
			reply(nil, errors.Join(err, fmt.Errorf("node %d cannot use the archive", n.config.NodeID)))
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(n.ctx, chainCallTimeout)
			defer cancel()
			reply(serve(ctx, n.config.Archive.OpenChain(request.ClusterID, shard.ID(message.Tag)), request.Link))
		}()
	}
}

// serveReadChunk returns nothing if the chunk does not exist, or a linked one is damaged.
func (n *Node) serveReadChunk(ctx context.Context, chain archive.Chain, link *archivepb.Link) ([]byte, error) {
	if link == nil {
		head, err := chain.ReadHead(ctx)
		return head.GetEncoding(), err
	}
	chunk, err := chain.ReadLinkedChunk(ctx, link)
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrCorrupted) {
		n.config.Logger.Error("a chunk of the archive is lost", "error", err)
		return nil, nil
	}
	return chunk.GetEncoding(), err
}

func (n *Node) serveReplaceChain(ctx context.Context, chain archive.Chain, _ *archivepb.Link) ([]byte, error) {
	return nil, chain.NameSuccessor(ctx, n.topology.Load().ClusterID)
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
