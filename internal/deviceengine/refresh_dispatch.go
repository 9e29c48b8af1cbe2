package deviceengine

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"math"
	"slices"

	"korvel.example/korvel/device/transport"
)

const (
	// maxUnsentRefreshes bounds the refreshes that are being computed or wait for the link. A commit
	// is thus created just before it is sent, on the newest epoch, and not if a sibling was faster.
	maxUnsentRefreshes = 64
	// maxRefreshUploads bounds the commits that the service has not answered.
	maxRefreshUploads = 768
	// maxRefreshDownloads keeps the link busy without queueing seconds of replies, behind which the
	// groups' reservations would expire.
	maxRefreshDownloads = 384

	// The refresh order starts with the groups that are likely to need several round trips, which are
	// those not yet joined and those with the most epochs. The largest groups follow.
	busiestGroupCount, largestGroupCount = 32, 8
	// maxUnsharedGroups is about what the first sibling sends before another can have started.
	maxUnsharedGroups = 256
)

// refreshWindows bound the refreshes of one connection that have not lost an epoch race.
type refreshWindows struct {
	unsent, upload, download requestWindow
}

func newRefreshWindows() refreshWindows {
	return refreshWindows{newRequestWindow(maxUnsentRefreshes), newRequestWindow(maxRefreshUploads), newRequestWindow(maxRefreshDownloads)}
}

// dispatchRefreshes is the background work that starts the refresh of each stale leaf, in order. A
// group has no goroutine before its turn.
func (d *Device) dispatchRefreshes(ctx context.Context) error {
	c, err := d.getConnection()
	if err != nil || d.config.Hooks.DisableRefresh {
		return err
	}
	r := &d.refresher
	r.beginWork()
	defer r.endWork()
	if err := d.waitUntilResumed(ctx); err != nil {
		return err
	}
	r.isOrderOutdated.Store(false)
	ownGroups, suspectGroups := d.splitByCreator(d.getGroups())
	if err := c.dispatchShare(r, sortGroups(ownGroups)); err != nil {
		return err
	}
	return c.dispatchShare(r, sortGroups(suspectGroups))
}

// dispatchShare starts this device's part of the refresh of groups.
func (c *connection) dispatchShare(r *refresher, groups []*group) error {
	err := c.dispatchGroups(r, groups, r.enabledCount.Load())
	if share := r.share.Load(); share != nil && len(groups) > maxUnsharedGroups {
		for offset := 0; offset < share.helperCount && err == nil; offset++ {
			err = c.dispatchGroups(r, selectStripe(groups, (share.index+offset)%share.helperCount, share.helperCount), share.revocationCount)
		}
	}
	return err
}

// sortGroups returns the user's groups in refresh order. Most are sorted by ID, on which siblings
// agree whatever their state, and which spreads the sizes evenly.
func sortGroups(groups []*group) []*group {
	type sortKey struct{ epoch, memberCount uint64 }
	keys := map[*group]sortKey{}
	groups = slices.DeleteFunc(groups, func(g *group) bool {
		view := g.getView()
		keys[g] = sortKey{view.epoch, uint64(view.memberCount)}
		if view.needsJoin() {
			keys[g] = sortKey{epoch: math.MaxUint64}
		}
		g.isOrdered.Store(view.isMember())
		return !view.isMember()
	})
	sortFrom := func(start int, compare func(a, b *group) int) {
		slices.SortFunc(groups[min(start, len(groups)):], compare)
	}
	sortFrom(0, func(a, b *group) int { return cmp.Compare(keys[b].epoch, keys[a].epoch) })
	sortFrom(busiestGroupCount, func(a, b *group) int { return cmp.Compare(keys[b].memberCount, keys[a].memberCount) })
	sortFrom(busiestGroupCount+largestGroupCount, func(a, b *group) int { return bytes.Compare(a.id[:], b.id[:]) })
	return groups
}

// selectStripe returns one of stripeCount interleaved parts of groups, in reverse order.
func selectStripe(groups []*group, stripeIndex, stripeCount int) (stripe []*group) {
	for _, g := range slices.Backward(groups) {
		if int(crc32.ChecksumIEEE(g.id[:])%uint32(stripeCount)) == stripeIndex {
			stripe = append(stripe, g)
		}
	}
	return stripe
}

// dispatchGroups starts the refresh of each leaf in groups whose count is below revocationCount.
func (c *connection) dispatchGroups(r *refresher, groups []*group, revocationCount uint64) (err error) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *group) bool { return !g.getView().needsDispatch(revocationCount) })
	// The reservation of generations covers the groups that wait too.
	r.activeCount.Add(int64(len(groups)))
	for _, g := range groups {
		if err == nil && !r.isOrderOutdated.Load() && g.getView().needsDispatch(revocationCount) {
			err = c.startRefresh(g, revocationCount)
		}
		r.endWork()
	}
	return err
}

// startRefresh waits for free slots in the windows, and then refreshes g in the background.
func (c *connection) startRefresh(g *group, revocationCount uint64) error {
	window := c.refreshWindows.download
	if view := g.getView(); view.status == statusActive && g.getQueuedSequence() >= view.head {
		window = c.refreshWindows.upload
	}
	releaseRequest, err := window.acquire(c.ctx, 1)
	if err != nil {
		return err
	}
	releaseUnsent, err := c.refreshWindows.unsent.acquire(c.ctx, 1)
	if err != nil {
		releaseRequest()
		return err
	}
	ctx := transport.WithDequeueCallback(withPriority(c.ctx, priorityRefresh), releaseUnsent)
	c.spawnRefresh(ctx, g, revocationCount, func() {
		releaseUnsent()
		releaseRequest()
	})
	return nil
}

// spawnRefresh refreshes g in the background, at the priority of ctx, unless it needs none or one is running.
func (c *connection) spawnRefresh(ctx context.Context, g *group, revocationCount uint64, releaseSlots func()) {
	var isNeeded bool
	g.updateView(func(view *groupView) {
		if isNeeded = view.needsDispatch(revocationCount); isNeeded {
			view.dispatchedCount = revocationCount
		}
	})
	if !isNeeded {
		releaseSlots()
		return
	}
	finish := func() {
		releaseSlots()
		g.updateView(func(view *groupView) { view.dispatchedCount = 0 })
		g.device.refresher.endWork()
		g.schedule()
	}
	g.device.refresher.beginWork()
	isStarted := c.spawn(func() {
		defer finish()
		g.refreshLeaf(ctx, releaseSlots)
	})
	if !isStarted {
		finish()
	}
}
