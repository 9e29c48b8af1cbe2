package peer

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/test/bubble"
)

func TestFailedProbesDoNotOpenTheLink(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		transport := NewTransport(Config{
			NodeID: 1, TLS: newClusterTLS(), Logger: slog.New(slog.DiscardHandler),
			ListAddresses: func(NodeID, string) []string { return nil },
		})
		defer transport.Close()
		transport.references.Store(&[]*path{{transport: transport, node: 2}})
		link := transport.GetLink()
		writeBytes := int(link.GetStatistics().WindowBytes)
		var waitingCount atomic.Int32
		for range 10 {
			if !link.RequestWrite(traffic.QueuePush, writeBytes, func() { waitingCount.Add(-1) }) {
				waitingCount.Add(1)
			}
		}
		time.Sleep(monitorInterval / 2)
		if grantedBytes := link.GetStatistics().GrantedBytes; grantedBytes != int64(writeBytes) {
			t.Errorf("%d bytes were granted without an answered probe, expected %d", grantedBytes, writeBytes)
		}
		time.Sleep(2 * monitorInterval)
		if count := waitingCount.Load(); count > 0 {
			t.Errorf("%d writes wait on a node without peers", count)
		}
	})
}

func TestSilentPeerRemainsAReferenceOnlyWithoutAHeardOne(t *testing.T) {
	p := startPair(t, newClusterTLS())
	build := func(node NodeID, heardTickCount int) *connection {
		path := &path{transport: p.client, node: node}
		return &connection{lane: LaneControl, path: path, heardTickCount: heardTickCount, unregister: func() {}}
	}
	local := &Transport{}
	for _, heardTickCount := range []int{0, unheardTicks} {
		local.selectReferences([]*connection{build(3, 0), build(4, heardTickCount)})
		references := *local.references.Load()
		hasOnlyHeard := len(references) == 1 && references[0].node == 4
		if heardTickCount == 0 && len(references) != 2 || heardTickCount > 0 && !hasOnlyHeard {
			t.Errorf("with heardTickCount %d for node 4, there are %d references", heardTickCount, len(references))
		}
	}
}
