package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// One node may have another archive than the rest: an empty one, or a copy. No recovery would read what it stores there,
// and its mount or host name can switch at any time. So a chunk or a segment counts only once a majority of the voters
// have found it in their own archives (P7, P9). See journal/archive-confirmation.md.

// archivedObject names what a leader has written. Exactly one field is set.
type archivedObject struct {
	Chunk   *archivepb.Link `json:"chunk,omitempty"`
	Segment *shard.Segment  `json:"segment,omitempty"`
}

// IsArchiveConfirmed reports whether the node's archive was the one that the shard uses, at the latest check.
func (r *replica) IsArchiveConfirmed() bool { return r.hasSharedArchive.Load() }

// confirmArchivedObject follows this node's write of object.
func (r *replica) confirmArchivedObject(ctx context.Context, object archivedObject) error {
	ctx, cancel := context.WithTimeout(traffic.WithClass(ctx, traffic.Control), objectstore.CallTimeout+pollTimeout)
	defer cancel()
	voters := r.getAppliedState().Membership.Voters
	nodes, missingCount := SubtractNodes(ListNodes(voters), []shard.NodeID{r.host.nodeID}), len(voters)/2
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		request := peer.Message{Method: methodFindArchivedObject, Tag: uint64(r.id), Payload: mustMarshalJSON(object)}
		r.host.config.Transport.Call(node, peer.LaneControl, request, func(_ []byte, err error) { results <- err })
	}
	var lastErr error
	for pendingCount := len(nodes); missingCount > 0 && pendingCount > 0; pendingCount-- {
		select {
		case err := <-results:
			if err == nil {
				missingCount--
			} else if _, isRefusal := errors.AsType[*peer.RemoteError](err); isRefusal || lastErr == nil {
				lastErr = err
			}
		case <-ctx.Done():
			pendingCount, lastErr = 0, errors.Join(lastErr, ctx.Err())
		}
	}
	if missingCount > 0 {
		return fmt.Errorf("too few of nodes %v have read this node's object; all data nodes need the same archive: %w", nodes, lastErr)
	}
	return nil
}

func (h *Host) handleFindArchivedObject(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var object archivedObject
	if err := json.Unmarshal(message.Payload, &object); err != nil {
		reply(nil, err)
		return
	}
	// The event loop starts the goroutine, so none starts after Close has waited for them.
	h.events.push(func() {
		h.goroutines.Go(func() { reply(nil, h.findArchivedObject(shard.ID(message.Tag), object)) })
	})
}

func (h *Host) findArchivedObject(id shard.ID, object archivedObject) error {
	if h.getReplicas()[id] == nil { // The node may not know its cluster yet.
		return fmt.Errorf("node %d has no replica of shard %s", h.nodeID, id)
	} else if object.Segment != nil {
		return h.segments.CheckSegment(h.ctx, id, *object.Segment)
	} else if object.Chunk == nil {
		return errors.New("the request names neither a chunk nor a segment")
	}
	_, err := h.config.OpenChain(id).ReadLinkedChunk(h.ctx, object.Chunk)
	return err
}
