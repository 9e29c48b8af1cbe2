package check

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

// GapCause is the reason for which a device could not read a message.
type GapCause string

// The causes of a gap. They come from the final log and the stolen devices' own records, never from the SDK's events.
const (
	// GapNotMember covers the messages outside the user's memberships. An eviction does not end a membership.
	GapNotMember GapCause = "not_member"
	// GapCancelledRejoin covers those between the user's eviction and a commit that announces the user's removal, after
	// which the service releases no deposit.
	GapCancelledRejoin GapCause = "cancelled_rejoin"
	// GapMalformedCommit covers those that a stolen device sent without the SDK, between a stolen device's malformed
	// commit and the user's next Add, resync or eviction, in an epoch after that commit. The user had a leaf at the
	// commit.
	GapMalformedCommit GapCause = "malformed_commit"
	// GapHijackedLeaf covers those between a hijack_leaf of the user's own stolen device and the user's next leaf or
	// eviction, whoever sent them, if they were appended before a client heard that the group is sealed.
	GapHijackedLeaf GapCause = "hijacked_leaf"
	// GapBeforeSeal covers those that follow a stolen device's selective_commit and were accepted before the group was
	// sealed. One commit excuses one user.
	GapBeforeSeal GapCause = "before_seal"
	// GapCopiedStore covers those that a stolen device missed because it had to resync in the inner group, in a gap
	// that follows a new leaf of its user.
	GapCopiedStore GapCause = "copied_store"
	// GapLostDevices covers those before the first leaf of a device that has recovered its account, if they were sent
	// before Recover returned.
	GapLostDevices GapCause = "lost_devices"
	// GapUnexplained violates P7.
	GapUnexplained GapCause = "unexplained"
)

// hostileCommit describes a commit that the stolen device of user built to be unprocessable.
type hostileCommit struct {
	cause GapCause
	user  uint32
	// previousCount is that of the revocation. It is set with GapBeforeSeal.
	previousCount uint64
	// revocation is that of the stolen device. It is set with GapHijackedLeaf.
	revocation *history.Revocation
}

// accessChange determines which messages after sequence a user can read. It is a join or an eviction unless
// cause is set.
type accessChange struct {
	sequence uint64
	cause    GapCause
	// firstEpoch is the first to whose messages cause applies. A commit takes no key of an earlier epoch.
	firstEpoch uint64
}

// listAccessChanges returns the joins, removals and desynchronizations of user in g, in log order.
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
			// An evicted user reads from deposits, which no hostile commit affects.
			isEvicted = leaves[0].Cause == history.LeafChange_EVICTION
			if leaves[0].Removed && !isEvicted {
				change.cause = GapNotMember
			} else if isEvicted && len(leaves) > 1 && leaves[1].Removed {
				change.cause = GapCancelledRejoin
			}
			changes = append(changes, change)
		}
		hostile, previousCause := c.hostileCommits[record.Digest], changes[len(changes)-1].cause
		isHijacked := hostile.cause == GapHijackedLeaf && hostile.user == user && previousCause == ""
		if !isEvicted && previousCause != GapNotMember && (isHijacked || hostile.cause == GapMalformedCommit) {
			changes = append(changes, accessChange{sequence: sequence, cause: hostile.cause, firstEpoch: record.Epoch + 1})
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

// precedesSeal reports whether a selective commit precedes sequence, and its sender's leaf was still there and stale.
// A sealed group accepts no message until that leaf is replaced, so the message was accepted before the seal.
// Such a commit is wrong for one user, so it excuses only the first who needs it.
func (c *checker) precedesSeal(g *group, user uint32, sequence uint64) bool {
	return slices.ContainsFunc(g.commitSequences, func(commitSequence uint64) bool {
		hostile := c.hostileCommits[g.getRecord(commitSequence).Digest]
		endsTheft := func(leaf *history.LeafChange) bool {
			return commitSequence < leaf.Sequence && leaf.Sequence < sequence && (leaf.Removed || leaf.RevocationCount > hostile.previousCount)
		}
		return hostile.cause == GapBeforeSeal && commitSequence < sequence && !slices.ContainsFunc(g.leavesByUser[hostile.user], endsTheft) &&
			loadOrStore(c.selectedUsers, groupValue{g.Group, commitSequence}, user) == user
	})
}

// mayPrecedeHijackerSeal reports whether a device that hijacked the leaf of user before sequence may still have been
// unsealed in g when that record was appended.
func (c *checker) mayPrecedeHijackerSeal(g *group, user uint32, sequence uint64) bool {
	return slices.ContainsFunc(g.commitSequences, func(commitSequence uint64) bool {
		hostile := c.hostileCommits[g.getRecord(commitSequence).Digest]
		if hostile.cause != GapHijackedLeaf || hostile.user != user || commitSequence > sequence {
			return false
		}
		sealTime := (&revocationChecker{Revocation: hostile.revocation}).findSealTime(g)
		return sealTime == 0 || c.getEarliestAppend(g, sequence, c.devices[hostile.revocation.StolenDevice].GetWorker()) <= sealTime
	})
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

// isFromStolenDevice excludes the messages that the SDK sent on such a device.
func (c *checker) isFromStolenDevice(g *group, sequence uint64) bool {
	attempts := g.attemptsByDigest[g.getRecord(sequence).GetDigest()]
	return slices.ContainsFunc(attempts, func(attempt *history.Attempt) bool { return c.stolenDevices[attempt.Device] && !attempt.CanRepair })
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
			if cause == GapMalformedCommit && !c.isFromStolenDevice(g, sequence) {
				cause = GapUnexplained // The SDK sends only after a repair.
			}
			if cause == GapHijackedLeaf && !c.mayPrecedeHijackerSeal(g, user, sequence) {
				cause = GapUnexplained
			}
			if cause == GapUnexplained && c.precedesSeal(g, user, sequence) {
				cause = GapBeforeSeal
			}
			if cause == GapUnexplained && c.resyncedCopies[stream.Device] && c.hasNewLeaf(g, user, gap.First-1, sequence) {
				cause = GapCopiedStore
			}
			if c.precedesRecovery(g, c.devices[stream.Device], sequence) {
				cause = GapLostDevices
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
