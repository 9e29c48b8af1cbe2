package fanout

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/servicepb"
)

// The reasons for these values are in journal/lazy-commits.md.
const (
	// A group is active for activeDuration after a record.
	activeDuration = 2 * time.Second
	// A held commit is released at a random time in this range, which spreads a revocation's pushes.
	minHoldDuration, maxHoldDuration = 3 * time.Second, 10 * time.Second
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
}

// lazyCommits delays the commits of quiet groups that change no membership. Nobody needs one before the
// group's next record, and a revocation makes thousands at once.
type lazyCommits struct {
	held          map[*group]heldCommits
	promptLimiter *rate.Limiter
}

func newLazyCommits() lazyCommits {
	return lazyCommits{held: map[*group]heldCommits{}, promptLimiter: rate.NewLimiter(promptDeliveryRate, promptDeliveryRate)}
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
		g.isHeld = false
		delete(l.held, g)
	}
}

func (h *Hub) shouldHoldCommit(g *group, event *servicepb.StreamEvent, now time.Duration) bool {
	if event.DeferrableAuthor == "" || now-g.lastRecordTime < activeDuration {
		return false
	}
	deliveryCount, members := 0, h.index.listMembers(g)
	for index := range members {
		deliveryCount += len(h.index.getUser(&members[index]).subscribers)
	}
	return g.isHeld || !h.lazy.promptLimiter.AllowN(time.Now(), deliveryCount)
}

// holdCommit makes the next record of g go only to the users who need it at once.
func (h *Hub) holdCommit(g *group, author string, now time.Duration) {
	if !g.isHeld {
		g.isHeld, h.lazy.held[g] = true, heldCommits{g.head, now + minHoldDuration + rand.N(maxHoldDuration-minHoldDuration)}
	}
	h.metrics.heldCommits.Inc()
	h.pushHeldCommits(g, now, func(u *user) bool {
		return u.name == author || len(u.groupSlots) >= minPromptGroupCount ||
			len(u.subscribers) > 0 && u.subscribers[0].Session.IsRefreshing()
	})
}

// pushHeldCommits makes the selected members of g, which must be held, prompt.
func (h *Hub) pushHeldCommits(g *group, now time.Duration, isSelected func(*user) bool) {
	members := h.index.listMembers(g)
	for index := range members {
		if m := &members[index]; !m.isPrompt && isSelected(h.index.getUser(m)) {
			m.isPrompt = true
			h.stageUser(h.index.getUser(m))
		}
	}
	h.pushToStaged(now, h.listHeldUpdates(g)...)
}

func (h *Hub) pushHeldCommitsToUser(g *group, u *user, now time.Duration) {
	if !g.isHeld {
		return
	}
	if m := h.index.findMember(g, u); !m.isPrompt {
		m.isPrompt = true
		h.stageUser(u)
		h.pushToStaged(now, h.listHeldUpdates(g)...)
	}
}

func (h *Hub) listHeldUpdates(g *group) (updates []*update) {
	for after := h.lazy.held[g].after; after < g.head; after++ {
		cached := h.cache.findUpdate(g.id, after+1)
		if cached == nil {
			return append(updates, &update{id: g.id, after: after, head: g.head})
		}
		updates = append(updates, cached)
	}
	return updates
}

func (h *Hub) endHold(g *group) {
	members := h.index.listMembers(g)
	for index := range members {
		members[index].isPrompt = false
	}
	h.lazy.forgetGroup(g)
}

// releaseDueCommits moves held commits to the connections' backlogs, which use spare bandwidth.
func (h *Hub) releaseDueCommits(now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for g, held := range h.lazy.held {
		if held.releaseTime > now {
			continue
		}
		for _, m := range h.index.listMembers(g) {
			if m.isPrompt {
				continue
			}
			for _, s := range h.index.getUser(&m).subscribers {
				s.queue.pushRange(g.id, missedRange{subscriber: s, after: held.after, last: g.head}, now)
			}
		}
		h.endHold(g)
	}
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
