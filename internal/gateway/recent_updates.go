package gateway

import (
	"slices"
	"sync"

	"korvel.example/korvel/internal/group"
)

const (
	// maxRecentBytes bounds the recent updates of a gateway, and maxRecentBytesPerGroup those of a group.
	maxRecentBytes         = 32 << 20
	maxRecentBytesPerGroup = 256 << 10
	// recentUpdateOverheadBytes is charged for each update in addition to its encoding.
	recentUpdateOverheadBytes = 128
	// Most records have one subscriber on a gateway, and a device that arrives seldom needs those.
	minRecentSubscriberCount = 2
)

// recentUpdates keeps the latest pushes of each group. A session that missed a few seconds,
// because it moved from a failed node or its lease lapsed, gets them without a fetch from the leader.
// See journal/reconnects.md.
type recentUpdates struct {
	mutex  sync.Mutex
	groups *group.Cache[updateRun]
}

func newRecentUpdates(limitBytes int) *recentUpdates {
	return &recentUpdates{groups: group.NewCache[updateRun](limitBytes)}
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

// listUpdatesAfter returns consecutive updates that directly follow cursor, or nil. They may end
// before the group's head.
func (r *recentUpdates) listUpdatesAfter(id groupID, cursor uint64) []groupUpdate {
	r.mutex.Lock()
	run, _ := r.groups.Peek(id)
	r.mutex.Unlock()
	// An update may have several records, and a device ignores those up to its cursor.
	if index := slices.IndexFunc(run.updates, func(update groupUpdate) bool { return update.after <= cursor && cursor < update.head }); index >= 0 {
		return run.updates[index:]
	}
	return nil
}
