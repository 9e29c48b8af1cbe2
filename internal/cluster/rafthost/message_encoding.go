package rafthost

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
)

// A methodRaft payload is a sequence of messages, each of which is these varints: shard, type, to,
// from, term, log term, index, commit, reject, reject hint and entry count. The entries follow, and
// then the context and the result of appendEpochs. An entry is its type, term, index and data. Data, context and
// epochs follow their length. The other fields of raftpb.Message never leave a node.
//
// Protobuf would copy each entry's data and allocate each integer separately.

// maxAliasRatio is the largest ratio of a payload's size to that of a decoded slice that aliases it.
// A smaller slice is copied, so that the cached entries of a quiet shard retain no large payloads.
const maxAliasRatio = 16

// shardMessage is a decoded message. It holds the integers that message points to.
type shardMessage struct {
	id                                                 shard.ID
	message                                            raftpb.Message
	messageType                                        raftpb.MessageType
	to, from, term, logTerm, index, commit, rejectHint uint64
	epochs                                             []byte
	isRejection                                        bool
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendRaftMessage(buffer []byte, id shard.ID, m *raftpb.Message, epochs []byte) []byte {
	buffer = appendVarints(buffer, uint64(id), uint64(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(),
		m.GetIndex(), m.GetCommit(), protowire.EncodeBool(m.GetReject()), m.GetRejectHint(), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = appendVarints(buffer, uint64(entry.GetType()), entry.GetTerm(), entry.GetIndex())
		buffer = protowire.AppendBytes(buffer, entry.Data)
	}
	return protowire.AppendBytes(protowire.AppendBytes(buffer, m.Context), epochs)
}

// decodeRaftMessages returns messages whose byte slices may alias payload.
func decodeRaftMessages(payload []byte) (messages []*shardMessage, err error) {
	d := messageDecoder{input: payload, minAliasBytes: len(payload) / maxAliasRatio}
	for len(d.input) > 0 {
		messages = append(messages, d.readMessage())
	}
	return messages, d.err
}

// messageDecoder has an empty input after an error.
type messageDecoder struct {
	input         []byte
	minAliasBytes int
	err           error
}

func (d *messageDecoder) readMessage() *shardMessage {
	m := &shardMessage{
		id: shard.ID(d.readVarint()), messageType: raftpb.MessageType(d.readVarint()), to: d.readVarint(), from: d.readVarint(),
		term: d.readVarint(), logTerm: d.readVarint(), index: d.readVarint(), commit: d.readVarint(),
	}
	m.isRejection, m.rejectHint = d.readVarint() != 0, d.readVarint()
	m.message = raftpb.Message{
		Type: &m.messageType, To: &m.to, From: &m.from, Term: &m.term, LogTerm: &m.logTerm,
		Index: &m.index, Commit: &m.commit, Reject: &m.isRejection, RejectHint: &m.rejectHint,
	}
	for count := d.readVarint(); count > 0 && d.err == nil; count-- {
		m.message.Entries = append(m.message.Entries, &raftpb.Entry{
			Type: new(raftpb.EntryType(d.readVarint())), Term: new(d.readVarint()), Index: new(d.readVarint()), Data: d.readBytes(),
		})
	}
	m.message.Context = d.readBytes()
	epochs, size := protowire.ConsumeBytes(d.input) // No replica retains them, so they need no copy.
	m.epochs = epochs
	d.skipBytes(size)
	return m
}

func (d *messageDecoder) readVarint() uint64 {
	value, size := protowire.ConsumeVarint(d.input)
	d.skipBytes(size)
	return value
}

// readBytes returns nil for an empty string.
func (d *messageDecoder) readBytes() []byte {
	value, size := protowire.ConsumeBytes(d.input)
	d.skipBytes(size)
	if len(value) == 0 {
		return nil
	}
	if len(value) < d.minAliasBytes {
		return bytes.Clone(value)
	}
	return slices.Clip(value)
}

// skipBytes takes the size that a function of protowire returned, which is negative for an error.
func (d *messageDecoder) skipBytes(size int) {
	if size < 0 {
		d.input, d.err = nil, protowire.ParseError(size)
	} else {
		d.input = d.input[size:]
	}
}
