package e2e

import (
	"context"
	"errors"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
)

func (s *scenario) recoverWithHelpDesk(provider *mailProvider) fixture.StartFunc {
	_, helpDesk := s.dialAdmin()
	return fixture.RecoverWithApproval(s.signInAsAdministrator(provider), helpDesk)
}

func TestUnboundAccountBindsOnlyWithApproval(t *testing.T) {
	const name = "ama@acme.example"
	s, acme := newMailScenario(t)
	phone := s.startAs(engine.Enrol, acme, "owner", name, name)
	s.reconfigureNodes(func(config *node.Config) { config.AdditionalSignIn[0].BindingVersion = 2 })
	startAsNewHolder := func(start fixture.StartFunc) error {
		_, err := s.tryStartDevice(start, name, acme.buildSignIn("new holder", name))
		return err
	}
	errAbandoned := errors.New("the link request is abandoned")
	abandonLink := func(ctx context.Context, config engine.Config) (*engine.Device, error) {
		link, err := engine.BeginLink(ctx, config)
		s.requireNoError(err)
		return nil, errors.Join(errAbandoned, link.Close())
	}
	s.requireErrorIs(startAsNewHolder(abandonLink), errAbandoned)
	s.requireErrorIs(startAsNewHolder(engine.Recover), engine.ErrApprovalRequired)

	s.startAs(phone.LinkSibling, acme, "owner at the new provider", name, name)
	s.requireErrorIs(startAsNewHolder(engine.Recover), engine.ErrNotEnrolled)
	s.startAs(engine.Recover, acme, "owner at the new provider", "renamed@acme.example", name)
}
