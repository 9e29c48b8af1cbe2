package scheduler

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	tickDuration = 20 * time.Millisecond
	// requestTimeout is the time for which a request waits in the leader.
	requestTimeout = 2 * time.Second
)

// modelCall is one call of a device. Its kind is a key of the result of computeBounds, or "invited".
type modelCall struct {
	Arrival
	kind   string
	device uint64
	// The next request arrives at requestTime, and waits until waitEnd.
	startTime, requestTime, waitEnd  time.Time
	isInLeader, isCommitting, isDone bool
	hasEntered, proposes, wasRefused bool
	turn                             Turn
	replacedUsers                    []string
}

// groupModel drives a Scheduler as the leader does, for devices that answer after their round trips.
type groupModel struct {
	Scheduler
	random       *rand.Rand
	now          time.Time
	maxRoundTrip time.Duration
	calls        []*modelCall
	callCount    uint64
	slowestCalls map[string]time.Duration
	heldTime     time.Duration
}

func (m *groupModel) startCall(kind string) *modelCall {
	m.callCount++
	user := fmt.Sprint("user", m.callCount)
	c := &modelCall{kind: kind, device: m.callCount, startTime: m.now, Arrival: Arrival{
		User: user, Key: user, RoundTrip: tickDuration + time.Duration(m.random.Int64N(int64(m.maxRoundTrip-tickDuration))),
		IsRefresh: kind == "own refresh", RevocationCount: 1, CanPropose: kind == "update", IsExternal: kind == "rejoin",
		CarriesEdits: kind != "rejoin", IsRepair: kind == "repair", OnlyEndsEpoch: kind == "leave" || kind == "eviction",
	}}
	switch kind {
	case "edit":
		content := &korvelv1.ChangeContent{Kind: &korvelv1.ChangeContent_Edit{Edit: &korvelv1.MembershipEdit{}}}
		c.Edit = &group.PendingEdit{
			Change: pendingchange.Change{ChangeContent: content}, Key: user, Users: []string{"added by " + user},
			Offered: &korvelv1.OfferedChange{KeyPackages: [][]byte{[]byte(user)}},
		}
	case "replacement":
		m.Offers.AddOffer(&group.Offer{OfferRequest: &servicepb.OfferRequest{User: user, RevocationCount: 1}})
	}
	m.calls = append(m.calls, c)
	m.sendReply(c, Turn{})
	return c
}

func (m *groupModel) sendReply(c *modelCall, turn Turn) {
	if c.hasEntered {
		m.Exit(c.Arrival, m.now)
	}
	c.isInLeader, c.hasEntered, c.turn, c.proposes = false, false, turn, turn.SubmitProposal
	c.Epoch, c.requestTime = m.epoch, m.now.Add(c.RoundTrip)
}

func (m *groupModel) finishCalls(isFinished func(*modelCall) bool) {
	for _, c := range m.calls {
		if !c.isDone && isFinished(c) {
			m.sendReply(c, Turn{})
			c.isDone, m.slowestCalls[c.kind] = true, max(m.slowestCalls[c.kind], m.now.Sub(c.startTime))
		}
	}
}

func (m *groupModel) countCalls(kind string) (count int) {
	for _, c := range m.calls {
		if !c.isDone && c.kind == kind {
			count++
		}
	}
	return count
}

func (m *groupModel) appendCommit(c *modelCall) {
	commit := Commit{Key: c.Key, IsExternal: c.IsExternal, IsRefresh: c.IsRefresh || c.kind == "invited" || m.countCalls("eviction") > 0}
	servedUsers := append(slices.Clone(c.replacedUsers), c.User)
	for _, user := range servedUsers {
		commit.Changes = append(commit.Changes, &grouppb.MemberChange{User: user, State: korvelv1.Membership_MEMBER, RevocationCount: 1})
	}
	for _, change := range c.turn.Changes {
		author := string(change.KeyPackages[0])
		servedUsers = append(servedUsers, author)
		commit.Changes = append(commit.Changes, &grouppb.MemberChange{User: "added by " + author, JoinKind: korvelv1.GetJoinResponse_WELCOME})
	}
	for _, proposal := range c.turn.Proposals {
		servedUsers, commit.Proposers = append(servedUsers, proposal.User), append(commit.Proposers, proposal.User)
	}
	m.EndEpoch(commit, m.now)
	m.finishCalls(func(other *modelCall) bool { return other.OnlyEndsEpoch || slices.Contains(servedUsers, other.User) })
}

