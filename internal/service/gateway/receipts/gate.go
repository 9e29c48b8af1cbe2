package receipts

import (
	"bytes"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Gate holds the unchecked receipts of one session. It is safe for concurrent use. A nil Gate has none.
type Gate struct {
	table *Table
	// shards had an unchecked receipt when the Gate was created.
	shards         []*shardState
	uncheckedCount atomic.Int32
}

// NewGate starts the check of the first of presented for each shard, and ignores a malformed one. It returns nil if none
// needs its shard. The caller must close it.
func (t *Table) NewGate(presented [][]byte) *Gate {
	var unchecked map[*shardState]*waiter
	for _, encoded := range presented[:min(len(presented), len(t.shards))] {
		receipt, isValid := korvelv1.ParseLogReceipt(encoded)
		if !isValid || uint64(receipt.ShardKey) >= uint64(len(t.shards)) {
			continue
		}
		if s := t.shards[receipt.ShardKey]; s != nil && unchecked[s] == nil && !s.hasReceipt(receipt) {
			if unchecked == nil {
				unchecked = map[*shardState]*waiter{}
			}
			unchecked[s] = &waiter{Receipt: Receipt{receipt, bytes.Clone(encoded)}}
		}
	}
	if unchecked == nil {
		return nil
	}
	g := &Gate{table: t}
	g.uncheckedCount.Store(int32(len(unchecked)))
	for s, w := range unchecked {
		g.shards = append(g.shards, s)
		t.addWaiter(s, g, w)
	}
	return g
}

// IsOpen reports whether every receipt is checked.
func (g *Gate) IsOpen() bool { return g == nil || g.uncheckedCount.Load() == 0 }

// FindUnchecked returns the session's receipt of the shard id, or nil if that needs no check.
func (g *Gate) FindUnchecked(id shard.ID) *Receipt {
	if g.IsOpen() {
		return nil
	}
	s := g.table.getShard(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w := s.waiting[g]; w != nil {
		return &w.Receipt
	}
	return nil
}

// CallWhenChecked calls callback once the receipt of the shard id needs no check, or with the error of the next attempt.
// callback must not block. It is called at most once for each shard.
func (g *Gate) CallWhenChecked(id shard.ID, callback func(error)) {
	if !g.IsOpen() {
		s := g.table.getShard(id)
		s.mutex.Lock()
		w := s.waiting[g]
		if w != nil {
			w.callback = callback
		}
		s.mutex.Unlock()
		if w != nil {
			return
		}
	}
	callback(nil)
}

// Close ends the checks. It must follow the end of the session, because FindUnchecked then returns nil.
func (g *Gate) Close() {
	if g.IsOpen() {
		return
	}
	for _, s := range g.shards {
		var callback func(error)
		s.mutex.Lock()
		if w := s.waiting[g]; w != nil {
			callback = w.callback
			delete(s.waiting, g)
		}
		s.mutex.Unlock()
		if callback != nil {
			callback(korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the session has ended before shard %s checked its receipt", s.id))
		}
	}
}
