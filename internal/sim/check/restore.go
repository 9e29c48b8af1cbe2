package check

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (r *run) listRestores() []*history.Fault {
	return slices.DeleteFunc(slices.Clone(r.common.Faults), func(fault *history.Fault) bool {
		return fault.Kind != workload.FaultRestore
	})
}

// mayBeLost reports whether a restore may have lost what was written between start and end.
func (r *run) mayBeLost(start, end int64) bool { return MayBeRolledBack(r.restores, start, end) }

// MayBeRolledBack reports whether [start, end] overlaps the time between the backup and the start of a restore in faults.
func MayBeRolledBack(faults []*history.Fault, start, end int64) bool {
	return slices.ContainsFunc(faults, func(fault *history.Fault) bool {
		return fault.Kind == workload.FaultRestore && fault.BackupTime <= end && start <= fault.Interval.GetStart()
	})
}

// checkRestores checks P9 in the partition's groups. It then removes what the restores have lost from the
// history and closes the holes in the sequences, so that the other promises apply in full to the rest.
func (c *checker) checkRestores() {
	for _, g := range c.groups {
		c.checkRestoredLog(g)
	}
	for _, a := range c.common.Attempts {
		if g := c.groups[a.Group]; a.Operation == history.Attempt_REMOVAL && g != nil {
			c.checkLostRemoval(g, a)
		}
	}
	c.renumberStreams()
	c.renumberEntries()
	for _, a := range c.history.Attempts {
		if !a.IsWrite() || !a.IsAccepted() {
			continue
		}
		sequence, isLost := c.groups[a.Group].renumberSequence(a.Sequence)
		if isLost {
			c.require("P9", c.mayBeLost(a.Start, a.Start+a.Duration),
				"group %d: sequence %d is lost, but was not written between a backup and its restore", a.Group, a.Sequence)
			a.Code = korvelv1.Error_OUTCOME_UNKNOWN
		}
		a.Sequence = sequence
	}
}

// checkRestoredLog checks that no message shares an epoch with lost ones, and that each member reported the loss.
func (c *checker) checkRestoredLog(g *group) {
	for _, jump := range g.Jumps {
		restore := g.Records[jump.Index]
		if restore.Kind != korvelv1.Record_RESTORE {
			continue
		}
		messages := g.listMessages(jump.Index+1, uint64(len(g.Records)))
		if len(messages) > 0 {
			c.checkRebuild(g, jump.Index+1, messages[0])
		}
		for _, sequence := range messages {
			if c.isViolated("P9", g.getRecord(sequence).Epoch > restore.Epoch) {
				c.addViolation("P9", "group %d: record %d is a message of the restored epoch %d",
					g.Group, sequence, restore.Epoch)
			}
		}
		for user := range g.leavesByUser {
			spans := g.listMemberships(user)
			if !g.isMember(user) || spans[len(spans)-1].First > jump.Index {
				continue
			}
			for _, device := range c.devicesByUser[user] {
				if device.Drained {
					c.require("P9", containsSequence(c.streams[deviceGroup{device.Index, g.Group}].GetGaps(), jump.Sequence-1),
						"group %d: device %d reported no loss before sequence %d", g.Group, device.Index, jump.Sequence)
				}
			}
		}
	}
}

// checkRebuild checks that no leaf from before the RESTORE record remains at the next message. That covers the
// offline devices too, which the run does not bring back.
func (c *checker) checkRebuild(g *group, restoreSequence, messageSequence uint64) {
	for user, leaves := range g.leavesByUser {
		for _, leaf := range slices.Backward(leaves) {
			if leaf.Sequence < messageSequence {
				c.require("P9", leaf.Removed || leaf.Sequence > restoreSequence,
					"group %d: user %d still has a restored leaf at message %d", g.Group, user, messageSequence)
				break
			}
		}
	}
}

// checkLostRemoval checks that the user of a lost removal has lost the leaf before the next message.
func (c *checker) checkLostRemoval(g *group, removal *history.Attempt) {
	lastKept, isLost := g.renumberSequence(removal.Sequence)
	messages := g.listMessages(lastKept+1, uint64(len(g.Records)))
	if !isLost || len(messages) == 0 {
		return
	}
	isStillMember := slices.ContainsFunc(g.listMemberships(removal.User), func(span *history.Span) bool {
		return span.First <= lastKept && messages[0] <= span.Last
	})
	c.require("P9", !isStillMember, "group %d: the restore reversed the removal of user %d at sequence %d",
		g.Group, removal.User, removal.Sequence)
}

// checkReopening checks that no restore gave the stolen device access again (P9). A restore that follows
// done starts the refresh again, so it replaces r.Revocation by one that describes the last refresh.
func (r *revocationChecker) checkReopening() {
	reported := r.Reported
	for _, fault := range r.restores {
		start, end := fault.Interval.GetStart(), fault.Interval.GetEnd()
		if r.history == r.common && r.Scheduled != 0 && r.Scheduled < cmp.Or(fault.Scheduled, start) {
			r.require("P9", reported < start,
				"user %d: the report was due before a restore but followed it by %d µs, so the test is void", r.User, reported-start)
		}
		if r.history == r.common && r.isAfterEnforcement(start) {
			r.checkLockoutAfter(start)
		}
		if r.history == r.common && r.Done != 0 && r.Done < end {
			r.checkRefreshBound()
		}
		r.Revocation = copyRevocation(r.Revocation)
		r.PendingLists = slices.DeleteFunc(slices.Clone(r.PendingLists), func(list *history.PendingList) bool {
			return list.Time < end
		})
		if r.Done != 0 && r.Done < end {
			r.Reported, r.Done = end, 0
			index := slices.IndexFunc(r.PendingLists, func(list *history.PendingList) bool { return list.PendingCount == 0 })
			if index >= 0 {
				r.Done = r.PendingLists[index].Time
			}
		}
	}
}

func (r *revocationChecker) checkLockoutAfter(restoreTime int64) {
	isRefused := false
	for _, attempt := range r.attempts[r.StolenDevice] {
		if attempt.Start > restoreTime {
			isRefused = isRefused || attempt.Code == korvelv1.Error_DEVICE_REVOKED
			r.require("P9", !attempt.IsAccepted(), "user %d: request %v %s of the stolen device was served after a restore",
				r.User, attempt.Operation, attempt.Name)
		}
	}
	r.require("P9", isRefused, "user %d: no node refused the stolen device as revoked after a restore", r.User)
}

// copyRevocation returns a shallow copy, because other partitions renumber the exposures meanwhile.
func copyRevocation(original *history.Revocation) *history.Revocation {
	copied := &history.Revocation{}
	for field, value := range original.ProtoReflect().Range {
		copied.ProtoReflect().Set(field, value)
	}
	return copied
}

// hasLostControls reports that restores have lost every control probe, after renumberEntries.
func (r *revocationChecker) hasLostControls() bool {
	return len(r.restores) > 0 && !slices.ContainsFunc(r.Exposures, func(e *history.Exposure) bool {
		return e.ControlSequence != 0
	})
}

// hasDecryptedControl reports whether the stolen state decrypted a control probe. If restores have lost them all, any
// message that they kept replaces them. The probe from before the traffic is one, since it precedes every backup.
func (r *revocationChecker) hasDecryptedControl() bool {
	hasLostControls := r.hasLostControls()
	return slices.ContainsFunc(r.Exposures, func(e *history.Exposure) bool {
		return slices.ContainsFunc(e.DecryptedSequences, func(sequence uint64) bool {
			return sequence != 0 && (hasLostControls || sequence == e.ControlSequence)
		})
	})
}
