package deviceengine_test

import (
	"crypto/rand"
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/sim/link"
)

var (
	addCount    = flag.Int("add-count", 0, "the number of Adds in TestMeasureSendsAmongAdds, which zero skips")
	senderCount = flag.Int("sender-count", 4, "the number of senders in TestMeasureSendsAmongAdds")
)

func (h *harness) withRoundTrip(roundTrip time.Duration) option {
	return h.withTransport(transport.Config{DialContext: link.New(roundTrip, 0).DialContext})
}

// The joins end only after the sends, and each refuses the messages in flight.
func TestDistantSenderIsNotStarvedByJoins(t *testing.T) {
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

// Each sender sends its next message as soon as the previous one is acknowledged.
func TestMeasureSendsAmongAdds(t *testing.T) {
	if *addCount == 0 {
		t.Skip("this measurement needs -add-count")
	}
	for _, roundTrip := range []time.Duration{50 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) { newHarness(t).measureSendsAmongAdds(roundTrip) })
	}
}

func (h *harness) measureSendsAmongAdds(roundTrip time.Duration) {
	const addInterval = time.Second / 25
	committer, senders := h.enrolUser(), make([]*fixture.Device, *senderCount)
	for index := range senders {
		senders[index] = h.enrolUser(h.withRoundTrip(roundTrip))
	}
	group, users := h.createGroup(committer, senders...), h.enrolOfflineUsers(committer, *addCount)
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	var sends errgroup.Group
	latencies := make([][]time.Duration, len(senders))
	for index, sender := range senders {
		sends.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				start := time.Now()
				_, err = sender.Send(h.ctx, group, []byte(rand.Text()))
				latencies[index] = append(latencies[index], time.Since(start).Round(time.Millisecond))
			}
			return err
		})
	}
	start := time.Now()
	for index, user := range users {
		time.Sleep(time.Until(start.Add(time.Duration(index+1) * addInterval)))
		h.requireSuccess(committer.AddMembers(h.ctx, group, user))
	}
	addRate := float64(len(users)) / time.Since(start).Seconds()
	isFinished.Store(true)
	h.requireNoError(sends.Wait())
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	h.requireMessageCount(committer, group, len(sorted))
	h.Logf("%.1f Adds/s, %d sends, median %v, maximum %v", addRate, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)-1])
}
