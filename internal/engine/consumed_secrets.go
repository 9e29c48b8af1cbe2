package engine

import (
	"slices"
	"sync/atomic"
)

// A thief can repeat the generation of a record that this device has not read. So the siblings' consumed secrets stay in
// the keyring, and in the store, until every group is read. See journal/bugs/sibling-input-displaced-secrets.md.

// backlogState tells whether the groups' views show all unread records. Unlike connection.headsKnown, it has no timeout,
// and it covers each authentication.
type backlogState struct {
	// pendingSubscriptionCount is the number of calls of spawnSubscription that have not succeeded.
	pendingSubscriptionCount atomic.Int32
	// firstSync is the number of the first account sync after the latest authentication, or zero before any.
	// completedSync is that of the latest complete one.
	firstSync, completedSync atomic.Uint64
}

func (s *backlogState) isKnown() bool {
	firstSync := s.firstSync.Load()
	return firstSync != 0 && s.completedSync.Load() >= firstSync && s.pendingSubscriptionCount.Load() == 0
}

// spawnSubscription runs subscribe, which returns when it has requested the heads of its groups or c is closed.
func (c *connection) spawnSubscription(subscribe func()) {
	c.backlog.pendingSubscriptionCount.Add(1)
	c.spawn(func() {
		subscribe()
		if c.ctx.Err() == nil {
			c.backlog.pendingSubscriptionCount.Add(-1)
		}
	})
}

func (d *Device) maintainConsumedSecrets() {
	if d.busyMaintenanceCount.Add(1) > maxBusyMaintenanceCount {
		d.dropConsumedSecrets()
	} else if c := d.connection.Load(); c != nil && c.backlog.isKnown() {
		d.dropUnneededSecrets()
	}
}

// dropUnneededSecrets deletes the consumed secrets unless a group has unread records. The groups' heads must be known.
func (d *Device) dropUnneededSecrets() {
	hasBacklog := slices.ContainsFunc(d.getGroups(), func(g *group) bool {
		view := g.getView()
		return view.NeedsJoin() || view.NeedsRecords()
	})
	if !hasBacklog {
		d.dropConsumedSecrets()
	}
}

func (d *Device) dropConsumedSecrets() {
	d.busyMaintenanceCount.Store(0)
	d.keyring.DropConsumedSecrets()
	if d.writer != nil {
		d.saveKeyring()
	}
}
