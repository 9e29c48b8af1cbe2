package device

import (
	"context"

	"korvel.example/korvel/internal/engine"
)

// SafetyNumber identifies the keys of one user. Its fields are:
//
//	Digits           string    // eight blocks of five digits
//	MismatchedGroups []GroupID // the groups in which the user's leaf has another number
type SafetyNumber = engine.SafetyNumber

// GetSafetyNumber returns the number of the user with that exact ID, from local state. If Digits equals what that user's
// own device returns, only that user's devices hold the user's leaf, except in MismatchedGroups. Links and revocations keep
// the number, and a recovery changes it. From this call on, each change gives this device an EventSafetyNumberChanged.
// It returns ErrNotMember unless the user is the device's own or shares a group with it.
// It loads every group. An event precedes any message from a leaf with a new number.
func (d *Device) GetSafetyNumber(ctx context.Context, user string) (SafetyNumber, error) {
	return d.engine.GetSafetyNumber(ctx, user)
}
