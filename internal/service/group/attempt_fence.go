package group

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
)

// maxFencesPerBatch bounds the work of one command. Each refused request may leave a fence.
const maxFencesPerBatch = 1024

func buildAttempt(id ID, user string, epoch uint64, intentID []byte) *servicepb.JoinAttempt {
	return &servicepb.JoinAttempt{User: user, GroupId: id[:], Epoch: epoch, CommitHash: intentID}
}

// BuildIntentID returns the JoinAttempt.CommitHash of commit: its attempt hash and, unless it is
// zero, its creation clock.
//
// The next epoch deletes the fences of a group, but a group that is never created has none, so its
// fences expire. That keeps I5 whatever the delay of any message: a fence is dated no earlier than the
// clock of the intents that it closes, Apply refuses a creation whose clock has expired, and a copy
// of the request with a later clock has an intent of its own.
func BuildIntentID(commit *grouppb.Commit) []byte {
	if commit.CreationClock == 0 {
		return commit.Next.AttemptHash
	}
	return binary.BigEndian.AppendUint32(slices.Clip(commit.Next.AttemptHash), commit.CreationClock)
}

func extractAttemptHash(intentID []byte) []byte { return intentID[:min(len(intentID), sha256.Size)] }

// isFenced takes a nil group for a creation.
func (t *transaction) isFenced(id ID, group *groupState, attemptHash []byte) bool {
	if group != nil && !group.HasFences {
		return false
	}
	_, found := t.store.Get(fenceTable.buildNameKey(id, string(attemptHash)))
	return found
}

// fenceAttempt ensures that an attempt of epoch is not applied after this command. An epoch that
// has ended needs no fence, and no attempt is admitted before its epoch is in the log.
func (t *transaction) fenceAttempt(id ID, epoch uint64, attemptHash []byte) {
	key := fenceTable.buildNameKey(id, string(attemptHash))
	if group := t.loadGroup(id); group == nil {
		clock := t.loadCounters().Clock
		t.store.Set(key, binary.BigEndian.AppendUint32(nil, clock))
		t.store.Set(buildExpiryKey(clock, id, fenceTable), nil)
	} else if group.Epoch == epoch {
		t.store.Set(key, nil)
		group.HasFences = true
		t.saveGroup(group)
	}
}

// deleteFences deletes all fences of a group. A range deletion slows later reads, so it is used only for many.
func (t *transaction) deleteFences(id ID) {
	if next := t.deleteFenceBatch(id, nil, func([]byte) bool { return true }); next != nil {
		t.store.DeleteRange(fenceTable.buildNameKey(id, string(next)), (fenceTable + 1).buildPrefix(id))
	}
}

// deleteExpiredFences deletes the fences that were set before cutoff, while the group did not exist. If one batch
// does not reach the last fence, it stores expiryKey again, with the attempt hash at which to continue as its value.
func (t *transaction) deleteExpiredFences(expiryKey, firstHash []byte, cutoff uint32) (isComplete bool) {
	id, _ := parseExpiryKey(expiryKey)
	isExpired := func(clock []byte) bool { return len(clock) > 0 && binary.BigEndian.Uint32(clock) < cutoff }
	next := t.deleteFenceBatch(id, firstHash, isExpired)
	for next != nil && t.store.GetCommandVersion() < shard.Version3 {
		next = t.deleteFenceBatch(id, next, isExpired)
	}
	if next != nil {
		t.store.Set(expiryKey, next)
	}
	return next == nil
}

// deleteFenceBatch visits up to maxFencesPerBatch fences from firstHash on, and returns the hash of the next, or nil.
func (t *transaction) deleteFenceBatch(id ID, firstHash []byte, isDeleted func(clock []byte) bool) (nextHash []byte) {
	var keys []string
	prefixBytes, visitedCount := len(fenceTable.buildPrefix(id)), 0
	t.store.Scan(fenceTable.buildNameKey(id, string(firstHash)), (fenceTable + 1).buildPrefix(id), func(key, clock []byte) bool {
		if visitedCount++; visitedCount > maxFencesPerBatch {
			nextHash = slices.Clone(key[prefixBytes:])
		} else if isDeleted(clock) {
			keys = append(keys, string(key))
		}
		return nextHash == nil
	})
	for _, key := range keys {
		t.store.Delete([]byte(key))
	}
	return nextHash
}

// applyResolve reports each user's membership at a point after which the attempt cannot change
// it, so that the account can close the intent (I5, I6).
func (t *transaction) applyResolve(command *grouppb.Resolve) {
	for _, attempt := range command.Attempts {
		report := &servicepb.MembershipReport{User: attempt.User}
		if id, err := ParseID(attempt.GroupId); err == nil {
			t.fenceAttempt(id, attempt.Epoch, extractAttemptHash(attempt.CommitHash))
			report = buildReport(id, attempt.User, t.GetMember(id, attempt.User))
		}
		report.ClosedAttempt = attempt
		t.result.Reports = append(t.result.Reports, report)
	}
}

// applyRefuse returns ErrConflict once the refusal is final, or the sequence of the attempt if a
// concurrent copy of it was applied first.
func (t *transaction) applyRefuse(id ID, command *grouppb.Refuse) error {
	attemptHash := extractAttemptHash(command.IntentId)
	t.fenceAttempt(id, command.Epoch, attemptHash)
	t.reportClosedAttempt(id, command.Epoch, command.IntentId, command.JoiningUsers)
	// An attempt of epoch 0 is a creation or the first commit.
	if command.Epoch == 0 && t.answerFromHistory(id, 0, attemptHash) == nil {
		return nil
	}
	return t.answerFromHistory(id, command.Epoch+1, attemptHash)
}

func (t *transaction) reportClosedAttempt(id ID, epoch uint64, intentID []byte, users []string) {
	reports := make([]*servicepb.MembershipReport, len(users))
	for index, user := range users {
		reports[index] = buildReport(id, user, t.GetMember(id, user))
		reports[index].ClosedAttempt = buildAttempt(id, user, epoch, intentID)
	}
	t.queueReports(reports...)
}
