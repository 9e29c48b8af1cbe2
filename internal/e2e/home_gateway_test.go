package e2e

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestClientsMoveToTheirHomeGatewaysAndFailOverToAnother(t *testing.T) {
	s := newScenario(t, &localcluster.Options{NodeCount: 3, GatewayCount: 3, ZoneCount: 3})
	s.createGroups(1)
	addresses := s.Cluster.ClientAddresses()
	for _, address := range addresses { // A node joins the plan with its first session.
		s.OpenSession(s.colleague.User(), s.colleague.PrivateKey(), address)
	}
	var homes atomic.Pointer[[]string]
	session := s.Dial(transport.Config{}).OpenSession(s.laptop.User(), s.laptop.PrivateKey(), transport.Handler{
		Connected: func(_ *korvelv1.Hello, response *korvelv1.AuthenticateResponse) { homes.Store(&response.HomeAddresses) },
	})
	s.waitUntil("the user has homes", func() bool {
		session.Reauthenticate()
		time.Sleep(200 * time.Millisecond)
		return homes.Load() != nil && len(*homes.Load()) == 3
	})
	var usedAddress atomic.Pointer[string]
	isElsewhere := func(address string) bool { return !slices.Contains(*homes.Load(), address) }
	client := s.Dial(transport.Config{
		PreferredAddress: addresses[slices.IndexFunc(addresses, isElsewhere)], RebalancePeriod: 10 * time.Second,
		Observe: func(attempt transport.Attempt) {
			if named := attempt.Response.GetAuthenticate().GetHomeAddresses(); len(named) > 0 {
				homes.Store(&named)
			}
			if attempt.Request.GetSend() != nil {
				usedAddress.Store(&attempt.Address)
			}
		},
	})
	s.laptop.Disconnect()
	s.requireNoError(s.laptop.SetClient(client))
	s.waitUntil("the client prefers a home", func() bool {
		s.laptop.Disconnect()
		s.laptop.Connect()
		s.verifyDelivery(s.laptop, s.colleague)
		return !isElsewhere(client.GetPreferredAddress())
	})
	s.waitUntil("the client has moved", func() bool {
		time.Sleep(200 * time.Millisecond)
		s.verifyDelivery(s.laptop, s.colleague)
		return *usedAddress.Load() == client.GetPreferredAddress()
	})
	s.requireNoError(s.Cluster.Nodes()[slices.Index(addresses, client.GetPreferredAddress())].Kill())
	s.verifyDelivery(s.colleague, s.laptop)
	s.verifyDelivery(s.laptop, s.colleague)
}
