package e2e

import (
	"context"
	"regexp"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var recoveryCodePattern = regexp.MustCompile(`\w{4}(-\w{4}){4}$`)

// requireHeldRecovery returns the configuration and the code of a new device whose recovery is refused.
func (s *scenario) requireHeldRecovery(name string) (engine.Config, string) {
	s.t.Helper()
	config := s.BuildConfig(s.user, name)
	config.Store = store.NewMemory()
	_, err := engine.Recover(s.ctx, config)
	s.requireErrorIs(err, engine.ErrApprovalRequired)
	return config, recoveryCodePattern.FindString(err.Error())
}

func TestRecoveryAfterATheftNeedsASiblingsApproval(t *testing.T) {
	s := newScenario(t, nil)
	signIn := s.Cluster.SignIn(s.user)
	phone := s.linkDevice("phone", func(config *engine.Config) {
		config.SignIn = func(ctx context.Context, nonce string) (string, error) { return signIn(ctx, nonce) }
	})
	s.createGroups(2)
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	_, thiefCode := s.requireHeldRecovery("thief")
	s.verifyRevocation(phone)

	signIn = s.Cluster.SignIn(s.colleague.User())
	s.requireRefusal(phone.ApproveRecovery(s.ctx, thiefCode), korvelv1.Error_PERMISSION_DENIED)
	signIn = s.Cluster.SignIn(s.user)
	approve := func(_, code string) error { return phone.ApproveRecovery(s.ctx, code) }
	s.verifyDelivery(s.startDevice(fixture.RecoverWithApprover(approve), s.user, "new laptop", nil), s.colleague)
	s.requireHeldRecovery("thief")
}

func TestRestoreKeepsHoldsAndApprovals(t *testing.T) {
	s := newRestoreScenarioWithNodes(t, 1)
	rollBack := s.createBackup()
	s.revokeAsAdministrator(s.laptop)
	config, code := s.requireHeldRecovery("new laptop")
	ctx, client := s.dialAdmin()
	s.requireSuccess(client.ApproveRecovery(ctx, &korvelv1.ApproveAccountRecoveryRequest{User: s.user, RecoveryCode: code}))
	rollBack()
	s.resumeShards(restore.Options{})
	s.requireHeldRecovery("thief")
	s.requireSuccess(s.StartDevice(s.ctx, engine.Recover, config))
}
