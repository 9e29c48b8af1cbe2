package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// forwardInterval is the minimum time between two calls of a node to one shard.
	forwardInterval = time.Second
	// maxForwardedReceipts bounds each call. Those with the highest positions are kept.
	maxForwardedReceipts = 64
)

// receiptForwarder passes receipts to their shards in batches, so that no authentication waits for a group shard
// and the number of calls does not grow with that of the connections. A node's shards share one.
type receiptForwarder struct {
	mutex sync.Mutex
	// queues has a key for each shard for which forwardQueue is running.
	queues map[shard.ID][]*korvelv1.HistoryReceipt
}

func (f *receiptForwarder) enqueueReceipt(ctx context.Context, router shard.Router, receipt *korvelv1.HistoryReceipt) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := shard.ID(receipt.ShardId)
	queue, isRunning := f.queues[id]
	if !isRunning {
		go f.forwardQueue(ctx, router, id)
	}
	// With one hash, the higher position implies the lower.
	index := slices.IndexFunc(queue, func(queued *korvelv1.HistoryReceipt) bool {
		return queued.HistoryHash == receipt.HistoryHash || len(queue) == maxForwardedReceipts && queued.Position < receipt.Position
	})
	if index >= 0 && queue[index].Position < receipt.Position {
		queue[index] = receipt
	} else if index < 0 && len(queue) < maxForwardedReceipts {
		f.queues[id] = append(queue, receipt)
	}
}

// takeQueue empties the queue of id. If it returns nil, the caller must stop.
func (f *receiptForwarder) takeQueue(ctx context.Context, id shard.ID) []*korvelv1.HistoryReceipt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queue := f.queues[id]
	f.queues[id] = nil
	if queue == nil || ctx.Err() != nil {
		delete(f.queues, id)
		return nil
	}
	return queue
}

func (f *receiptForwarder) forwardQueue(ctx context.Context, router shard.Router, id shard.ID) {
	for queue := f.takeQueue(ctx, id); queue != nil; queue = f.takeQueue(ctx, id) {
		if _, err := callCheck(ctx, router, id, queue...); err != nil {
			for _, receipt := range queue {
				f.enqueueReceipt(ctx, router, receipt)
			}
		}
		shard.SleepContext(ctx, forwardInterval)
	}
}

func callCheck(
	ctx context.Context, router shard.Router, id shard.ID, receipts ...*korvelv1.HistoryReceipt,
) (*ledgerpb.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	return checkHistory.Call(ctx, router, id, &ledgerpb.CheckRequest{Receipts: receipts})
}
