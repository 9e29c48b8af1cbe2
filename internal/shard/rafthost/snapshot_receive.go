package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/peer"
	"korvel.example/korvel/internal/shard"
)

const (
	stagedTableBytes     = 64 << 20
	snapshotChunkTimeout = time.Minute
)

var errSnapshotAborted = errors.New("snapshot transfer was aborted or a chunk is out of sequence")

type snapshotChunk struct {
	header snapshotHeader
	data   []byte
	reply  peer.ReplyFunc
}

// stagedSnapshot collects an incoming snapshot in table files, which replace
// the shard's key range atomically.
type stagedSnapshot struct {
	host       *Host
	transferID uint64
	chunks     chan snapshotChunk // the sender awaits each reply, so one slot suffices
	paths      []string
	table      *sstable.Writer
	tableBytes int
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
	if staged == nil && chunk.header.Sequence == 0 {
		staged = &stagedSnapshot{host: h, transferID: transferID, chunks: make(chan snapshotChunk, 1)}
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
		if chunk.reply(nil, err); err != nil || chunk.header.State != nil {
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
	var encodedKey []byte
	for data := chunk.data; len(data) > 0; {
		key, keySize := protowire.ConsumeBytes(data)
		value, valueSize := protowire.ConsumeBytes(data[max(keySize, 0):])
		if keySize < 0 || valueSize < 0 {
			return errors.New("malformed snapshot chunk")
		}
		data, encodedKey = data[keySize+valueSize:], appendKey(encodedKey[:0], chunk.header.Shard, sectionData, key)
		if err := s.writeRow(encodedKey, value); err != nil {
			return err
		}
	}
	if chunk.header.State == nil {
		return nil
	}
	s.state = appliedState{chunk.header.To, chunk.header.State.Applied, chunk.header.State.Membership}
	if err := errors.Join(s.state.writeTo(chunk.header.Shard, true, s.writeRow), s.closeTable()); err != nil {
		return err
	}
	return s.host.awaitLoop(func(done func(error)) {
		s.release = done
		s.offerToRaft(chunk.header)
	})
}

func (s *stagedSnapshot) writeRow(key, value []byte) error {
	if s.table == nil {
		config, storage := s.host.config, s.host.storage
		path := config.DataFS.PathJoin(config.getPath(stagingDirectoryName), fmt.Sprintf("%x-%d.sst", s.transferID, len(s.paths)))
		file, err := config.DataFS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// Incremental syncs keep one large sync from delaying the log's.
		writable := objstorageprovider.NewFileWritable(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: snapshotChunkBytes}))
		s.table = sstable.NewWriter(writable, storage.options.MakeWriterOptions(0, storage.db.TableFormat()))
		s.paths, s.tableBytes = append(s.paths, path), 0
	}
	s.tableBytes += len(key) + len(value)
	if err := s.table.Set(key, value); err != nil || s.tableBytes < stagedTableBytes {
		return err
	}
	return s.closeTable()
}

func (s *stagedSnapshot) closeTable() error {
	table := s.table
	if s.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

// offerToRaft lets Raft decide whether the snapshot is newer than the log.
func (s *stagedSnapshot) offerToRaft(header snapshotHeader) {
	r, err := s.host.findSnapshotRecipient(header)
	if err != nil {
		s.release(err)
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
	h, staged := r.host, r.offeredSnapshot
	r.replaceState(func() (appliedState, error) {
		_, err := h.storage.db.IngestAndExcise(context.Background(), staged.paths, nil, nil, getKeyRange(r.id))
		r.service.ResetCaches()
		h.counters.installedSnapshots.Add(1)
		staged.release(err)
		return staged.state, err
	}, func() { r.deliverAfterSync(responses) })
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
