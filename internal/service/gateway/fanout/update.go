package fanout

import (
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/tracing"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	fieldGroupUpdates      = wirefield.FindNumber(&korvelv1.ServerFrame{}, "group_updates")
	fieldAccountUpdates    = wirefield.FindNumber(&korvelv1.ServerFrame{}, "account_updates")
	fieldGroupID           = wirefield.FindNumber(&korvelv1.GroupUpdate{}, "group_id")
	fieldHeadSequence      = wirefield.FindNumber(&korvelv1.GroupUpdate{}, "head_sequence")
	fieldRecords           = wirefield.FindNumber(&korvelv1.GroupUpdate{}, "records")
	fieldGroupSessionIDs   = wirefield.FindNumber(&korvelv1.GroupUpdate{}, "session_ids")
	fieldAccountSessionIDs = wirefield.FindNumber(&korvelv1.AccountUpdate{}, "session_ids")
)

// update is a korvelv1.GroupUpdate without session IDs. It is immutable, and shared by its recipients.
type update struct {
	id GroupID
	// It stands for the records in (after, head]. With none it is a notification.
	after, head uint64
	// isMessage permits batching. A device that lacks a commit loses its next epoch race.
	isMessage bool
	// cause applies unless the update is pushed from a backlog.
	cause traffic.Cause
	// isImmediate marks an update that a revocation waits for.
	isImmediate bool
	// refreshedUsers is GroupEvent.refreshed_users.
	refreshedUsers []string
	// encoded is nil if the gateway lacks the complete records. record is its suffix.
	encoded, record []byte
	// abridged is nil unless the record is a commit that has an abridged form.
	abridged *abridgedCommit
	// span lasts from the arrival of a sampled record until its first push is written.
	span *tracing.Span
}

// estimatePushBytes returns the size of u for most recipients.
func (u *update) estimatePushBytes() int {
	if u.abridged != nil {
		return len(u.abridged.record)
	}
	return len(u.encoded)
}

func (u *update) estimateMemoryBytes() int {
	return len(u.encoded) + u.abridged.estimateMemoryBytes() + updateOverheadBytes
}

// isLiveFor is false if u lacks the form that s needs, or if that is too large for anything but spare bandwidth.
// An invitation is live at any size, because the backlog holds only ranges of the log.
func (u *update) isLiveFor(s *Subscriber) bool {
	if u.isImmediate {
		return true
	} else if u.abridged.isUsableBy(s) {
		return len(u.abridged.record) <= maxLiveRecordBytes
	}
	return u.encoded != nil && len(u.encoded) <= maxLiveRecordBytes
}

// newRecordUpdate returns the update of the encoded record at sequence.
func newRecordUpdate(id GroupID, sequence uint64, record []byte) *update {
	const maxOverheadBytes = 36
	encoded := appendNotification(make([]byte, 0, maxOverheadBytes+len(record)), id, sequence)
	encoded = wirefield.AppendMessage(encoded, fieldRecords, record, nil)
	return &update{id: id, after: sequence - 1, head: sequence, encoded: encoded, record: encoded[len(encoded)-len(record):]}
}

// classifyRecord returns the cause of an encoded record of event.
func classifyRecord(event *servicepb.StreamEvent, record []byte) traffic.Cause {
	var header korvelv1.Record
	skipField := func(protowire.Number, []byte) error { return nil }
	switch {
	case event.IsMessage:
		return traffic.CauseMessage
	case len(event.RefreshedUsers) > 0:
		return traffic.CauseRefresh
	case wirefield.DecodeExcept(&header, record, skipField, fieldBody) == nil && header.HasKeyTable:
		return traffic.CauseRepair
	}
	return traffic.CauseCommit
}

func appendNotification(output []byte, id GroupID, head uint64) []byte {
	return wirefield.AppendVarint(wirefield.AppendMessage(output, fieldGroupID, id[:], nil), fieldHeadSequence, head)
}

func appendSessionID(sessionIDs []byte, s *Subscriber) []byte {
	return wirefield.AppendVarint(sessionIDs, fieldGroupSessionIDs, uint64(s.SessionID))
}

func startPushSpan(encodedRecord []byte) *tracing.Span {
	if !tracing.IsEnabled() {
		return nil
	}
	var record korvelv1.Record
	_ = record.UnmarshalVT(encodedRecord) // A record without a body is not sampled.
	return tracing.StartRecordSpan("gateway.push", record.Body)
}
