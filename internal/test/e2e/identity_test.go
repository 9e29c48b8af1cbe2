package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// mailProvider is the additional provider of one organization. It names users by email address.
type mailProvider struct {
	issuer       *signin.DevelopmentIssuer
	organization string
	signInCount  atomic.Int64
}

func startMailProvider(t *testing.T, organization string) *mailProvider {
	issuer, err := signin.StartDevelopmentIssuer("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { issuer.Close() })
	return &mailProvider{issuer: issuer, organization: organization}
}

func (p *mailProvider) addToConfig(config *node.Config) {
	config.AdditionalSignIn = append(config.AdditionalSignIn, node.SignInConfig{
		IssuerURL: p.issuer.URL(), ClientID: signin.DevelopmentClientID, UserClaim: "email", Organization: p.organization,
		AdministratorValue: signin.DevelopmentAdministratorGroup, AllowDevelopmentIssuer: true,
	})
}

func (p *mailProvider) buildSignIn(subject, email string) engine.SignInFunc {
	return func(_ context.Context, nonce string) (string, error) {
		p.signInCount.Add(1)
		// The node must ignore the organization claim of an additional provider.
		claims := map[string]any{"email": email, "email_verified": true, "organization": korvelv1.DefaultOrganization}
		return p.issuer.IssueTokenWithClaims(subject, nonce, claims)
	}
}

func (s *scenario) tryStartDevice(start fixture.StartFunc, user string, signIn engine.SignInFunc) (*fixture.Device, error) {
	config := s.BuildConfig(user, rand.Text())
	config.SignIn = signIn
	return s.StartDevice(s.ctx, start, config)
}

// startAs starts a device of the user with the given subject and address, and checks the account's ID.
func (s *scenario) startAs(start fixture.StartFunc, provider *mailProvider, subject, email, expectedID string) *fixture.Device {
	s.t.Helper()
	started, err := s.tryStartDevice(start, email, provider.buildSignIn(subject, email))
	s.requireNoError(err)
	if started.User() != expectedID {
		s.t.Fatalf("the user ID of %q is %q, expected %q", email, started.User(), expectedID)
	}
	return started
}

func (s *scenario) requireRefusal(err error, expected korvelv1.Error_Code) {
	s.t.Helper()
	if korvelv1.GetErrorCode(err) != expected {
		s.t.Fatalf("error is %v, expected code %s", err, expected)
	}
}

func (s *scenario) requireResolution(claimer *fixture.Device, name, expectedID string) {
	s.t.Helper()
	if user := s.claimKeyPackage(claimer, name).User; user != expectedID {
		s.t.Fatalf("%q means user %q, expected %q", name, user, expectedID)
	}
}

func (s *scenario) signInAsAdministrator(provider *mailProvider) context.Context {
	token, err := provider.buildSignIn(signin.DevelopmentAdministrator, "help@"+provider.organization)(s.ctx, korvelv1.DirectNoncePrefix)
	s.requireNoError(err)
	return admin.AttachToken(s.ctx, token)
}

func (s *scenario) requireSearchResult(ctx context.Context, request *korvelv1.FindUsersRequest, expected ...string) {
	s.t.Helper()
	_, client := s.dialAdmin()
	found, err := client.FindUsers(ctx, request)
	s.requireNoError(err)
	if !slices.Equal(found.Users, expected) {
		s.t.Errorf("the search {%v} found %q, expected %q", request, found.Users, expected)
	}
}

func newMailScenario(t *testing.T) (*scenario, *mailProvider) {
	acme := startMailProvider(t, "acme")
	return newScenario(t, &localcluster.Options{Configure: acme.addToConfig}), acme
}

func TestRenamedUserKeepsTheAccount(t *testing.T) {
	const firstName, secondName = "ama@acme.example", "ama.mensah@acme.example"
	s, acme := newMailScenario(t)
	s.laptop, s.user = s.startAs(engine.Enrol, acme, "1", firstName, firstName), firstName
	s.colleague = s.startAs(engine.Enrol, acme, "2", "yaw@acme.example", "yaw@acme.example")
	s.createGroups(2)

	previousCount := acme.signInCount.Load()
	phone := s.startAs(s.laptop.LinkSibling, acme, "1", secondName, firstName)
	if count := acme.signInCount.Load() - previousCount; count != 1 {
		t.Errorf("the link took %d sign-ins, expected 1", count)
	}
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyRevocation(phone)

	_, err := s.tryStartDevice(engine.Enrol, secondName, acme.buildSignIn("1", secondName))
	s.requireErrorIs(err, engine.ErrAlreadyEnrolled)
	_, helpDesk := s.dialAdmin()
	recoverAccount := fixture.RecoverWithApproval(s.signInAsAdministrator(acme), helpDesk)
	s.verifyDelivery(s.startAs(recoverAccount, acme, "1", secondName, firstName), s.colleague)
	s.requireResolution(s.colleague, strings.ToUpper(secondName), firstName)
	s.requireResolution(s.colleague, firstName, firstName)
	s.requireSearchResult(s.signInAsAdministrator(acme), &korvelv1.FindUsersRequest{Prefix: "Mensah"}, firstName)
}

func TestNewHolderOfAnAddressGetsANewAccount(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	s.laptop, s.user = s.startAs(engine.Enrol, acme, "former", name, name), name
	s.colleague = s.startAs(engine.Enrol, acme, "2", "yaw@acme.example", "yaw@acme.example")
	phone := s.startAs(s.laptop.LinkSibling, acme, "former", name, name)
	s.createGroups(1)

	// Even with the former holder's laptop, the new holder can neither revoke nor link.
	s.requireNoError(s.laptop.Close())
	s.laptop = s.openDevice("laptop", s.laptop.Config.Store, func(config *engine.Config) {
		config.SignIn = acme.buildSignIn("new", name)
	})
	_, err := s.laptop.Revoke(s.ctx, phone.ID())
	s.requireRefusal(err, korvelv1.Error_PERMISSION_DENIED)
	_, err = s.tryStartDevice(s.laptop.LinkSibling, name, acme.buildSignIn("new", name))
	s.requireRefusal(err, korvelv1.Error_NOT_FOUND)

	newHolder := s.startAs(enrolAfterRefusedRecovery, acme, "new", name, name+"#2")
	s.requireErrorIs(newHolder.SyncGroup(s.ctx, s.groups[0]), engine.ErrNotMember)
	s.verifyDelivery(s.colleague, phone)

	_, err = s.colleague.ClaimKeyPackage(s.ctx, name)
	if !errors.Is(err, engine.ErrInvalidArgument) || !strings.Contains(err.Error(), name+"#2") {
		t.Fatalf("the claim of an ambiguous name returned %v, expected a list of the users", err)
	}
	s.requireSearchResult(s.signInAsAdministrator(acme), &korvelv1.FindUsersRequest{Prefix: name}, name+"#2", name)
	s.requireResolution(s.colleague, name+"#1", name)
	s.requireResolution(s.colleague, name+"#2", name+"#2")
	s.requireSuccess(s.colleague.ReplaceMembers(s.ctx, s.groups[0], name))
	s.verifyDelivery(s.colleague, phone)

	s.requireAmbiguousToHelpDesk(acme, name, phone)
	_, client := s.dialAdmin()
	summary, err := client.DeactivateAccount(s.signInAsAdministrator(acme), &korvelv1.DeactivateAccountRequest{User: name + "#1"})
	if err != nil || summary.User != name || !summary.Deactivated || !summary.IsNameReassigned {
		t.Fatalf("the deactivation returned {%v} and %v, expected the former holder", summary, err)
	}
	s.requireAmbiguousToHelpDesk(acme, name, phone)
	s.requireResolution(s.colleague, name, name+"#2")
	for _, laterName := range []string{"Ama@acme.example", "contractor@acme.example"} {
		_, err = s.tryStartDevice(engine.Enrol, laterName, acme.buildSignIn("former", laterName))
		s.requireErrorIs(err, engine.ErrDeactivated)
	}
}

func TestNamesMatchInAnyCaseAndUnicodeForm(t *testing.T) {
	s := newScenario(t, &localcluster.Options{})
	for _, user := range []string{"kofi", "Kofi.Mensah", "Ren\u00e9e"} {
		s.startDevice(engine.Enrol, user, "phone", nil)
	}
	_, err := s.tryStartDevice(engine.Recover, "KOFI", s.Cluster.SignIn("KOFI"))
	s.requireErrorIs(err, engine.ErrAlreadyEnrolled)

	group, err := s.laptop.CreateGroupWith(s.ctx, "KOFI", "rene\u0301e")
	s.requireNoError(err)
	s.requireSuccess(s.laptop.RemoveMembers(s.ctx, group, "Kofi"))
	if members, err := s.laptop.ListMembers(group); !slices.Equal(members, []string{s.user, "Ren\u00e9e"}) {
		t.Errorf("members are %q with error %v, expected the creator and Ren\u00e9e", members, err)
	}

	ctx, client := s.dialAdmin()
	for prefix, expected := range map[string][]string{
		"Kofi": {"kofi", "Kofi.Mensah"}, "Mensah": {"Kofi.Mensah"}, "kofi men": {"Kofi.Mensah"}, "RENE\u0301": {"Ren\u00e9e"},
		"renee": {"Ren\u00e9e"}, "Mensah, Kofi": {"Kofi.Mensah"}, "ensah": nil, "@": nil,
	} {
		s.requireSearchResult(ctx, &korvelv1.FindUsersRequest{Prefix: prefix}, expected...)
	}
	s.requireSuccess(client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: "KOFI.MENSAH"}))
	_, err = s.tryStartDevice(engine.Enrol, "kofi.mensah", s.Cluster.SignIn("kofi.mensah"))
	s.requireErrorIs(err, engine.ErrDeactivated)
}

