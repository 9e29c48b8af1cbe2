package group

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A message's row has a digest of its sender's device key, which no Record includes. There is no index, so a send
// writes no further row, and a search reads the records from its start time on. See journal/sent-messages.md.

// maxClockSkew bounds how far the time of a record is behind that of an earlier one, which another leader has dated.
const maxClockSkew = 5 * time.Minute

// messageSearch is one SentMessageQuery in progress.
type messageSearch struct {
	*View
	query        *servicepb.SentMessageQuery
	deviceDigest uint64
	result       *servicepb.SentMessageResult
}

// FindSentMessages answers servicepb.FindSentMessages.
func (v *View) FindSentMessages(query *servicepb.SentMessageQuery) *servicepb.SentMessageResult {
	result := &servicepb.SentMessageResult{RemainingBudget: query.Budget.CloneVT()}
	search := messageSearch{v, query, computeDeviceDigest(query.DeviceKey), result}
	index := slices.IndexFunc(query.Ranges, func(records *servicepb.RecordRange) bool { return !search.searchRange(records) })
	if index >= 0 {
		result.Remainder = query.Ranges[index]
	}
	return result
}

// searchRange advances records.AfterSequence. It returns false if the budget ends before the range does.
func (s messageSearch) searchRange(records *servicepb.RecordRange) (isComplete bool) {
	id, err := ParseID(records.GroupId)
	s.recordError(err)
	budget := s.result.RemainingBudget
	if s.err != nil || budget.IsExhausted() {
		return false
	}
	budget.ReadBytes -= groupVisitBytes
	last := min(records.LastSequence, s.GetPosition(id).Head)
	if records.AfterSequence == 0 {
		records.AfterSequence = s.findOldSequence(id, last)
	}
	s.scanRecords(id, min(records.AfterSequence, last)+1, last, func(sequence uint64, encoded []byte) bool {
		record := s.parseRecord(encoded)
		if record.deviceDigest == s.deviceDigest && string(record.user) == s.query.User &&
			int64(record.unixMs) >= s.query.SinceUnixMs {
			s.result.Messages = append(s.result.Messages, &korvelv1.SentMessage{
				GroupId: records.GroupId, Sequence: sequence, Epoch: record.epoch, UnixMs: int64(record.unixMs),
			})
			budget.MessageCount--
		}
		budget.ReadBytes -= int64(max(len(encoded), recordVisitBytes))
		records.AfterSequence = sequence
		return !budget.IsExhausted()
	})
	return !budget.IsExhausted() || records.AfterSequence >= last
}

// findOldSequence returns the highest sequence up to last that precedes the query's period, or zero. It probes
// backwards at doubling distances before it bisects, so that it opens few segments from before that period.
func (s messageSearch) findOldSequence(id ID, last uint64) uint64 {
	if s.query.SinceUnixMs <= 0 {
		return 0
	}
	old, recent := last, last+1
	for distance := uint64(1); old > 0 && !s.isOld(id, old, last); distance *= 2 {
		old, recent = old-min(old, distance), old
	}
	for recent-old > 1 {
		if middle := old + (recent-old)/2; s.isOld(id, middle, last) {
			old = middle
		} else {
			recent = middle
		}
	}
	return old
}

// isOld reports whether the first message or commit in [first, last] precedes the query's period on every leader's
// clock. One without a time is of an earlier release.
func (s messageSearch) isOld(id ID, first, last uint64) (isOld bool) {
	s.result.RemainingBudget.ReadBytes -= groupVisitBytes
	s.scanRecords(id, first, last, func(_ uint64, encoded []byte) bool {
		record := s.parseRecord(encoded)
		isDated := record.kind == korvelv1.Record_MESSAGE || record.kind == korvelv1.Record_COMMIT
		isOld = isDated && int64(record.unixMs) < s.query.SinceUnixMs-maxClockSkew.Milliseconds()
		return !isDated
	})
	return isOld
}
