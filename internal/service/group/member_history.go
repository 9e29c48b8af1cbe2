package group

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
)

// A member's row holds its latest maxJoins joins. Before a join leaves the row, a copy of the row is
// stored under that join's sequence, for one retention period. So a device can follow every
// retained join, however many it has missed (P7).

func buildMemberHistoryKey(id ID, sequence uint64, user string) []byte {
	return append(memberHistoryTable.buildNumberKey(id, sequence), user...)
}

// archiveMember precedes any change of member for a new join.
func (t *transaction) archiveMember(group *groupState, user string, member *grouppb.Member) {
	if len(member.Joins) < maxJoins {
		return
	}
	archived := member.CloneVT()
	// An open span would grant access after a later removal.
	if span := archived.Spans[len(archived.Spans)-1]; span.LastSequence == 0 {
		span.LastSequence, span.LastEpoch = group.head, group.Epoch
	}
	t.saveRow(buildMemberHistoryKey(group.id, member.Joins[0].Sequence, user), archived)
	// The value is the end of the keys to delete.
	t.store.Set(buildExpiryKey(t.loadCounters().Clock, group.id, memberHistoryTable),
		buildMemberHistoryKey(group.id, group.head, ""))
}

// markArchivedSpans applies undone to the archived versions of the member's row.
func (t *transaction) markArchivedSpans(undone *servicepb.UndoneRange) {
	id := ID(undone.GroupId)
	joins := t.GetMember(id, undone.User).GetJoins()
	if len(joins) < maxJoins {
		return
	}
	var keys [][]byte
	start := buildMemberHistoryKey(id, 0, "")
	t.store.Scan(start, buildMemberHistoryKey(id, joins[0].Sequence, ""), func(key, _ []byte) bool {
		if string(key[len(start):]) == undone.User {
			keys = append(keys, slices.Clone(key))
		}
		return true
	})
	for _, key := range keys {
		version := getRow[grouppb.Member](&t.View, key)
		markSpans(version, undone)
		t.saveRow(key, version)
	}
}

// findMemberVersion returns the version of user's row current that holds the first join at or after
// sequence, and the span before that join.
func (v *View) findMemberVersion(id ID, user string, current *grouppb.Member, sequence uint64) *grouppb.Member {
	if len(current.Joins) < maxJoins || sequence >= current.Joins[0].Sequence {
		return current
	}
	found, start := current, buildMemberHistoryKey(id, sequence, "")
	v.reader.Scan(start, buildMemberHistoryKey(id, current.Joins[0].Sequence, ""), func(key, value []byte) bool {
		if string(key[len(start):]) == user {
			found = decodeRow[grouppb.Member](v, value)
		}
		return found == current
	})
	for _, span := range found.Spans { // The version may precede an undo.
		span.IsUndone = span.IsUndone || isUndoneAt(current, span.FirstSequence)
	}
	return found
}

// findReadableSpans returns the spans of the first version of the row current in which user may read a record after
// cursor, or else those of current.
func (v *View) findReadableSpans(id ID, user string, current *grouppb.Member, cursor uint64) []*grouppb.Span {
	isReadable := func(span *grouppb.Span) bool { return !span.IsUndone && cursor < span.LastSequence }
	for sequence := cursor + 1; ; {
		version := v.findMemberVersion(id, user, current, sequence)
		if version == current || slices.ContainsFunc(version.Spans, isReadable) {
			return version.Spans
		}
		sequence = version.Joins[0].Sequence + 1
	}
}

// iterateSpansBackward yields the spans of user's row current, which may be nil, and then those that only its archived
// versions have. The latest span is first.
func (v *View) iterateSpansBackward(id ID, user string, current *grouppb.Member) iter.Seq[*grouppb.Span] {
	return func(yield func(*grouppb.Span) bool) {
		for _, span := range slices.Backward(current.GetSpans()) {
			if !yield(span) {
				return
			}
		}
		if len(current.GetSpans()) < maxSpans {
			return
		}
		archived, start := map[uint64]*grouppb.Span{}, buildMemberHistoryKey(id, 0, "")
		v.reader.Scan(start, buildMemberHistoryKey(id, current.Joins[0].Sequence, ""), func(key, value []byte) bool {
			if string(key[len(start):]) == user {
				for _, span := range decodeRow[grouppb.Member](v, value).Spans {
					archived[span.FirstSequence] = span // A later version replaces an earlier one.
				}
			}
			return true
		})
		next := current.Spans[0]
		for _, sequence := range slices.Backward(slices.Sorted(maps.Keys(archived))) {
			if sequence >= next.FirstSequence {
				continue
			}
			span := archived[sequence]
			if next.FirstUndoneSequence != 0 && next.FirstUndoneSequence <= sequence { // The span had left the row before that undo.
				span.IsUndone, span.FirstUndoneSequence = true, cmp.Or(span.FirstUndoneSequence, next.FirstUndoneSequence)
			}
			if next = span; !yield(span) {
				return
			}
		}
	}
}

// isUndoneAt reports whether sequence lies in a membership of member that an undo has ended.
func isUndoneAt(member *grouppb.Member, sequence uint64) bool {
	return slices.ContainsFunc(member.Spans, func(span *grouppb.Span) bool {
		return span.IsUndone && span.FirstUndoneSequence <= sequence && sequence <= span.LastSequence
	})
}
