package group

import (
	"cmp"

	"korvel.example/korvel/internal/servicepb"
)

// FindPosition returns the position of a group for a fetch of user, or zero if it is not cached.
// The caller must exclude Apply.
func (m *Machine) FindPosition(id ID, user string) Position {
	m.readMutex.Lock()
	defer m.readMutex.Unlock()
	group, found := m.groups.Get(id)
	position := group.getPosition()
	if found && group.hasSender([]byte(user)) {
		position.memberSequence = group.LastAdditionSequence
	}
	return position
}

// HeadQuery finds the head of each group that a gateway subscribes to, and how far its users may
// read. Its steps are [NewHeadQuery], [Machine.StartHeadQuery] and, unless that is enough,
// [HeadQuery.ReadMisses] and [Machine.FinishHeadQuery], so that no read of the store delays Apply.
type HeadQuery struct {
	// Heads has one element for each topic.
	Heads  []*servicepb.GroupHead
	topics []*servicepb.Topic
	// misses are the topics that the cache could not answer in cacheGeneration.
	misses          []headMiss
	cacheGeneration uint64
	loadedGroups    []*groupState
}

type headMiss struct {
	topic *servicepb.Topic
	head  *servicepb.GroupHead
	// needsSenders is false if the cache has all members, so a user of topic is not one.
	needsSenders bool
}

// NewHeadQuery allocates the result, so that no garbage collection work delays Apply.
func NewHeadQuery(topics []*servicepb.Topic) *HeadQuery {
	q, heads := &HeadQuery{Heads: make([]*servicepb.GroupHead, len(topics)), topics: topics}, make([]servicepb.GroupHead, len(topics))
	for index, topic := range topics {
		q.Heads[index], heads[index].ReadableSequences = &heads[index], make([]uint64, len(topic.Users))
	}
	return q
}

// StartHeadQuery answers the topics that the cache can. It may be repeated before ReadMisses.
// The caller must exclude Apply.
func (m *Machine) StartHeadQuery(q *HeadQuery) {
	m.readMutex.Lock()
	defer m.readMutex.Unlock()
	q.misses = q.misses[:0]
	for index, topic := range q.topics {
		if id, err := ParseID(topic.Key); err == nil {
			if group, found := m.groups.Get(id); !found || !group.fillHead(q.Heads[index], topic.Users) {
				q.misses = append(q.misses, headMiss{topic, q.Heads[index], !found || !group.hasAllSenders()})
			}
		}
	}
	q.cacheGeneration = m.groups.generation
}

// fillHead reports whether all users are known to be members. It skips the others.
func (g *groupState) fillHead(head *servicepb.GroupHead, users []string) (isComplete bool) {
	head.HeadSequence, isComplete = g.head, true
	head.LastAdditionSequence, head.LastRemovalSequence = g.LastAdditionSequence, g.LastRemovalSequence
	for index, user := range users {
		if head.ReadableSequences[index] = servicepb.UnlimitedSequence; !g.hasSender([]byte(user)) {
			head.ReadableSequences[index], isComplete = 0, false
		}
	}
	return isComplete
}

// HasMisses reports whether Heads needs ReadMisses.
func (q *HeadQuery) HasMisses() bool { return len(q.misses) > 0 }

// ReadMisses completes Heads from a snapshot that was taken after the query started.
func (q *HeadQuery) ReadMisses(v *View) error {
	for _, miss := range q.misses {
		topic, head := miss.topic, miss.head
		group := v.readGroup(ID(topic.Key))
		if group == nil {
			continue
		}
		if miss.needsSenders {
			group.setSenders(v.ListMembers(group.id))
			q.loadedGroups = append(q.loadedGroups, group)
		}
		group.fillHead(head, topic.Users)
		for index, user := range topic.Users {
			if head.ReadableSequences[index] != 0 {
				continue
			}
			if member := v.GetMember(group.id, user); member != nil {
				head.ReadableSequences[index] = cmp.Or(member.Spans[len(member.Spans)-1].LastSequence, servicepb.UnlimitedSequence)
			}
		}
	}
	return nil
}

// FinishHeadQuery caches what ReadMisses read, unless Apply may have changed it since. Apply caches
// each group that it changes, so an absent group is unchanged if the cache has dropped nothing.
// The caller must exclude Apply.
func (m *Machine) FinishHeadQuery(q *HeadQuery) {
	m.readMutex.Lock()
	defer m.readMutex.Unlock()
	for _, loaded := range q.loadedGroups {
		if m.groups.generation != q.cacheGeneration {
			return
		}
		if cached, found := m.groups.Peek(loaded.id); !found {
			m.cacheGroup(loaded)
		} else if cached.LastRemovalSequence == loaded.LastRemovalSequence && cached.MemberCount == loaded.MemberCount {
			cached.senders = append(cached.senders[:0], loaded.senders...)
			m.cacheGroup(cached)
		}
	}
}
