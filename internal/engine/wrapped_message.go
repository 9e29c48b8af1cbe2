package engine

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A sealed group stores a message under a second layer, which excludes the revoked devices (P8). See docs/seals.md.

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

// fetchMissingWrapTable serves a device that has restarted, or been linked, since the table of its next record.
func (g *group) fetchMissingWrapTable(ctx context.Context) error {
	records := g.GetApplicableRecords()
	if len(records) == 0 {
		return nil
	}
	next := records[0]
	sequence := (*replica.WrapTable)(nil).FindMissingSequence(next)
	if sequence == 0 {
		return nil
	}
	record, err := g.fetchRecordAt(ctx, sequence)
	if err != nil {
		return err
	}
	return g.SetWrapTable(next, sequence, record)
}

// unwrapMessage has only the device's key, which is a recipient while its user is evicted.
func (r *exportedKeyReader) unwrapMessage(ctx context.Context, record *korvelv1.Record) (*korvelv1.Record, error) {
	if sequence := r.wrapTable.FindMissingSequence(record); sequence != 0 {
		source := record
		if sequence != record.Sequence {
			var err error
			if source, err = r.group.fetchRecordAt(ctx, sequence); err != nil {
				return nil, err
			}
		}
		r.wrapTable = r.group.OpenWrapTable(sequence, source, nil)
	}
	return r.wrapTable.UnwrapRecord(record), nil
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
