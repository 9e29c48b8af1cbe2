package rafthost

import (
	"context"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/shard"
)

const (
	maxConcurrentSnapshots = 4
	snapshotChunkBytes     = 1 << 20
)

// snapshotHeader starts each methodSnapshotChunk payload, in JSON. Keys and
// values follow it alternately, in key order. Each part has a varint length.
type snapshotHeader struct {
	Shard    shard.ID  `json:"shard"`
	From     ReplicaID `json:"from"`
	To       ReplicaID `json:"to"`
	Term     uint64    `json:"term"`
	Sequence int       `json:"sequence"`
	// State is set in the last chunk.
	State *appliedState `json:"state,omitempty"`
}

// outgoingSnapshot streams a replica's state with one chunk in memory.
type outgoingSnapshot struct {
	replica    *replica
	transferID uint64
	header     snapshotHeader
	chunk      []byte
}

func (r *replica) startSnapshotTransfer(message *raftpb.Message) {
	if r.transferContext == nil {
		r.transferContext, r.cancelTransfers = context.WithCancel(r.host.ctx)
	}
	node, to, ctx := r.raft, message.GetTo(), r.transferContext
	reportStatus := func(status raft.SnapshotStatus) {
		r.host.events.push(func() {
			if r.raft == node && r.isCurrentLeader(message.GetTerm()) {
				r.raft.ReportSnapshot(to, status)
				r.markDirty()
			}
		})
	}
	transfer := &outgoingSnapshot{replica: r, transferID: rand.Uint64()}
	transfer.header = snapshotHeader{Shard: r.id, From: r.record.ID, To: ReplicaID(to), Term: message.GetTerm()}
	r.host.goroutines.Go(func() {
		if err := transfer.sendSnapshot(ctx); err != nil {
			r.logger.Info("snapshot transfer failed", "to", ReplicaID(to).NodeID(), "error", err)
			shard.SleepContext(ctx, creationRetryTicks*r.host.config.TickInterval)
			reportStatus(raft.SnapshotFailure)
			return
		}
		reportStatus(raft.SnapshotFinish)
	})
}

func (s *outgoingSnapshot) sendSnapshot(ctx context.Context) error {
	h := s.replica.host
	select {
	case h.snapshotSlots <- struct{}{}:
		defer func() { <-h.snapshotSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var state appliedState
	if err := s.replica.readSnapshot(func(reader *pebbleReader) (err error) {
		if state, err = readAppliedState(reader.source, reader.id); err != nil {
			return err
		}
		reader.Scan(nil, nil, func(key, value []byte) bool {
			s.chunk = protowire.AppendBytes(protowire.AppendBytes(s.chunk, key), value)
			if len(s.chunk) >= snapshotChunkBytes {
				err = s.sendChunk(ctx)
			}
			return err == nil
		})
		return err
	}); err != nil {
		return err
	}
	s.header.State = &state
	return s.sendChunk(ctx)
}

func (s *outgoingSnapshot) sendChunk(ctx context.Context) error {
	h := s.replica.host
	for remaining := len(s.chunk); remaining > 0; remaining -= snapshotChunkBytes {
		if err := h.snapshotLimiter.WaitN(ctx, min(remaining, snapshotChunkBytes)); err != nil {
			return err
		}
	}
	payload := append(protowire.AppendBytes(nil, mustMarshalJSON(s.header)), s.chunk...)
	s.chunk = s.chunk[:0]
	s.header.Sequence++
	_, err := CallPeer(ctx, h.config.Transport, s.header.To.NodeID(), peer.LaneBulk,
		peer.Message{Method: methodSnapshotChunk, Tag: s.transferID, Payload: payload})
	return err
}
