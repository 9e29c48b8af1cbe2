package replica

import (
	"cmp"
	"context"
	"slices"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A device cannot stop reading its connection, which also carries its responses. It discards the pushes that
// exceed these limits, and asks for them once it has space. See journal/device-backpressure.md.
const (
	maxQueuedBytes = 8 << 20
	// maxGroupQueuedBytes and MaxPushedRecords keep a group that cannot advance from using all space.
	maxGroupQueuedBytes, MaxPushedRecords = maxQueuedBytes / 4, 256
	// maxOutOfOrderBytes replaces maxQueuedBytes for records that follow a missing one. It leaves space for that.
	maxOutOfOrderBytes = maxQueuedBytes / 8
	// Downloads wait while more than downloadThresholdBytes are queued.
	downloadThresholdBytes = maxQueuedBytes - session.MaxBackgroundBytes
	recordOverheadBytes    = 256
)

func computeQueuedBytes(record *korvelv1.Record) int { return record.SizeVT() + recordOverheadBytes }

// recordQueue holds the received records after an active group's cursor, sorted. Its elements are never overwritten.
type recordQueue struct {
	records []*korvelv1.Record
	// byteCount is the share of records in Pool.queuedBytes.
	byteCount int32
}

// insert ignores a duplicate.
func (q *recordQueue) insert(pool *Pool, record *korvelv1.Record) {
	index, isQueued := slices.BinarySearchFunc(q.records, record, func(a, b *korvelv1.Record) int {
		return cmp.Compare(a.Sequence, b.Sequence)
	})
	if isQueued {
		return
	}
	if index < len(q.records) {
		q.records = slices.Clip(q.records) // Callers of getApplicable keep the previous array.
	}
	q.records = slices.Insert(q.records, index, record)
	q.addBytes(pool, computeQueuedBytes(record))
}

// admitsPush reports whether record is within the limits.
func (q *recordQueue) admitsPush(pool *Pool, cursor uint64, record *korvelv1.Record) bool {
	deviceBytes, applicableCount := pool.queuedBytes.Load(), q.countConsecutive(cursor)
	if record.Sequence != cursor+1+uint64(applicableCount) {
		return deviceBytes+int64(computeQueuedBytes(record)) <= maxOutOfOrderBytes && len(q.records) < MaxPushedRecords
	}
	return deviceBytes < maxQueuedBytes && q.byteCount < maxGroupQueuedBytes && applicableCount < MaxPushedRecords
}

// trim removes the records that a group at progress does not need.
func (q *recordQueue) trim(pool *Pool, progress *groupstate.Progress) {
	for len(q.records) > 0 && (q.records[0].Sequence <= progress.Sequence || !progress.IsActive()) {
		if len(q.records) == 1 {
			q.addBytes(pool, -int(q.byteCount))
			q.records = nil
		} else {
			q.addBytes(pool, -computeQueuedBytes(q.records[0]))
			q.records = q.records[1:]
		}
	}
}

// truncate removes record and the later ones.
func (q *recordQueue) truncate(pool *Pool, record *korvelv1.Record) {
	if index := slices.Index(q.records, record); index >= 0 {
		for _, dropped := range q.records[index:] {
			q.addBytes(pool, -computeQueuedBytes(dropped))
		}
		q.records = slices.Clone(q.records[:index])
	}
}

func (q *recordQueue) addBytes(pool *Pool, change int) {
	q.byteCount += int32(change)
	total := pool.queuedBytes.Add(int64(change))
	if total <= downloadThresholdBytes && total-int64(change) > downloadThresholdBytes {
		pool.capacityChanged.Broadcast()
	}
}

func (q *recordQueue) countConsecutive(cursor uint64) (count int) {
	for count < len(q.records) && q.records[count].Sequence == cursor+1+uint64(count) {
		count++
	}
	return count
}

// getApplicable returns the records that continue the log after cursor without a hole.
func (q *recordQueue) getApplicable(cursor uint64) []*korvelv1.Record {
	if count := q.countConsecutive(cursor); count > 0 {
		return q.records[:count]
	}
	return selectNextRestore(q.records, cursor)
}

func (q *recordQueue) describe(cursor uint64) (described groupstate.Queue) {
	for _, record := range q.getApplicable(cursor) {
		described.LastSequence = record.Sequence
		described.HasMessage = described.HasMessage || record.Kind == korvelv1.Record_MESSAGE
	}
	return described
}

// Enqueue raises the head and merges records, which are consecutive, into the queue. Duplicates are allowed.
// Records after a missing one get the limits of pushes, or they could take the space that its download waits for.
func (r *Replica) Enqueue(head uint64, records ...*korvelv1.Record) {
	r.EnqueueRecords(head, records, len(records) > 0 && records[0].Sequence > r.GetQueuedSequence()+1)
}

// EnqueueRecords discards the records beyond the limits of pushes if isLimited is set.
func (r *Replica) EnqueueRecords(head uint64, records []*korvelv1.Record, isLimited bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cursor := r.view.Sequence
	for _, record := range records {
		head = max(head, record.Sequence)
		if r.view.IsActive() && record.Sequence > cursor && (!isLimited || r.queue.admitsPush(r.pool, cursor, record)) {
			r.queue.insert(r.pool, record)
		} else if r.view.IsLost() && record.Sequence > cursor {
			r.observeLostRecord(record)
		}
	}
	r.view.HandleEvent(groupstate.HeadReported{Sequence: head})
}

// GetApplicableRecords returns the queued records that continue the log without a hole.
func (r *Replica) GetApplicableRecords() []*korvelv1.Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queue.getApplicable(r.view.Sequence)
}

// GetQueuedSequence returns the sequence that the cursor reaches without a fetch.
func (r *Replica) GetQueuedSequence() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.view.Sequence, r.queue.describe(r.view.Sequence).LastSequence)
}

// HasQueueCapacity reports whether a download may start.
func (p *Pool) HasQueueCapacity() bool { return p.queuedBytes.Load() <= downloadThresholdBytes }

// IsQueueHalfFull reports that the queue must be applied before it gets more records.
func (r *Replica) IsQueueHalfFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queue.countConsecutive(r.view.Sequence) > 0 && r.queue.byteCount > maxGroupQueuedBytes/2
}

// WaitForCapacity tests condition at once, and then whenever the queues or the inbox may have gained or lost capacity.
func (p *Pool) WaitForCapacity(ctx context.Context, condition func() bool) error {
	return p.capacityChanged.WaitUntil(ctx, condition)
}

// WakeCapacityWaiters is the action groupstate.WakeFetch.
func (p *Pool) WakeCapacityWaiters() {
	if !p.HasQueueCapacity() {
		p.capacityChanged.Broadcast()
	}
}

// HasOutputCapacity reports that WaitForOutputCapacity would return at once.
func (p *Pool) HasOutputCapacity() bool {
	return p.inbox.HasCapacity() && p.writer.HasCapacity()
}

// WaitForOutputCapacity waits until the store and the application have taken enough of the earlier results.
func (p *Pool) WaitForOutputCapacity(ctx context.Context) error {
	if err := p.WaitForCapacity(ctx, p.inbox.HasCapacity); err != nil {
		return err
	}
	return p.writer.WaitForCapacity(ctx)
}

// GetReceivedSequence returns the sequence up to which r needs nothing from the service.
func (r *Replica) GetReceivedSequence() uint64 {
	if view := r.GetView(); !view.IsActive() {
		return view.Head
	}
	return r.GetQueuedSequence()
}
