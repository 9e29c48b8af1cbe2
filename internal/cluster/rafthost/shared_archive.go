package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// One node may have another archive than the rest: an empty one, or a copy. No recovery would read what it stores there.
// So a leader's archive counts only once a majority of the voters have read the first chunk of its term (P9).

// IsArchiveConfirmed reports whether the node's archive is known to be the one that the shard uses.
func (r *replica) IsArchiveConfirmed() bool { return r.hasSharedArchive.Load() }

// confirmArchivedTerm follows this node's write of a chunk with term.
func (r *replica) confirmArchivedTerm(ctx context.Context, term uint64, voters []ReplicaID) error {
	ctx, cancel := context.WithTimeout(traffic.WithClass(ctx, traffic.Control), pollTimeout)
	defer cancel()
	nodes, missingCount := SubtractNodes(ListNodes(voters), []shard.NodeID{r.host.nodeID}), len(voters)/2
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		request := peer.Message{Method: methodConfirmArchivedTerm, Tag: uint64(r.id), Payload: mustMarshalJSON(term)}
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
		return fmt.Errorf("too few of nodes %v have read this node's chunk; all data nodes need the same archive: %w", nodes, lastErr)
	}
	return nil
}

func (h *Host) handleConfirmArchivedTerm(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var term uint64
	if err := json.Unmarshal(message.Payload, &term); err != nil {
		reply(nil, err)
		return
	}
	readHead := func() {
		ctx, cancel := context.WithTimeout(h.ctx, pollTimeout)
		defer cancel()
		head, err := h.config.OpenChain(shard.ID(message.Tag)).ReadHead(ctx)
		if err == nil && head.GetTerm() != term {
			err = fmt.Errorf("the archive of node %d has term %d, expected %d", h.nodeID, head.GetTerm(), term)
		}
		reply(nil, err)
	}
	// The event loop starts the goroutine, so none starts after Close has waited for them.
	h.events.push(func() { h.goroutines.Go(readHead) })
}
