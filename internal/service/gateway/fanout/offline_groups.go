package fanout

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/service/servicepb"
)

// groupsPerLock bounds the time for which selectOfflineGroups delays pushes.
const groupsPerLock = 256

// selectOfflineGroups serves servicepb.NodeMethodSelectOfflineGroups.
func (h *Hub) selectOfflineGroups(_ context.Context, payload []byte) ([]byte, error) {
	var request, reply servicepb.GroupIDs
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	for groupIDs := range slices.Chunk(request.GroupIds, groupsPerLock) {
		h.mutex.Lock()
		reply.GroupIds = append(reply.GroupIds, slices.DeleteFunc(groupIDs, h.servesMember)...)
		h.mutex.Unlock()
	}
	return reply.MarshalVT()
}

// servesMember reports whether a member of the group has a session that is served. The caller holds the mutex.
func (h *Hub) servesMember(groupID []byte) bool {
	if len(groupID) != len(GroupID{}) {
		return false
	}
	g, now := h.index.findGroup(GroupID(groupID)), h.config.ReadClock()
	if g == nil {
		return false
	}
	for u := range h.scanCandidates(g, nil, now) {
		if slices.ContainsFunc(u.subscribers, func(s *Subscriber) bool { return s.Session.IsServable(now) }) {
			return true
		}
	}
	return false
}
