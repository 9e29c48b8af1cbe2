package fanout

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/service/servicepb"
)

// The reasons for these values are in journal/lazy-commits.md.
const (
	// A group is active for activeDuration after two records that are at most as far apart.
	activeDuration = 2 * time.Second
	// A held commit is due at a random time in this range, which spreads a revocation's pushes.
	minHoldDuration, maxHoldDuration = 3 * time.Second, 25 * time.Second
	// A released commit waits up to releaseDelay for a write that its connection makes anyway.
	releaseDelay = maxLiveAge * 3 / 4
	// maxHeldCount bounds the commits that precede a group's next message.
	maxHeldCount = 16
	// heldBytesDivisor bounds the memory of held commits to a part of Config.CacheBytes.
	heldBytesDivisor = 4
	// In each maintenanceInterval, due commits add at most minReleaseBytes and this part of the bytes of the
	// other pushes. The node's link does not show a shortage of CPU, or a bottleneck nearer to the devices.
	minReleaseBytes, releaseShareDivisor = 800 << 10, 4
	// promptDeliveryRate is how many deliveries of deferrable commits a second are too few to hold.
	promptDeliveryRate = 500
	// A user in minPromptGroupCount groups gets every commit at once. The held ones would otherwise take
	// seconds of the link just when that user's own refresh needs them.
	minPromptGroupCount = 1000
)

// heldCommits says that the records after a sequence were pushed only to members with isPrompt.
type heldCommits struct {
	after       uint64
	releaseTime time.Duration
	// updates outlive the record cache, so that the group's next message waits for no read.
	updates []*update
	// holdCount is lazyCommits.holdCount after the last of updates.
	holdCount uint64
}

// isUnknownTo is false if the reply to a summary has told s of the commits, so that its device reads them.
func (c *heldCommits) isUnknownTo(s *Subscriber) bool { return s.knownHoldCount < c.holdCount }

// lazyCommits delays the commits of quiet groups that change no membership. Nobody needs one before the
// group's next record, and a revocation makes thousands at once.
type lazyCommits struct {
	held          map[*group]*heldCommits
	promptLimiter *rate.Limiter
	// holdCount numbers the commits that were held. byteCount is the size of those that still are.
	holdCount uint64
	byteCount int
	// spareBytes may be released now. It is negative after the release of a large group.
	spareBytes int64
	// routedBytes is the size of the other pushes of this maintenanceInterval.
	routedBytes int64
}

func newLazyCommits() lazyCommits {
	return lazyCommits{held: map[*group]*heldCommits{}, promptLimiter: rate.NewLimiter(promptDeliveryRate, promptDeliveryRate)}
}

// getPushedSequence returns the last record of g that was queued for m.
func (l *lazyCommits) getPushedSequence(g *group, m *member) uint64 {
	if g.isHeld && !m.isPrompt {
		return l.held[g].after
	}
	return g.head
}

func (l *lazyCommits) forgetGroup(g *group) {
	if g.isHeld {
		for _, held := range l.held[g].updates {
			l.byteCount -= held.estimateMemoryBytes()
		}
		g.isHeld = false
		delete(l.held, g)
	}
}

func (h *Hub) shouldHoldCommit(g *group, event *servicepb.StreamEvent, now time.Duration) bool {
	if event.DeferrableAuthor == "" || g.isBurst && now-g.lastRecordTime < activeDuration {
		return false
	} else if g.isHeld {
		return len(h.lazy.held[g].updates) < maxHeldCount
	}
	deliveryCount, members := 0, h.index.listMembers(g)
	for index := range members {
		deliveryCount += len(h.index.getUser(&members[index]).subscribers)
	}
	return deliveryCount > 0 && (h.isLinkFull(now) || !h.lazy.promptLimiter.AllowN(time.Now(), deliveryCount))
}

