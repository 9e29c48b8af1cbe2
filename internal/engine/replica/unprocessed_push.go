package replica

import korvelv1 "korvel.example/korvel/proto/korvel/v1"

// The transport confirms a push when it arrives, and the service then sends no wake. So a device that disconnects
// before it has applied a message asks for one. See journal/bugs/no-wake-for-unconfirmed-push.md.

// RecordPush notes the latest record of update that may be another user's message.
func (r *Replica) RecordPush(update *korvelv1.GroupUpdate) {
	var sequence, lastSequence uint64
	for _, record := range update.Records {
		lastSequence = record.Sequence
		if record.Kind == korvelv1.Record_MESSAGE && record.User != r.pool.session.User() {
			sequence = record.Sequence
		}
	}
	if update.HeadSequence > lastSequence { // The device has yet to download those records.
		sequence = update.HeadSequence
	}
	if sequence > r.pushedSequence.Load() {
		r.pushedSequence.Store(sequence)
	}
}

// HasUnprocessedPush reports that the cursor precedes that record.
func (r *Replica) HasUnprocessedPush() bool {
	view := r.GetView()
	return r.pushedSequence.Load() > view.Sequence && view.IsMember()
}
