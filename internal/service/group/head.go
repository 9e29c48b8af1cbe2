package group

import (
	"cmp"

	"korvel.example/korvel/internal/service/servicepb"
)

// FindPosition returns the position of a group for a fetch of user, or zero if it is not cached.
// The caller must exclude Apply.
func (m *Machine) FindPosition(id ID, user string) Position {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	group := m.groups.peekGroup(id)
	position := group.getPosition()
	if group != nil && group.hasSender([]byte(user)) {
		position.memberSequence = group.LastAdditionSequence
	}
	return position
}

// HeadQuery finds the head of each group that a gateway subscribes to, and how far its users may
// read. Its steps are [NewHeadQuery], [Machine.StartHeadQuery] and, unless that is enough,
// [HeadQuery.ReadMisses] and [Machine.FinishHeadQuery], so that no read of the store delays Apply.
type HeadQuery struct {
	topics []servicepb.GroupTopic
	heads  []servicepb.GroupHead
	// misses are the topics that the cache could not answer at evictionCount.
	misses        []headMiss
	evictionCount uint64
	loadedGroups  []*groupState
}

type headMiss struct {
	topicIndex int
	// needsSenders is false if the cache has all members, so a user of topic is not one.
	needsSenders bool
}

// NewHeadQuery returns a query that stores the head of each of topics in heads.
func NewHeadQuery(topics []servicepb.GroupTopic, heads []servicepb.GroupHead) *HeadQuery {
	return &HeadQuery{topics: topics, heads: heads}
}

// StartHeadQuery answers the topics that the cache can. It may be repeated before ReadMisses.
// The caller must exclude Apply.
func (m *Machine) StartHeadQuery(q *HeadQuery) {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	q.misses = q.misses[:0]
	for index, topic := range q.topics {
		group, isSender, hasAllSenders := m.groups.peekSender(topic.ID, topic.User)
		if group == nil || !group.fillHead(&q.heads[index], topic, isSender) {
			q.misses = append(q.misses, headMiss{index, !hasAllSenders})
		}
	}
	q.evictionCount = m.groups.evictionCount
}

// fillHead reports whether head is complete without the row of topic.User. Otherwise it grants no access.
func (g *groupState) fillHead(head *servicepb.GroupHead, topic servicepb.GroupTopic, isSender bool) (isComplete bool) {
	*head = servicepb.GroupHead{HeadSequence: g.head, FirstSequence: g.LastAdditionSequence}
	if topic.User == "" || !isSender || topic.KnownSequence > 0 && topic.KnownSequence+1 < g.LastAdditionSequence {
		return topic.User == ""
	}
	head.ReadableSequence = servicepb.UnlimitedSequence
	return true
}

// HasMisses reports whether the query needs ReadMisses.
func (q *HeadQuery) HasMisses() bool { return len(q.misses) > 0 }

// ReadMisses completes the heads from a snapshot that was taken after the query started.
func (q *HeadQuery) ReadMisses(v *View) error {
	for _, miss := range q.misses {
		topic, head := q.topics[miss.topicIndex], &q.heads[miss.topicIndex]
		var group *groupState
		if !miss.needsSenders {
			group = v.readGroup(topic.ID)
		} else if group = v.readGroupWithSenders(topic.ID, nil); group != nil {
			q.loadedGroups = append(q.loadedGroups, group)
		}
		if group == nil || group.fillHead(head, topic, group.hasSender([]byte(topic.User))) {
			continue
		}
		if member := v.GetMember(group.id, topic.User); member != nil {
			span := member.Spans[len(member.Spans)-1]
			head.FirstSequence, head.ReadableSequence = span.FirstSequence, cmp.Or(span.LastSequence, servicepb.UnlimitedSequence)
		}
	}
	return nil
}

// FinishHeadQuery caches what ReadMisses read, unless Apply may have changed it since. Apply caches
// each group that it changes, so an absent group is unchanged if the cache has dropped nothing.
// The caller must exclude Apply.
func (m *Machine) FinishHeadQuery(q *HeadQuery) {
	m.cacheMutex.Lock()
	defer m.cacheMutex.Unlock()
	m.cacheLoadedGroups(q.loadedGroups, q.evictionCount)
}

// cacheLoadedGroups takes the cache's evictionCount from before the snapshot that groups were read from.
func (m *Machine) cacheLoadedGroups(groups []*groupState, evictionCount uint64) {
	for _, loaded := range groups {
		if m.groups.evictionCount != evictionCount {
			return
		}
		switch cached, _, hasAllSenders := m.groups.peekSender(loaded.id, ""); {
		case cached == nil:
			m.groups.putIdleGroup(loaded)
		case !hasAllSenders && cached.LastRemovalSequence == loaded.LastRemovalSequence && cached.MemberCount == loaded.MemberCount:
			cached = m.groups.getGroup(loaded.id)
			cached.senders = append(cached.senders[:0], loaded.senders...)
			m.cacheGroup(cached)
			m.groups.enforceLimit()
		}
	}
}
