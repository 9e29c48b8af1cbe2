//go:build faulttest

package history

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
)

func TestFaultLinkAfterOwnSendGivesAGap(t *testing.T) {
	runWithControl(t, defaultCluster, func(t *testing.T, c *cluster, hasTrigger bool) {
		phone, bob := c.enrolUser("alice"), c.enrolUser("bob")
		sender := map[bool]*client{true: phone, false: bob}[hasTrigger]
		ctx, cancel := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		for range 8 {
			id := phone.createGroup(bob)
			senders.Go(func() {
				for ctx.Err() == nil {
					_, _ = sender.instance.Load().Send(t.Context(), id, []byte("during the link"))
				}
			})
		}
		defer senders.Wait()
		defer cancel()
		for index := range 12 {
			tablet := phone.linkDevice(fmt.Sprint("tablet", index))
			time.Sleep(300 * time.Millisecond)
			tablet.stopInstance(false)
			for _, event := range tablet.deliveries {
				if event.Kind == device.EventGap {
					t.Errorf("%s has a gap after its EventJoined: %s", tablet, formatEvent(event.Event))
				}
			}
		}
	})
}
