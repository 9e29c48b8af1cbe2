package gateway

import "korvel.example/korvel/internal/gateway/affinity"

func (s *session) describeForAffinity() affinity.Session {
	return affinity.Session{Organization: s.organization, User: s.user, AcceptsHomes: s.acceptsHomes}
}

// assignHomes returns AuthenticateResponse.home_addresses for s, which is active.
func (s *session) assignHomes() []string {
	addresses, isElsewhere := s.connection.gateway.directory.AssignHomes(s.describeForAffinity())
	if isElsewhere {
		s.subscriber.MarkRedirected()
	}
	return addresses
}

func (g *Gateway) visitActiveSessions(yield func(affinity.Session) bool) {
	for _, l := range g.leases {
		for _, s := range l.listSessions() {
			if s.isActive.Load() && !yield(s.describeForAffinity()) {
				return
			}
		}
	}
}
