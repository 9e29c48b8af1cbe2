package eviction

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/protocol/wrap"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A commit that desynchronizes the device does not close the epochs before it, and a member who has not seen it
// still sends in those. The device keeps their unused message keys until its next join (P7).

// ReadLateMessages delivers the messages of Progress.LastEpochs between the cursor and endSequence.
func (e *Escrow) ReadLateMessages(ctx context.Context, endSequence uint64) error {
	view, last := e.replica.GetView(), &storepb.LastEpochs{}
	if view.LastEpochs == "" {
		return nil
	} else if err := last.UnmarshalVT([]byte(view.LastEpochs)); err != nil {
		return fmt.Errorf("%w: decoding last_epochs of group %s: %w", failure.ErrStorage, e.replica.ID, err)
	}
	r := newExportedKeyReader(e)
	r.sentMessages = last.SentMessages
	for epoch, keys := range last.MessageKeys {
		r.getEpoch(epoch).messageKeys, r.contexts[epoch] = keys, string(last.GroupContexts[epoch])
	}
	request := &korvelv1.FetchRequest{AfterSequence: view.Sequence, OmitCommitBodies: true}
	for records, err := range e.client.FetchPages(ctx, request, endSequence) {
		if failure.IsUnusable(err) {
			return nil
		} else if err != nil {
			return err
		}
		for _, record := range records {
			if record.Epoch >= view.Epoch+korvelv1.MessageEpochWindow || groupstate.IsLaterIncarnation(record.Sequence, view.Sequence) {
				return nil
			} else if record.Kind != korvelv1.Record_MESSAGE || last.MessageKeys[record.Epoch] == nil {
				continue
			}
			if err := r.applyRecord(ctx, record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *exportedKeyReader) isSentMessage(record *korvelv1.Record) bool {
	return record.User == r.escrow.deps.Session.User() && slices.ContainsFunc(r.sentMessages, func(sent *storepb.SentMessage) bool {
		return sent.Epoch == record.Epoch && bytes.Equal(sent.Digest, wrap.ComputeDigest(record.Body))
	})
}