func TestBindingVersionMovesAccountsToAnotherProvider(t *testing.T) {
	const name = "ama@acme.example"
	s, former := newMailScenario(t)
	s.startAs(engine.Enrol, former, "1", name, name)
	next := startMailProvider(t, former.organization)
	s.reconfigureNodes(func(config *node.Config) {
		config.AdditionalSignIn[0].IssuerURL, config.AdditionalSignIn[0].BindingVersion = next.issuer.URL(), 2
	})
	// An equal subject at another issuer is another person.
	s.startAs(enrolAfterRefusedRecovery, next, "1", "yaw@acme.example", "yaw@acme.example")
	s.startAs(s.recoverWithHelpDesk(next), next, "2", name, name)
	s.startAs(enrolAfterRefusedRecovery, next, "3", name, name+"#2")
}

func TestSubjectClaimSurvivesANewClientID(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	requireAccount := func(start fixture.StartFunc, subject, objectID, email, expectedID string) *fixture.Device {
		t.Helper()
		claims := map[string]any{"email": email, "email_verified": true, "oid": objectID}
		started, err := s.tryStartDevice(start, email, func(_ context.Context, nonce string) (string, error) {
			return acme.issuer.IssueTokenWithClaims(subject, nonce, claims)
		})
		if err != nil || started.User() != expectedID {
			t.Fatalf("the device of %q is %v with error %v, expected user ID %q", email, started, err, expectedID)
		}
		return started
	}
	laptop := requireAccount(engine.Enrol, "first client", "ama", name, name)
	s.reconfigureNodes(func(config *node.Config) { config.AdditionalSignIn[0].SubjectClaim = "oid" })
	_, err := s.tryStartDevice(laptop.LinkSibling, name, acme.buildSignIn("first client", name))
	s.requireRefusal(err, korvelv1.Error_PERMISSION_DENIED)
	requireAccount(laptop.LinkSibling, "first client", "ama", "mensah@acme.example", name)

	s.reconfigureNodes(func(config *node.Config) {
		config.AdditionalSignIn[0].SubjectClaim, config.AdditionalSignIn[0].BindingVersion = "oid", 2
	})
	requireAccount(enrolAfterRefusedRecovery, "other", "new holder", "mensah@acme.example", "mensah@acme.example")
	requireAccount(engine.Recover, "second client", "ama", "renamed@acme.example", name)
}

