package scheduler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/service/group"
)

const (
	// sealQuietTime without a job's seal shows that the groups' counts of stale leaves are final.
	sealQuietTime = 500 * time.Millisecond
	// A group that lacks an offer for some stale leaf waits for uploadWait after its latest new one.
	uploadWait = 5 * time.Second
	// maxCollectionTime bounds both waits, and leaves most of P3's time to the commit.
	maxCollectionTime = 20 * time.Second
)

// JobBacklog collects the offers of revocation jobs for the groups of one shard. It is soft state of the leader, and is
// safe for concurrent use.
type JobBacklog struct {
	mutex        sync.Mutex
	groups       map[group.ID]*collection
	lastSealTime time.Time
	// added, if not nil, is closed by the next AddOffer.
	added chan struct{}
}

// collection is the backlog of one group.
type collection struct {
	offers              map[offerKey]*group.Offer
	firstTime, lastTime time.Time
	// staleLeafCount is that of the latest IsDue, or zero after RecordRefresh.
	staleLeafCount int
}

type offerKey struct {
	user       string
	isEviction bool
}

// RecordSeal takes the time at which a job has sealed groups of the shard.
func (b *JobBacklog) RecordSeal(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastSealTime = now
}

// RecordRefresh takes a commit that has ended a stale leaf of the group id.
func (b *JobBacklog) RecordRefresh(id group.ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if c := b.groups[id]; c != nil {
		c.staleLeafCount = 0
	}
}

// AddOffer keeps, for the group id, each user's Replacement and eviction with the highest revocation count.
func (b *JobBacklog) AddOffer(id group.ID, offer *group.Offer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.groups == nil {
		b.groups = map[group.ID]*collection{}
	}
	c, key := b.groups[id], offerKey{offer.User, offer.IsEviction()}
	if c == nil {
		c = &collection{offers: map[offerKey]*group.Offer{}, firstTime: offer.ReceiptTime}
		b.groups[id] = c
	}
	if known := c.offers[key]; known == nil || known.RevocationCount < offer.RevocationCount {
		c.offers[key], c.lastTime = offer, offer.ReceiptTime
	} else if known.RevocationCount == offer.RevocationCount {
		c.offers[key] = offer
	}
	if b.added != nil {
		close(b.added)
		b.added = nil
	}
}

// WaitForOffer returns true once the backlog is not empty, or false if ctx ends first.
func (b *JobBacklog) WaitForOffer(ctx context.Context) bool {
	b.mutex.Lock()
	if len(b.groups) > 0 {
		b.mutex.Unlock()
		return true
	} else if b.added == nil {
		b.added = make(chan struct{})
	}
	added := b.added
	b.groups = nil // An empty map keeps its memory.
	b.mutex.Unlock()
	select {
	case <-added:
		return true
	case <-ctx.Done():
		return false
	}
}

// ListCandidates returns the groups for which IsDue may be true, the oldest first.
func (b *JobBacklog) ListCandidates(now time.Time) (ids []group.ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for id, c := range b.groups {
		if b.isDue(c, now) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(x, y group.ID) int {
		return cmp.Or(b.groups[x].firstTime.Compare(b.groups[y].firstTime), slices.Compare(x[:], y[:]))
	})
	return ids
}

// IsDue reports whether the group id, which has staleLeafCount stale leaves, should wait for no further offer.
func (b *JobBacklog) IsDue(id group.ID, staleLeafCount int, now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c := b.groups[id]
	if c == nil {
		return false
	}
	c.staleLeafCount = staleLeafCount
	return b.isDue(c, now)
}

func (b *JobBacklog) isDue(c *collection, now time.Time) bool {
	isComplete := len(c.offers) >= c.staleLeafCount || now.Sub(c.lastTime) >= uploadWait
	return isComplete && now.Sub(b.lastSealTime) >= sealQuietTime || now.Sub(c.firstTime) >= maxCollectionTime
}

// TakeOffers removes the offers of the group id. The evictions are last in the result.
func (b *JobBacklog) TakeOffers(id group.ID) (offers []*group.Offer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c := b.groups[id]
	if c == nil {
		return nil
	}
	delete(b.groups, id)
	var evictions []*group.Offer
	for offer := range maps.Values(c.offers) {
		if offer.IsEviction() {
			evictions = append(evictions, offer)
		} else {
			offers = append(offers, offer)
		}
	}
	return append(offers, evictions...)
}

// Clear follows the end of a leadership term.
func (b *JobBacklog) Clear() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.groups = nil
}
