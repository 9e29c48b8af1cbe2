package traffic

import (
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestKeyWithOneItemAtATimeGetsOnlyItsPart(t *testing.T) {
	var queue FairQueue[string, List[float64], *List[float64]]
	for range 10 {
		queue.GetBacklog("a").PushBack(1)
	}
	queue.GetBacklog("b").PushBack(3)
	var order strings.Builder
	for range 9 {
		queue.ServeNext(func(key string, costs *List[float64]) float64 {
			order.WriteString(key)
			if key == "b" {
				defer func() { queue.GetBacklog("b").PushBack(3) }()
			}
			return costs.PopFront()
		})
	}
	if expected := "abaaabaaa"; order.String() != expected {
		t.Errorf("the keys were served in the order %s, expected %s", &order, expected)
	}
}

func TestFullLinkIsDividedByShareAndNotByConnections(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const writeBytes, grantCount = 1 << 10, 400
		link := NewLink(KindNodeLink, func(Probe) {})
		windowBytes := link.GetStatistics().WindowBytes
		link.RequestWrite(QueuePush, int(windowBytes), nil)
		var small, large Share
		small.SetFraction(0.25)
		large.SetFraction(0.75)
		grantCounts := map[*Share]int{}
		for _, share := range []*Share{&small, &large} {
			for range grantCount {
				link.RequestFlowWrite(QueuePush, share, &Flow{}, writeBytes, func() { grantCounts[share]++ })
			}
		}
		link.DiscardProbe(Probe{offset: grantCount * writeBytes})
		if grantCounts[&small] != grantCount/4 || grantCounts[&large] != grantCount*3/4 {
			t.Errorf("the organizations got %d and %d of %d writes, expected a quarter and three quarters",
				grantCounts[&small], grantCounts[&large], grantCount)
		}
		link.DiscardProbe(Probe{offset: 2 * windowBytes})
		time.Sleep(time.Second)
	})
}
