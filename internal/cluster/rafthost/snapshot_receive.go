package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

const snapshotChunkTimeout = time.Minute

const maxStagedSnapshotsPerReplica = 8

var errSnapshotAborted = errors.New("snapshot transfer was aborted or a chunk is out of sequence")

type snapshotChunk struct {
	header snapshotHeader
	data   []byte
	reply  peer.ReplyFunc
}

// stagedSnapshot collects an incoming snapshot in table files, which replace
// the shard's key range atomically.
type stagedSnapshot struct {
	*tableWriter
	host       *Host
	transferID uint64
	chunks     chan snapshotChunk // the sender awaits each reply, so one slot suffices
	state      appliedState
	// release lets the transfer's goroutine answer the sender and delete the files.
	release func(error)
}

func (h *Host) handleSnapshotChunk(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	header, size := protowire.ConsumeBytes(message.Payload)
	chunk := snapshotChunk{data: message.Payload[max(size, 0):], reply: reply}
	if err := json.Unmarshal(header, &chunk.header); err != nil {
		reply(nil, err)
		return
	}
	h.events.push(func() {
		if err := h.routeSnapshotChunk(message.Tag, chunk); err != nil {
			reply(nil, err)
		}
	})
}

func (h *Host) routeSnapshotChunk(transferID uint64, chunk snapshotChunk) error {
	if _, err := h.findSnapshotRecipient(chunk.header); err != nil {
		return err
	}
	staged := h.loop.stagedSnapshots[transferID]
	// A sender repeats a transfer that has timed out, while a stalled disk still holds the earlier ones.
	isStalled := int(h.incomingSnapshotCount.Load()) > maxStagedSnapshotsPerReplica*len(h.getReplicas())
	if staged == nil && chunk.header.Sequence == 0 && !isStalled {
		staged = &stagedSnapshot{host: h, transferID: transferID, chunks: make(chan snapshotChunk, 1)}
		staged.tableWriter = h.storage.newTableWriter(chunk.header.Shard, fmt.Sprintf("%x", transferID))
		h.loop.stagedSnapshots[transferID] = staged
		h.goroutines.Go(staged.receiveChunks)
	}
	if staged == nil || len(staged.chunks) > 0 {
		return errSnapshotAborted
	}
	staged.chunks <- chunk
	return nil
}

func (h *Host) findSnapshotRecipient(header snapshotHeader) (*replica, error) {
	r, err := h.findReplica(header.Shard)
	if err == nil && (r.record.ID != header.To || r.raft == nil || h.disk.isFull.Load()) {
		return nil, fmt.Errorf("replica %d cannot accept a snapshot for replica %d: %s", r.record.ID, header.To, r.explainWait())
	}
	return r, err
}

func (s *stagedSnapshot) receiveChunks() {
	s.host.incomingSnapshotCount.Add(1)
	defer s.host.incomingSnapshotCount.Add(-1)
	defer s.discard()
	for sequence := 0; ; sequence++ {
		var chunk snapshotChunk
		select {
		case chunk = <-s.chunks:
		case <-time.After(snapshotChunkTimeout):
			return
		case <-s.host.ctx.Done():
			return
		}
		err := errSnapshotAborted
		if chunk.header.Sequence == sequence {
			err = s.writeChunk(chunk)
		}
		chunk.reply(nil, err)
		if err != nil || chunk.header.State != nil {
			return
		}
	}
}

func (s *stagedSnapshot) discard() {
	h := s.host
	_ = s.closeTable()
	// A stopping host may still be ingesting. The next start removes the files.
	for index := 0; index < len(s.paths) && h.ctx.Err() == nil; index++ {
		_ = h.config.DataFS.Remove(s.paths[index]) // absent after an ingestion
	}
	h.events.push(func() {
		delete(h.loop.stagedSnapshots, s.transferID)
		if len(s.chunks) > 0 {
			(<-s.chunks).reply(nil, errSnapshotAborted)
		}
	})
}

func (s *stagedSnapshot) writeChunk(chunk snapshotChunk) error {
	if err := decodeRows(chunk.data, s.writeRow); err != nil || chunk.header.State == nil {
		return err
	}
	s.state = *chunk.header.State
	s.state.ReplicaID = chunk.header.To
	if err := s.finishTables(s.state); err != nil {
		return err
	}
	return s.host.awaitLoop(func(done func(error)) {
		s.release = done
		s.offerToRaft(chunk.header)
	})
}

func decodeRows(chunk []byte, visit shard.RowFunc) error {
	for len(chunk) > 0 {
		key, keySize := protowire.ConsumeBytes(chunk)
		value, valueSize := protowire.ConsumeBytes(chunk[max(keySize, 0):])
		if keySize < 0 || valueSize < 0 {
			return errors.New("malformed snapshot chunk")
		}
		if err := visit(key, value); err != nil {
			return err
		}
		chunk = chunk[keySize+valueSize:]
	}
	return nil
}

// offerToRaft lets Raft decide whether the snapshot is newer than the log.
func (s *stagedSnapshot) offerToRaft(header snapshotHeader) {
	r, err := s.host.findSnapshotRecipient(header)
	if err != nil {
		s.release(err)
		return
	}
	if header.IsOverwrite {
		r.overwriteState(s)
		return
	}
	r.processReady() // so that the snapshot's Ready holds no entries
	r.offeredSnapshot = s
	r.stepMessage(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(header.From)), To: new(uint64(header.To)), Term: &header.Term,
		Snapshot: buildRaftSnapshot(s.state.Applied, s.state.Membership),
	})
	r.processReady()
	if r.offeredSnapshot = nil; !r.isRestoring {
		s.release(nil)
	}
}

// installOfferedSnapshot suspends the replica until the snapshot is durable,
// and then delivers Raft's responses.
func (r *replica) installOfferedSnapshot(responses []*raftpb.Message) {
	staged := r.offeredSnapshot
	r.replaceState(func() (appliedState, error) {
		err := r.ingestSnapshot(staged)
		staged.release(err)
		return staged.state, err
	}, func() { r.deliverAfterSync(responses) })
}

// ingestSnapshot runs on the applier, under its exclusive lock.
func (r *replica) ingestSnapshot(staged *stagedSnapshot) error {
	_, err := r.host.storage.db.IngestAndExcise(context.Background(), staged.paths, nil, nil, getKeyRange(r.id))
	r.applier.store.cache.dropRows()
	r.service.ResetCaches()
	r.host.counters.installedSnapshots.Add(1)
	return err
}

// replaceState runs replace on the applier, which must leave the returned state
// durable. It then restarts the log from that state and calls resume on the loop.
func (r *replica) replaceState(replace func() (appliedState, error), resume func()) {
	a := &r.applier
	r.dispatchBatch()
	r.isRestoring = true
	a.tasks.push(func() {
		if !r.mutateState(func() (err error) {
			a.restoreCount++
			a.state, err = replace()
			return err
		}) {
			return
		}
		state := a.state
		r.host.events.push(func() {
			if !r.isStopped {
				r.isRestoring, r.lastContactTick = false, r.host.loop.tickCount
				r.resetToState(state)
				resume()
			}
		})
	})
}
