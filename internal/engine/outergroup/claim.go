package outergroup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxUploadWait = 10 * time.Second

// KeyPackage is a claimed KeyPackage, with which User can be added to one group.
type KeyPackage struct {
	User string
	// Data is the encoded KeyPackage and Reference its hash. Commit reads only Data.
	Data, Reference []byte
	LastResort      bool
	RevocationCount uint64
}

// ClaimKeyPackage takes one of user's KeyPackages.
func (p *Pool) ClaimKeyPackage(ctx context.Context, user string) (*KeyPackage, error) {
	return p.claimKeyPackage(ctx, user, 0)
}

// claimAfterUpload is claimKeyPackage, but waits up to maxUploadWait for a connected user to replace the
// KeyPackages that a revocation or a restore has voided.
func (p *Pool) claimAfterUpload(ctx context.Context, user string, minCredentialEpoch uint64) (*KeyPackage, error) {
	for deadline := time.Now().Add(maxUploadWait); ; {
		claimed, err := p.claimKeyPackage(ctx, user, minCredentialEpoch)
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		delay := time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond
		if refusal.GetCode() != korvelv1.Error_NO_KEY_PACKAGE || delay == 0 || time.Until(deadline) < delay {
			return claimed, err
		}
		if err := backoff.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

func (p *Pool) claimKeyPackage(ctx context.Context, user string, minCredentialEpoch uint64) (*KeyPackage, error) {
	request := &korvelv1.ClaimKeyPackageRequest{
		User: user, ClaimId: make([]byte, 16), MinCredentialEpoch: minCredentialEpoch,
	}
	rand.Read(request.ClaimId)
	response, err := p.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: request}})
	if failure.HasCode(err, korvelv1.Error_NOT_FOUND) {
		err = fmt.Errorf("%w: %w", failure.ErrNoKeyPackage, err)
	}
	if err != nil {
		return nil, fmt.Errorf("claiming a KeyPackage of user %q: %w", user, err)
	}
	data := response.GetKeyPackage().GetKeyPackage()
	parsed, err := mls.ParseKeyPackage(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", failure.ErrInvalidResponse, err)
	}
	// The commit that adds the KeyPackage verifies its signatures.
	owner := trust.ReadCredential(parsed.Leaf.Credential)
	if minCredentialEpoch == 0 {
		user = cmp.Or(response.GetKeyPackage().GetUser(), user)
	}
	if owner.User != user {
		return nil, fmt.Errorf("%w: KeyPackage is of user %q, expected %q", failure.ErrInvalidResponse, owner.User, user)
	}
	return &KeyPackage{
		User: user, Data: data, Reference: parsed.Ref(),
		LastResort: parsed.IsLastResort(), RevocationCount: owner.RevocationCount,
	}, nil
}
