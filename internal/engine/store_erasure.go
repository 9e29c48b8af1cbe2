package engine

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/erasure"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RequestErasure signs in, and has the revoked device id delete its store when it next connects.
func (d *Device) RequestErasure(ctx context.Context, id ID) error {
	return d.useSignIn(ctx, korvelv1.SignIn_ERASE, slices.Concat(id[:], d.getPublicKey()), func(signIn *korvelv1.SignIn) error {
		body := &korvelv1.Request_RequestErasure{RequestErasure: &korvelv1.RequestErasureRequest{SignIn: signIn, DeviceKey: id[:]}}
		_, err := d.callDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
		return err
	})
}

func buildErasureConfig(config Config) erasure.Config {
	return erasure.Config{
		Client: config.Client, RootKey: config.RootKey, IssuerKeys: config.IssuerKeys,
		ReadAccount: func() (*storepb.Account, error) { return readAccount(config.Store) },
		EraseStore: func() error {
			if err := store.Erase(config.Store); err != nil {
				return fmt.Errorf("%w: erasing the store on request: %w", ErrStorage, err)
			}
			// Without this row, Open returns ErrNotEnrolled instead of ErrErased.
			_ = config.Store.Write([]store.Change{{Key: lockoutKey, Value: []byte(erasedLockoutName)}})
			return nil
		},
	}
}

// checkForErasure completes the error of Open.
func checkForErasure(config Config, openErr error) error {
	if !isAnyError(openErr, ErrRevoked, ErrDeactivated) {
		return openErr
	}
	isErased, err := erasure.CheckOnce(buildErasureConfig(config))
	if isErased {
		return ErrErased
	} else if err != nil {
		return fmt.Errorf("%w; %w", openErr, err)
	}
	return openErr
}

// watchForErasure follows the stop of the device for cause. It does not block.
func (d *Device) watchForErasure(cause error) {
	c := d.connection.Load()
	if c == nil || d.writer == nil || !d.isEnrolled.Load() || !isAnyError(cause, ErrRevoked, ErrDeactivated) {
		return
	}
	config := buildErasureConfig(Config{Client: c.client, Store: d.config.Store, RootKey: d.config.RootKey, IssuerKeys: d.config.IssuerKeys})
	eraseStore := config.EraseStore
	config.EraseStore = func() error {
		_ = d.writer.Close() // No queued change may follow the erasure.
		err := eraseStore()
		d.isErased.Store(err == nil)
		return err
	}
	c.erasureWatcher.Start(config, func(err error) { d.config.Logger.Warn("erasure failed", "error", err) })
}
