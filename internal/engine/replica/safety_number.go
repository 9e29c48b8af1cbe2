package replica

import (
	"errors"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/safety"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ReadIdentity returns the zero Identity if user has no leaf, or the device has no state. Its join then checks the leaf.
func (r *Replica) ReadIdentity(user string) (identity safety.Identity, err error) {
	err = r.UpdateActive(func(t *Transaction) error {
		_, leaf, err := t.mls.Tree().FindLeaf([]byte(user))
		if leaf != nil {
			identity = r.pool.safetyNumbers.ReadIdentity(user, leaf)
		}
		return err
	})
	if errors.Is(err, ErrNotActive) {
		err = nil
	}
	return identity, err
}

// reportSafetyNumbers precedes the adoption of next.
func (t *Transaction) reportSafetyNumbers(next *mls.Group) {
	var previous *mls.Tree
	if t.mls != nil {
		previous = t.mls.Tree()
	}
	r := t.replica
	changes, err := r.pool.safetyNumbers.ListCandidates(previous, next.Tree())
	if err != nil { // A damaged tree ends in a resync, whose join checks every leaf.
		r.pool.config.Logger.Warn("reading a tree for safety numbers failed", "group", r.ID, "error", err)
	}
	for _, change := range changes {
		t.addNumberCandidate(change, next.Epoch())
	}
}

// ReportSenderNumber precedes the message in record, of an epoch that the device has not entered. leaf has signed it.
func (t *Transaction) ReportSenderNumber(record *korvelv1.Record, leaf *mls.LeafNode) {
	if tracker := t.replica.pool.safetyNumbers; tracker.IsTracked(record.User) {
		t.addNumberCandidate(safety.Change{User: record.User, Number: tracker.ReadIdentity(record.User, leaf).Number}, record.Epoch)
	}
}

func (t *Transaction) addNumberCandidate(change safety.Change, epoch uint64) {
	t.numberCandidates = append(t.numberCandidates, change)
	t.events = append(t.events, inbox.Event{
		Kind: inbox.EventSafetyNumberChanged, Group: t.replica.ID, Sequence: t.Sequence, Epoch: epoch, Sender: change.User,
	})
}

// publishEvents stores changes and the transaction's events, without those for numbers that are already tracked.
func (t *Transaction) publishEvents(changes []store.Change) {
	pool := t.replica.pool
	if len(t.numberCandidates) == 0 {
		pool.inbox.Publish(changes, t.events)
		return
	}
	pool.safetyNumbers.AdoptChanges(t.numberCandidates, func(isChanged []bool) {
		var events []inbox.Event
		index := 0
		for _, event := range t.events {
			if event.Kind != inbox.EventSafetyNumberChanged {
				events = append(events, event)
				continue
			} else if isChanged[index] {
				events, changes = append(events, event), append(changes, t.numberCandidates[index].Encode())
			}
			index++
		}
		pool.inbox.Publish(changes, events)
	})
}