// holdCommit makes next, the next record of g, go only to the users who need it at once.
func (h *Hub) holdCommit(g *group, next *update, author string, now time.Duration) {
	l := &h.lazy
	if !g.isHeld {
		releaseTime := now + minHoldDuration + rand.N(maxHoldDuration-minHoldDuration)
		g.isHeld, l.held[g] = true, &heldCommits{after: g.head, releaseTime: releaseTime}
	}
	h.metrics.heldCommits.Inc()
	h.pushHeldCommits(g, now, func(u *user) bool {
		return u.name == author || len(u.groupSlots) >= minPromptGroupCount ||
			len(u.subscribers) > 0 && u.subscribers[0].Session.IsRefreshing()
	})
	if l.byteCount > h.config.CacheBytes/heldBytesDivisor {
		next = &update{id: next.id, after: next.after, head: next.head}
	} else if next.abridged != nil { // A session that needs the complete commit gets it from the record cache.
		next = new(*next)
		next.encoded, next.record, next.abridged = nil, nil, next.abridged.selectUsers(h.listMemberHashes(g))
	}
	l.holdCount, l.byteCount = l.holdCount+1, l.byteCount+next.estimateMemoryBytes()
	held := l.held[g]
	held.updates, held.holdCount = append(held.updates, next), l.holdCount
}

// pushHeldCommits makes the selected members of g, which must be held, prompt.
func (h *Hub) pushHeldCommits(g *group, now time.Duration, isSelected func(*user) bool) {
	held, members := h.lazy.held[g], h.index.listMembers(g)
	for index := range members {
		if m := &members[index]; !m.isPrompt && isSelected(h.index.getUser(m)) {
			h.stageLazyMember(m, held)
		}
	}
	h.pushToStaged(now, held.updates...)
}

// stageLazyMember makes m prompt, and stages its subscribers that lack held.
func (h *Hub) stageLazyMember(m *member, held *heldCommits) {
	if m.isPrompt {
		return
	}
	m.isPrompt = true
	for _, s := range h.index.getUser(m).subscribers {
		if held.isUnknownTo(s) {
			h.stageSubscriber(s)
		}
	}
}

func (h *Hub) pushHeldCommitsToUser(g *group, u *user, now time.Duration) {
	if g.isHeld {
		held := h.lazy.held[g]
		h.stageLazyMember(h.index.findMember(g, u), held)
		h.pushToStaged(now, held.updates...)
	}
}

func (h *Hub) endHold(g *group) {
	members := h.index.listMembers(g)
	for index := range members {
		members[index].isPrompt = false
	}
	h.lazy.forgetGroup(g)
}

// releaseDueCommits releases up to one window of the node's link, if no write waits for that link. On a
// full link a commit therefore stays held until its group's next record.
func (h *Hub) releaseDueCommits(now time.Duration) {
	link, l := h.config.Link.GetStatistics(), &h.lazy
	h.mutex.Lock()
	defer h.mutex.Unlock()
	shareBytes := minReleaseBytes + l.routedBytes/releaseShareDivisor
	l.routedBytes = 0
	if slices.Max(link.WaitDurations[:]) > 0 {
		h.fullLinkEndTime.Store(int64(now + activeDuration))
		return
	}
	l.spareBytes = min(l.spareBytes, 0) + min(cmp.Or(link.WindowBytes, shareBytes), shareBytes)
	for g, held := range l.held {
		if l.spareBytes <= 0 {
			return
		} else if held.releaseTime <= now {
			l.spareBytes -= h.releaseCommits(g, held, now)
		}
	}
}

// releaseCommits queues held for the members who lack it.
func (h *Hub) releaseCommits(g *group, held *heldCommits, now time.Duration) (byteCount int64) {
	members := h.index.listMembers(g)
	for index := range members {
		h.stageLazyMember(&members[index], held)
	}
	h.takeStaged(func(q *Queue) {
		for _, released := range held.updates { // Each session costs CPU, even with a shared copy.
			byteCount += int64(released.estimatePushBytes() + len(q.staged)*updateOverheadBytes)
		}
		q.pushUpdates(q.staged, held.updates, now, releaseDelay)
	})
	h.endHold(g)
	return byteCount
}

// PushHeldCommits pushes the held commits of all groups of the user of s, who is about to refresh them.
func (s *Subscriber) PushHeldCommits() {
	h := s.queue.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.user == nil || len(h.lazy.held) == 0 {
		return
	}
	now := h.config.ReadClock()
	for _, slot := range s.user.groupSlots {
		h.pushHeldCommitsToUser(h.index.groups.getElement(slot), s.user, now)
	}
}
