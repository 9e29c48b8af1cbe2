package fanout

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/push"
	"korvel.example/korvel/internal/servicepb"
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
	for _, slot := range u.groupSlots {
		if g := h.index.groups.getElement(slot); g.isHeaderOnly == isOnline {
			h.updateRecordDemand(g)
		}
	}
}

func (h *Hub) updateRecordDemand(g *group) {
	members := h.index.listMembers(g)
	isHeaderOnly := len(members) > 0 && !slices.ContainsFunc(members, func(m member) bool { return h.index.getUser(&m).isOnline })
	if g.isHeaderOnly != isHeaderOnly {
		g.isHeaderOnly = isHeaderOnly
		h.groupTables[g.tableIndex].headerOnly.setTopic(push.ComputeTopic(g.id[:]), isHeaderOnly)
	}
}

// addMember is membershipIndex.addMember for a group of the streams.
func (h *Hub) addMember(g *group, u *user, firstSequence uint64) *member {
	m := h.index.addMember(g, u, firstSequence)
	if g.isHeaderOnly && u.isOnline || g.members.count == 1 {
		h.updateRecordDemand(g)
	}
	return m
}

// headerOnlyTopics is the set of a stream's topics whose records the leader omits.
type headerOnlyTopics struct {
	topics map[push.Topic]struct{}
	// changed holds those of which the leader has not been told, possibly more than once.
	changed []push.Topic
}

func (t *headerOnlyTopics) setTopic(topic push.Topic, isHeaderOnly bool) {
	if isHeaderOnly {
		t.topics[topic] = struct{}{}
	} else {
		delete(t.topics, topic)
	}
	t.changed = append(t.changed, topic)
}

func (t *headerOnlyTopics) moveChanges(request *servicepb.ReadStreamRequest) {
	for _, topic := range t.changed {
		if _, isHeaderOnly := t.topics[topic]; isHeaderOnly {
			request.HeaderOnlyTopics = append(request.HeaderOnlyTopics, topic)
		} else {
			request.CompleteTopics = append(request.CompleteTopics, topic)
		}
	}
	t.changed = nil
}
