package account

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RevokeSelf succeeds only once no restore can reverse the revocation (P9), because the device cannot watch its status.
func (a *Account) RevokeSelf(ctx context.Context) (*korvelv1.RevocationStatus, error) {
	revoke := &korvelv1.RevokeRequest{
		DeviceKey: a.session.PublicKey(), Sync: a.buildSyncRequest(), Signature: korvelv1.SignSelfRevocation(a.session.Key()),
	}
	request := &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: revoke}}
	response, err := a.session.CallDespiteStorageFailure(ctx, request)
	if err != nil && !errors.Is(err, failure.ErrRevoked) {
		return nil, err
	}
	a.session.Stop(failure.ErrRevoked)
	// The lockout can overtake the reply, which waits for the ledger. The refusal of a new session then has the status.
	for failureCount := 0; err != nil; failureCount++ {
		if backoff.Sleep(ctx, backoff.ComputeDelay(failureCount+1, statusPollInterval)) != nil ||
			errors.Is(a.session.Err(), failure.ErrClosed) {
			return nil, fmt.Errorf("%w, but a restore can still reverse that; call Revoke again: %w",
				failure.ErrRevoked, errors.Join(failure.ErrOutcomeUnknown, context.Cause(ctx)))
		}
		response, err = a.session.CallInNewSession(ctx, request.CloneVT())
		if isAcknowledgedLockout(err) {
			break
		}
	}
	return &korvelv1.RevocationStatus{DeviceKey: revoke.DeviceKey, RevocationCount: response.GetAccount().GetRevocationCount()}, nil
}

// isAcknowledgedLockout looks at each of the errors that err joins.
func isAcknowledgedLockout(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return slices.ContainsFunc(joined.Unwrap(), isAcknowledgedLockout)
	}
	refusal, _ := errors.AsType[*korvelv1.Error](err)
	return refusal.GetIsAcknowledged()
}
