package engine_test

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/test/tier"
)

func (h *harness) withRoundTrip(roundTrip time.Duration) option {
	return h.withTransport(transport.Config{DialContext: link.New(roundTrip, 0).DialContext})
}

// The joins end only after the sends, and each refuses the messages in flight.
func TestDistantSenderIsNotStarvedByJoins(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	committer, joiner, sender := h.enrolUser(), h.enrolUser(), h.enrolUser(h.withRoundTrip(120*time.Millisecond))
	group := h.createGroup(committer, joiner, sender)
	joiner.Disconnect()
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	var joins errgroup.Group
	joins.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			_, err = committer.ReplaceMembers(h.ctx, group, joiner.User())
		}
		return err
	})
	h.sendNumberedMessages(sender, group, 5)
	isFinished.Store(true)
	h.requireNoError(joins.Wait())
	joiner.Connect()
	h.requireMessageCount(joiner, group, 5)
}
