package fanout

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/service/push"
)

// A gateway needs only the headers of a group in which no member is online there. Changes of that state
// travel with the stream's next read, so they cost no call. See journal/home-gateways.md.

// onlineGracePeriod is how long a user counts as online after the last session.
const onlineGracePeriod = 10 * time.Second

func (h *Hub) setOnline(u *user, isOnline bool) {
	if u.isOnline == isOnline {
		return
	}
	u.isOnline = isOnline
	for g := range h.index.scanGroups(u) {
		if isOnline {
			h.setHeaderOnly(g, false)
		} else if !g.isHeaderOnly {
			h.updateRecordDemand(g)
		}
	}
}

func (h *Hub) updateRecordDemand(g *group) {
	members := h.index.listMembers(g)
	h.setHeaderOnly(g, len(members) > 0 && !slices.ContainsFunc(members, func(m member) bool { return h.index.getUser(&m).isOnline }))
}

func (h *Hub) setHeaderOnly(g *group, isHeaderOnly bool) {
	switch t := h.groupTables[g.tableIndex]; {
	case g.isHeaderOnly == isHeaderOnly:
	case isHeaderOnly:
		t.headerOnlyTopics = append(t.headerOnlyTopics, push.ComputeTopic(g.id[:]))
	default:
		t.completeTopics = append(t.completeTopics, push.ComputeTopic(g.id[:]))
	}
	g.isHeaderOnly = isHeaderOnly
}

// addMember is membershipIndex.addMember for a group of the streams.
func (h *Hub) addMember(g *group, u *user, firstSequence uint64) *member {
	m := h.index.addMember(g, u, firstSequence)
	if g.isHeaderOnly && u.isOnline || g.members.count == 1 {
		h.updateRecordDemand(g)
	}
	return m
}

func (t *groupTable) listHeaderOnlyTopics() (topics []push.Topic) {
	for slot := range t.hub.index.groups.slotCount {
		if g := t.hub.index.groups.getElement(slot); g.isHeaderOnly && int(g.tableIndex) == t.id.Index() {
			topics = append(topics, push.ComputeTopic(g.id[:]))
		}
	}
	return topics
}
