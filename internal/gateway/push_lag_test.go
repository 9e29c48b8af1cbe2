package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/traffic"
)

func TestClientsLeaveOnlyANodeWhosePushesLagMoreThanItsPeers(t *testing.T) {
	for _, doPeersLag := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackend(t)
			g := b.startGateway(t, Config{
				Link: traffic.NewLink(traffic.NodeLinkPolicy, func(traffic.Probe) {}),
				ExchangePushLag: func(lag time.Duration) time.Duration {
					if doPeersLag {
						return lag
					}
					return 0
				},
			})
			s := connectClient(t, g).openSession("kofi")
			ids := b.createGroups(1, s.user)
			s.expectChangedGroups(s.sendRequest(buildResume(ids, false)))
			for range 200 {
				b.appendRecord(ids[0], make([]byte, 32<<10), nil, nil)
				time.Sleep(500 * time.Millisecond)
			}
			if s.isIsolated.Load() == doPeersLag {
				t.Errorf("the client was told to move: %t, the peers lag: %t", s.isIsolated.Load(), doPeersLag)
			}
			s.disconnect()
			time.Sleep(time.Second)
			if queuedCount, writtenCount := g.hub.CountPushes(); queuedCount != writtenCount {
				t.Errorf("%d pushes count as queued after their connection closed, expected 0", queuedCount-writtenCount)
			}
		})
	}
}
