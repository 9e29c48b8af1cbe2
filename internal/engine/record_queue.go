package engine

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A device cannot stop reading its connection, which also carries its responses. It discards the pushes that
// exceed these limits, and asks for them once it has space. See journal/device-backpressure.md.
const (
	maxQueuedBytes = 8 << 20
	// maxGroupQueuedBytes and maxPushedRecords keep a group that cannot advance from using all space.
	maxGroupQueuedBytes, maxPushedRecords = maxQueuedBytes / 4, 256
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
	// byteCount is the share of records in Device.queuedBytes.
	byteCount int32
}

// insert ignores a duplicate.
func (q *recordQueue) insert(d *Device, record *korvelv1.Record) {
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
	q.addBytes(d, computeQueuedBytes(record))
}

// admitsPush reports whether record is within the limits.
func (q *recordQueue) admitsPush(d *Device, cursor uint64, record *korvelv1.Record) bool {
	deviceBytes, applicableCount := d.queuedBytes.Load(), q.countConsecutive(cursor)
	if record.Sequence != cursor+1+uint64(applicableCount) {
		return deviceBytes+int64(computeQueuedBytes(record)) <= maxOutOfOrderBytes && len(q.records) < maxPushedRecords
	}
	return deviceBytes < maxQueuedBytes && q.byteCount < maxGroupQueuedBytes && applicableCount < maxPushedRecords
}

// trim removes the records that a group at progress does not need.
func (q *recordQueue) trim(d *Device, progress *groupstate.Progress) {
	for len(q.records) > 0 && (q.records[0].Sequence <= progress.Sequence || !progress.IsActive()) {
		if len(q.records) == 1 {
			q.addBytes(d, -int(q.byteCount))
			q.records = nil
		} else {
			q.addBytes(d, -computeQueuedBytes(q.records[0]))
			q.records = q.records[1:]
		}
	}
}

// truncate removes record and the later ones.
func (q *recordQueue) truncate(d *Device, record *korvelv1.Record) {
	if index := slices.Index(q.records, record); index >= 0 {
		for _, dropped := range q.records[index:] {
			q.addBytes(d, -computeQueuedBytes(dropped))
		}
		q.records = slices.Clone(q.records[:index])
	}
}

func (q *recordQueue) addBytes(d *Device, change int) {
	q.byteCount += int32(change)
	total := d.queuedBytes.Add(int64(change))
	if total <= downloadThresholdBytes && total-int64(change) > downloadThresholdBytes {
		d.capacityChanged.Broadcast()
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

// enqueue raises the head and merges records, which are consecutive, into the queue. Duplicates are allowed.
// Records after a missing one get the limits of pushes, or they could take the space that its download waits for.
func (g *group) enqueue(head uint64, records ...*korvelv1.Record) {
	g.enqueueRecords(head, records, len(records) > 0 && records[0].Sequence > g.getQueuedSequence()+1)
}

// enqueueRecords discards the records beyond the limits of pushes if isLimited is set.
func (g *group) enqueueRecords(head uint64, records []*korvelv1.Record, isLimited bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	d, cursor := g.device, g.view.Sequence
	for _, record := range records {
		head = max(head, record.Sequence)
		if g.view.IsActive() && record.Sequence > cursor && (!isLimited || g.queue.admitsPush(d, cursor, record)) {
			g.queue.insert(d, record)
		} else if g.view.IsLost() && record.Sequence > cursor {
			g.observeLostRecord(record)
		}
	}
	g.view.HandleEvent(groupstate.HeadReported{Sequence: head})
}

// getApplicableRecords returns the queued records that continue the log without a hole.
func (g *group) getApplicableRecords() []*korvelv1.Record {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.getApplicable(g.view.Sequence)
}

// getQueuedSequence returns the sequence that the cursor reaches without a fetch.
func (g *group) getQueuedSequence() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return max(g.view.Sequence, g.queue.describe(g.view.Sequence).LastSequence)
}

func (d *Device) hasQueueCapacity() bool { return d.queuedBytes.Load() <= downloadThresholdBytes }

func (g *group) isQueueHalfFull() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.countConsecutive(g.view.Sequence) > 0 && g.queue.byteCount > maxGroupQueuedBytes/2
}
