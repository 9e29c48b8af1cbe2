package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A sealed group stores a message under a second layer, which excludes the revoked devices (P8). See docs/seals.md.

// errWrapTableMissing asks for fetchMissingWrapTable before the next record is applied.
var errWrapTableMissing = errors.New("device: the record refers to the table of an earlier one")

// wrapTable is the latest table that a reader of the log has seen. It is not stored.
type wrapTable struct {
	sequence uint64
	// key is nil if the device has no usable entry, or the record is gone. Its messages are then gaps.
	key []byte
}

// openWrapTable takes the record at sequence, or nil if that is gone.
func (g *group) openWrapTable(sequence uint64, record *korvelv1.Record, nodeKeys []mls.NodeSecret) *wrapTable {
	table, err := &wrapTable{sequence: sequence}, wrap.ErrNoEntry
	if wrapped := wrap.Parse(record.GetBody()); wrapped != nil {
		table.key, err = wrap.OpenTable(wrapped.Table, g.id[:], record.Epoch, nodeKeys, g.device.session.Key())
	}
	if err != nil {
		g.device.config.Logger.Warn("table of wrapped messages is unusable", "group", g.id, "sequence", sequence, "error", err)
	}
	return table
}

// findMissingSequence returns the record whose table t must be replaced with before it can unwrap record, or zero.
// t may be nil.
func (t *wrapTable) findMissingSequence(record *korvelv1.Record) uint64 {
	if wrapped := wrap.Parse(record.Body); wrapped != nil && record.Kind == korvelv1.Record_MESSAGE {
		if sequence := cmp.Or(wrapped.TableSequence, record.Sequence); t == nil || t.sequence != sequence {
			return sequence
		}
	}
	return 0
}

// unwrapRecord returns record with its inner message. Otherwise it returns record, which then does not parse.
func (t *wrapTable) unwrapRecord(record *korvelv1.Record) *korvelv1.Record {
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

// fetchRecordAt returns nil if the record has expired, or the user may not read it.
func (g *group) fetchRecordAt(ctx context.Context, sequence uint64) (*korvelv1.Record, error) {
	request := &korvelv1.FetchRequest{AfterSequence: sequence - 1, MaxBytes: 1}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if records := response.GetFetch().GetRecords(); len(records) > 0 && records[0].Sequence == sequence {
		return records[0], nil
	} else if failure.IsUnusable(err) {
		return nil, nil
	}
	return nil, err
}

func (t *transaction) unwrapMessage(record *korvelv1.Record) (*korvelv1.Record, error) {
	if sequence := t.wrapTable.findMissingSequence(record); sequence == record.Sequence {
		t.wrapTable = t.group.openWrapTable(sequence, record, t.mls.ListNodeKeys())
		t.startLeafReport()
	} else if sequence != 0 {
		return nil, errWrapTableMissing
	}
	unwrapped := t.wrapTable.unwrapRecord(record)
	if unwrapped != record {
		t.lastWrapTime = time.Now()
	}
	return unwrapped, nil
}

// wrapPeriod follows a wrapped message. In it a first attempt would probably meet a seal too, so it has can_wrap.
const wrapPeriod = 10 * time.Second

// fetchMissingWrapTable serves a device that has restarted, or been linked, since the table of its next record.
func (g *group) fetchMissingWrapTable(ctx context.Context) error {
	records := g.getApplicableRecords()
	if len(records) == 0 {
		return nil
	}
	next := records[0]
	sequence := (*wrapTable)(nil).findMissingSequence(next)
	if sequence == 0 {
		return nil
	}
	record, err := g.fetchRecordAt(ctx, sequence)
	if err != nil {
		return err
	}
	err = g.updateActive(func(t *transaction) error {
		if t.Sequence+1 == next.Sequence {
			t.wrapTable = g.openWrapTable(sequence, record, t.mls.ListNodeKeys())
		}
		return nil
	})
	if errors.Is(err, errNotActive) {
		return nil
	}
	return err
}

// unwrapMessage has only the device's key, which is a recipient while its user is evicted.
func (r *exportedKeyReader) unwrapMessage(ctx context.Context, record *korvelv1.Record) (*korvelv1.Record, error) {
	if sequence := r.wrapTable.findMissingSequence(record); sequence != 0 {
		source := record
		if sequence != record.Sequence {
			var err error
			if source, err = r.group.fetchRecordAt(ctx, sequence); err != nil {
				return nil, err
			}
		}
		r.wrapTable = r.group.openWrapTable(sequence, source, nil)
	}
	return r.wrapTable.unwrapRecord(record), nil
}

// outdatedLinkDelay outlasts the answers on which a group's leader wraps messages, and a message's wait for the log.
const outdatedLinkDelay = korvelv1.ClientVersionLifetime + 5*time.Second

// awaitOutdatedLink precedes the transfer to device. If its SDK cannot unwrap messages, every group must first know of
// its link request (P7).
func (d *Device) awaitOutdatedLink(ctx context.Context, device *korvelv1.Device) error {
	if device.ClientVersion >= korvelv1.ClientVersion4 || len(d.getGroups()) == 0 {
		return nil
	}
	return backoff.Sleep(ctx, outdatedLinkDelay)
}
