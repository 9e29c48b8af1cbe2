package fanout

import (
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	// A user is followed for at least nonHomeUserTTL after the last session.
	nonHomeUserTTL   = time.Minute
	evictionInterval = 5 * time.Second
	slowLoadDuration = 200 * time.Millisecond
	// These bound the users of one request to an account shard.
	maxForegroundUsers, maxBackgroundUsers = 256, 64
)

// loadState says whether the groups that a user's account lists are in the index. From then on the
// streams keep them current.
type loadState uint8

const (
	loadAbsent loadState = iota
	loadQueued
	loadRunning
	loadFinished
)

// userLoader reads the groups of the users of one account shard. The Hub's mutex guards it.
type userLoader struct {
	hub *Hub
	id  shard.ID
	// A session waits for each of the foreground users. A user may be in both queues.
	foreground, background loadQueue
}

type loadQueue struct {
	users     []*user
	batchSize int
	isRunning bool
}

func newUserLoader(h *Hub, id shard.ID) userLoader {
	return userLoader{h, id, loadQueue{batchSize: maxForegroundUsers}, loadQueue{batchSize: maxBackgroundUsers}}
}

// RetainUser makes h follow the groups of the user name for at least duration, because its devices may connect later.
func (h *Hub) RetainUser(name string, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.index.usersByName[name] == nil && h.index.membershipCount >= h.config.MaxMemberships {
		return
	}
	u, loader := h.followUser(name), &h.getAccountTable(name).loader
	u.expiry = max(u.expiry, h.config.ReadClock()+duration)
	if u.loadState == loadAbsent {
		loader.enqueueUser(&loader.background, u)
	}
}

func (h *Hub) followUser(name string) *user {
	if len(h.index.usersByName) == 0 {
		for _, t := range h.groupTables {
			t.wakeGoroutines()
		}
	}
	return h.index.getOrAddUser(name)
}

// loadUser adds a step to c that ends when the groups of u are in the index, or cannot be read.
func (h *Hub) loadUser(u *user, c *call) {
	if u.loadState == loadFinished {
		return
	}
	if len(u.loadWaiters) == 0 {
		u.loadWaitTime, h.awaitedUsers = h.config.ReadClock(), append(h.awaitedUsers, u)
	}
	u.loadWaiters = append(u.loadWaiters, c.addStep())
	if loader := &h.getAccountTable(u.name).loader; u.loadState != loadRunning {
		loader.enqueueUser(&loader.foreground, u)
	}
}

// hasSlowLoad reports whether a session has been waiting for the groups of its user for slowLoadDuration.
func (h *Hub) hasSlowLoad(now time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.awaitedUsers = slices.DeleteFunc(h.awaitedUsers, func(u *user) bool { return len(u.loadWaiters) == 0 })
	return slices.ContainsFunc(h.awaitedUsers, func(u *user) bool { return now-u.loadWaitTime >= slowLoadDuration })
}

func (l *userLoader) enqueueUser(queue *loadQueue, u *user) {
	u.loadState, queue.users = loadQueued, append(queue.users, u)
	if !queue.isRunning {
		queue.isRunning = true
		go l.drainQueue(queue)
	}
}

func (l *userLoader) drainQueue(queue *loadQueue) {
	h := l.hub
	for users := l.takeUsers(queue); len(users) > 0; users = l.takeUsers(queue) {
		request, finished := &servicepb.UserList{}, make(chan struct{})
		for _, u := range users {
			request.Users = append(request.Users, u.name)
		}
		ctx := traffic.WithDeadline(h.ctx, traffic.NewDeadline(queryTimeout))
		response, _ := servicepb.ListGroups.Call(ctx, h.config.Router, l.id, request)
		h.queryGroups(users, response.GetGroupIds(), newCall(func(error) { close(finished) }))
		if queue == &l.background {
			// This bounds the queries that no session waits for, and lets the sessions' queries and missed records pass.
			select {
			case <-finished:
			case <-h.ctx.Done():
			}
			for (h.IsLagging() || h.cache.isReading()) && shard.SleepContext(h.ctx, maintenanceInterval) {
			}
		}
	}
}

func (l *userLoader) takeUsers(queue *loadQueue) (users []*user) {
	l.hub.mutex.Lock()
	defer l.hub.mutex.Unlock()
	for len(users) == 0 && len(queue.users) > 0 {
		for _, u := range takeElements(&queue.users, queue.batchSize) {
			if u.loadState == loadQueued {
				u.loadState, users = loadRunning, append(users, u)
			}
		}
	}
	queue.isRunning = len(users) > 0
	return users
}

// queryGroups verifies the groups that the account lists for each of users. If that list is missing, the
// devices subscribe by their cursors instead.
func (h *Hub) queryGroups(users []*user, groupIDs [][]byte, batch *call) {
	defer batch.finishStep()
	for index, u := range users {
		result, ids := loadAbsent, []byte(nil)
		if index < len(groupIDs) {
			result, ids = loadFinished, groupIDs[index]
		}
		batch.addStep()
		load := newCall(func(error) {
			h.finishLoad(u, result)
			batch.finishStep()
		})
		h.mutex.Lock()
		u.groupSlots = slices.Grow(u.groupSlots, len(ids)/len(GroupID{}))
		for id := range slices.Chunk(ids, len(GroupID{})) {
			if g := h.index.findGroup(GroupID(id)); g == nil || h.index.findMember(g, u) == nil {
				h.addQuery(GroupID(id), query{user: u, call: load})
			}
		}
		h.mutex.Unlock()
		load.finishStep()
	}
}

func (h *Hub) finishLoad(u *user, result loadState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, waiter := range u.loadWaiters {
		waiter.finishStep()
	}
	u.loadState, u.loadWaiters = result, nil
}

// evictUsers removes the users without a session that have expired or exceed Config.MaxMemberships,
// and marks the others as offline.
func (h *Hub) evictUsers(now time.Duration) {
	// The margin lets RetainUser replace the oldest users.
	isEvictable := func(u *user) bool {
		return u.sessionCount == 0 && (u.expiry <= now || h.index.membershipCount > h.config.MaxMemberships/16*15)
	}
	hasLeft := func(u *user) bool { return u.isOnline && u.sessionCount == 0 && u.offlineTime <= now }
	var candidates []*user
	h.mutex.Lock()
	for _, u := range h.index.usersByName {
		if isEvictable(u) || hasLeft(u) {
			candidates = append(candidates, u)
		}
	}
	slices.SortFunc(candidates, func(a, b *user) int { return cmp.Compare(a.expiry, b.expiry) })
	h.mutex.Unlock()
	for _, u := range candidates {
		h.mutex.Lock()
		if isEvictable(u) {
			h.evictUser(u)
		} else if hasLeft(u) {
			h.setOnline(u, false)
		}
		h.mutex.Unlock()
	}
}

func (h *Hub) evictUser(u *user) {
	h.setOnline(u, false)
	for len(u.groupSlots) > 0 {
		g := h.index.groups.getElement(u.groupSlots[len(u.groupSlots)-1])
		h.index.removeMember(g, u)
		h.deleteGroupIfUnused(g)
	}
	h.index.deleteUser(u)
}
