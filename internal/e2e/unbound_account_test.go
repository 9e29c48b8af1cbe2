package e2e

import (
	"context"
	"errors"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/node"
)

func (s *scenario) recoverWithHelpDesk(provider *mailProvider) fixture.StartFunc {
	_, helpDesk := s.dialAdmin()
	return fixture.RecoverWithApproval(s.signInAsAdministrator(provider), helpDesk)
}

func TestUnboundAccountBindsOnlyWithApproval(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	phone := s.startAs(deviceengine.Enrol, acme, "owner", name, name)
	s.reconfigureNodes(func(config *node.Config) { config.AdditionalSignIn[0].BindingVersion = 2 })
	startAsNewHolder := func(start fixture.StartFunc) error {
		_, err := s.tryStartDevice(start, name, acme.buildSignIn("new holder", name))
		return err
	}
	errAbandoned := errors.New("the link request is abandoned")
	abandonLink := func(ctx context.Context, config deviceengine.Config) (*deviceengine.Device, error) {
		link, err := deviceengine.BeginLink(ctx, config)
		s.requireNoError(err)
		return nil, errors.Join(errAbandoned, link.Close())
	}
	s.requireErrorIs(startAsNewHolder(abandonLink), errAbandoned)
	s.requireErrorIs(startAsNewHolder(deviceengine.Recover), deviceengine.ErrApprovalRequired)

	s.startAs(phone.LinkSibling, acme, "owner at the new provider", name, name)
	s.requireErrorIs(startAsNewHolder(deviceengine.Recover), deviceengine.ErrNotEnrolled)
	s.startAs(deviceengine.Recover, acme, "owner at the new provider", "renamed@acme.example", name)
}
