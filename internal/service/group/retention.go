package group

import (
	"bytes"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// One Expire reads about expireBudgetBytes. A group and a record count as at least
	// groupVisitBytes and recordVisitBytes.
	expireBudgetBytes = 1 << 20
	groupVisitBytes   = 8 << 10
	recordVisitBytes  = 512
	// visitsPerRetention bounds how often a busy group is trimmed.
	visitsPerRetention = 30
)

// GetClock returns the shard's clock, which dates records for retention. It counts the seconds
// that leaders have measured with monotonic clocks, so no wall-clock jump can expire a record.
func (v *View) GetClock() uint32 { return v.readCounters().Clock }

// queueExpiry schedules a visit for when records dated clock expire. Each group that has records
// is queued exactly once, so expiry never scans idle groups.
func (t *transaction) queueExpiry(group *groupState, clock uint32) {
	t.store.Set(buildExpiryKey(clock, group.id, recordTable), nil)
	group.IsExpiryQueued = true
}

func (t *transaction) applyExpire(command *grouppb.Expire) {
	counters := t.loadCounters()
	counters.Clock = max(counters.Clock, command.Clock)
	cutoff, budget := counters.Clock-min(counters.Clock, command.RetentionSeconds), expireBudgetBytes
	counters.ExpiryCutoff = max(counters.ExpiryCutoff, cutoff)
	t.saveRow(buildCountersKey(), counters)
	t.expireSegments(cutoff)
	var dueKeys [][]byte
	t.store.Scan(buildExpiryKey(0, ID{}, 0), buildExpiryKey(cutoff, ID{}, 0), func(key, _ []byte) bool {
		dueKeys = append(dueKeys, bytes.Clone(key))
		return len(dueKeys)*groupVisitBytes < budget
	})
	for _, key := range dueKeys {
		value, _ := t.store.Get(key)
		t.store.Delete(key)
		if id, expiring := parseExpiryKey(key); expiring == fenceTable {
			isComplete := t.deleteExpiredFences(key, value, cutoff)
			if !isComplete {
				budget = 0
			}
		} else if expiring == escrowTable {
			t.deleteExpiredEscrows(id, value)
		} else if expiring == changeLogTable {
			budget -= t.deleteExpiredChanges(id, key)
		} else if expiring == memberHistoryTable || expiring == keyTable {
			t.deleteRange(expiring.buildPrefix(id), bytes.Clone(value), nil)
		} else if group := t.loadGroup(id); group != nil {
			budget -= t.trimGroup(group, cutoff, command.RetentionSeconds/visitsPerRetention, budget)
		}
		if budget -= groupVisitBytes; budget <= 0 {
			t.result.HasMore = true
			return
		}
	}
}

// trimGroup deletes about budget bytes of the records dated before cutoff, queues the next visit
// and returns the bytes that it used.
func (t *transaction) trimGroup(group *groupState, cutoff, visitInterval uint32, budget int) (usedBytes int) {
	var expired, startedEpochs []uint64
	end, nextClock := group.FirstSequence, uint32(0)
	t.scanRecords(group.id, group.FirstSequence, group.head, func(sequence uint64, encoded []byte) bool {
		record := t.parseRecord(encoded)
		if nextClock = record.clock; record.clock >= cutoff || usedBytes >= budget {
			return false
		}
		if record.kind == korvelv1.Record_COMMIT {
			startedEpochs = append(startedEpochs, record.epoch+1)
		}
		expired = append(expired, sequence)
		end, usedBytes = sequence+1, usedBytes+max(len(encoded), recordVisitBytes)
		return true
	})
	for _, sequence := range expired {
		t.store.Delete(recordTable.buildNumberKey(group.id, sequence))
	}
	group.FirstSequence = end
	if usedBytes > 0 { // The archived records are older still.
		t.store.DeleteSized(archiveTable.buildPrefix(group.id), usedBytes)
	}
	t.trimEpochs(group, startedEpochs)
	group.IsExpiryQueued = false
	if end <= group.head {
		if nextClock >= cutoff {
			nextClock = max(nextClock, cutoff+visitInterval)
		}
		t.queueExpiry(group, nextClock)
	}
	t.saveGroup(group)
	return usedBytes
}

// trimEpochs deletes the Welcomes of the epochs whose commits have expired, and the epochs that
// precede the checkpoint of the last of them.
func (t *transaction) trimEpochs(group *groupState, startedEpochs []uint64) {
	if len(startedEpochs) == 0 {
		return
	}
	welcomeStart, welcomeEnd, checkpoint := t.findObsoleteRows(group.id, startedEpochs)
	t.deleteRange(welcomeStart, welcomeEnd, nil)
	t.deleteEpochsBefore(group, checkpoint)
}

// findObsoleteRows returns the bounds of the Welcomes that go with the commits of startedEpochs,
// and the first epoch that later records need.
func (v *View) findObsoleteRows(id ID, startedEpochs []uint64) (welcomeStart, welcomeEnd []byte, checkpoint uint64) {
	lastEpoch := startedEpochs[len(startedEpochs)-1]
	checkpoint = v.getEpochRow(id, lastEpoch).GetCheckpointEpoch()
	return buildWelcomeKey(id, startedEpochs[0], 0), buildWelcomeKey(id, lastEpoch+1, 0), checkpoint
}
