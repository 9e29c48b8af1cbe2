package group

import (
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
)

func buildAttempt(id ID, user string, epoch uint64, attemptHash []byte) *servicepb.JoinAttempt {
	return &servicepb.JoinAttempt{User: user, GroupId: id[:], Epoch: epoch, CommitHash: attemptHash}
}

// isBarred takes a nil group for a creation.
func (t *transaction) isBarred(id ID, group *groupState, attemptHash []byte) bool {
	if group != nil && !group.HasBars {
		return false
	}
	_, found := t.store.Get(barTable.buildNameKey(id, string(attemptHash)))
	return found
}

// barAttempt ensures that an attempt of epoch is not applied after this command. An epoch that
// has ended needs no bar, and no attempt is admitted before its epoch is in the log.
func (t *transaction) barAttempt(id ID, epoch uint64, attemptHash []byte) {
	group := t.loadGroup(id)
	if group != nil && group.Epoch != epoch {
		return
	}
	t.store.Set(barTable.buildNameKey(id, string(attemptHash)), nil)
	if group != nil && !group.HasBars {
		group.HasBars = true
		t.saveGroup(group)
	}
}

// applyResolve reports each user's membership at a point after which the attempt cannot change
// it, so that the account can close the intent (I5, I6).
func (t *transaction) applyResolve(command *grouppb.Resolve) {
	for _, attempt := range command.Attempts {
		report := &servicepb.MembershipReport{User: attempt.User}
		if id, err := ParseID(attempt.GroupId); err == nil {
			t.barAttempt(id, attempt.Epoch, attempt.CommitHash)
			report = buildReport(id, attempt.User, t.GetMember(id, attempt.User))
		}
		report.ClosedAttempt = attempt
		t.result.Reports = append(t.result.Reports, report)
	}
}

// applyRefuse returns ErrConflict once the refusal is final, or the sequence of the attempt if a
// concurrent copy of it was applied first.
func (t *transaction) applyRefuse(id ID, command *grouppb.Refuse) error {
	t.barAttempt(id, command.Epoch, command.AttemptHash)
	t.reportClosedAttempt(id, command.Epoch, command.AttemptHash, command.JoiningUsers)
	// An attempt of epoch 0 is a creation or the first commit.
	if command.Epoch == 0 && t.answerFromHistory(id, 0, command.AttemptHash) == nil {
		return nil
	}
	return t.answerFromHistory(id, command.Epoch+1, command.AttemptHash)
}

func (t *transaction) reportClosedAttempt(id ID, epoch uint64, attemptHash []byte, users []string) {
	reports := reportBatch{}
	for _, user := range users {
		report := buildReport(id, user, t.GetMember(id, user))
		report.ClosedAttempt = buildAttempt(id, user, epoch, attemptHash)
		reports.add(t.machine.layout, report)
	}
	t.queueReports(reports)
}
