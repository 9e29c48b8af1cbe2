package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requireHidden checks that call treats user exactly like a user who does not exist.
func (s *scenario) requireHidden(user string, call func(user string) (any, error)) {
	s.t.Helper()
	const absentUser = "absent-user"
	actual, expected := fmt.Sprint(call(user)), strings.ReplaceAll(fmt.Sprint(call(absentUser)), absentUser, user)
	if actual != expected {
		s.t.Errorf("the result for a hidden user is %q, expected %q", actual, expected)
	}
}

func TestInvitationsNeedTheConsentOfBothOrganizations(t *testing.T) {
	acme, globex := startMailProvider(t, "acme"), startMailProvider(t, "globex")
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) {
		acme.addToConfig(config)
		globex.addToConfig(config)
		config.Partners = map[string][]string{"default": {"acme"}, "acme": {"default"}, "globex": {"default"}}
	}})
	partner := s.startAs(engine.Enrol, acme, "1", "ama@acme.example", "ama@acme.example")
	stranger := s.startAs(engine.Enrol, globex, "1", "yaw@globex.example", "yaw@globex.example")
	s.createGroups(1, partner.User())
	s.verifyDelivery(s.laptop, partner)
	s.requireSuccess(partner.ReplaceMembers(s.ctx, s.groups[0], s.user))

	for _, spelling := range []string{s.user, strings.ToLower(s.user)} {
		s.requireHidden(spelling, func(user string) (any, error) { return stranger.ClaimKeyPackage(s.ctx, user) })
	}
	s.requireHidden(stranger.User(), func(user string) (any, error) { return s.laptop.ClaimKeyPackage(s.ctx, user) })
	secrets, err := stranger.ExportSecrets()
	s.requireNoError(err)
	session := s.OpenSession(stranger.User(), secrets.DeviceKey)
	s.requireHidden(s.user, func(user string) (any, error) {
		claim := &korvelv1.ClaimKeyPackageRequest{User: user, ClaimId: make([]byte, 16), MinCredentialEpoch: 1}
		return session.Call(s.ctx, &korvelv1.Request{Body: &korvelv1.Request_ClaimKeyPackage{ClaimKeyPackage: claim}})
	})

	// A KeyPackage that somebody else has claimed does not help.
	group, err := stranger.CreateGroup(s.ctx)
	s.requireNoError(err)
	_, err = stranger.Commit(s.ctx, group, engine.Change{Add: []*engine.KeyPackage{s.claimKeyPackage(partner, s.user)}})
	s.requireErrorIs(err, engine.ErrKeyPackageRejected)

	// A provider that asserts the name of another organization's user creates a separate account.
	s.startAs(enrolAfterRefusedRecovery, acme, s.user, s.user, s.user+"#2")
	s.requireResolution(s.colleague, strings.ToLower(s.user), s.user)
	_, err = partner.ClaimKeyPackage(s.ctx, s.user)
	s.requireErrorIs(err, engine.ErrInvalidArgument)
	s.requireResolution(partner, s.user+"#1", s.user)
	s.requireResolution(partner, s.user+"#2", s.user+"#2")
}

func TestAdministratorSeesOnlyOwnOrganization(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	own, phone := s.startAs(engine.Enrol, acme, "1", name, name), s.linkDevice("phone")
	s.createGroups(1)
	s.laptop.Disconnect()
	s.revokeAsAdministrator(phone)
	defaultCtx, client := s.dialAdmin()
	ctx, laptopKey, phoneKey, ownKey := s.signInAsAdministrator(acme), s.laptop.ID(), phone.ID(), own.ID()
	for _, call := range []func(string) (any, error){
		func(user string) (any, error) { return client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: user}) },
		func(user string) (any, error) {
			return client.ReadAuditLog(ctx, &korvelv1.ReadAuditLogRequest{User: user})
		},
		func(user string) (any, error) {
			return client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: user})
		},
		func(user string) (any, error) {
			return client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: user, DeviceKey: laptopKey[:]})
		},
		func(user string) (any, error) {
			return client.GetRevocation(ctx, &korvelv1.GetDeviceRevocationRequest{User: user, DeviceKey: phoneKey[:]})
		},
	} {
		s.requireHidden(s.user, call)
	}
	s.requireSearchResult(ctx, &korvelv1.FindUsersRequest{}, name)
	s.requireSearchResult(ctx, &korvelv1.FindUsersRequest{PendingOnly: true})
	s.requireSearchResult(defaultCtx, &korvelv1.FindUsersRequest{PendingOnly: true}, s.user)
	s.requireSearchResult(defaultCtx, &korvelv1.FindUsersRequest{Prefix: name})

	s.requireSuccess(client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: name, DeviceKey: ownKey[:]}))
	log, err := client.ReadAuditLog(ctx, &korvelv1.ReadAuditLogRequest{})
	s.requireNoError(err)
	if len(log.Entries) < 2 || slices.ContainsFunc(log.Entries, func(entry *korvelv1.AuditEntry) bool { return entry.User != name }) {
		t.Errorf("the audit log is %v, expected only the entries of %q", log.Entries, name)
	}
	s.laptop.Connect()
	s.verifyDelivery(s.laptop, s.colleague)
}