// tryCommit returns false once the request needs a conflict.
func (m *groupModel) tryCommit(c *modelCall) bool {
	isInvited := c.kind == "invited"
	var delay time.Duration
	switch {
	case c.Epoch != m.epoch || m.IsBlockedByRefresh(c.User, c.replacedUsers, m.now):
		return false
	case isInvited:
		delay = m.GetRefreshDelay(m.now)
	case c.IsRefresh:
		delay = max(m.GetRefreshDelay(m.now), m.GetInvitationDelay(c.User, m.now))
	case m.NeedsTurn(c.Key, m.now):
		return false
	default:
		delay = max(m.GetInvitationDelay("", m.now), m.GetPause(m.Offers.HasOffers(), m.countCalls("eviction") > 0, m.now))
	}
	if delay == 0 {
		m.appendCommit(c)
	}
	return delay == 0 || m.now.Before(c.waitEnd)
}

func (m *groupModel) serveCommit(c *modelCall) {
	if !c.isInLeader {
		c.isInLeader, c.isCommitting, c.waitEnd, c.Waited, c.Proposal = true, !c.proposes, m.now.Add(requestTimeout), m.now.Sub(c.startTime), nil
		if c.proposes && c.Epoch == m.epoch {
			c.Proposal = &group.HeldProposal{Record: &korvelv1.Record{User: c.User}}
		}
	}
	if c.isCommitting = c.isCommitting && m.tryCommit(c); c.isCommitting {
		return
	} else if c.kind == "invited" {
		c.isDone = true
		return
	}
	if c.hasEntered = c.hasEntered || m.Enter(c.Arrival, 100, m.now); !c.hasEntered {
		m.sendReply(c, Turn{})
	} else if turn := m.Poll(c.Arrival, m.now); turn.PollAt.IsZero() {
		m.sendReply(c, turn)
	} else if !m.now.Before(c.waitEnd) {
		m.sendReply(c, Turn{})
	}
}

// serveMessage takes every commit as one that closes the earlier epochs.
func (m *groupModel) serveMessage(c *modelCall) {
	if c.Epoch == m.epoch {
		m.EndPause(c.device, m.now)
		m.finishCalls(func(other *modelCall) bool { return other == c })
		return
	} else if c.wasRefused {
		m.RequestPause(Send{Device: c.device, Duration: c.RoundTrip + 2*tickDuration, Waited: m.now.Sub(c.startTime), CanWrap: true}, m.now)
	}
	c.wasRefused = true
	m.sendReply(c, Turn{})
}

func (m *groupModel) runTick() {
	m.now = m.now.Add(tickDuration)
	isInvited := slices.ContainsFunc(m.calls, func(c *modelCall) bool { return c.kind == "invited" && c.Epoch == m.epoch })
	if m.GetRefreshDelay(m.now) > 0 {
		m.heldTime += tickDuration
	} else if offers := m.Offers.ListOffers(); len(offers) > 0 && !isInvited {
		invitee := m.startCall("invited")
		for _, offer := range offers {
			invitee.replacedUsers = append(invitee.replacedUsers, offer.User)
		}
		m.Offers.StartInvitation(m.epoch, offers, 100, m.now)
		m.Offers.RecordInvitee(invitee.User)
	}
	m.random.Shuffle(len(m.calls), func(a, b int) { m.calls[a], m.calls[b] = m.calls[b], m.calls[a] })
	for _, c := range m.calls {
		switch {
		case c.isDone || c.kind == "replacement" || m.now.Before(c.requestTime):
		case c.kind == "message":
			m.serveMessage(c)
		default:
			m.serveCommit(c)
		}
	}
	m.calls = slices.DeleteFunc(m.calls, func(c *modelCall) bool { return c.isDone })
}

// computeBounds states the package's bounds for devices whose round trips are at most roundTrip.
func computeBounds(roundTrip time.Duration, hasRepairs, hasOwnRefreshes bool) map[string]time.Duration {
	// A turn has the return of its device, a collection and the commit. The pause runs meanwhile.
	turn := 3*roundTrip + 2*baseTurnTerm
	hold := min(turn, maxHold)
	refreshTime, holdDelay := hold+turn+4*roundTrip, 2*hold
	ownRefreshTime := editStarvationTime + 2*maxHold + refreshTime
	if hasOwnRefreshes {
		holdDelay += ownRefreshTime
	}
	// Before its own turn, a commit waits for one of the other class, and for the repairs before each.
	queueTime := 2 * (holdDelay + roundTrip + turn)
	if hasRepairs {
		queueTime *= 1 + maxRepairCount
	}
	return map[string]time.Duration{
		"replacement": refreshTime,
		"eviction":    refreshTime,
		"leave":       refreshTime,
		"own refresh": ownRefreshTime,
		"message":     messageStarvationTime + holdDelay + 3*roundTrip,
		"edit":        editStarvationTime + queueTime,
		"update":      updateStarvationTime + queueTime,
		"repair":      editStarvationTime + queueTime,
		"rejoin":      updateStarvationTime + queueTime,
	}
}

