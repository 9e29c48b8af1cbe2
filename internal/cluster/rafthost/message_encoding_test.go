package rafthost

import (
	"bytes"
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func buildTestMessage(largeEntryBytes int) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(uint64(math.MaxUint64)), From: new(uint64(2)), Term: new(uint64(4)), LogTerm: new(uint64(5)),
		Index: new(uint64(6)), Commit: new(uint64(7)), Reject: new(true), RejectHint: new(uint64(8)), Context: []byte("context"),
		Entries: []*raftpb.Entry{
			{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(9)), Index: new(uint64(10)), Data: []byte("small")},
			{Type: raftpb.EntryNormal.Enum(), Term: new(uint64(11)), Index: new(uint64(12))},
			{Type: raftpb.EntryNormal.Enum(), Term: new(uint64(13)), Index: new(uint64(14)), Data: bytes.Repeat([]byte{1}, largeEntryBytes)},
		},
	}
}

func TestRaftMessageEncoding(t *testing.T) {
	expected := buildTestMessage(1 << 10)
	payload := appendRaftMessage(nil, followerShard, expected, []byte("epochs"))
	for size := 1; size < len(payload); size++ {
		if _, err := decodeRaftMessages(payload[:size]); err == nil {
			t.Errorf("a prefix of %d of %d bytes was accepted", size, len(payload))
		}
	}
	payload = appendRaftMessage(payload, soleVoterShard, expected, []byte("epochs"))
	messages, err := decodeRaftMessages(payload)
	if err != nil || len(messages) != 2 || messages[0].id != followerShard || messages[1].id != soleVoterShard ||
		string(messages[1].epochs) != "epochs" || !proto.Equal(&messages[1].message, expected) {
		t.Fatalf("decoded %v with error %v, expected two copies of %v", messages, err, expected)
	}
	clear(payload)
	if entries := messages[0].message.Entries; entries[0].Data[0] == 0 || entries[2].Data[0] != 0 {
		t.Error("expected only the large entry to alias the payload")
	}
}

// A new version of the Raft library may add a field that the encoding must carry.
func TestRaftMessageEncodingKnowsEveryField(t *testing.T) {
	message := buildTestMessage(1)
	message.Vote, message.Snapshot, message.Responses = new(uint64(1)), &raftpb.Snapshot{}, []*raftpb.Message{{}} // never decoded
	for _, value := range []proto.Message{message, message.Entries[0]} {
		fields := value.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			if !value.ProtoReflect().Has(fields.Get(index)) {
				t.Errorf("field %s is unknown", fields.Get(index).FullName())
			}
		}
	}
}

func FuzzRaftMessageEncoding(f *testing.F) {
	f.Add(appendRaftMessage(nil, followerShard, buildTestMessage(8), nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		messages, _ := decodeRaftMessages(payload)
		for _, m := range messages {
			decoded, err := decodeRaftMessages(appendRaftMessage(nil, m.id, &m.message, m.epochs))
			if err != nil || len(decoded) != 1 || !proto.Equal(&decoded[0].message, &m.message) {
				t.Errorf("decoded %v with error %v, expected %v", decoded, err, &m.message)
			}
		}
	})
}
