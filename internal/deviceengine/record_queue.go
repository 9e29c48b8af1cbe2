package deviceengine

import (
	"cmp"
	"slices"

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
	downloadThresholdBytes = maxQueuedBytes - maxBackgroundBytes
	recordOverheadBytes    = 256
)

func computeQueuedBytes(record *korvelv1.Record) int { return record.SizeVT() + recordOverheadBytes }

// enqueue raises the head and merges records, which are consecutive, into the queue. Duplicates are allowed.
// Records after a missing one get the limits of pushes, or they could take the space that its download waits for.
func (g *group) enqueue(head uint64, records ...*korvelv1.Record) {
	if len(records) > 0 && records[0].Sequence > g.getQueuedSequence()+1 {
		g.enqueuePush(&korvelv1.GroupUpdate{HeadSequence: head, Records: records})
	} else {
		g.enqueueWithoutLimit(head, records)
	}
}

func (g *group) enqueueWithoutLimit(head uint64, records []*korvelv1.Record) {
	g.enqueueIf(head, records, func(*korvelv1.Record) bool { return true })
}

// enqueuePush is enqueue within the limits.
func (g *group) enqueuePush(update *korvelv1.GroupUpdate) {
	g.enqueueIf(update.HeadSequence, update.Records, func(record *korvelv1.Record) bool {
		deviceBytes, applicableCount := g.device.queuedBytes.Load(), g.countConsecutiveRecords()
		if record.Sequence != g.view.sequence+1+uint64(applicableCount) {
			return deviceBytes+int64(computeQueuedBytes(record)) <= maxOutOfOrderBytes && len(g.queue) < maxPushedRecords
		}
		return deviceBytes < maxQueuedBytes && g.queuedBytes < maxGroupQueuedBytes && applicableCount < maxPushedRecords
	})
}

func (g *group) enqueueIf(head uint64, records []*korvelv1.Record, isAdmitted func(*korvelv1.Record) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.view.head = max(g.view.head, head)
	for _, record := range records {
		g.view.head = max(g.view.head, record.Sequence)
		index, isQueued := slices.BinarySearchFunc(g.queue, record, func(a, b *korvelv1.Record) int {
			return cmp.Compare(a.Sequence, b.Sequence)
		})
		if isQueued || g.view.status != statusActive || record.Sequence <= g.view.sequence || !isAdmitted(record) {
			continue
		}
		if index < len(g.queue) {
			g.queue = slices.Clip(g.queue) // Callers of getApplicableRecords keep the previous array.
		}
		g.queue = slices.Insert(g.queue, index, record)
		g.addQueuedBytes(computeQueuedBytes(record))
	}
}

// trimQueue removes the records that g no longer needs. It and the next two functions need g.mutex.
func (g *group) trimQueue() {
	for len(g.queue) > 0 && (g.queue[0].Sequence <= g.view.sequence || g.view.status != statusActive) {
		if len(g.queue) == 1 {
			g.addQueuedBytes(-int(g.queuedBytes))
			g.queue = nil
		} else {
			g.addQueuedBytes(-computeQueuedBytes(g.queue[0]))
			g.queue = g.queue[1:]
		}
	}
}

func (g *group) addQueuedBytes(change int) {
	g.queuedBytes += int32(change)
	total := g.device.queuedBytes.Add(int64(change))
	if total <= downloadThresholdBytes && total-int64(change) > downloadThresholdBytes {
		g.device.capacityChanged.broadcast()
	}
}

func (g *group) countConsecutiveRecords() (count int) {
	for count < len(g.queue) && g.queue[count].Sequence == g.view.sequence+1+uint64(count) {
		count++
	}
	return count
}

// getApplicableRecords returns the queued records that continue the log without a hole.
func (g *group) getApplicableRecords() []*korvelv1.Record {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if count := g.countConsecutiveRecords(); count > 0 {
		return g.queue[:count]
	}
	return selectNextRestore(g.queue, g.view.sequence)
}

// getQueuedSequence returns the sequence that the cursor reaches without a fetch.
func (g *group) getQueuedSequence() uint64 {
	if records := g.getApplicableRecords(); len(records) > 0 {
		return records[len(records)-1].Sequence
	}
	return g.getView().sequence
}

func (d *Device) hasQueueCapacity() bool { return d.queuedBytes.Load() <= downloadThresholdBytes }

func (g *group) isQueueHalfFull() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.countConsecutiveRecords() > 0 && g.queuedBytes > maxGroupQueuedBytes/2
}
