package device

import (
	"context"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ListMembershipChanges returns, oldest first, the adds, removals and leaves that the revoked device id
// made from since on, and those that the added users made in turn. The zero time selects all that the
// service retains. The State of each change says how to reverse it.
func (d *Device) ListMembershipChanges(ctx context.Context, id ID, since time.Time) ([]*korvelv1.MembershipChange, error) {
	return d.engine.NewUndoClient(id, since).ListChanges(ctx)
}

// UndoMembershipChanges undoes selected, which is part of the list for id and since, and returns the new list.
// It removes added users and, unless since is zero, lets the users of an emptied group rejoin.
// It skips a change that is not UNDOABLE. No member needs to be online. It calls Config.SignIn.
// It makes several requests, so after an error the earlier ones may have taken effect. The call can be repeated.
func (d *Device) UndoMembershipChanges(
	ctx context.Context, id ID, since time.Time, selected ...*korvelv1.MembershipChange,
) ([]*korvelv1.MembershipChange, error) {
	return d.engine.NewUndoClient(id, since).UndoChanges(ctx, selected)
}

// UndoAllMembershipChanges is UndoMembershipChanges for every change, including those that added users
// make during the call.
func (d *Device) UndoAllMembershipChanges(ctx context.Context, id ID, since time.Time) ([]*korvelv1.MembershipChange, error) {
	return d.engine.NewUndoClient(id, since).UndoAllChanges(ctx)
}

// ListSentMessages returns, oldest first, the positions of the messages that the revoked device id sent from since on.
// Each has the Group and Sequence of its Event. The list is complete once the revocation is acknowledged.
func (d *Device) ListSentMessages(ctx context.Context, id ID, since time.Time) ([]*korvelv1.SentMessage, error) {
	return d.engine.NewUndoClient(id, since).ListSentMessages(ctx)
}
