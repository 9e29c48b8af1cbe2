package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestLeaveIsCommittedAfterItsProposalHasExpired(t *testing.T) {
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) {
		config.Service.Retention = node.Duration{Duration: 5 * time.Second}
	}})
	s.createGroups(1)
	s.closeWhenCurrent(s.laptop)
	group := s.groups[0]
	s.requireNoError(s.colleague.LeaveGroup(s.ctx, group))
	session := s.OpenSession(s.colleague.User(), s.colleague.PrivateKey())
	s.waitUntil("the proposal has expired", func() bool {
		response, err := session.Call(s.ctx,
			&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}}})
		s.requireNoError(err)
		return len(response.GetFetch().Records) == 0
	})

	_, err := s.openDevice("laptop", s.laptop.Config.Store).Send(s.ctx, group, nil)
	s.requireNoError(err)
	s.waitForEvent(s.colleague, engine.EventRemoved)
}
