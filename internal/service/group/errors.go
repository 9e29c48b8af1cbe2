package group

import (
	"errors"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Outcomes of a command that the leader handles. Refusals for the device are *korvelv1.Error.
var (
	// ErrConflict means that the command's epoch has ended or that its attempt is fenced.
	ErrConflict = errors.New("epoch has ended or attempt is fenced")
	// ErrCursorTooOld means that a message's cursor is further behind than Apply searches.
	// The leader calls [View.AdvanceMessageCursor] and proposes the message again.
	ErrCursorTooOld = errors.New("after_sequence is outside the duplicate search window")
	// ErrDepositRequired means that evicted users could not read a message. The leader screens it again.
	ErrDepositRequired = errors.New("epoch has no deposit")
	// ErrUnreadable means that a command or a stored row is damaged or of an unknown version.
	ErrUnreadable = errors.New("unreadable group data")
)

func newInvalidError(format string, arguments ...any) error {
	return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, format, arguments...)
}

// NewNotMemberError also answers for an unknown group, so that outsiders learn nothing.
func NewNotMemberError(id ID, user string) error {
	return korvelv1.Errorf(korvelv1.Error_NOT_MEMBER, "user %q is not a member of group %x", user, id)
}

func checkSize(name string, value []byte, limit int) error {
	if len(value) > limit {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "%s has %d bytes, the limit is %d", name, len(value), limit)
	}
	return nil
}
