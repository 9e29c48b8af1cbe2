package flowcontrol

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/traffic"
)

// Organization is the state of one organization on a gateway. Its share follows its number of connected users, which
// further sessions of those users do not raise.
type Organization struct {
	share   traffic.Share
	pools   [traffic.PoolCount]atomic.Int64
	limiter excessLimiter
	// sessionCounts is indexed by user. The mutex of the organizationTable guards it.
	sessionCounts map[string]int
}

// GetShare returns nil for a nil o.
func (o *Organization) GetShare() *traffic.Share {
	if o == nil {
		return nil
	}
	return &o.share
}

// organizationTable holds the organizations that have a session or a request.
type organizationTable struct {
	mutex     sync.Mutex
	byName    map[string]*Organization
	userCount int
}

// JoinOrganization attributes the later requests of session, which belongs to user, to the organization name. The
// caller must call leave once the session has ended.
func (c *Controller) JoinOrganization(session *Usage, name, user string) (leave func()) {
	table := &c.organizations
	table.mutex.Lock()
	defer table.mutex.Unlock()
	o := table.byName[name]
	if o == nil {
		o = &Organization{sessionCounts: map[string]int{}}
		table.byName[name] = o
	}
	table.addSessions(o, user, 1)
	session.organization.Store(o)
	return func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		table.addSessions(o, user, -1)
	}
}

func (t *organizationTable) addSessions(o *Organization, user string, delta int) {
	t.userCount -= len(o.sessionCounts)
	o.sessionCounts[user] += delta
	if o.sessionCounts[user] == 0 {
		delete(o.sessionCounts, user)
	}
	t.userCount += len(o.sessionCounts)
}

// updateShares removes the unused organizations, and returns the others.
func (t *organizationTable) updateShares() []*Organization {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byName, func(_ string, o *Organization) bool {
		o.share.SetFraction(float64(len(o.sessionCounts)) / float64(max(t.userCount, 1)))
		return len(o.sessionCounts) == 0 && !o.limiter.isLimited.Load()
	})
	return slices.Collect(maps.Values(t.byName))
}

// exceedsShare reports whether a budget of limitBytes, of which usedBytes are in use, is closed to the requests of o in
// pool. Its last quarter is for the organizations that hold less than their share of it.
func (o *Organization) exceedsShare(pool traffic.Pool, usedBytes, limitBytes int64) bool {
	return o != nil && usedBytes >= limitBytes/4*3 && float64(o.pools[pool].Load()) >= o.share.GetFraction()*float64(limitBytes)
}
