package replica

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// restoredCommitWindow spreads the rebuilds of restored groups in which nobody sends.
const restoredCommitWindow = 7 * 24 * time.Hour

// parseRestore returns nil unless record is a valid RESTORE record.
func parseRestore(record *korvelv1.Record) *korvelv1.Restore {
	if record.Kind != korvelv1.Record_RESTORE {
		return nil
	}
	restore := &korvelv1.Restore{}
	if restore.UnmarshalVT(record.Body) != nil || !groupstate.IsLaterIncarnation(record.Sequence, restore.PreviousSequence) {
		return nil
	}
	return restore
}

// GetPreviousSequence returns the sequence of the record before record.
func GetPreviousSequence(record *korvelv1.Record) uint64 {
	if restore := parseRestore(record); restore != nil {
		return restore.PreviousSequence
	}
	return record.Sequence - 1
}

// selectNextRestore returns the RESTORE record of queue that follows cursor, if there is one. The records
// before it in queue are from a lost incarnation.
func selectNextRestore(queue []*korvelv1.Record, cursor uint64) []*korvelv1.Record {
	for index, record := range queue {
		if restore := parseRestore(record); restore != nil && restore.PreviousSequence <= cursor {
			return queue[index : index+1]
		}
	}
	return nil
}

// NoteRestore takes a RESTORE record that the cursor passes while the device has no state.
func (t *Transaction) NoteRestore(record *korvelv1.Record) { t.restore = parseRestore(record) }

// applyRestore applies a RESTORE record. The state stays only if it is that of the restored epoch.
func (t *Transaction) applyRestore(record *korvelv1.Record, restore *korvelv1.Restore) {
	survives := t.SurvivesRestore(restore.PreviousSequence, record.Epoch)
	if t.Sequence > restore.PreviousSequence {
		t.proposals = nil // The service refuses a commit of a proposal that it has lost.
	}
	t.restore = restore
	t.ReportGap(record.Sequence - 1)
	t.HasRemovedLeaves = t.HasRemovedLeaves || restore.HasRemovedLeaves
	if !survives {
		t.loseSecrets(t.scaleByMembers(RepairDelayPerMember))
		t.RollBack(record.Epoch)
		return
	}
	// With RepairTime set, the device commits before it sends, so it uses no key of a sibling's lost message.
	window := restoredCommitWindow
	if restore.HasRemovedLeaves {
		window = t.scaleByMembers(ProposalDelayPerMember)
	}
	t.requireCommit(backoff.DrawJitter(window))
	t.replica.HandleEvent(groupstate.RestoreSurvived{})
}

// enterIncarnation ends every transaction whose cursor has passed a restore, with or without its record.
func (t *Transaction) enterIncarnation(previous groupstate.Progress) {
	hasNewSecrets := t.mls != nil && t.mls != t.replica.secrets.mls
	losesSecrets := t.EnterIncarnation(previous, t.restore != nil, hasNewSecrets)
	if losesSecrets {
		t.loseSecrets(0)
	}
	if previous.IsNew() {
		return
	}
	t.replica.owner.HandleRestore(t.Sequence)
	start := korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(t.Sequence))
	index := slices.IndexFunc(t.events, func(event inbox.Event) bool { return event.Sequence >= start })
	if index < 0 {
		index = len(t.events)
	}
	event := inbox.Event{Kind: inbox.EventRestored, Group: t.replica.ID, Sequence: start, LastSequence: t.restore.GetPreviousSequence()}
	t.events = slices.Insert(t.events, index, event)
	if index > 0 && t.events[index-1].Kind == inbox.EventGap && t.events[index-1].LastSequence >= start {
		laterGap := t.events[index-1]
		t.events[index-1].LastSequence, laterGap.Sequence = start-1, start+1
		if laterGap.Sequence <= laterGap.LastSequence {
			t.events = slices.Insert(t.events, index+1, laterGap)
		}
	}
}

// mayAwaitRebuild reports a join or resync after a restore. Neither shows whether the rebuild has finished.
func (t *Transaction) mayAwaitRebuild(previous groupstate.Progress) bool {
	return t.IsActive() && groupstate.IsLaterIncarnation(t.Sequence, 0) &&
		(!previous.IsActive() || groupstate.IsLaterIncarnation(t.Sequence, previous.Sequence))
}

// reportLostJoin covers the entry that the account makes for a lost membership, whose sequence starts no incarnation.
func (t *Transaction) reportLostJoin(entry *korvelv1.Membership) {
	if entry != nil && entry.JoinSequence == 0 && !groupstate.IsLaterIncarnation(entry.Sequence, t.Sequence) {
		t.addEvent(inbox.EventRestored, &korvelv1.Record{Sequence: entry.Sequence}, nil)
	}
}
