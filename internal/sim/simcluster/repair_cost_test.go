package simcluster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// repairCostCase sends the first message after a revocation, in a group whose other members are offline.
type repairCostCase struct {
	offlineCount int
	// hasCommitted lets the revoked device update its leaf honestly before the report.
	hasCommitted bool
	// isVerified lets the sibling follow that commit. Otherwise it is offline until the report.
	isVerified        bool
	maxRoundTripCount int
}

const senderRoundTrip = time.Second

func TestFirstSendAfterARevocationTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	for _, c := range []repairCostCase{{8, false, false, 1}, {200, true, true, 1}, {8, true, false, 7}, {200, true, false, 7}} {
		t.Run(fmt.Sprint(c.offlineCount, "-", c.hasCommitted, "-", c.isVerified), func(t *testing.T) {
			t.Parallel()
			result := runInBubble(t, c.measureSend)
			t.Logf("the send took %v", result.Duration)
			if result.Error != "" || int(result.Duration/senderRoundTrip) > c.maxRoundTripCount {
				t.Errorf("the send returned %q after %v, expected success in %d round trips of %v",
					result.Error, result.Duration, c.maxRoundTripCount, senderRoundTrip)
			}
		})
	}
}

// openUploadWindow ends the slow start of sender's link. During that, a large commit takes one to four round trips,
// depending on the order in which goroutines handle simultaneous acknowledgements.
func openUploadWindow(t *testing.T, sender *fixture.Device) {
	const uploadCount, uploadBytes = 16, 60 << 10
	id, err := sender.CreateGroup(t.Context())
	requireSuccess(t, err)
	requireSuccess(t, fixture.RunParallel(t.Context(), uploadCount, func(ctx context.Context, _ int) error {
		_, err := sender.Send(ctx, id, make([]byte, uploadBytes))
		return err
	}))
}

func (c repairCostCase) measureSend(t *testing.T, directory string) callResult {
	g, ctx := startBusyGroup(t, directory), t.Context()
	sender, phone := g.enrolUsers("sender", 1, senderRoundTrip)[0], g.enrolUsers("owner", 1, 0)[0]
	config := phone.Config
	config.Name = "laptop"
	laptop, err := g.StartDevice(ctx, phone.LinkSibling, config)
	requireSuccess(t, err)
	g.id, err = g.observer.CreateGroupWith(ctx, append(g.enrolOfflineUsers("colleague", c.offlineCount), sender.User(), phone.User())...)
	requireSuccess(t, err)
	openUploadWindow(t, sender)
	if !c.isVerified {
		phone.Disconnect()
	}
	if c.hasCommitted {
		_, err = laptop.UpdateLeaf(ctx, g.id)
		requireSuccess(t, err)
	}
	time.Sleep(time.Second)
	phone.Connect()
	_, err = phone.Revoke(ctx, laptop.ID())
	requireSuccess(t, err)
	_, err = phone.WatchRevocation(ctx, laptop.ID(), nil)
	requireSuccess(t, err)
	requireSuccess(t, sender.SyncGroup(ctx, g.id))
	return g.measureCall("send", func(ctx context.Context) (engine.Position, error) {
		return sender.Send(ctx, g.id, []byte("text"))
	})
}
