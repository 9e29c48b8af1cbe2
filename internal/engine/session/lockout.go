package session

import (
	"errors"
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
)

// lockoutKey holds a key of lockoutErrors once the device has learnt that it is locked out.
const lockoutKey = "lockout"

const erasedLockoutName = "erased"

var lockoutErrors = map[string]error{
	"revoked": failure.ErrRevoked, "deactivated": failure.ErrDeactivated, erasedLockoutName: failure.ErrErased,
}

// saveLockout makes every later Open fail, even offline, if cause is a lockout. It does not block.
func (s *Session) saveLockout(cause error) {
	for name, lockout := range lockoutErrors {
		if errors.Is(cause, lockout) && s.writer != nil && s.isEnrolled.Load() {
			s.writer.WriteOrErase(store.Change{Key: lockoutKey, Value: []byte(name)})
		}
	}
}

// CheckLockout returns the error that saveLockout has stored in source, or nil.
func CheckLockout(source store.Store) error {
	name, err := source.Get(lockoutKey)
	if errors.Is(err, store.ErrCorrupt) { // Only a lockout writes that row.
		return failure.ErrRevoked
	} else if err != nil {
		return fmt.Errorf("%w: reading key %q: %w", failure.ErrStorage, lockoutKey, err)
	}
	return lockoutErrors[string(name)]
}

// watchForErasure follows the stop of the device for cause. It does not block.
func (s *Session) watchForErasure(cause error) {
	c := s.connection.Load()
	if c == nil || s.writer == nil || !s.isEnrolled.Load() || !failure.IsAny(cause, failure.ErrRevoked, failure.ErrDeactivated) {
		return
	}
	config := s.handler.BuildErasureConfig(c.client)
	eraseStore := config.EraseStore
	config.EraseStore = func() error {
		_ = s.writer.Close() // No queued change may follow the erasure.
		err := eraseStore()
		s.isErased.Store(err == nil)
		return err
	}
	c.erasureWatcher.Start(config, func(err error) { s.config.Logger.Warn("erasure failed", "error", err) })
}

// applicationDataEraser is a store that also holds the application's data, as that of a browser does.
type applicationDataEraser interface {
	EraseWithApplicationData() error
}

// EraseOnRequest deletes everything in source, and makes CheckLockout return ErrErased.
func EraseOnRequest(source store.Store) error {
	eraseStore := func() error { return store.Erase(source) }
	if eraser, isEraser := source.(applicationDataEraser); isEraser {
		eraseStore = eraser.EraseWithApplicationData
	}
	if err := eraseStore(); err != nil {
		return fmt.Errorf("%w: erasing the store on request: %w", failure.ErrStorage, err)
	}
	// Without this row, Open returns ErrNotEnrolled instead of ErrErased.
	_ = source.Write([]store.Change{{Key: lockoutKey, Value: []byte(erasedLockoutName)}})

	return nil
}
