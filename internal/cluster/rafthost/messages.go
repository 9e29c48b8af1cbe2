package rafthost

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/wal"
)

type outboxKey struct {
	node shard.NodeID
	lane peer.Lane
}

func (h *Host) handleRaftFrame(from shard.NodeID, frame peer.Message, reply peer.ReplyFunc) {
	defer reply(nil, nil)
	messages, err := decodeRaftMessages(frame.Payload)
	if err != nil {
		h.config.Logger.Warn("dropping a malformed Raft frame", "from", from, "error", err)
		return
	}
	h.events.push(func() {
		for _, m := range messages {
			if r := h.getReplicas()[m.id]; r == nil || uint64(r.record.ID) != m.to || r.acceptEpochs(m.epochs, ReplicaID(m.from)) {
				h.deliverMessage(m.id, &m.message)
			}
		}
	})
}

// deliverMessage enforces I8: only a verified replica with the addressed ID
// receives a Raft message. Otherwise the leader is asked for a replacement.
func (h *Host) deliverMessage(id shard.ID, message *raftpb.Message) {
	r := h.getReplicas()[id]
	isPresent := r != nil && uint64(r.record.ID) == message.GetTo()
	switch {
	case isPresent && r.raft != nil:
		r.receiveMessage(message)
	case message.GetType() != raftpb.MsgHeartbeat:
	case isPresent && !r.needsReadmission():
		r.ignoreHeartbeat()
	default:
		payload := binary.LittleEndian.AppendUint64(nil, message.GetTo())
		_ = h.config.Transport.Send(ReplicaID(message.GetFrom()).NodeID(), peer.LaneControl, // repeated at each heartbeat
			peer.Message{Method: methodReportMissing, Tag: uint64(id), Payload: payload})
	}
}

// sendMessage queues a Raft message for the end of the loop iteration.
func (r *replica) sendMessage(message *raftpb.Message) {
	to := ReplicaID(message.GetTo())
	switch messageType := message.GetType(); {
	case to == 0: // the response to learnCommit
	case messageType == raftpb.MsgApp && len(message.Entries) == 0:
		r.emptyAppends[to] = message
	case messageType == raftpb.MsgApp:
		r.sendAppend(message)
	case messageType == raftpb.MsgAppResp:
		// Sharing a frame with the appends of other shards halves the system calls.
		r.queueMessage(peer.LaneReplication, message)
	case messageType == raftpb.MsgHeartbeat:
		r.annotateHeartbeat(message)
		r.queueMessage(peer.LaneControl, message)
	case messageType == raftpb.MsgVoteResp:
		r.sendVote(message)
	default:
		r.queueMessage(peer.LaneControl, message)
	}
}

func (r *replica) sendEmptyAppends() {
	for _, message := range r.emptyAppends {
		r.sendAppend(message)
	}
}

func (r *replica) queueMessage(lane peer.Lane, message *raftpb.Message) {
	h, key := r.host, outboxKey{ReplicaID(message.GetTo()).NodeID(), lane}
	h.loop.epochBuffer = r.appendEpochs(h.loop.epochBuffer[:0], ReplicaID(message.GetTo()))
	payload := appendRaftMessage(h.loop.outbox[key], r.id, message, h.loop.epochBuffer)
	if h.loop.outbox[key] = payload; len(payload) > maxEntryBytes {
		h.sendRaftFrame(key, payload)
		delete(h.loop.outbox, key)
	}
}

func (h *Host) flushOutbox() {
	for key, payload := range h.loop.outbox {
		if len(payload) > 0 {
			h.sendRaftFrame(key, payload)
			h.loop.outbox[key] = payload[:0]
		}
	}
}

func (h *Host) sendRaftFrame(key outboxKey, payload []byte) {
	_ = h.config.Transport.Send(key.node, key.lane, peer.Message{Method: methodRaft, Payload: payload}) // Raft retransmits
}

// listUncachedEntries also reports whether an entry was compacted since Raft built the append.
func (r *replica) listUncachedEntries(message *raftpb.Message) (uncached []uncachedEntry, isCompacted bool) {
	for _, entry := range message.Entries {
		if !isPlaceholder(entry) {
			continue
		}
		if entry.GetIndex() <= r.log.base.Index {
			return nil, true
		}
		uncached = append(uncached, uncachedEntry{entry, *r.log.getEntry(entry.GetIndex())})
	}
	return uncached, false
}

type uncachedEntry struct {
	entry    *raftpb.Entry
	location logEntry
}

// loadEntries replaces placeholders with data, and reports whether it succeeded.
func (h *Host) loadEntries(uncached []uncachedEntry) bool {
	reader := h.storage.log.NewReader()
	defer reader.Close()
	for _, u := range uncached {
		var err error
		if u.entry.Data, err = readEntryData(reader, u.location); err != nil {
			if errors.Is(err, wal.ErrCorrupt) {
				h.fail(err)
			}
			return false
		}
	}
	return true
}

func (h *Host) runLogReader() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case read := <-h.logReads:
			read()
		}
	}
}

// probeLeaderNode starts elections before their timeout if a leader's node
// refuses connections. A false alarm is harmless, because followers that still
// hear the leader ignore the pre-vote.
func (h *Host) probeLeaderNode(node shard.NodeID) {
	h.config.Transport.Call(node, peer.LaneControl, peer.Message{Method: methodRaft}, func(_ []byte, err error) {
		if err == nil {
			return
		}
		h.events.push(func() {
			for _, r := range h.getReplicas() {
				if r.isLeaderSilent() && r.leader.NodeID() == node {
					r.startCampaign()
				}
			}
		})
	})
}
