package gateway

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/affinity"
	"korvel.example/korvel/internal/service/gateway/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var fieldHomeAddresses = wirefield.FindNumber(&korvelv1.ServerFrame{}, "home_addresses")

func (s *clientSession) describeForAffinity() affinity.Session {
	return affinity.Session{Organization: s.GetOrganization(), User: s.User, AcceptsHomes: s.acceptsHomes, Client: s}
}

// assignHomes returns AuthenticateResponse.home_addresses for s, which is active.
func (s *clientSession) assignHomes() []string {
	addresses, isElsewhere := s.connection.gateway.directory.AssignHomes(s.describeForAffinity())
	if isElsewhere {
		s.subscriber.MarkRedirected()
	}
	s.homesDigest.Store(xxhash.Sum64String(strings.Join(addresses, " ")))
	return addresses
}

// UpdateHomes implements affinity.Client.
func (s *clientSession) UpdateHomes() {
	previousDigest := s.homesDigest.Load()
	addresses := s.assignHomes()
	if s.homesDigest.Load() == previousDigest || !s.IsServable(session.ReadClock()) {
		return
	}
	o := &s.connection.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.endFrameLocked() // The list must be in one frame.
	for _, address := range addresses {
		o.appendField(traffic.Interactive, fieldHomeAddresses, []byte(address), nil)
	}
	o.startWriter()
}

func (g *Gateway) visitActiveSessions(yield func(affinity.Session) bool) {
	for s := range g.sessions.VisitSessions {
		if s.IsActive() && !yield(s.Owner.(*clientSession).describeForAffinity()) {
			return
		}
	}
}
