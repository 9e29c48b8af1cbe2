package groupservice

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

const (
	maxReportsPerCall = 1024
	outboxRetryDelay  = 100 * time.Millisecond
)

// outbox tracks the delivery of reports. A destination has a goroutine only while it has reports.
// There is no batching delay: the reports queued during one call form the next.
type outbox struct {
	mutex sync.Mutex
	// ctx and queues are nil unless runOutbox is running.
	ctx     context.Context
	queues  map[shard.ID]*outboxQueue
	senders sync.WaitGroup
}

type outboxQueue struct {
	isSending, hasReports bool
	// deliveredID belongs to the sending goroutine.
	deliveredID uint64
}

func (s *service) runOutbox(ctx context.Context) {
	o := &s.outbox
	o.mutex.Lock()
	o.ctx, o.queues = ctx, map[shard.ID]*outboxQueue{}
	o.mutex.Unlock()
	s.wakeOutbox(s.router.Layout().ListShards(shard.KindAccount))
	<-ctx.Done()
	o.mutex.Lock()
	o.ctx, o.queues = nil, nil
	o.mutex.Unlock()
	o.senders.Wait()
}

func (s *service) wakeOutbox(destinations []shard.ID) {
	o := &s.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	ctx := o.ctx
	if ctx == nil {
		return
	}
	for _, destination := range destinations {
		if o.queues[destination] == nil {
			o.queues[destination] = &outboxQueue{}
		}
		queue := o.queues[destination]
		if queue.hasReports = true; !queue.isSending {
			queue.isSending = true
			o.senders.Go(func() { s.drainOutbox(ctx, destination, queue) })
		}
	}
}

func (s *service) drainOutbox(ctx context.Context, destination shard.ID, queue *outboxQueue) {
	for hasMore := false; ctx.Err() == nil && (hasMore || s.outbox.takeWakeup(queue)); {
		var err error
		if hasMore, err = s.deliverReports(ctx, destination, queue); err != nil {
			s.config.Logger.Debug("membership reports not delivered", "shard", s.replica.ShardID(), "destination", destination, "error", err)
			hasMore = shard.SleepContext(ctx, outboxRetryDelay)
		}
	}
}

func (o *outbox) takeWakeup(queue *outboxQueue) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	queue.isSending, queue.hasReports = queue.hasReports, false
	return queue.isSending
}

// deliverReports sends one batch. The next batch does not wait for its deletion: if that fails,
// the next leader repeats the reports, which accounts ignore.
func (s *service) deliverReports(ctx context.Context, destination shard.ID, queue *outboxQueue) (hasMore bool, err error) {
	var reports *servicepb.MembershipReports
	acknowledge := &grouppb.AcknowledgeReports{AccountShard: uint32(destination)}
	err = s.readState(func(view *group.View) error {
		reports, acknowledge.OutboxIds = view.ReadOutbox(destination, queue.deliveredID, maxReportsPerCall)
		return nil
	})
	if err != nil || len(acknowledge.OutboxIds) == 0 {
		return false, err
	}
	if _, err := servicepb.ReportMemberships.Call(ctx, s.router, destination, reports); err != nil {
		return false, err
	}
	command, err := group.EncodeCommand(&grouppb.Command{Body: &grouppb.Command_AcknowledgeReports{AcknowledgeReports: acknowledge}})
	if err != nil {
		return false, err
	}
	s.replica.ProposeAsync(ctx, command, func(any, error) {})
	queue.deliveredID = acknowledge.OutboxIds[len(acknowledge.OutboxIds)-1]
	return len(reports.Reports) >= maxReportsPerCall, nil
}
