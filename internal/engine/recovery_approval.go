package engine

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxApprovalPollDelay = time.Second

// ApproveRecovery lets the device that shows code recover the account, which revokes this device too.
func (d *Device) ApproveRecovery(ctx context.Context, code string) error {
	fingerprint, err := korvelv1.ParseRecoveryCode(d.User(), code)
	if err != nil {
		return failure.Translate(err)
	}
	return d.useSignIn(ctx, korvelv1.SignIn_APPROVE_RECOVERY, fingerprint, func(signIn *korvelv1.SignIn) error {
		request := &korvelv1.ApproveRecoveryRequest{SignIn: signIn, KeyFingerprint: fingerprint}
		_, err := d.session.CallWithPriority(ctx, &korvelv1.Request{Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: request}})
		return err
	})
}

// waitForApproval follows refusal, which wraps ErrApprovalRequired. It returns nil once the recovery is approved.
func (d *Device) waitForApproval(ctx context.Context, refusal error) error {
	code := korvelv1.FormatRecoveryCode(d.User(), korvelv1.ComputeKeyFingerprint(d.User(), d.session.PublicKey()))
	refusal = fmt.Errorf("%w; the recovery code is %s", refusal, code)
	if d.config.ShowRecoveryCode == nil {
		return refusal
	}
	d.config.ShowRecoveryCode(code)
	for pollCount := 1; ; pollCount++ {
		response, err := d.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}})
		if response.GetLink().GetIsRecoveryApproved() {
			return nil
		} else if err == nil || failure.HasCode(err, korvelv1.Error_EXPIRED) {
			err = backoff.Sleep(ctx, backoff.ComputeDelay(pollCount, maxApprovalPollDelay))
		}
		if err != nil {
			return fmt.Errorf("%w: %w", refusal, err)
		}
	}
}