func TestAdministratorRevokesAfterARestartWhileTheProviderIsDown(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	laptop := s.startAs(engine.Enrol, acme, "1", name, name)
	s.startAs(laptop.LinkSibling, acme, "1", name, name)
	ctx := s.signInAsAdministrator(acme)
	s.requireNoError(acme.issuer.Close())
	s.reconfigureNodes(func(*node.Config) {})
	_, client := s.dialAdmin()
	s.requireSuccess(client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: name, DeviceKey: new(laptop.ID())[:]}))
}

// enrolAfterRefusedRecovery requires that the sign-in of config owns no account, and creates one.
func enrolAfterRefusedRecovery(ctx context.Context, config engine.Config) (*engine.Device, error) {
	if _, err := engine.Recover(ctx, config); !errors.Is(err, engine.ErrNotEnrolled) {
		return nil, errors.Join(errors.New("the recovery did not return ErrNotEnrolled"), err)
	}
	return engine.Enrol(ctx, config)
}

func TestRestoreKeepsBindings(t *testing.T) {
	const name = "ama@acme.example"
	plain, acme := newMailScenario(t)
	s := &restoreScenario{scenario: plain}
	rollBack := s.createBackup()
	s.requireNoError(s.startAs(engine.Enrol, acme, "former", name, name).Close())
	s.requireNoError(s.startAs(engine.Enrol, acme, "new", name, name+"#2").Close())
	rollBack()
	s.resumeShards(restore.Options{})
	s.startAs(enrolAfterRefusedRecovery, acme, "third", name, name+"#3")
	s.startAs(engine.Recover, acme, "former", "renamed@acme.example", name)
}

