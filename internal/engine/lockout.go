package engine

import (
	"errors"
	"fmt"

	"korvel.example/korvel/device/store"
)

// lockoutKey holds a key of lockoutErrors once the device has learnt that it is locked out.
const lockoutKey = "lockout"

const erasedLockoutName = "erased"

var lockoutErrors = map[string]error{"revoked": ErrRevoked, "deactivated": ErrDeactivated, erasedLockoutName: ErrErased}

// saveLockout makes every later Open fail, even offline, if cause is a lockout. It does not block.
func (d *Device) saveLockout(cause error) {
	for name, lockout := range lockoutErrors {
		if errors.Is(cause, lockout) && d.writer != nil && d.isEnrolled.Load() {
			d.writer.WriteOrErase(store.Change{Key: lockoutKey, Value: []byte(name)})
		}
	}
}

// checkLockout returns the error that saveLockout has stored in source, or nil.
func checkLockout(source store.Store) error {
	name, err := source.Get(lockoutKey)
	if errors.Is(err, store.ErrCorrupt) { // Only a lockout writes that row.
		return ErrRevoked
	} else if err != nil {
		return fmt.Errorf("%w: reading key %q: %w", ErrStorage, lockoutKey, err)
	}
	return lockoutErrors[string(name)]
}

// Erase closes the device and deletes everything in its store. It does not revoke the device.
func (d *Device) Erase() error {
	_ = d.Close() // It fails only if the state could not be written.
	if d.writer == nil {
		return nil
	}
	_ = d.writer.Close() // A concurrent Close may still be writing.
	if err := store.Erase(d.config.Store); err != nil {
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return nil
}
