package group

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A group's archived rows are spread over many segments. Its index row lists ranges of them, and
// indexFanOut ranges of one level merge into one of the next, whose details move to a segment. The
// row and a lookup therefore grow with the logarithm of the history. See journal/segments.md.
const indexFanOut = 4

// archiveTable holds a group's ArchiveIndex, under no key. It sorts after the tables that are archived.
const archiveTable table = 0x40

// appendRange returns ranges followed by added, which has level 0. If that merges
// ranges, it also returns the parts of the merged one, for added's segment to store.
func appendRange(ranges []*grouppb.ArchiveRange, added *grouppb.ArchiveRange) (result, parts []*grouppb.ArchiveRange) {
	keptCount, level := len(ranges), uint32(0)
	for keptCount >= indexFanOut-1 && ranges[keptCount-(indexFanOut-1)].Level == level {
		keptCount, level = keptCount-(indexFanOut-1), level+1
	}
	if level == 0 {
		return append(ranges, added), nil
	}
	parts = append(slices.Clone(ranges[keptCount:]), added)
	merged := &grouppb.ArchiveRange{
		FirstSequence: parts[0].FirstSequence, FirstEpoch: parts[0].FirstEpoch, SegmentNumber: added.SegmentNumber, Level: level,
	}
	return append(ranges[:keptCount], merged), parts
}

// indexDimension selects the sequences or the epochs of an index.
type indexDimension struct {
	getStart func(*grouppb.ArchiveRange) uint64
	getEnd   func(*grouppb.ArchiveIndex) uint64
}

var (
	bySequence = indexDimension{(*grouppb.ArchiveRange).GetFirstSequence, (*grouppb.ArchiveIndex).GetEndSequence}
	byEpoch    = indexDimension{(*grouppb.ArchiveRange).GetFirstEpoch, (*grouppb.ArchiveIndex).GetEndEpoch}
)

// segmentFunc receives a segment and the first sequence or epoch of a group in it. False ends the search.
type segmentFunc func(segment shard.Segment, start uint64) bool

// visitSegments visits, oldest first, the retained segments with a group's sequences or epochs
// from first on. In Apply there are none.
func (v *View) visitSegments(id ID, dimension indexDimension, first uint64, visit segmentFunc) {
	if v.segments == nil {
		return
	}
	var visitIndex func(*grouppb.ArchiveIndex) bool
	visitIndex = func(archive *grouppb.ArchiveIndex) bool {
		for index, part := range archive.GetRanges() {
			end := dimension.getEnd(archive)
			if index+1 < len(archive.Ranges) {
				end = dimension.getStart(archive.Ranges[index+1])
			}
			if end <= first {
				continue
			}
			switch segment, isRetained := shard.FindSegment(v.reader, part.SegmentNumber); {
			case !isRetained || segment.Number <= v.expiredNumber: // Segments expire in order, so the whole range has.
			case part.Level == 0 && !visit(segment, dimension.getStart(part)),
				part.Level > 0 && !visitIndex(v.readRangeParts(id, segment)),
				v.err != nil:
				return false
			}
		}
		return true
	}
	visitIndex(getRow[grouppb.ArchiveIndex](v, archiveTable.buildPrefix(id)))
}

func (v *View) readRangeParts(id ID, segment shard.Segment) *grouppb.ArchiveIndex {
	value, found := v.getSegmentRow(segment, archiveTable.buildPrefix(id))
	if !found {
		v.recordError(fmt.Errorf("%w: segment %d has no index of group %x", ErrUnreadable, segment.Number, id))
	}
	return decodeRow[grouppb.ArchiveIndex](v, value)
}

// scanSegment fails the whole view if the file is missing, so that its rows never read as expired (P7).
func (v *View) scanSegment(segment shard.Segment, start, end []byte, visit func(key, value []byte) bool) {
	startTime, err := time.Now(), shard.ErrSegmentUnavailable
	if !segment.IsLost() {
		err = v.segments.ScanSegment(segment, start, end, visit)
	} else if v.err == nil {
		v.lostNumber = segment.Number
	}
	v.segmentReadCount, v.segmentReadDuration = v.segmentReadCount+1, v.segmentReadDuration+time.Since(startTime)
	if errors.Is(err, shard.ErrSegmentUnavailable) {
		refusal := korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "%v", err)
		refusal.IsSegmentUnavailable, err = true, refusal
	}
	v.recordError(err)
}

// ListSegments returns the segments that are not known to be lost.
func (v *View) ListSegments() (segments []shard.Segment) {
	shard.ScanSegments(v.reader, func(segment shard.Segment) bool {
		if !segment.IsLost() {
			segments = append(segments, segment)
		}
		return true
	})
	return segments
}

// isPageSlow reports whether a reply should end, because its segments have taken long.
func (v *View) isPageSlow() bool {
	return v.segmentReadCount > maxSegmentReads || v.segmentReadDuration > maxSegmentReadDuration
}

func (v *View) getSegmentRow(segment shard.Segment, key []byte) (value []byte, found bool) {
	v.scanSegment(segment, key, append(slices.Clip(key), 0), func(_, stored []byte) bool {
		value, found = slices.Clone(stored), true
		return false
	})
	return value, found
}

// getRetainedRow is Get for a row that is archived with the sequence or epoch position.
func (v *View) getRetainedRow(id ID, key []byte, dimension indexDimension, position uint64) ([]byte, bool) {
	value, found := v.reader.Get(key)
	if !found {
		v.visitSegments(id, dimension, position, func(segment shard.Segment, start uint64) bool {
			if start <= position {
				value, found = v.getSegmentRow(segment, key)
			}
			return false
		})
	}
	return value, found
}

func (v *View) getTreeRow(id ID, epoch uint64) ([]byte, bool) {
	return v.getRetainedRow(id, treeTable.buildNumberKey(id, epoch), byEpoch, epoch)
}

// findRetainedSequence returns the lowest sequence from minimum on that has not expired.
// firstInState is the group's FirstSequence.
func (v *View) findRetainedSequence(id ID, minimum, firstInState uint64) uint64 {
	first := firstInState
	if minimum < first {
		v.visitSegments(id, bySequence, minimum, func(_ shard.Segment, start uint64) bool {
			first = start
			return false
		})
	}
	return max(minimum, first)
}

// scanRecords visits the retained records in [first, last]. encoded is valid only during the call.
func (v *View) scanRecords(id ID, first, last uint64, visit func(sequence uint64, encoded []byte) bool) {
	if first > last {
		return
	}
	start, end := recordTable.buildNumberKey(id, first), recordTable.buildNumberKey(id, last+1)
	needsSegments, isActive := v.segments != nil, true
	visitRow := func(key, value []byte) bool {
		isActive = visit(parseKeyNumber(key), value)
		return isActive
	}
	v.reader.Scan(start, end, func(key, value []byte) bool {
		needsSegments = needsSegments && parseKeyNumber(key) != first
		return !needsSegments && visitRow(key, value)
	})
	if !needsSegments {
		return
	}
	v.visitSegments(id, bySequence, first, func(segment shard.Segment, segmentStart uint64) bool {
		if segmentStart > last {
			return false
		}
		v.scanSegment(segment, start, end, func(key, value []byte) bool {
			isActive = visitRow(key, value) && parseKeyNumber(key) < last
			return isActive
		})
		return isActive
	})
	if isActive && v.err == nil {
		v.reader.Scan(start, end, visitRow)
	}
}
