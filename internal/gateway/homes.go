package gateway

import "korvel.example/korvel/internal/gateway/affinity"

func (s *clientSession) describeForAffinity() affinity.Session {
	return affinity.Session{Organization: s.GetOrganization(), User: s.User, AcceptsHomes: s.acceptsHomes}
}

// assignHomes returns AuthenticateResponse.home_addresses for s, which is active.
func (s *clientSession) assignHomes() []string {
	addresses, isElsewhere := s.connection.gateway.directory.AssignHomes(s.describeForAffinity())
	if isElsewhere {
		s.subscriber.MarkRedirected()
	}
	return addresses
}

func (g *Gateway) visitActiveSessions(yield func(affinity.Session) bool) {
	for s := range g.sessions.VisitSessions {
		if s.IsActive() && !yield(s.Owner.(*clientSession).describeForAffinity()) {
			return
		}
	}
}
