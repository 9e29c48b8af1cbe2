package replica

import (
	"cmp"
	"errors"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A sealed group stores a message under a second layer, which excludes the revoked devices (P8). See docs/seals.md.

// ErrWrapTableMissing asks for SetWrapTable before the next record is applied.
var ErrWrapTableMissing = errors.New("device: the record refers to the table of an earlier one")

// WrapTable is the latest table that a reader of the log has seen. It is not stored.
type WrapTable struct {
	sequence uint64
	// key is nil if the device has no usable entry, or the record is gone. Its messages are then gaps.
	key []byte
}

// OpenWrapTable takes the record at sequence, or nil if that is gone.
func (r *Replica) OpenWrapTable(sequence uint64, record *korvelv1.Record, nodeKeys []mls.NodeSecret) *WrapTable {
	table, err := &WrapTable{sequence: sequence}, wrap.ErrNoEntry
	if wrapped := wrap.Parse(record.GetBody()); wrapped != nil {
		table.key, err = wrap.OpenTable(wrapped.Table, r.ID[:], record.Epoch, nodeKeys, r.pool.session.Key())
	}
	if err != nil {
		r.pool.config.Logger.Warn("table of wrapped messages is unusable", "group", r.ID, "sequence", sequence, "error", err)
	}
	return table
}

// FindMissingSequence returns the record whose table t must be replaced with before it can unwrap record, or zero.
// t may be nil.
func (t *WrapTable) FindMissingSequence(record *korvelv1.Record) uint64 {
	if wrapped := wrap.Parse(record.Body); wrapped != nil && record.Kind == korvelv1.Record_MESSAGE {
		if sequence := cmp.Or(wrapped.TableSequence, record.Sequence); t == nil || t.sequence != sequence {
			return sequence
		}
	}
	return 0
}

// ExcludesDevice reports that record is wrapped and that its table t has no entry for this device. A revoked device can
// receive such a record before its lockout, so it is a gap only after an account sync, which that device is refused.
func (t *WrapTable) ExcludesDevice(record *korvelv1.Record) bool {
	return t != nil && t.key == nil && wrap.Parse(record.Body) != nil
}

// UnwrapRecord returns record with its inner message. Otherwise it returns record, which then does not parse.
func (t *WrapTable) UnwrapRecord(record *korvelv1.Record) *korvelv1.Record {
	wrapped := wrap.Parse(record.Body)
	if wrapped == nil || t == nil || t.key == nil {
		return record
	}
	inner, err := wrapped.Decrypt(t.key)
	if err != nil {
		return record
	}
	unwrapped := record.CloneVT()
	unwrapped.Body = inner
	return unwrapped
}

func (t *Transaction) unwrapMessage(record *korvelv1.Record, isAccountCurrent bool) (*korvelv1.Record, error) {
	if sequence := t.wrapTable.FindMissingSequence(record); sequence == record.Sequence {
		t.wrapTable = t.replica.OpenWrapTable(sequence, record, t.mls.ListNodeKeys())
		t.startLeafReport()
	} else if sequence != 0 {
		return nil, ErrWrapTableMissing
	}
	if t.wrapTable.ExcludesDevice(record) && !isAccountCurrent {
		return nil, failure.ErrAccountBehind
	}
	unwrapped := t.wrapTable.UnwrapRecord(record)
	if unwrapped != record {
		t.lastWrapTime = time.Now()
	}
	return unwrapped, nil
}

// wrapPeriod follows a wrapped message. In it a first attempt would probably meet a seal too, so it has can_wrap.
const wrapPeriod = 10 * time.Second

// FollowsWrappedMessage reports that the device has applied one within wrapPeriod.
func (t *Transaction) FollowsWrappedMessage() bool { return time.Since(t.lastWrapTime) < wrapPeriod }

// SetWrapTable answers ErrWrapTableMissing for the record next. record is the one at sequence, or nil if that is gone.
func (r *Replica) SetWrapTable(next *korvelv1.Record, sequence uint64, record *korvelv1.Record) error {
	err := r.UpdateActive(func(t *Transaction) error {
		if t.Sequence+1 == next.Sequence {
			t.wrapTable = r.OpenWrapTable(sequence, record, t.mls.ListNodeKeys())
		}
		return nil
	})
	if errors.Is(err, ErrNotActive) {
		return nil
	}
	return err
}
