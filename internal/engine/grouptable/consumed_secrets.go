package grouptable

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/virtualclient"
)

// A thief can repeat the generation of a record that this device has not read. So the siblings' consumed secrets stay in
// the keyring, and in the store, until every earlier record is read. Pushes do not show which records those are, because
// a gateway can hold or delay one. See journal/bugs/sibling-input-displaced-secrets.md.

// disconnectTimeout bounds the wait of Disconnect and Close for the groups' heads.
const disconnectTimeout = 3 * time.Second

// consumedSecretBatch is a list of consumed secrets, and the records that may need them.
type consumedSecretBatch struct {
	secrets virtualclient.ConsumedSecrets
	// heads has the sequence that each unread group must reach. They were read linearizably after secrets was listed.
	heads map[*outergroup.Group]uint64
}

// pendingBatch is the oldest batch that awaits unread records. Later secrets wait for the next one, so a device that
// always has unread records still deletes each secret.
type pendingBatch struct {
	task  session.Task
	mutex concurrency.ContextMutex
	batch *consumedSecretBatch
}

func (t *Table) hasGroupWith(predicate func(groupstate.State) bool) bool {
	return slices.ContainsFunc(t.List(), func(g *outergroup.Group) bool { return predicate(g.GetView()) })
}

// buildConsumedSecretBatch returns nil if no secret is consumed, or if a group needs a join and so has no head.
func (t *Table) buildConsumedSecretBatch(ctx context.Context) (*consumedSecretBatch, error) {
	batch := &consumedSecretBatch{t.keyring.ListConsumedSecrets(), map[*outergroup.Group]uint64{}}
	if batch.secrets.IsEmpty() {
		return nil, nil
	}
	err := t.account.Sync(ctx)
	if err != nil || t.hasGroupWith(groupstate.State.NeedsJoin) {
		return nil, err
	}
	_, unconfirmed, err := t.compareHeads(ctx, true)
	if err != nil {
		return nil, err
	}
	defer t.ScheduleDownloads()
	err = concurrency.RunParallel(ctx, len(unconfirmed), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		g := unconfirmed[index]
		if !g.GetView().IsActive() {
			return nil
		}
		defer g.Schedule()
		return g.Follower.FetchRecords(ctx, 1)
	})
	if err != nil {
		return nil, err
	}
	for _, g := range t.List() {
		batch.heads[g] = g.GetView().Head
	}
	return batch, nil
}

// dropBatchIfRead deletes the secrets of the pending batch once each group has reached its head.
func (t *Table) dropBatchIfRead() {
	batch := t.consumedSecrets.batch
	if batch == nil {
		return
	}
	for g, head := range batch.heads {
		if view := g.GetView(); !view.NeedsJoin() && (!view.NeedsRecords() || view.Sequence >= head) {
			delete(batch.heads, g)
		}
	}
	if len(batch.heads) > 0 {
		return
	}
	batch.secrets.Drop()
	t.consumedSecrets.batch = nil
	if t.writer != nil {
		t.account.SaveKeyring()
	}
}

// DropUnneededSecrets deletes the consumed secrets that no unread record can need.
func (t *Table) DropUnneededSecrets(ctx context.Context) error {
	pending := &t.consumedSecrets
	err := pending.mutex.Lock(ctx)
	if err != nil {
		return err
	}
	defer pending.mutex.Unlock()
	t.dropBatchIfRead()
	if pending.batch == nil {
		pending.batch, err = t.buildConsumedSecretBatch(ctx)
		t.dropBatchIfRead()
	}
	return err
}

// DropSecretsBeforeDisconnect makes no request while the device has no node or a known backlog. The secrets then
// stay in the store until a later connection.
func (t *Table) DropSecretsBeforeDisconnect() {
	c, err := t.session.GetConnection()
	hasBacklog := func(view groupstate.State) bool { return view.NeedsJoin() || view.NeedsRecords() }
	if err != nil || !c.IsAccountKnown() || c.IsWaiting() ||
		t.keyring.ListConsumedSecrets().IsEmpty() || t.hasGroupWith(hasBacklog) {
		return
	}
	ctx, cancel := context.WithTimeout(c.Context(), disconnectTimeout)
	defer cancel()
	err = t.DropUnneededSecrets(ctx)
	if err != nil {
		t.config.Logger.Warn("deleting consumed secrets before the disconnection failed", "error", err)
	}
}

// ScheduleSecretDeletion runs DropUnneededSecrets in the background.
func (t *Table) ScheduleSecretDeletion() {
	t.session.ScheduleTask(&t.consumedSecrets.task, t.DropUnneededSecrets)
}
