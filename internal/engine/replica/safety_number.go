package replica

import (
	"errors"

	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/safety"
	"korvel.example/korvel/mls"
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
	changes, err := r.pool.safetyNumbers.TrackEpoch(previous, next.Tree())
	if err != nil { // A damaged tree ends in a resync, whose join checks every leaf.
		r.pool.config.Logger.Warn("reading a tree for safety numbers failed", "group", r.ID, "error", err)
	}
	for _, change := range changes {
		t.events = append(t.events, inbox.Event{
			Kind: inbox.EventSafetyNumberChanged, Group: r.ID, Sequence: t.Sequence, Epoch: next.Epoch(), Sender: change.User,
		})
		t.removalChanges = append(t.removalChanges, change.Encode())
	}
}
