package gateway

import (
	"slices"
	"sync"

	"korvel.example/korvel/internal/group"
)

const (
	// maxRecentBytes bounds the recent updates of a gateway, and maxRecentBytesPerGroup those of a group.
	maxRecentBytes         = 32 << 20
	maxRecentBytesPerGroup = 64 << 10
	// recentUpdateOverheadBytes is charged for each update in addition to its encoding.
	recentUpdateOverheadBytes = 128
	// Most records have one subscriber on a gateway, and a device that arrives seldom needs those.
	minRecentSubscriberCount = 2
)

// recentUpdates keeps the latest pushes of a shard's groups. A session that missed a few seconds,
// because it moved from a failed node or its lease lapsed, gets them without a fetch from the leader.
// See journal/reconnects.md.
type recentUpdates struct {
	mutex  sync.Mutex
	groups *group.Cache[updateRun]
}

// updateRun holds consecutive updates. Its elements are never overwritten, so readers need no lock.
type updateRun struct {
	updates   []groupUpdate
	byteCount int
}

func (r *recentUpdates) addUpdate(update groupUpdate) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run, _ := r.groups.Peek(update.id)
	if count := len(run.updates); count > 0 && run.updates[count-1].head != update.after {
		run = updateRun{}
	}
	run.updates, run.byteCount = append(run.updates, update), run.byteCount+len(update.encoded)+recentUpdateOverheadBytes
	if run.byteCount > maxRecentBytesPerGroup {
		for ; run.byteCount > maxRecentBytesPerGroup*3/4; run.updates = run.updates[1:] {
			run.byteCount -= len(run.updates[0].encoded) + recentUpdateOverheadBytes
		}
		run.updates = append([]groupUpdate(nil), run.updates...) // releases the dropped updates
	}
	r.groups.Put(update.id, run, run.byteCount+recentUpdateOverheadBytes)
}

// listUpdates returns consecutive updates of a group, which may end before its head.
func (r *recentUpdates) listUpdates(id groupID) []groupUpdate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run, _ := r.groups.Peek(id)
	return run.updates
}

// listUpdatesAfter returns the suffix of listUpdates that directly follows cursor, or nil.
func (r *recentUpdates) listUpdatesAfter(id groupID, cursor uint64) []groupUpdate {
	updates := r.listUpdates(id)
	// An update may have several records, and a device ignores those up to its cursor.
	if index := slices.IndexFunc(updates, func(update groupUpdate) bool { return update.after <= cursor && cursor < update.head }); index >= 0 {
		return updates[index:]
	}
	return nil
}
