package fanout

import (
	"korvel.example/korvel/internal/platform/prefetch"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// maxPrefetchedUsers keeps what is prefetched for the events of one read within a core's own cache.
	maxPrefetchedUsers = 256
	// maxPrefetchedPushes bounds the time for which a long queue is locked.
	maxPrefetchedPushes = 8
)

// routePrefetcher visits the recipients of several events breadth first, so that their cache misses overlap.
// The Hub's mutex guards its buffers.
type routePrefetcher struct {
	groups []*group
	users  []*user
	queues []*Queue
}

func (*accountTable) prefetchEvents([]*servicepb.StreamEvent) {}

func (t *groupTable) prefetchEvents(events []*servicepb.StreamEvent) {
	x, p := &t.hub.index, &t.hub.prefetcher
	for _, event := range events[:min(len(events), maxPrefetchedUsers)] {
		if g := x.findGroup(GroupID(event.Key)); g != nil {
			p.groups = append(p.groups, g)
			prefetch.LoadObject(g)
		}
	}
	for _, g := range p.groups {
		prefetch.LoadSlice(x.listMembers(g))
	}
	for _, g := range p.groups {
		members := x.listMembers(g)
		for index := range min(len(members), maxPrefetchedUsers-len(p.users)) {
			p.users = append(p.users, x.getUser(&members[index]))
		}
	}
	for _, u := range p.users {
		prefetch.LoadSlice(u.subscribers)
	}
	for _, u := range p.users {
		for _, s := range u.subscribers {
			p.queues = append(p.queues, s.queue)
		}
	}
	for _, q := range p.queues {
		prefetch.LoadObject(q)
	}
	for _, q := range p.queues {
		prefetch.LoadTarget(q.connection)
	}
	clear(p.users)
	clear(p.queues)
	p.groups, p.users, p.queues = p.groups[:0], p.users[:0], p.queues[:0]
}

// PrefetchPushes starts loading the first pushes of q.
func (q *Queue) PrefetchPushes() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, push := range q.live[:min(len(q.live), maxPrefetchedPushes)] {
		prefetch.LoadObject(push.update)
		prefetch.LoadObject(push.subscriber)
	}
}

// PrefetchRecords starts loading what the pushes of PrefetchPushes point to.
func (q *Queue) PrefetchRecords() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, push := range q.live[:min(len(q.live), maxPrefetchedPushes)] {
		prefetch.LoadSlice(push.update.encoded)
		prefetch.LoadTarget(push.subscriber.Session)
	}
}
