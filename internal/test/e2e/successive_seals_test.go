package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

// Each revocation precedes the end of the previous user's sibling timeout.
func TestSuccessiveRevocationsOfAbsentUsersShareOneTimeout(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	laptops, users := make([]*fixture.Device, 12), make([]string, 12)
	for index := range laptops {
		laptop := s.enrolUser(fmt.Sprint("absent", index))
		s.startDevice(laptop.LinkSibling, laptop.User(), "phone", nil).Disconnect()
		laptops[index], users[index] = laptop, laptop.User()
	}
	group, err := s.colleague.CreateGroupWith(s.ctx, users...)
	s.requireNoError(err)
	s.revokeUntilSealed(laptops[0])
	var sender errgroup.Group
	var isSent atomic.Bool
	sender.Go(func() error {
		defer isSent.Store(true)
		_, err := s.colleague.Send(s.ctx, group, nil)
		return err
	})
	for _, laptop := range laptops[1:] {
		time.Sleep(accountservice.DefaultSiblingTimeout * 2 / 5)
		if isSent.Load() {
			s.requireNoError(sender.Wait())
			return
		}
		s.revokeUntilSealed(laptop)
	}
	t.Fatalf("the sender waited for all %d revocations, and then got error %v", len(laptops), sender.Wait())
}
