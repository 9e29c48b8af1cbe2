package compatibility

import (
	"context"
	"errors"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestVersion1AccountBindsAtItsNextSignIn(t *testing.T) {
	a := startArchive(t, "testdata/version1.zip", 0)
	issuer, err := signin.StartDevelopmentIssuer("127.0.0.1:0")
	a.requireNoError(err)
	defer issuer.Close()
	member := a.cluster.Nodes()[0]
	config, err := node.LoadConfig(member.ConfigPath)
	a.requireNoError(err)
	config.SignIn.IssuerURL, config.SignIn.UserClaim = issuer.URL(), "preferred_username"
	a.requireNoError(errors.Join(config.Save(member.ConfigPath), member.Stop(), member.Restart(), member.WaitReady(a.ctx)))

	adminContext, helpDesk := a.dialAdmin(
		issuer.IssueTokenWithClaims(signin.DevelopmentAdministrator, korvelv1.DirectNoncePrefix, map[string]any{"preferred_username": "help"}))
	var owner *device.Device
	for _, step := range []struct {
		storeName, subject, expectedID string
		expectedError                  error
	}{
		{"YAW-first", "owner", "", device.ErrAlreadyEnrolled},
		{"yaw-second", "owner", "yaw", nil},
		{"yaw.boateng-third", "owner", "yaw", nil},
		{"yaw-fourth", "new holder", "yaw#2", device.ErrNotEnrolled},
	} {
		config := a.buildConfig(step.storeName)
		config.SignIn = func(_ context.Context, nonce string) (string, error) {
			return issuer.IssueTokenWithClaims(step.subject, nonce, map[string]any{"preferred_username": config.User})
		}
		config.ShowRecoveryCode = func(code string) {
			if owner != nil {
				a.requireNoError(owner.ApproveRecovery(a.ctx, code))
				return
			}
			_, err := helpDesk.ApproveRecovery(adminContext, &korvelv1.ApproveAccountRecoveryRequest{User: "yaw", RecoveryCode: code})
			a.requireNoError(err)
		}
		recovered, err := device.Recover(a.ctx, config)
		owner = recovered
		if !errors.Is(err, step.expectedError) {
			t.Fatalf("Recover of %s returned %v, expected %v", step.storeName, err, step.expectedError)
		}
		if errors.Is(err, device.ErrNotEnrolled) {
			recovered, err = device.Enrol(a.ctx, config)
		}
		if step.expectedID != "" && a.requireDevice(recovered, err).User() != step.expectedID {
			t.Fatalf("%s has user ID %q, expected %q", step.storeName, recovered.User(), step.expectedID)
		}
	}
}
