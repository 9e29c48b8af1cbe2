package engine

import (
	"context"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/safety"
)

// SafetyNumber identifies the keys of one user.
type SafetyNumber struct {
	Digits string
	// MismatchedGroups are those in which the user's leaf has another number.
	MismatchedGroups []GroupID
}

// GetSafetyNumber reads the user's leaf in every group, and reports each later change as an event.
func (d *Device) GetSafetyNumber(ctx context.Context, user string) (SafetyNumber, error) {
	for {
		number, err := d.readSafetyNumber(ctx, user)
		if err != nil {
			return SafetyNumber{}, err
		} else if !d.safetyNumbers.SetNumber(user, number.Digits) {
			return number, d.writer.Flush(ctx)
		}
		// A leaf that changed during this pass may have caused no event, so another pass follows.
		d.inbox.Publish([]store.Change{safety.Change{User: user, Number: number.Digits}.Encode()}, nil)
	}
}

func (d *Device) readSafetyNumber(ctx context.Context, user string) (number SafetyNumber, err error) {
	if err := d.Err(); err != nil {
		return number, err
	}
	ids := d.ListGroups()
	identities := make([]safety.Identity, len(ids))
	err = concurrency.RunParallel(ctx, len(ids), concurrency.MaxParallelCalls, func(_ context.Context, index int) (err error) {
		g := d.groups.Acquire(ids[index])
		defer d.groups.Release(g)
		identities[index], err = g.ReadIdentity(user)
		return err
	})
	if err != nil {
		return number, err
	}
	if number.Digits = safety.SelectNumber(identities); user == d.User() {
		number.Digits = credential.FormatSafetyNumber(user, d.account.GetIdentityKey())
	} else if number.Digits == "" {
		return number, fmt.Errorf("%w: no group of this device has a leaf of the user ID %.255q", failure.ErrNotMember, user)
	}
	for index, identity := range identities {
		if identity.Number != "" && identity.Number != number.Digits {
			number.MismatchedGroups = append(number.MismatchedGroups, ids[index])
		}
	}
	return number, nil
}
