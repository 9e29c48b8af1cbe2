package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

// The clients connect before the gateways have a plan, one to each node.
func TestClientsOfOneUserMoveToOneGatewayInEachZone(t *testing.T) {
	const zoneCount = 3
	s := newScenario(t, &localcluster.Options{NodeCount: zoneCount, GatewayCount: zoneCount, ZoneCount: zoneCount})
	s.createGroups(1)
	nodes := s.Cluster.Nodes()
	devices, usedAddresses := make([]*fixture.Device, len(nodes)), make([]atomic.Value, len(nodes))
	for index, node := range nodes {
		devices[index] = s.linkDevice(fmt.Sprint("device ", index))
		devices[index].Disconnect()
		s.requireNoError(devices[index].SetClient(s.Dial(transport.Config{
			PreferredAddress: node.ClientAddress, RebalancePeriod: 10 * time.Second,
			Observe: func(attempt transport.Attempt) {
				if attempt.Request.GetSubscribe().GetSummary() != nil {
					usedAddresses[index].Store(attempt.Address)
				}
			},
		})))
	}
	for _, d := range devices {
		d.Connect()
		s.requireNoError(d.Sync(s.ctx))
	}
	s.waitUntil("the clients use one node in each zone", func() bool {
		var zones []string
		for _, node := range nodes {
			for index := range usedAddresses {
				if usedAddresses[index].Load() == node.ClientAddress {
					zones = append(zones, node.Zone)
					break
				}
			}
		}
		slices.Sort(zones)
		return len(zones) > 0 && len(zones) == len(slices.Compact(zones))
	})
	s.verifyDelivery(s.colleague, devices...)
	index := slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.ClientAddress == usedAddresses[0].Load() })
	s.requireNoError(nodes[index].Kill())
	s.verifyDelivery(s.colleague, devices...)
}
