package group

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Archiving moves to a segment the rows that expiry would delete: old records, their
// Welcomes, and the epochs before their last checkpoint. The leader writes the file from a
// snapshot, waits for the archive to hold it, and proposes the commands of an ArchivePlan.

const (
	targetSegmentBytes  = 32 << 20
	maxGroupsPerSegment = 1 << 16
	// One command deletes about archiveCommandRows rows, or the rows of one group.
	archiveCommandRows = 1024
	// archivedGroupRows is the weight of a group's own rows in that count.
	archivedGroupRows = 8
	maxRecordsPerRun  = 1 << 14
)

// ArchivePolicy holds durations in seconds of the shard's clock.
type ArchivePolicy struct {
	// MinAge is the age from which a record may be archived. It is due at twice that age.
	MinAge, Retention uint32
}

// Archiver selects what one leader archives.
type Archiver struct {
	Policy ArchivePolicy
	// queueClock precedes no record in the expiry queue. It skips the queue's other rows, which stay longer.
	queueClock uint32
	// cutoff ends the current round, which archives all records dated before it.
	cutoff uint32
}

// ArchivePlan is the contents of one segment.
type ArchivePlan struct {
	SegmentNumber uint64
	cutoff        uint32
	newestClock   uint32
	groups        []*grouppb.ArchivedRows
}

// PlanSegment returns nil if no record is due.
func (a *Archiver) PlanSegment(v *View) *ArchivePlan {
	counters, plan := v.readCounters(), &ArchivePlan{SegmentNumber: shard.GetLastSegmentNumber(v.reader) + 1}
	limit := counters.Clock - min(counters.Clock, a.Policy.MinAge)
	start := buildExpiryKey(max(a.queueClock, counters.ExpiryCutoff), ID{}, 0)
	a.queueClock = limit
	v.reader.Scan(start, buildExpiryKey(limit, ID{}, 0), func(key, _ []byte) bool {
		id, expiring := parseExpiryKey(key)
		if expiring != recordTable {
			return true
		}
		clock := binary.BigEndian.Uint32(key[1:])
		a.queueClock = min(a.queueClock, clock)
		if len(plan.groups) == 0 && clock >= a.cutoff && limit-clock >= a.Policy.MinAge {
			// A segment expires with its newest record, so a long backlog is divided by age.
			a.cutoff = min(limit, clock+max(2*a.Policy.MinAge, a.Policy.Retention/visitsPerRetention))
		}
		if clock < a.cutoff {
			plan.groups = append(plan.groups, &grouppb.ArchivedRows{GroupId: id[:], QueueClock: clock})
		}
		return clock < a.cutoff && len(plan.groups) < maxGroupsPerSegment
	})
	if len(plan.groups) == 0 {
		return nil
	}
	plan.cutoff = a.cutoff
	slices.SortFunc(plan.groups, func(x, y *grouppb.ArchivedRows) int { return bytes.Compare(x.GroupId, y.GroupId) })
	return plan
}

// WriteRows produces the rows of the segment, and drops the groups that do not fit.
func (p *ArchivePlan) WriteRows(v *View, writeRow shard.RowFunc) error {
	w := &segmentWriter{View: &View{reader: v.reader}, plan: p, writeRow: writeRow, clock: v.GetClock()}
	shard.ScanSegments(v.reader, func(segment shard.Segment) bool { w.firstNumber = segment.Number; return false })
	for index, rows := range p.groups {
		if w.byteCount >= targetSegmentBytes || w.err != nil {
			p.groups = p.groups[:index]
			break
		}
		w.writeGroup(rows)
	}
	return w.err
}

// segmentWriter reads only the state.
type segmentWriter struct {
	*View
	plan     *ArchivePlan
	writeRow shard.RowFunc
	clock    uint32
	// firstNumber is that of the oldest retained segment, or zero.
	firstNumber uint64
	byteCount   int
	// records holds the values of the current group, and recordEnds their end offsets.
	records    []byte
	recordEnds []int
}

func (w *segmentWriter) copyRow(key, value []byte) bool {
	w.byteCount += len(key) + len(value)
	w.recordError(w.writeRow(key, value))
	return w.err == nil
}

// writeGroup writes a group's tables in key order, and completes rows.
func (w *segmentWriter) writeGroup(rows *grouppb.ArchivedRows) {
	id, startBytes := ID(rows.GroupId), w.byteCount
	group := w.GetGroup(id)
	rows.FirstSequence, rows.Index = group.GetFirstSequence(), &grouppb.ArchiveIndex{EndEpoch: group.GetFirstEpoch()}
	if startedEpochs := w.readRecords(rows); len(startedEpochs) > 0 {
		welcomeStart, welcomeEnd, checkpoint := w.findObsoleteRows(id, startedEpochs)
		rows.Index.EndEpoch = max(rows.Index.EndEpoch, checkpoint)
		for _, from := range []table{epochTable, treeTable} {
			w.reader.Scan(from.buildNumberKey(id, group.FirstEpoch), from.buildNumberKey(id, rows.Index.EndEpoch), w.copyRow)
		}
		w.reader.Scan(welcomeStart, welcomeEnd, func(key, value []byte) bool {
			rows.WelcomeKeys = append(rows.WelcomeKeys, bytes.Clone(key))
			return w.copyRow(key, value)
		})
	}
	prefix, sequence, start := recordTable.buildPrefix(id), rows.Index.EndSequence-uint64(rows.RecordCount), 0
	for _, end := range w.recordEnds {
		w.copyRow(binary.BigEndian.AppendUint64(prefix, sequence), w.records[start:end])
		sequence, start = sequence+1, end
	}
	rows.ByteCount = uint64(w.byteCount - startBytes)
	w.extendIndex(id, rows.Index, &grouppb.ArchiveRange{
		FirstSequence: rows.FirstSequence, FirstEpoch: group.GetFirstEpoch(), SegmentNumber: w.plan.SegmentNumber,
	})
}