// requireAmbiguousToHelpDesk requires the Admin service to refuse name, and to list both of its holders.
func (s *scenario) requireAmbiguousToHelpDesk(provider *mailProvider, name string, formerDevice *fixture.Device) {
	s.t.Helper()
	_, client := s.dialAdmin()
	ctx, key := s.signInAsAdministrator(provider), formerDevice.ID()
	_, readError := client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: name})
	_, revokeError := client.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: name, DeviceKey: key[:]})
	_, deactivateError := client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: name})
	for _, err := range []error{readError, revokeError, deactivateError} {
		if err == nil || !strings.Contains(err.Error(), name+"#1") || !strings.Contains(err.Error(), name+"#2") {
			s.t.Fatalf("the call for %q returned %v, expected a list of the users", name, err)
		}
	}
}

func TestHelpDeskRefusesTheReusedAddressOfARenamedUser(t *testing.T) {
	const name, newName = "ama@acme.example", "ama.owusu@acme.example"
	s, acme := newMailScenario(t)
	laptop := s.startAs(engine.Enrol, acme, "former", name, name)
	s.startAs(laptop.LinkSibling, acme, "former", newName, name)
	_, client := s.dialAdmin()
	s.requireSuccess(client.GetAccount(s.signInAsAdministrator(acme), &korvelv1.GetAccountRequest{User: name}))
	s.startAs(engine.Enrol, acme, "new", name, name+"#2")
	s.requireAmbiguousToHelpDesk(acme, name, laptop)
}

func TestHelpDeskRefusesAnAddressToWhichAnotherUserWasRenamed(t *testing.T) {
	s, acme := newMailScenario(t)
	_, client := s.dialAdmin()
	for _, action := range []string{"link", "revoke"} {
		name, oldName := action+"@acme.example", action+".old@acme.example"
		former := s.startAs(engine.Enrol, acme, "former "+action, name, name)
		renamed := s.startAs(engine.Enrol, acme, "renamed "+action, oldName, oldName)
		if action == "link" {
			s.startAs(renamed.LinkSibling, acme, "renamed link", name, oldName)
		} else {
			sibling := s.startAs(renamed.LinkSibling, acme, "renamed revoke", oldName, oldName)
			s.requireNoError(renamed.Close())
			renamed = s.openDevice("renamed", renamed.Config.Store, func(config *engine.Config) {
				config.SignIn = acme.buildSignIn("renamed revoke", name)
			})
			s.requireSuccess(renamed.Revoke(s.ctx, sibling.ID()))
			s.waitUntil("the former holder is marked", func() bool {
				summary, _ := client.GetAccount(s.signInAsAdministrator(acme), &korvelv1.GetAccountRequest{User: name + "#1"})
				return summary.GetIsNameReassigned()
			})
		}
		_, err := client.DeactivateAccount(s.signInAsAdministrator(acme), &korvelv1.DeactivateAccountRequest{User: name})
		if err == nil || !strings.Contains(err.Error(), former.User()+"#1") || !strings.Contains(err.Error(), oldName) {
			t.Errorf("after the %s, deactivating %q returned %v, expected a list of both users", action, name, err)
		}
	}
}
