package peer

import (
	"net"
	"testing"
)

func TestOnlySilenceOfMostPeersIsIsolation(t *testing.T) {
	transport := &Transport{outbound: map[destination]*connection{}}
	connect := func(node NodeID, lane Lane, isAnswering bool) *connection {
		c := newConnection(&path{transport: transport, node: node}, lane)
		c.isEstablished.Store(true)
		for range unheardTicks {
			c.hasSent = true
			if err := c.checkOutboundLocked(isAnswering); err != nil {
				t.Fatal(err)
			}
		}
		transport.outbound[destination{node, lane}] = c
		return c
	}
	expectIsolation := func(state string, expected bool) {
		if transport.IsIsolated() != expected {
			t.Errorf("IsIsolated is %t when %s", !expected, state)
		}
	}
	connect(4, LaneBulk, false).isEstablished.Store(false)
	connect(5, LaneBulk, false).isEstablished.Store(false)
	expectIsolation("only bulk connections are being opened", false)
	connect(2, LaneRequest, false)
	expectIsolation("one peer is silent", false)
	connect(3, LaneRequest, false)
	expectIsolation("both peers are silent", true)
	control := connect(2, LaneControl, true)
	expectIsolation("an overloaded peer answers on another lane", false)
	control.fail(net.ErrClosed)
	connect(3, LaneRequest, false).fail(net.ErrClosed)
	expectIsolation("one peer is silent and one refuses connections", false)
}
