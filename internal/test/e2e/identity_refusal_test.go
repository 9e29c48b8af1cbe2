package e2e

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestDeactivatedAdministratorIsRefused(t *testing.T) {
	const name, formerName = "ama@acme.example", "administrator@acme.example"
	s, acme := newMailScenario(t)
	s.startAs(engine.Enrol, acme, "1", name, name)
	s.startAs(engine.Enrol, acme, signin.DevelopmentAdministrator, formerName, formerName)
	ctx := s.signInAsAdministrator(acme)
	_, client := s.dialAdmin()
	s.requireSuccess(client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: formerName}))
	_, deactivateError := client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: name})
	_, searchError := client.FindUsers(ctx, &korvelv1.FindUsersRequest{})
	for _, err := range []error{deactivateError, searchError} {
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("the call returned %v, expected %s", err, codes.PermissionDenied)
		}
	}
}

func TestAccountBindsAgainAfterItsNameHasReturned(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	phone := s.startAs(engine.Enrol, acme, "owner", name, name)
	s.startAs(engine.Enrol, acme, "contractor", name, name+"#2")
	s.startAs(phone.LinkSibling, acme, "owner", name, name)
	s.reconfigureNodes(func(config *node.Config) { config.AdditionalSignIn[0].BindingVersion = 2 })
	s.startAs(s.recoverWithHelpDesk(acme), acme, "owner at the new provider", name, name)
}