func TestRandomSchedulesKeepTheBounds(t *testing.T) {
	const loadDuration = time.Minute
	kinds := []string{"replacement", "eviction", "leave", "own refresh", "message", "edit", "update", "repair", "rejoin"}
	// Each of these calls needs an epoch, so their bounds are for the first in the queue.
	maxCallCounts := map[string]int{"own refresh": 1, "repair": 1, "rejoin": 1}
	for seed := range uint64(100) {
		m := &groupModel{random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1000, 0), slowestCalls: map[string]time.Duration{}}
		m.maxRoundTrip = []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second, maxDeviceWait / 2}[seed%4]
		callsPerRoundTrip := map[string]float64{}
		for _, kind := range kinds {
			callsPerRoundTrip[kind] = []float64{0, 0.3, 4}[m.random.IntN(3)]
		}
		bounds, start := computeBounds(m.maxRoundTrip, callsPerRoundTrip["repair"] > 0, callsPerRoundTrip["own refresh"] > 0), m.now
		for ; m.now.Sub(start) < loadDuration || len(m.calls) > 0 && m.now.Sub(start) < 3*loadDuration; m.runTick() {
			for _, kind := range kinds {
				isDue := m.random.Float64() < callsPerRoundTrip[kind]*tickDuration.Seconds()/m.maxRoundTrip.Seconds()
				if isDue && m.now.Sub(start) < loadDuration && m.countCalls(kind) < cmp.Or(maxCallCounts[kind], 6) {
					m.startCall(kind)
				}
			}
		}
		m.finishCalls(func(*modelCall) bool { return true })
		for kind, bound := range bounds {
			if m.slowestCalls[kind] > bound {
				t.Errorf("seed %d, round trips up to %v: a call of kind %q took %v, expected at most %v",
					seed, m.maxRoundTrip, kind, m.slowestCalls[kind], bound)
			}
		}
		if elapsed := m.now.Sub(start); m.heldTime > (elapsed+maxHold)/2 {
			t.Errorf("seed %d: refreshes were held for %v of %v, expected at most half", seed, m.heldTime, elapsed)
		}
	}
}

func TestIsolatedRevocationsWaitForNoOverloadedUpdate(t *testing.T) {
	m := &groupModel{random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(1000, 0), slowestCalls: map[string]time.Duration{}}
	m.maxRoundTrip = time.Second
	for tick := range int(time.Minute / tickDuration) {
		if tick%int(5*time.Second/tickDuration) == 0 && tick > 0 {
			m.startCall("replacement")
		} else if tick%4 == 0 {
			m.startCall("update").startTime = m.now.Add(-time.Minute * time.Duration(min(m.epoch, 1)))
		}
		m.runTick()
	}
	if m.heldTime > 0 || m.slowestCalls["replacement"] == 0 {
		t.Errorf("refreshes were held for %v and took %v, expected no hold", m.heldTime, m.slowestCalls["replacement"])
	}
}

func TestRandomSiblingsEachWaitForOneTurnOfTheOthers(t *testing.T) {
	type sibling struct {
		Send
		// The request that arrives at requestTime follows the first knownCount messages.
		startTime, requestTime time.Time
		knownCount             int
	}
	for seed := range uint64(100) {
		random, now := rand.New(rand.NewPCG(seed, 1)), time.Unix(1000, 0)
		var queue SenderQueue
		var bound time.Duration
		siblings, roundTrips, messageCount := make([]sibling, 2+random.IntN(4)), []time.Duration{}, 0
		for index := range siblings {
			roundTrips = append(roundTrips, tickDuration<<random.IntN(8))
			siblings[index], bound = sibling{Send: Send{Device: uint64(index)}, startTime: now}, bound+3*(roundTrips[index]+baseTurnTerm)
		}
		for end := now.Add(time.Minute); now.Before(end); now = now.Add(tickDuration) {
			for _, index := range random.Perm(len(siblings)) {
				s := &siblings[index]
				if waited := now.Sub(s.startTime); waited > bound {
					t.Fatalf("seed %d, round trips %v: device %d has waited %v, expected at most %v", seed, roundTrips, index, waited, bound)
				} else if now.Before(s.requestTime) || !queue.IsEmpty(now) && queue.RequestTurn(s.Send, now) > 0 {
					continue
				}
				if s.knownCount == messageCount {
					queue.EndTurn(s.Device, now)
					messageCount, s.startTime, s.Duration = messageCount+1, now, 0
				} else if s.Duration > 0 {
					queue.RequestTurn(s.Send, now)
				} else {
					s.Duration = roundTrips[index] + 2*tickDuration
				}
				s.knownCount, s.requestTime = messageCount, now.Add(roundTrips[index])
			}
		}
	}
}
