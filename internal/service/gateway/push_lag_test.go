package gateway

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/bubble"
)

func TestPushesOfAClosedConnectionAddNoLag(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		b := newBackend(t)
		g := b.startGateway(t, Config{
			Link:            traffic.NewLink(traffic.KindNodeLink, func(traffic.Probe) {}),
			ExchangePushLag: func(lag time.Duration) time.Duration { return lag },
		})
		s := connectClient(t, g).openSession("kofi")
		ids := b.createGroups(1, s.user)
		s.expectChangedGroups(s.sendRequest(buildResume(ids, false)))
		for range 200 {
			b.appendRecord(ids[0], make([]byte, 32<<10), nil, nil)
			time.Sleep(500 * time.Millisecond)
		}
		s.disconnect()
		time.Sleep(time.Second)
		if queuedCount, writtenCount := g.hub.CountPushes(); queuedCount != writtenCount {
			t.Errorf("%d pushes count as queued after their connection closed, expected 0", queuedCount-writtenCount)
		}
	})
}
