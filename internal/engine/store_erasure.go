package engine

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/erasure"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RequestErasure signs in, and has the revoked device id delete its store when it next connects.
func (d *Device) RequestErasure(ctx context.Context, id ID) error {
	return d.useSignIn(ctx, korvelv1.SignIn_ERASE, slices.Concat(id[:], d.session.PublicKey()), func(signIn *korvelv1.SignIn) error {
		body := &korvelv1.Request_RequestErasure{RequestErasure: &korvelv1.RequestErasureRequest{SignIn: signIn, DeviceKey: id[:]}}
		_, err := d.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
		return err
	})
}

func buildErasureConfig(config Config) erasure.Config {
	return erasure.Config{
		Client: config.Client, RootKey: config.RootKey, IssuerKeys: config.IssuerKeys,
		ReadAccount: func() (*storepb.Account, error) { return account.ReadStored(config.Store) },
		EraseStore:  func() error { return session.EraseOnRequest(config.Store) },
	}
}

// checkForErasure completes the error of Open.
func checkForErasure(config Config, openErr error) error {
	if !failure.IsAny(openErr, failure.ErrRevoked, failure.ErrDeactivated) {
		return openErr
	}
	isErased, err := erasure.CheckOnce(buildErasureConfig(config))
	if isErased {
		return failure.ErrErased
	} else if err != nil {
		return fmt.Errorf("%w; %w", openErr, err)
	}
	return openErr
}
