package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *scenario) sumEpochs() (sum uint64) {
	s.requireNoError(s.colleague.Sync(s.ctx))
	for _, group := range s.groups {
		state, err := s.colleague.GetGroup(group)
		s.requireNoError(err)
		sum += state.Epoch
	}
	return sum
}

func TestRecoveryRejoinsEveryGroup(t *testing.T) {
	s := newScenario(t, nil)
	s.createGroups(20)
	s.stealLaptop()
	s.verifyRevocation(s.startDevice(engine.Recover, s.user, "replacement", nil))
}

func TestSiblingsSendAndCommitConcurrently(t *testing.T) {
	const messageCount = 90
	s := newScenario(t, nil)
	siblings := []*fixture.Device{s.laptop, s.linkDevice("phone"), s.linkDevice("tablet")}
	s.createGroups(1)
	s.waitForAgreement(siblings...)
	s.requireNoError(fixture.RunParallel(s.ctx, messageCount, func(ctx context.Context, index int) error {
		sender := siblings[index%len(siblings)]
		_, err := sender.Send(ctx, s.groups[0], fmt.Append(nil, index))
		if err == nil && index%10 == 0 {
			_, err = sender.UpdateLeaf(ctx, s.groups[0])
		}
		return err
	}))
	for receiver, expectedCount := range map[*fixture.Device]int{s.colleague: messageCount, s.laptop: messageCount * 2 / 3} {
		received := map[string]bool{}
		for range expectedCount {
			received[string(s.waitForEvent(receiver, engine.EventMessage).Plaintext)] = true
		}
		if len(received) != expectedCount {
			t.Errorf("%s received %d distinct messages, expected %d", receiver.Config.Name, len(received), expectedCount)
		}
	}
	s.waitForAgreement(siblings...)
}

func TestWelcomeRacesResync(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	phone.Disconnect()
	s.createGroups(10)
	phone.Connect()
	s.requireNoError(fixture.RunParallel(s.ctx, len(s.groups), func(ctx context.Context, index int) error {
		return s.laptop.ResyncGroup(ctx, s.groups[index])
	}))
	s.waitForAgreement(s.laptop, phone)
	s.verifyDelivery(phone, s.laptop, s.colleague)
	if members, err := s.colleague.ListMembers(s.groups[0]); len(members) != 2 {
		t.Fatalf("members are %v, %v, expected one leaf for each of 2 users", members, err)
	}
}

func TestReturnAfterRetentionReportsGap(t *testing.T) {
	s := newScenario(t, &localcluster.Options{Configure: func(config *node.Config) {
		config.Service.Retention = node.Duration{Duration: 5 * time.Second}
	}})
	s.createGroups(1)
	s.laptop.Disconnect()
	s.updateLeaves(s.colleague, 3)
	missed := s.verifyDelivery(s.colleague).Positions[0].Sequence
	secrets, err := s.colleague.ExportSecrets()
	s.requireNoError(err)
	session := s.OpenSession(secrets.User, secrets.DeviceKey)
	s.waitUntil("the message has expired", func() bool {
		response, err := session.Call(s.ctx,
			&korvelv1.Request{GroupId: s.groups[0][:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}}})
		s.requireNoError(err)
		return response.GetFetch().FirstSequence > missed
	})
	s.laptop.Connect()
	if gap := s.waitForEvent(s.laptop, engine.EventGap); gap.Sequence > missed || gap.LastSequence < missed {
		t.Fatalf("gap %+v does not cover sequence %d", gap, missed)
	}
	s.verifyDelivery(s.laptop, s.colleague)
	s.verifyDelivery(s.colleague, s.laptop)
}
