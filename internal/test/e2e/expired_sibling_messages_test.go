package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSendAfterExpiredSiblingMessagesUsesNewKeys(t *testing.T) {
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) {
		config.Service.Retention = node.Duration{Duration: 5 * time.Second}
	}})
	tablet := s.linkDevice("tablet")
	s.createGroups(1)
	s.updateLeaves(s.laptop, 1) // The tablet could not send from the leaf of a KeyPackage that precedes its link.
	s.closeWhenCurrent(tablet)
	group, expired := s.groups[0], s.verifyDelivery(s.laptop).Positions[0]
	session := s.OpenSession(s.colleague.User(), s.colleague.PrivateKey())
	s.waitUntil("the sibling's message has expired", func() bool {
		response, err := session.Call(s.ctx,
			&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}}})
		s.requireNoError(err)
		return response.GetFetch().FirstSequence > expired.Sequence
	})

	tablet = s.openDevice("tablet", tablet.Config.Store)
	position, err := tablet.Send(s.ctx, group, []byte("text"))
	s.requireNoError(err)
	if position.Epoch <= expired.Epoch {
		t.Fatalf("the message is in epoch %d, in which the tablet does not know its sibling's used keys", position.Epoch)
	}
	s.waitForEvent(tablet, engine.EventGap)
	s.verifyDelivery(tablet, s.colleague, s.laptop)
}
