// Package receipts is a gateway's side of log receipts. It keeps a device from receiving the records of a shard whose log
// may lack what the device has seen.
//
// A [Table] has the latest receipt of each shard. It covers every record that the gateway holds, so each push carries it. The
// gateway presents it with each request and stream, which protects the sessions that outlive a rollback.
//
// A [Gate] holds those receipts of a new session that the Table cannot check by itself, until their shards have. Meanwhile
// the session gets no record of such a shard from the gateway, and presents its own receipt with each request to it.
package receipts

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxCheckedReceipts bounds one call. A gateway has one call in flight to each shard.
	maxCheckedReceipts = 1024
	retryDelay         = 100 * time.Millisecond
)

// Receipt is immutable.
type Receipt struct {
	korvelv1.LogReceipt
	Encoded []byte
}

// Table is safe for concurrent use. A nil Table has no receipt.
type Table struct {
	ctx    context.Context
	router shard.Router
	// shards is indexed by shard key, and has nil for the keys of no shard.
	shards []*shardState
}

type shardState struct {
	id     shard.ID
	latest atomic.Pointer[Receipt]
	// log is the latest reply to a check.
	log atomic.Pointer[servicepb.CheckLogResponse]

	mutex sync.Mutex
	// waiting is nil unless checkWaiting is running.
	waiting map[*Gate]*waiter
}

// waiter is one receipt of one Gate.
type waiter struct {
	Receipt
	// callback, unless it is nil, takes the result of the next check. The shard's mutex guards it.
	callback func(error)
}

// NewTable returns a Table whose calls end with ctx.
func NewTable(ctx context.Context, router shard.Router) *Table {
	layout := router.Layout()
	t := &Table{ctx: ctx, router: router, shards: make([]*shardState, 2*max(layout.AccountShardCount, layout.GroupShardCount))}
	for _, id := range layout.ListShards(shard.KindAccount, shard.KindGroup) {
		t.shards[servicepb.ComputeShardKey(id)] = &shardState{id: id}
	}
	return t
}

func (t *Table) getShard(id shard.ID) *shardState { return t.shards[servicepb.ComputeShardKey(id)] }

// GetLatest returns the latest receipt of the shard id, or nil.
func (t *Table) GetLatest(id shard.ID) *Receipt {
	if t == nil {
		return nil
	}
	return t.getShard(id).latest.Load()
}

// GetEncoding returns nil for a nil Receipt.
func (r *Receipt) GetEncoding() []byte {
	if r == nil {
		return nil
	}
	return r.Encoded
}

// RecordReceipt takes a receipt from the shard id itself, before the records that it covers are used. It may be empty.
func (t *Table) RecordReceipt(id shard.ID, encoded []byte) {
	receipt, isValid := korvelv1.ParseLogReceipt(encoded)
	if t == nil || !isValid {
		return
	}
	for s := t.getShard(id); ; {
		latest := s.latest.Load()
		if latest != nil && latest.Index >= receipt.Index || s.latest.CompareAndSwap(latest, &Receipt{receipt, bytes.Clone(encoded)}) {
			return
		}
	}
}

// hasReceipt reports whether the shard's log is known to have receipt, or to ignore it. It relies on nothing that a device
// has sent, so a forged receipt cannot excuse a lost one.
func (s *shardState) hasReceipt(receipt korvelv1.LogReceipt) bool {
	if latest := s.latest.Load(); latest != nil && latest.Nonce == receipt.Nonce && latest.Index >= receipt.Index {
		return true
	}
	log := s.log.Load()
	return receipt.Index < log.GetFirstIndex() || receipt.Index <= log.GetLastIndexes()[receipt.Nonce]
}

func (t *Table) addWaiter(s *shardState, g *Gate, w *waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiting == nil {
		s.waiting = map[*Gate]*waiter{}
		go t.checkWaiting(s)
	}
	s.waiting[g] = w
}

func (t *Table) checkWaiting(s *shardState) {
	for batch := s.takeBatch(); len(batch) > 0 && t.ctx.Err() == nil; batch = s.takeBatch() {
		request := &servicepb.CheckLogRequest{LogReceipts: [][]byte{s.latest.Load().GetEncoding()}}
		for w := range batch {
			request.LogReceipts = append(request.LogReceipts, w.Encoded)
		}
		response, err := servicepb.CheckLog.Call(t.ctx, t.router, s.id, request)
		if err == nil {
			t.RecordReceipt(s.id, response.LogReceipt)
			s.log.Store(response)
		}
		s.finishBatch(batch, err)
		if err != nil {
			shard.SleepContext(t.ctx, retryDelay)
		}
	}
}

// takeBatch returns some of the waiting receipts. If there is none, the caller must stop.
func (s *shardState) takeBatch() map[*waiter]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := map[*waiter]bool{}
	for _, w := range s.waiting {
		if batch[w] = true; len(batch) == maxCheckedReceipts {
			break
		}
	}
	if len(batch) == 0 {
		s.waiting = nil
	}
	return batch
}

// finishBatch also releases the other receipts that the reply covers.
func (s *shardState) finishBatch(batch map[*waiter]bool, err error) {
	var callbacks []func(error)
	s.mutex.Lock()
	for g, w := range s.waiting {
		if err == nil && !batch[w] && !s.hasReceipt(w.LogReceipt) {
			continue
		} else if err == nil {
			delete(s.waiting, g)
			g.uncheckedCount.Add(-1)
		}
		if w.callback != nil {
			callbacks, w.callback = append(callbacks, w.callback), nil
		}
	}
	s.mutex.Unlock()
	for _, callback := range callbacks {
		callback(err)
	}
}
