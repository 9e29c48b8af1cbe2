package check

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

// GapCause is the reason for which a device could not read a message.
type GapCause string

// The causes of a gap. docs/checking.md defines them.
const (
	GapNotMember       GapCause = "not_member"
	GapMalformedCommit GapCause = "malformed_commit"
	GapHijackedLeaf    GapCause = "hijacked_leaf"
	GapCopiedStore     GapCause = "copied_store"
	// GapUnexplained violates P7.
	GapUnexplained GapCause = "unexplained"
)

// lockout describes a commit that the stolen device of user built to be unprocessable.
type lockout struct {
	cause GapCause
	user  uint32
}

// accessChange determines which messages after sequence a user can read. It is a join or an eviction unless
// cause is set.
type accessChange struct {
	sequence uint64
	cause    GapCause
	// firstEpoch is the first to whose messages cause applies. A lockout takes no key of an earlier epoch.
	firstEpoch uint64
}

// listAccessChanges returns the joins, removals and lockouts of user in g, in log order.
func (c *checker) listAccessChanges(g *group, user uint32) []accessChange {
	changes, leaves := []accessChange{{cause: GapNotMember}}, g.leavesByUser[user]
	if len(leaves) > 0 && leaves[0].Sequence == 1 {
		changes, leaves = append(changes, accessChange{sequence: 1}), leaves[1:]
	}
	isEvicted := false
	for _, sequence := range g.commitSequences {
		record := g.getRecord(sequence)
		for ; len(leaves) > 0 && leaves[0].Sequence == sequence; leaves = leaves[1:] {
			change := accessChange{sequence: sequence}
			// An evicted user reads from deposits, which no lockout affects.
			isEvicted = leaves[0].Cause == history.LeafChange_EVICTION
			if leaves[0].Removed && !isEvicted {
				change.cause = GapNotMember
			}
			changes = append(changes, change)
		}
		l, isLockout := c.lockouts[record.Digest]
		if isLockout && !isEvicted && changes[len(changes)-1].cause == "" && (l.cause == GapMalformedCommit || l.user == user) {
			changes = append(changes, accessChange{sequence: sequence, cause: l.cause, firstEpoch: record.Epoch + 1})
		}
	}
	return changes
}

// findGapCause returns why a user with changes cannot read the message of epoch at sequence.
func findGapCause(changes []accessChange, sequence, epoch uint64) GapCause {
	for _, change := range slices.Backward(changes) {
		if change.sequence <= sequence && change.firstEpoch <= epoch {
			return cmp.Or(change.cause, GapUnexplained)
		}
	}
	return GapNotMember
}

// hasNewLeaf reports whether a commit in [first, last] adds user or was sent by one of its devices.
func (c *checker) hasNewLeaf(g *group, user uint32, first, last uint64) bool {
	isOwnCommit := func(a *history.Attempt) bool {
		return a.Operation == history.Attempt_COMMIT && c.devices[a.Device].GetUser() == user
	}
	for sequence := first; sequence <= last; sequence++ {
		if slices.ContainsFunc(g.attemptsByDigest[g.getRecord(sequence).GetDigest()], isOwnCommit) {
			return true
		}
	}
	return slices.ContainsFunc(g.leavesByUser[user], func(leaf *history.LeafChange) bool { return first <= leaf.Sequence && leaf.Sequence <= last })
}

// checkGaps checks that no gap of stream covers a message that the device could read (P7). The causes
// come from the final log and from the stolen devices, never from the SDK under test.
func (c *checker) checkGaps(stream *history.Stream) {
	g := c.groups[stream.Group]
	if g == nil || len(stream.Gaps) == 0 {
		return
	}
	user := c.devices[stream.Device].GetUser()
	changes := c.listAccessChanges(g, user)
	for _, gap := range stream.Gaps {
		var readable []uint64
		for _, sequence := range g.listMessages(gap.First, gap.Last) {
			cause := findGapCause(changes, sequence, g.getRecord(sequence).Epoch)
			if cause == GapUnexplained && c.resyncedCopies[stream.Device] && c.hasNewLeaf(g, user, gap.First-1, sequence) {
				cause = GapCopiedStore
			}
			if c.GapCounts[cause]++; c.isViolated("P7", cause != GapUnexplained) {
				readable = append(readable, sequence)
			}
		}
		if len(readable) > 0 {
			c.addViolation("P7", "group %d: device %d reported a gap from sequence %d to %d over %d readable messages, the first at %d",
				g.Group, stream.Device, gap.First, gap.Last, len(readable), readable[0])
		}
	}
}
