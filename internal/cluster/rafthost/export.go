package rafthost

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// exportRequest is the payload of methodExportChunk, whose tag identifies the export.
// The reply holds rows as a snapshot chunk does. An empty reply ends the export.
type exportRequest struct {
	Shard    shard.ID `json:"shard"`
	Sequence int      `json:"sequence"`
	reply    peer.ReplyFunc
}

// ExportShard passes visit one consistent state of a shard. It includes every
// command acknowledged before the call. The rows are valid only if the call succeeds.
func ExportShard(ctx context.Context, transport *peer.Transport, id shard.ID, leader shard.NodeID, visit shard.RowFunc) error {
	exportID := rand.Uint64()
	for request := (exportRequest{Shard: id}); ; request.Sequence++ {
		message := peer.Message{Method: methodExportChunk, Tag: exportID, Payload: mustMarshalJSON(request)}
		chunk, err := requestChunk(ctx, transport, leader, message)
		if err != nil || len(chunk) == 0 {
			return err
		}
		if err := decodeRows(chunk, visit); err != nil {
			return err
		}
	}
}

func requestChunk(ctx context.Context, transport *peer.Transport, node shard.NodeID, message peer.Message) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	return CallPeer(ctx, transport, node, peer.LaneBulk, message)
}

func (h *Host) handleExportChunk(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	request := exportRequest{reply: reply}
	if err := json.Unmarshal(message.Payload, &request); err != nil {
		reply(nil, err)
		return
	}
	h.events.push(func() {
		if err := h.routeExportRequest(message.Tag, request); err != nil {
			reply(nil, err)
		}
	})
}

func (h *Host) routeExportRequest(exportID uint64, request exportRequest) error {
	requests := h.loop.exports[exportID]
	if requests == nil && request.Sequence == 0 {
		r, err := h.findReplica(request.Shard)
		if err != nil {
			return err
		}
		requests = make(chan exportRequest, 1) // the client awaits each reply
		h.loop.exports[exportID] = requests
		h.goroutines.Go(func() { r.serveExport(exportID, requests) })
	}
	if requests == nil || len(requests) > 0 {
		return errSnapshotAborted
	}
	requests <- request
	return nil
}

// serveExport needs the leadership only at its start.
func (r *replica) serveExport(exportID uint64, requests chan exportRequest) {
	h, sequence := r.host, 0
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	answerNextRequest := func(chunk []byte, err error) error {
		defer time.AfterFunc(snapshotChunkTimeout, cancel).Stop()
		select {
		case <-ctx.Done():
			return errSnapshotAborted
		case request := <-requests:
			if request.Sequence != sequence {
				chunk, err = nil, errSnapshotAborted
			}
			sequence++
			request.reply(chunk, err)
			return err
		}
	}
	err := r.ReadBarrier(ctx)
	if err == nil {
		_, err = r.streamState(ctx, func(chunk []byte) error { return answerNextRequest(chunk, nil) })
	}
	_ = answerNextRequest(nil, err) // fails only if the client is gone
	h.events.push(func() {
		delete(h.loop.exports, exportID)
		if len(requests) > 0 {
			(<-requests).reply(nil, errSnapshotAborted)
		}
	})
}
