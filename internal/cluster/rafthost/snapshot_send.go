package rafthost

import (
	"context"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// maxConcurrentSnapshots applies to each recipient, so that a stalled one delays no other.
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
	// IsOverwrite means that the snapshot replaces a divergent state of the same entry, without Raft.
	IsOverwrite bool `json:"is_overwrite,omitempty"`
	// State is set in the last chunk.
	State *appliedState `json:"state,omitempty"`
}

// outgoingSnapshot streams a replica's state with one chunk in memory.
type outgoingSnapshot struct {
	replica    *replica
	transferID uint64
	header     snapshotHeader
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
	value, _ := s.replica.host.snapshotSlots.LoadOrStore(s.header.To.NodeID(), make(chan struct{}, maxConcurrentSnapshots))
	slots := value.(chan struct{})
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, err := s.replica.streamState(ctx, func(chunk []byte) error { return s.sendChunk(ctx, chunk) })
	if err != nil {
		return err
	}
	s.header.State = &state
	return s.sendChunk(ctx, nil)
}

// streamState passes the rows of one applied state to sendChunk, which takes ownership of each chunk.
func (r *replica) streamState(ctx context.Context, sendChunk func([]byte) error) (state appliedState, err error) {
	var chunk []byte
	flushChunk := func() error {
		if err := waitForBandwidth(ctx, r.host.snapshotLimiter, len(chunk)); err != nil || len(chunk) == 0 {
			return err
		}
		full := chunk
		chunk = make([]byte, 0, cap(full))
		return sendChunk(full)
	}
	err = r.readSnapshot(func(reader *pebbleReader) (err error) {
		if state, err = readAppliedState(reader.source, reader.id); err != nil {
			return err
		}
		return shard.CopyRows(reader, func(key, value []byte) error {
			chunk = protowire.AppendBytes(protowire.AppendBytes(chunk, key), value)
			if len(chunk) < snapshotChunkBytes {
				return nil
			}
			return flushChunk()
		})
	})
	if err != nil {
		return state, err
	}
	return state, flushChunk()
}

func waitForBandwidth(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= snapshotChunkBytes {
		if err := limiter.WaitN(ctx, min(byteCount, snapshotChunkBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (s *outgoingSnapshot) sendChunk(ctx context.Context, chunk []byte) error {
	h := s.replica.host
	payload := append(protowire.AppendBytes(nil, mustMarshalJSON(s.header)), chunk...)
	s.header.Sequence++
	lane := peer.LaneBulk
	if err := h.runOnLoop(func() error {
		if s.replica.isNeededForQuorum(s.header.To) {
			lane = peer.LaneReplication
		}
		return nil
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	_, err := CallPeer(ctx, h.config.Transport, s.header.To.NodeID(), lane,
		peer.Message{Method: methodSnapshotChunk, Tag: s.transferID, Payload: payload})
	return err
}
