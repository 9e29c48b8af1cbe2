package groupservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
)

const (
	maxReportsPerCall = 1024
	outboxRetryDelay  = 100 * time.Millisecond
	// acknowledgementInterval is the period at which delivered rows are deleted. A new leader
	// repeats the reports of the others, which accounts ignore.
	acknowledgementInterval = time.Second
)

// outbox delivers the membership reports of one leadership term. Each account shard has a queue, so
// that an unavailable one delays no other. There is no batching delay: the reports queued during
// one call form the next.
type outbox struct {
	*service
	ctx     context.Context
	senders sync.WaitGroup

	mutex sync.Mutex
	// queues has the destinations that have undelivered reports. Each has a goroutine.
	queues map[shard.ID]*outboxQueue
	// lastID is the newest known row.
	lastID uint64
}

type outboxQueue struct {
	// deliveredID is a row up to which the destination has all its reports.
	deliveredID uint64
	reports     []*servicepb.MembershipReport
	// needsScan is set when reports is incomplete: in a new term, and after it overflowed.
	needsScan bool
}

func (s *service) runOutbox(ctx context.Context) {
	o := &outbox{service: s, ctx: ctx, queues: map[shard.ID]*outboxQueue{}}
	// After a failure, rows of earlier terms are deleted together with the next row.
	_ = s.readSnapshot(func(view *group.View) error { o.lastID = view.GetLastOutboxID(); return nil })
	o.mutex.Lock()
	s.outbox.Store(o)
	for _, destination := range s.router.Layout().ListShards(shard.KindAccount) {
		o.startQueue(destination, &outboxQueue{needsScan: true})
	}
	o.mutex.Unlock()
	o.runAcknowledgements()
	o.mutex.Lock() // After this critical section, enqueueReports starts no goroutine.
	s.outbox.Store(nil)
	o.mutex.Unlock()
	o.senders.Wait()
}

func (o *outbox) startQueue(destination shard.ID, queue *outboxQueue) {
	o.queues[destination] = queue
	o.senders.Go(func() { o.drainQueue(destination, queue) })
}

// enqueueReports receives each new row, in order. o may be nil.
func (o *outbox) enqueueReports(outboxID uint64, reports []*servicepb.MembershipReport) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.ctx.Err() != nil {
		return
	}
	for _, report := range reports {
		destination := servicepb.LocateAccount(o.router.Layout(), report.User)
		queue := o.queues[destination]
		if queue == nil {
			queue = &outboxQueue{deliveredID: outboxID - 1}
			o.startQueue(destination, queue)
		}
		if len(queue.reports) < maxReportsPerCall {
			queue.reports = append(queue.reports, report)
		} else {
			queue.needsScan = true
		}
	}
	o.lastID = max(o.lastID, outboxID)
}

func (o *outbox) drainQueue(destination shard.ID, queue *outboxQueue) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for queue.needsScan || len(queue.reports) > 0 {
		batch, lastID := *queue, o.lastID
		queue.reports, queue.needsScan = nil, false
		o.mutex.Unlock()
		lastID, hasMore, err := o.deliverBatch(destination, batch, lastID)
		if err != nil {
			o.config.Logger.Debug("membership reports not delivered", "shard", o.replica.ShardID(), "destination", destination, "error", err)
			shard.SleepContext(o.ctx, outboxRetryDelay)
			lastID, hasMore = batch.deliveredID, true
		}
		o.mutex.Lock()
		if o.ctx.Err() != nil {
			return
		}
		queue.deliveredID, queue.needsScan = lastID, queue.needsScan || hasMore
	}
	delete(o.queues, destination)
}

// deliverBatch sends the reports of batch, which end at queuedID, or the next ones in the store.
func (o *outbox) deliverBatch(destination shard.ID, batch outboxQueue, queuedID uint64) (lastID uint64, hasMore bool, err error) {
	if lastID = queuedID; batch.needsScan {
		err = o.readSnapshot(func(view *group.View) error {
			batch.reports, lastID = view.ReadOutbox(batch.deliveredID, maxReportsPerCall)
			return nil
		})
		hasMore = len(batch.reports) >= maxReportsPerCall
		batch.reports = slices.DeleteFunc(batch.reports, func(report *servicepb.MembershipReport) bool {
			return servicepb.LocateAccount(o.router.Layout(), report.User) != destination
		})
	}
	if err == nil && len(batch.reports) > 0 {
		_, err = servicepb.ReportMemberships.Call(o.ctx, o.router, destination, &servicepb.MembershipReports{Reports: batch.reports})
	}
	return lastID, hasMore, err
}

func (o *outbox) runAcknowledgements() {
	for acknowledgedID := uint64(0); shard.SleepContext(o.ctx, acknowledgementInterval); {
		if deliveredID := o.findDeliveredID(); deliveredID > acknowledgedID {
			body := &grouppb.Command_AcknowledgeReports{AcknowledgeReports: &grouppb.AcknowledgeReports{OutboxId: deliveredID}}
			if o.proposeUntilDone(o.ctx, &grouppb.Command{Body: body}) == nil {
				acknowledgedID = deliveredID
			}
		}
	}
}

// findDeliveredID returns a row up to which every destination has its reports.
func (o *outbox) findDeliveredID() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	deliveredID := o.lastID
	for _, queue := range o.queues {
		deliveredID = min(deliveredID, queue.deliveredID)
	}
	return deliveredID
}
