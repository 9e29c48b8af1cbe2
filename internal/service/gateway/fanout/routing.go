package fanout

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
)

func (t *groupTable) applyEvent(event *servicepb.StreamEvent, now time.Duration) {
	h, id, first := t.hub, GroupID(event.Key), event.AfterSequence+1
	g := h.index.findGroup(id)
	if g != nil && event.AfterSequence > g.head {
		h.invalidateGroup(g)
		g.head, g.lastRemoval = event.AfterSequence, event.AfterSequence
	}
	// A group without members may be leaving the stream's topics, so only a query adds the first.
	isNext := g != nil && event.AfterSequence == g.head
	isFollowed := isNext && g.members.count > 0
	if isNext {
		h.routeRecord(g, event, 0, now)
		h.removeUsers(g, event.RemovedUsers)
	}
	for _, name := range event.AddedUsers {
		u := h.index.usersByName[name]
		if u == nil {
			continue
		} else if isFollowed {
			h.addMember(g, u, first)
		} else {
			h.addQuery(id, query{user: u, hasCursor: true, cursor: first})
		}
		for _, s := range u.subscribers { // A device joins without the commit that adds it.
			s.queue.pushRange(id, missedRange{subscriber: s, after: first, last: first}, now)
		}
	}
	if isNext {
		for index := 1; index < int(event.RecordCount); index++ {
			h.routeRecord(g, event, index, now)
		}
		h.deleteGroupIfUnused(g)
	}
}

func (h *Hub) removeUsers(g *group, names []string) {
	for _, name := range names {
		g.lastRemoval = g.head
		if u := h.index.usersByName[name]; u != nil && h.index.findMember(g, u) != nil {
			h.index.removeMember(g, u)
		}
	}
}

// routeRecord advances g by the record of event at index, and queues it for the members.
func (h *Hub) routeRecord(g *group, event *servicepb.StreamEvent, index int, now time.Duration) {
	next := &update{id: g.id, after: g.head, head: g.head + 1}
	if index < len(event.Records) {
		next = newRecordUpdate(g.id, g.head+1, event.Records[index])
		next.isMessage, next.refreshedUsers = event.IsMessage, event.RefreshedUsers
		next.cause = classifyRecord(event, event.Records[index])
		if index == 0 {
			next.abridged = abridgeCommit(event.Records[0], event.AbridgementPlan, event.RemovedUsers)
		}
		next.span = startPushSpan(event.Records[index])
		h.cache.addUpdate(next, now)
	}
	if h.shouldHoldCommit(g, event, now) {
		h.holdCommit(g, next, event.DeferrableAuthor, now)
	} else if g.isHeld {
		h.pushHeldCommits(g, now, func(*user) bool { return true })
		h.endHold(g)
	}
	members := h.index.listMembers(g)
	for index := range members {
		if m := &members[index]; !g.isHeld || m.isPrompt {
			h.stageUser(h.index.getUser(m))
		}
	}
	h.lazy.routedBytes += int64(next.estimatePushBytes()) * int64(len(h.stagedQueues))
	h.pushToStaged(now, next)
	g.head, g.lastRecordTime, g.isBurst = next.head, now, now-g.lastRecordTime < activeDuration
}

// stageUser makes the subscribers of u recipients of the next pushToStaged. Staging lets the sessions
// of one connection share one copy.
func (h *Hub) stageUser(u *user) {
	for _, s := range u.subscribers {
		h.stageSubscriber(s)
	}
}

func (h *Hub) stageSubscriber(s *Subscriber) {
	if len(s.queue.staged) == 0 {
		h.stagedQueues = append(h.stagedQueues, s.queue)
	}
	s.queue.staged = append(s.queue.staged, s)
}

func (h *Hub) pushToStaged(now time.Duration, updates ...*update) {
	h.batching.pushCount.Add(int64(len(h.stagedQueues)))
	h.takeStaged(func(q *Queue) { q.pushUpdates(q.staged, updates, now, 0) })
}

// takeStaged visits the queues with staged subscribers, and then unstages those.
func (h *Hub) takeStaged(visit func(*Queue)) {
	for _, q := range h.stagedQueues {
		visit(q)
		clear(q.staged)
		q.staged = q.staged[:0]
	}
	clear(h.stagedQueues)
	h.stagedQueues = h.stagedQueues[:0]
}

// pushToMember serves servicepb.NodeMethodPushToMember.
func (h *Hub) pushToMember(_ context.Context, payload []byte) (user []byte, _ error) {
	var request servicepb.MemberPushRequest
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if size := len(request.Update.GetGroupId()); size != len(GroupID{}) {
		return nil, fmt.Errorf("update.group_id has %d bytes, expected %d", size, len(GroupID{}))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if g := h.index.findGroup(GroupID(request.Update.GroupId)); g != nil {
		return []byte(h.pushToAvailableMember(g, &request, h.config.ReadClock())), nil
	}
	return nil, nil
}

// scanCandidates yields the members of g among preferredUsers, and then all from a random one, which spreads
// the work that they are asked for. One user can be a neighbor in thousands of groups, so it is not preferred again at once.
func (h *Hub) scanCandidates(g *group, preferredUsers []string, now time.Duration) iter.Seq[*user] {
	isBusy := func(s *Subscriber) bool { return now < s.preferenceTime }
	return func(yield func(*user) bool) {
		for _, name := range preferredUsers {
			u := h.index.usersByName[name]
			if u != nil && !slices.ContainsFunc(u.subscribers, isBusy) && h.index.findMember(g, u) != nil && !yield(u) {
				return
			}
		}
		members := h.index.listMembers(g)
		for start, offset := rand.IntN(len(members)+1), 0; offset < len(members); offset++ {
			if !yield(h.index.getUser(&members[(start+offset)%len(members)])) {
				return
			}
		}
	}
}

func (h *Hub) pushToAvailableMember(g *group, request *servicepb.MemberPushRequest, now time.Duration) string {
	// A device with a pending revocation has time only for a commit that also refreshes its own leaf.
	isForSiblings := len(request.IncludedUsers) > 0 && len(request.Update.GetCommitInvitation().GetReplacements()) > 0
	for u := range h.scanCandidates(g, request.PreferredUsers, now) {
		index := slices.IndexFunc(u.subscribers, func(s *Subscriber) bool {
			return (isForSiblings || !s.Session.IsRefreshing()) && s.isAvailable(now)
		})
		if index < 0 || slices.Contains(request.ExcludedUsers, u.name) ||
			len(request.IncludedUsers) > 0 && !slices.Contains(request.IncludedUsers, u.name) {
			continue
		}
		h.pushHeldCommitsToUser(g, u, now)
		s := u.subscribers[index]
		s.preferenceTime = now + maxLiveAge
		selected := &update{
			id: g.id, after: g.head, head: g.head, isImmediate: true, encoded: wirefield.EncodeMessage(request.Update),
			cause: traffic.CauseRefresh,
		}
		s.queue.pushUpdates([]*Subscriber{s}, []*update{selected}, now, 0)
		return u.name
	}
	return ""
}

// isAvailable reports whether the device of s can probably answer a push at once.
func (s *Subscriber) isAvailable(now time.Duration) bool {
	return s.hasSummary && !s.NotificationsOnly && s.Session.IsServable(now) && !s.queue.isBehind()
}
