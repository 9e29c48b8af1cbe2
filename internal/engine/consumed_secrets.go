package engine

import (
	"sync"
	"sync/atomic"

	"korvel.example/korvel/virtualclient"
)

// A thief can repeat the generation of a record that this device has not read. So the siblings' consumed secrets stay in
// the keyring, and in the store, until every earlier record is read. See journal/bugs/sibling-input-displaced-secrets.md.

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

// consumedSecretBatch is a list of consumed secrets, and the records that may need them.
type consumedSecretBatch struct {
	secrets virtualclient.ConsumedSecrets
	// heads has the sequence that each unread group must reach. It is zero until a group that needs a join has its head.
	heads map[*group]uint64
}

// pendingBatch is the oldest batch that awaits unread records. Later secrets wait for the next one, so a device that
// always has unread records still deletes each secret.
type pendingBatch struct {
	mutex sync.Mutex
	batch *consumedSecretBatch
}

func (d *Device) buildConsumedSecretBatch() *consumedSecretBatch {
	batch := &consumedSecretBatch{d.keyring.ListConsumedSecrets(), map[*group]uint64{}}
	if !batch.secrets.IsEmpty() {
		for _, g := range d.getGroups() {
			batch.heads[g] = 0
		}
	}
	return batch
}

// dropIfRead deletes the secrets once each group has reached its head, and reports whether it has.
func (b *consumedSecretBatch) dropIfRead() bool {
	for g, head := range b.heads {
		switch view := g.getView(); {
		case view.NeedsJoin():
		case !view.NeedsRecords() || head != 0 && view.Sequence >= head:
			delete(b.heads, g)
		case head == 0:
			b.heads[g] = view.Head
		}
	}
	if len(b.heads) > 0 {
		return false
	}
	b.secrets.Drop()
	return true
}

func (d *Device) maintainConsumedSecrets() {
	if c := d.connection.Load(); c != nil && c.backlog.isKnown() {
		d.dropUnneededSecrets()
	}
}

// dropUnneededSecrets deletes the consumed secrets that no unread record can need. The groups' heads must be known.
func (d *Device) dropUnneededSecrets() {
	pending := &d.consumedSecrets
	pending.mutex.Lock()
	isChanged := pending.batch != nil && pending.batch.dropIfRead()
	if latest := d.buildConsumedSecretBatch(); latest.dropIfRead() {
		pending.batch, isChanged = nil, true
	} else if isChanged || pending.batch == nil {
		pending.batch = latest
	}
	pending.mutex.Unlock()
	if isChanged && d.writer != nil {
		d.saveKeyring()
	}
}