// readRecords buffers the oldest consecutive records of a group.
func (w *segmentWriter) readRecords(rows *grouppb.ArchivedRows) (startedEpochs []uint64) {
	w.records, w.recordEnds = w.records[:0], w.recordEnds[:0]
	rows.Index.EndSequence, rows.NextClock = rows.FirstSequence, w.clock
	w.scanRecords(ID(rows.GroupId), rows.FirstSequence, math.MaxUint64-1, func(sequence uint64, encoded []byte) bool {
		record := w.parseRecord(encoded)
		isRunComplete := rows.RecordCount > 0 && sequence != rows.Index.EndSequence ||
			rows.RecordCount == maxRecordsPerRun || len(w.records) >= targetSegmentBytes
		if record.clock >= w.plan.cutoff || isRunComplete {
			rows.NextClock = record.clock
			return false
		}
		if record.kind == korvelv1.Record_COMMIT {
			startedEpochs = append(startedEpochs, record.epoch+1)
		}
		w.records = append(w.records, encoded...)
		w.recordEnds = append(w.recordEnds, len(w.records))
		w.plan.newestClock = max(w.plan.newestClock, record.clock)
		rows.Index.EndSequence, rows.RecordCount = sequence+1, rows.RecordCount+1
		return true
	})
	return startedEpochs
}

func (w *segmentWriter) extendIndex(id ID, next *grouppb.ArchiveIndex, added *grouppb.ArchiveRange) {
	key := archiveTable.buildPrefix(id)
	retained := slices.DeleteFunc(getRow[grouppb.ArchiveIndex](w.View, key).GetRanges(), func(part *grouppb.ArchiveRange) bool {
		return w.firstNumber == 0 || part.SegmentNumber < w.firstNumber
	})
	parts := &grouppb.ArchiveIndex{EndSequence: next.EndSequence, EndEpoch: next.EndEpoch}
	next.Ranges, parts.Ranges = appendRange(retained, added)
	if len(parts.Ranges) > 0 {
		value, err := parts.MarshalVT()
		w.recordError(err)
		w.copyRow(key, value)
	}
}

// EncodeCommands returns the commands that replace the plan's rows with segment, which holds them.
func (p *ArchivePlan) EncodeCommands(segment shard.Segment) (commands [][]byte, _ error) {
	for groups := p.groups; len(groups) > 0; {
		groupCount := 0
		for rowCount := 0; groupCount < len(groups) && rowCount < archiveCommandRows; groupCount++ {
			rowCount += archivedGroupRows + int(groups[groupCount].RecordCount)
		}
		encoded, err := (&grouppb.Archive{
			SegmentNumber: segment.Number, SegmentSize: segment.Size, SegmentChecksum: segment.Checksum,
			SegmentClock: p.newestClock, Groups: groups[:groupCount],
		}).MarshalVT()
		if err != nil {
			return nil, err
		}
		commands, groups = append(commands, append([]byte{archiveCommandFormat}, encoded...)), groups[groupCount:]
	}
	return commands, nil
}

func (t *transaction) applyArchive(command *grouppb.Archive) {
	t.result.Effects = &Effects{}
	if !shard.AddSegment(t.store, shard.Segment{
		Number: command.SegmentNumber, Size: command.SegmentSize, Checksum: command.SegmentChecksum, Clock: command.SegmentClock,
	}) {
		return
	}
	for _, rows := range command.Groups {
		// Expiry may have visited the group since the leader read it.
		group := t.loadGroup(ID(rows.GroupId))
		if group != nil && group.FirstSequence == rows.FirstSequence && rows.QueueClock >= t.loadCounters().ExpiryCutoff {
			t.deleteArchivedRows(group, rows)
		}
	}
}

func (t *transaction) deleteArchivedRows(group *groupState, rows *grouppb.ArchivedRows) {
	group.FirstSequence = rows.Index.EndSequence
	prefix := recordTable.buildPrefix(group.id)
	for sequence := group.FirstSequence - uint64(rows.RecordCount); sequence < group.FirstSequence; sequence++ {
		t.store.DeleteSized(binary.BigEndian.AppendUint64(prefix, sequence), int(rows.ByteCount)/int(rows.RecordCount))
	}
	for _, key := range rows.WelcomeKeys {
		t.store.Delete(key)
	}
	t.deleteEpochsBefore(group, rows.Index.EndEpoch)
	t.saveRow(archiveTable.buildPrefix(group.id), rows.Index)
	t.store.Delete(buildExpiryKey(rows.QueueClock, group.id, recordTable))
	group.IsExpiryQueued = false
	if group.FirstSequence <= group.head {
		t.queueExpiry(group, rows.NextClock)
	}
	t.saveGroup(group)
}

// expireSegments removes the oldest segments whose records are all dated before cutoff.
func (t *transaction) expireSegments(cutoff uint32) {
	var numbers []uint64
	shard.ScanSegments(t.store, func(segment shard.Segment) bool {
		if segment.Clock < cutoff {
			numbers = append(numbers, segment.Number)
		}
		return segment.Clock < cutoff
	})
	for _, number := range numbers {
		shard.RemoveSegment(t.store, number)
	}
}
