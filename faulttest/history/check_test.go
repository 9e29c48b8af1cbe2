//go:build faulttest

package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const pushTimeout = 6 * time.Second

func checkHistory(h *history) *checker {
	k := &checker{
		history: h, logs: map[device.GroupID]*groupLog{}, copies: map[string][]*attempt{}, revocations: map[device.ID]*revocation{},
		events: map[*client]map[device.GroupID][]*delivery{}, counts: map[string]int{}, violations: map[string][]string{},
	}
	k.markReaddedUsersUndone()
	k.buildLogs()
	k.buildRevocations()
	k.checkWrites()
	k.checkReads()
	k.checkKeys()
	for _, c := range h.clients {
		k.checkAcknowledgements(c)
		for _, log := range k.logs {
			k.checkEvents(c, log)
		}
	}
	for _, log := range k.logs {
		k.checkLog(log)
	}
	k.checkCalls()
	for id, r := range k.revocations {
		k.checkRevocation(id, r)
	}
	for user, account := range h.accounts {
		for _, status := range account.Revocations {
			k.expect("P3 each revocation is done at the end", status.Done || account.Deactivated, "%s %v", user, status)
		}
	}
	k.checkAuditLog()
	for _, entry := range h.undos {
		k.checkUndo(entry)
	}
	return k
}

func (k *checker) checkWrites() {
	sequences := map[string]uint64{}
	for _, log := range k.logs {
		for _, entry := range log.bySequence {
			if entry.Kind == korvelv1.Record_MESSAGE || entry.Kind == korvelv1.Record_COMMIT {
				k.expect("D2 a request is logged once", sequences[string(entry.Body)] == 0, "%s sequence=%d", log, entry.Sequence)
				sequences[string(entry.Body)] = entry.Sequence
			}
		}
	}
	for body, copies := range k.copies {
		sequence, isPossiblyApplied := sequences[body], false
		for _, a := range copies {
			switch code := a.response.GetError().GetCode(); {
			case a.getSequence() != 0:
				isPossiblyApplied = true
				if k.isUnreadable(a.getGroup(), a.getSequence(), a.client.user, a.interval) || sequence == 0 && k.isHiddenByUndo(a.getGroup(), a.getSequence(), a.client.user, copies[0].start) {
					if a.request.GetSend() != nil && k.overlapsFault("restore", a.interval) && !k.isHiddenByUndo(a.getGroup(), a.getSequence(), a.client.user, copies[0].start) {
						k.lostSends = append(k.lostSends, a)
					}
					continue
				}
				if sequence == 0 && k.followsFinalRead(a) {
					continue
				}
				k.expect("P1 an acknowledged write is in the final log", sequence != 0, "%s", a)
				if len(copies) > 1 {
					k.expect("D2 a retry returns the original sequence", sequence == a.getSequence(), "%s, logged at %d", a, sequence)
				}
			case code == korvelv1.Error_OUTCOME_UNKNOWN:
				isPossiblyApplied = true
			case code == korvelv1.Error_DEVICE_REVOKED || code == korvelv1.Error_ACCOUNT_DEACTIVATED || code == korvelv1.Error_UNAUTHENTICATED:
				k.expect("D1 a refused session applies no further copy", sequence == 0 || code != korvelv1.Error_UNAUTHENTICATED && slices.ContainsFunc(copies, func(other *attempt) bool {
					return other.start < a.end && (other.getSequence() != 0 || other.response.GetError().GetCode() == korvelv1.Error_OUTCOME_UNKNOWN)
				}), "%s, logged at %d", a, sequence)
			case code != korvelv1.Error_UNAVAILABLE && code != korvelv1.Error_OVERLOADED && code != korvelv1.Error_ESCROW_REQUIRED && code != korvelv1.Error_REPAIR_REQUIRED:
				k.expect("D1 a conflict or refusal is final for every copy", sequence == 0 || slices.ContainsFunc(copies, func(other *attempt) bool {
					return !bytes.Equal(other.request.GetCommit().GetWelcome(), a.request.GetCommit().GetWelcome()) // Another request has the same commit.
				}), "%s, logged at %d", a, sequence)
			}
		}
		if !isPossiblyApplied {
			k.expect("D1 an error means not applied", sequence == 0, "%s, logged at %d", copies[0], sequence)
		}
		for _, f := range k.faults {
			if a := copies[0]; f.kind == "no_quorum" && f.start < a.start && a.start < f.end && len(k.clients) > 0 && a.client.cluster.replicaCount == a.client.cluster.dataNodeCount {
				k.expect("P5 no write is acknowledged without a quorum", a.getSequence() == 0 || a.end > f.end, "%s", a)
			}
		}
	}
}

// mayBeExpelled reports whether user may have lost a membership without a commit before now.
func (k *checker) mayBeExpelled(user string, id device.GroupID, now time.Duration) bool {
	if k.logs[id] == nil || slices.ContainsFunc(k.undos, func(u *undo) bool {
		return u.start < now && slices.ContainsFunc(u.after, func(change *korvelv1.MembershipChange) bool {
			return device.GroupID(change.GroupId) == id && change.User == user && change.State == korvelv1.MembershipChange_UNDONE
		})
	}) {
		return true
	}
	isProposed := false
	for _, entry := range k.logs[id].replayedEntries {
		if entry.start > now {
			break
		}
		isProposed = entry.removedUser == user || isProposed && (hasLeaf(entry.after, user) || entry.end > now-callTimeout)
	}
	return isProposed
}

func (k *checker) checkReads() {
	type accountRead struct {
		*attempt
		values [3]uint64
	}
	accountReads := map[string][]accountRead{}
	for _, a := range k.attempts {
		user, log, records := a.client.user, k.logs[a.getGroup()], a.getRecords()
		for index, record := range records {
			k.expect("D3 sequences have no holes", index == 0 || record.Sequence == records[index-1].Sequence+1, "%s", a)
			entry := k.findEntry(a.getGroup(), record.Sequence)
			if k.isUnreadable(a.getGroup(), record.Sequence, user, a.interval) || k.isHiddenByUndo(a.getGroup(), record.Sequence, user, a.start) {
				continue
			}
			name := map[bool]string{true: "D8 pushes cover only memberships", false: "D3 reads cover only memberships"}[a.address == pushAddress]
			if k.expect("P5 every read agrees with the final log", entry != nil && (record.Body == nil || bytes.Equal(entry.Body, record.Body)), "%s, sequence %d", a, record.Sequence) && log.isReplayed(record.Sequence) {
				k.expect(name, hasLeaf(entry.before, user) || hasLeaf(entry.after, user) || entry.evicted[user] || k.mayHaveLostRejoin(log, entry, user, a.interval), "%s, sequence %d", a, record.Sequence)
			}
		}
		// Between a backup and its restore, an epoch number may mean an epoch that the final log lacks.
		if log != nil && log.entries != nil && (a.response.GetTree() != nil || a.response.GetEscrow() != nil) && !k.overlapsFault("restore", a.interval) {
			epoch := max(a.request.GetGetTree().GetEpoch(), a.request.GetGetEscrow().GetEpoch())
			last := log.entries[len(log.entries)-1]
			isHidden := epoch > last.Epoch && k.isHiddenByUndo(log.id, max(last.Sequence+1, korvelv1.ComputeIncarnationStart(k.lastIncarnation)), user, a.start)
			k.expect("S6 trees and deposits go only to members and rejoined users", isHidden || slices.ContainsFunc(log.entries, func(e *logEntry) bool {
				return (e.Epoch == epoch || e.Kind == korvelv1.Record_COMMIT && e.Epoch+1 == epoch) && (hasLeaf(e.after, user) || e.Epoch == epoch && e.evicted[user])
			}), "%s epoch=%d", a, epoch)
		}
		head := max(a.response.GetFetch().GetHeadSequence(), a.response.GetGroupInfo().GetHeadSequence())
		if known := log.findKnownEntry(a.start); head != 0 && known != nil && hasLeaf(known.after, user) && !a.request.GetFetch().GetAllowCached() && !a.response.GetFetch().GetIsRemoved() {
			k.expect("D3 group reads are linearizable", head >= known.Sequence, "%s, but sequence %d was known", a, known.Sequence)
		}
		if update := a.response.GetAccount(); update != nil && a.request.GetSyncAccount() != nil && !update.HasMore {
			accountReads[user] = append(accountReads[user], accountRead{a, [3]uint64{update.RevocationCount, update.HeadSequence, update.MembershipVersion}})
		} else if devices := a.response.GetDevices(); devices != nil {
			for _, r := range k.revocations {
				if r.user == user && r.recordedTime < a.start {
					k.expect("D3 list_devices is linearizable", devices.RevocationCount >= r.count, "%s", a)
				}
			}
		}
	}
	for _, reads := range accountReads {
		for _, later := range reads {
			k.expect("D3 sync_account is linearizable", !slices.ContainsFunc(reads, func(earlier accountRead) bool {
				return earlier.end < later.start && (earlier.values[0] > later.values[0] || earlier.values[1] > later.values[1] || earlier.values[2] > later.values[2])
			}), "%s %v", later.attempt, later.values)
		}
	}
}

func (k *checker) checkKeys() {
	seen := map[string]string{}
	isConsistent := func(key, value string) bool {
		seen[key] = cmp.Or(seen[key], value)
		return seen[key] == value
	}
	for index, o := range k.observations {
		switch o.Kind {
		case device.ObservedGeneration:
			k.expect("P4 a generation is used once", isConsistent(fmt.Sprint(o.client, hex.EncodeToString(o.EpochID), o.OperationType, o.Generation), fmt.Sprint(index)), "%s generation=%d", o.client, o.Generation)
		case device.ObservedCommit, device.ObservedJoin:
			k.expect("P1 all members derive the same epochs", isConsistent(fmt.Sprint(o.Group, o.Sequence), string(o.EpochAuthenticator)), "%s group=%.3x sequence=%d", o.client, o.Group[:], o.Sequence)
		}
	}
	for _, a := range k.attempts {
		if count := a.response.GetKeyPackageCount(); count != nil && a.start > k.calls[len(k.calls)-1].end {
			k.expect("C11 a user with an online device has KeyPackages", count.HasLastResort && count.AvailableCount > 0, "%s: %v", a, count)
		}
		if claim, reply := a.request.GetClaimKeyPackage(), a.response.GetKeyPackage(); reply != nil {
			keyPackage, _ := mls.ParseKeyPackage(reply.KeyPackage)
			k.expect("P2 no stale KeyPackage is handed out", readLeafCredential(keyPackage.Leaf).RevocationCount >= k.getAcknowledgedCount(claim.User, a.start), "%s", a)
			k.expect("D2 a single-use KeyPackage has one claim", reply.LastResort || isConsistent(string(reply.KeyPackage), string(claim.ClaimId)), "%s", a)
		}
	}
}

// checkAcknowledgements also fills k.events.
func (k *checker) checkAcknowledgements(c *client) {
	k.events[c] = map[device.GroupID][]*delivery{}
	var expected, unconfirmed []*delivery
	for index, entry := range c.deliveries {
		if index > 0 && entry.instanceNumber != c.deliveries[index-1].instanceNumber {
			expected, unconfirmed = append(unconfirmed, expected...), nil
		}
		isRepeated := false
		for ; len(expected) > 0 && !isRepeated; expected = expected[1:] {
			isRepeated = formatEvent(expected[0].Event) == formatEvent(entry.Event)
			k.expect("C5 an unacknowledged event returns after a restart", isRepeated || expected[0].acknowledgement == possiblyAcknowledged, "%s %s", c, formatEvent(expected[0].Event))
		}
		if entry.acknowledgement != acknowledged {
			unconfirmed = append(unconfirmed, entry)
		}
		if !isRepeated {
			k.events[c][entry.Group] = append(k.events[c][entry.Group], entry)
		}
	}
}

// followsFinalRead reports a background write that began after every read of its group's final log had ended.
func (k *checker) followsFinalRead(write *attempt) (follows bool) {
	for _, a := range k.attempts {
		if a.getGroup() == write.getGroup() && a.request.GetFetch().GetMaxBytes() == finalFetchBytes {
			if a.end >= write.start {
				return false
			}
			follows = true
		}
	}
	return follows
}

// isUndone reports whether an undo has ended the membership that user had at entry, which hides all of it.
// An undo also hides the user's earlier memberships through the same device (docs/undo.md#limits). The workload's
// undo has no time of theft, so it hides none that a membership of another origin has followed.
func (k *checker) isUndone(user string, log *groupLog, entry *logEntry) bool {
	return slices.ContainsFunc(k.undos, func(u *undo) bool {
		return entry.start < u.end && slices.ContainsFunc(u.after, func(change *korvelv1.MembershipChange) bool {
			return device.GroupID(change.GroupId) == log.id && change.User == user && change.Kind == korvelv1.MembershipChange_ADDED &&
				change.State == korvelv1.MembershipChange_UNDONE
		}) && !slices.ContainsFunc(log.replayedEntries, func(later *logEntry) bool {
			return later.Sequence > entry.Sequence && later.end < u.start && slices.Contains(later.changes, device.MemberChange{User: user, Kind: device.MemberAdded}) &&
				(!k.isMemberThrough(u.client, log, entry, user) || !k.isMemberThrough(u.client, log, later, user))
		})
	})
}

// isMemberThrough reports whether c, or a user whom c has added at any depth, made the last addition of user up to entry.
func (k *checker) isMemberThrough(c *client, log *groupLog, entry *logEntry, user string) bool {
	isTraced := map[string]bool{}
	for _, earlier := range log.replayedEntries {
		for _, change := range earlier.changes {
			if earlier.Sequence <= entry.Sequence && change.Kind == device.MemberAdded && !slices.Contains(earlier.rejoinedUsers, change.User) && change.User != c.user {
				isTraced[change.User] = isTraced[cmp.Or(earlier.authors[change.User], earlier.User)] || k.isAddedBy(c, log, earlier, change.User)
			}
		}
	}
	return isTraced[user]
}

func containsAll(changes, subset []device.MemberChange) bool {
	return !slices.ContainsFunc(subset, func(change device.MemberChange) bool { return !slices.Contains(changes, change) })
}

// isAuthor reports whether the Sender of event has signed each of its changes, or has committed one that nobody has signed.
func isAuthor(entry *logEntry, event device.Event) bool {
	return !slices.ContainsFunc(event.Changes, func(change device.MemberChange) bool {
		return event.Sender != cmp.Or(entry.authors[change.User], entry.User)
	})
}

func isDepositEvent(event device.Event) bool {
	return len(event.Changes) > 0 && event.Changes[0].Kind == device.MemberEvicted
}

// isEvictionEnd reports that event has only removals that no commit names.
func isEvictionEnd(event device.Event) bool {
	return event.Sender == "" && len(event.Changes) > 0 &&
		!slices.ContainsFunc(event.Changes, func(change device.MemberChange) bool { return change.Kind != device.MemberRemovedByService })
}

// explainGap returns the known cause for which c could not read entry, or "".
func (k *checker) explainGap(c *client, log *groupLog, entry *logEntry) string {
	var recoveryCount uint64
	for _, a := range k.recoveries {
		if a.client.user == c.user && a.client.startTime <= c.startTime {
			recoveryCount = max(recoveryCount, a.response.GetAccount().RevocationCount)
		}
	}
	isLaterMessage := entry.Kind == korvelv1.Record_MESSAGE && entry.start > c.readyTime
	if recoveryCount > 0 && !isLaterMessage && !slices.ContainsFunc(log.replayedEntries, func(e *logEntry) bool { return e.Sequence < entry.Sequence && e.after[c.user] >= recoveryCount }) {
		return "recovery"
	} else if k.isUndone(c.user, log, entry) {
		return "undone membership"
	} else if c.origin == "link" && entry.start < c.startTime && k.overlapsFault("restore", interval{c.startTime, c.readyTime}) {
		return "sent before a link whose transferred state a restore has lost"
	}
	return ""
}

// classifyGap returns the cause of gap, also if it holds no message for the user, or "".
func (k *checker) classifyGap(c *client, log *groupLog, gap *delivery) string {
	last := log.bySequence[gap.LastSequence]
	isRebuilt := slices.ContainsFunc(log.fetchedEntries, func(e *logEntry) bool {
		return e.Kind == korvelv1.Record_MESSAGE && e.Sequence <= gap.Sequence && korvelv1.GetIncarnation(e.Sequence) == korvelv1.GetIncarnation(gap.LastSequence+1)
	})
	switch {
	case log.entries == nil && !log.isReplayed(gap.LastSequence):
		return "unchecked, after a hidden period"
	case (last == nil || !isRebuilt && korvelv1.GetIncarnation(gap.LastSequence) > 0) && k.overlapsFault("restore", interval{0, never}):
		return "restore"
	case last == nil && k.isHiddenByUndo(log.id, gap.LastSequence, c.user, log.findMembershipStart(c.user, gap.Sequence)):
		return "undone membership"
	case last == nil:
		return ""
	case k.explainGap(c, log, last) != "":
		return k.explainGap(c, log, last)
	case !last.evicted[c.user] && !hasLeaf(last.before, c.user) && log.followsServiceRemoval(last, c.user) &&
		k.hasRemovalRequest(log.id, c.user, interval{log.findMembershipStart(c.user, last.Sequence), gap.time}):
		return "removed while evicted"
	case last.Kind != korvelv1.Record_MESSAGE && len(k.undos) > 0 && k.mayBeExpelled(c.user, log.id, gap.time):
		return "undo"
	}
	return ""
}

func (k *checker) checkEvents(c *client, log *groupLog) {
	type eventKey struct {
		kind     device.EventKind
		sequence uint64
	}
	events, byKey, gaps := k.events[c][log.id], map[eventKey]*delivery{}, []*delivery{}
	var cursor uint64
	reported, evictedUsers := map[uint64][]device.MemberChange{}, map[string]bool{}
	for _, event := range events {
		key, text := eventKey{event.Kind, event.Sequence}, formatEvent(event.Event)
		isRepeated := byKey[key] != nil
		if event.Kind == device.EventMembersChanged {
			isRepeated = len(event.Changes) > 0 && slices.Contains(reported[event.Sequence], event.Changes[0])
			reported[event.Sequence] = append(reported[event.Sequence], event.Changes...)
		}
		if isEvictionEnd(event.Event) {
			for _, change := range event.Changes {
				k.expect("C7 only a removal ends a reported eviction", evictedUsers[change.User] && k.hasRemovalRequest(log.id, change.User, interval{0, event.time}), "%s %s", c, text)
			}
		}
		for _, change := range event.Changes {
			evictedUsers[change.User] = change.Kind == device.MemberEvicted
		}
		if isDepositEvent(event.Event) || isEvictionEnd(event.Event) {
			k.expect("C5 group, sequence and kind identify an event", !isRepeated, "%s %s", c, text)
			continue
		}
		k.expect("C5 an acknowledged event never returns", !isRepeated, "%s %s", c, text)
		k.expect("C5 events are in log order", event.Sequence >= cursor, "%s %s after sequence %d", c, text, cursor)
		k.expect("S7 no honest commit is malformed", event.Kind != device.EventMalformedCommit, "%s %s", c, text)
		byKey[key], cursor = event, event.Sequence
		entry := log.bySequence[event.Sequence]
		switch {
		case event.Kind == device.EventGap:
			gaps, cursor = append(gaps, event), event.LastSequence
			cause := k.classifyGap(c, log, event)
			k.counts["(gap events: "+cause+")"]++
			k.expect("P7 a gap event has a known cause", cause != "", "%s %s", c, text)
		case !log.isReplayed(event.Sequence):
		case event.Kind == device.EventMessage:
			k.expect("P7 only members get a message", entry.Kind == korvelv1.Record_MESSAGE && entry.User == event.Sender && (hasLeaf(entry.before, c.user) || entry.evicted[c.user] || k.mayHaveLostRejoin(log, entry, c.user, interval{entry.start, event.time})), "%s %s", c, text)
			if window := (interval{event.time - pushTimeout, event.time}); !k.overlapsFault("", window) &&
				!slices.ContainsFunc(c.connectTimes, func(t time.Duration) bool { return window.start < t && t < window.end+22*time.Second }) {
				k.expect("D8 an online device gets a message within 6 s", entry.end > window.start || entry.evicted[c.user], "%s %s sent=%.3f received=%.3f", c, text, entry.end.Seconds(), event.time.Seconds())
			}
			if r := k.revocations[c.id]; r != nil {
				k.expect("P6 a revoked device gets no later message", entry.start < r.acknowledgedTime, "%s %s", c, text)
			}
		case event.Kind == device.EventMembersChanged:
			k.expect("C7 a membership event matches its commit", len(event.Changes) > 0 && containsAll(slices.Concat(entry.changes, entry.cancellations), event.Changes) && isAuthor(entry, event.Event), "%s %s, expected %v", c, text, entry.changes)
		}
	}
	for _, entry := range log.replayedEntries {
		hasStarted := entry.start > c.readyTime || len(events) > 0 && entry.Sequence > events[0].Sequence
		if !hasStarted || c.finalDigest == nil && entry.Sequence >= cursor || !hasLeaf(entry.before, c.user) && !entry.evicted[c.user] {
			continue
		}
		if byKey[eventKey{device.EventMembersChanged, entry.Sequence}] != nil {
			k.expect("C7 a membership event matches its commit", containsAll(reported[entry.Sequence], slices.Concat(entry.changes, entry.cancellations)), "%s %s sequence=%d %v, expected %v", c, log, entry.Sequence, reported[entry.Sequence], entry.changes)
		}
		isInGap := slices.ContainsFunc(gaps, func(gap *delivery) bool { return gap.Sequence <= entry.Sequence && entry.Sequence <= gap.LastSequence })
		switch {
		case entry.Kind == korvelv1.Record_MESSAGE && entry.submitter == c && !c.deliversOwnMessages:
			// An undo makes every record that the device has not downloaded a gap, whoever sent it (docs/undo.md#limits).
			k.expect("C5 own messages need DeliverOwnMessages", byKey[eventKey{device.EventMessage, entry.Sequence}] == nil && (!isInGap || k.isUndone(c.user, log, entry)) || c.restoreCount.Load() > 0, "%s %s sequence=%d is_in_gap=%t", c, log, entry.Sequence, isInGap)
		case entry.Kind == korvelv1.Record_MESSAGE:
			k.expect("P7 a message is delivered or in a gap", isInGap != (byKey[eventKey{device.EventMessage, entry.Sequence}] != nil), "%s %s sequence=%d is_evicted=%t", c, log, entry.Sequence, entry.evicted[c.user])
			if entry.evicted[c.user] {
				k.counts["(messages for evicted devices)"]++
			}
			if isInGap {
				k.counts["(messages in gaps: "+k.explainGap(c, log, entry)+")"]++
				k.expect("P7 a gap has a documented cause", k.explainGap(c, log, entry) != "", "%s %s sequence=%d is_evicted=%t sent=%.3f origin=%s ready=%.3f",
					c, log, entry.Sequence, entry.evicted[c.user], entry.start.Seconds(), c.origin, c.readyTime.Seconds())
			}
		case len(entry.changes)+len(entry.cancellations) > 0 && !isInGap && entry.evicted[c.user]:
			k.expect("C7 a commit during an eviction gives an event", byKey[eventKey{device.EventMembersChanged, entry.Sequence}] != nil, "%s %s sequence=%d %v", c, log, entry.Sequence, entry.changes)
		case len(entry.changes)+len(entry.cancellations) > 0 && !isInGap:
			k.expect("C7 a membership commit gives an event", byKey[eventKey{device.EventMembersChanged, entry.Sequence}] != nil || isRemovedBefore(events, entry.Sequence) ||
				(len(k.undos) > 0 || k.overlapsFault("restore", interval{0, entry.end})) && byKey[eventKey{device.EventRemoved, entry.Sequence}] != nil ||
				k.overlapsFault("restore", interval{0, entry.end}) && byKey[eventKey{device.EventJoined, entry.Sequence}] != nil, "%s %s sequence=%d %v", c, log, entry.Sequence, entry.changes)
		}
	}
	if c.finalDigest == nil || log.entries == nil {
		return
	}
	for _, send := range k.lostSends {
		if sequence := send.getSequence(); send.getGroup() == log.id && send.client != c && !isRemovedBefore(events, sequence) && !isRemovedBefore(events, sequence+1) {
			isFormerMember := isRemovedBefore(events, korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(sequence)+1))
			k.expect("O17 a lost message is delivered or in a gap, before EventRestored", slices.ContainsFunc(events, func(event *delivery) bool {
				return isFormerMember || event.Kind == device.EventRestored && event.LastSequence < sequence && sequence < event.Sequence
			}) && (byKey[eventKey{device.EventMessage, sequence}] != nil || slices.ContainsFunc(gaps, func(gap *delivery) bool { return gap.Sequence <= sequence && sequence <= gap.LastSequence })),
				"%s %s sequence=%d", c, log, sequence)
		}
	}
	state, isListed := c.finalGroups[log.id]
	if last := log.entries[len(log.entries)-1]; isListed || hasLeaf(last.after, c.user) && last.Kind != korvelv1.Record_PROPOSAL && !k.mayBeExpelled(c.user, log.id, never) && !k.mayHaveRepeatedRemoval(log, c.user, last.Sequence+1, never) {
		k.expect("B9 a device reaches the head of each group", hasLeaf(last.after, c.user) && !state.NeedsResync && state.Sequence >= log.findKnownEntry(k.calls[len(k.calls)-1].start-time.Second).Sequence, "%s %s sequence=%d head=%d is_listed=%t", c, log, state.Sequence, last.Sequence, isListed)
	} else if len(events) > 0 {
		k.expect("C7 a removed device reports EventRemoved", isRemovedBefore(events, cursor+1), "%s %s", c, log)
	}
}

// isRemovedBefore reports that no EventJoined before sequence is still in effect.
func isRemovedBefore(events []*delivery, sequence uint64) bool {
	for _, event := range slices.Backward(events) {
		if event.Sequence < sequence && (event.Kind == device.EventRemoved || event.Kind == device.EventJoined) {
			return event.Kind == device.EventRemoved
		}
	}
	return true
}

func (k *checker) checkLog(log *groupLog) {
	var epoch, firstMessageEpoch uint64
	joinTimes := map[string]time.Duration{}
	for _, entry := range log.replayedEntries {
		switch entry.Kind {
		case korvelv1.Record_MESSAGE:
			k.expect("D4 a message lags at most 3 epochs, and no refresh or membership change", entry.Epoch >= firstMessageEpoch && entry.Epoch+3 >= epoch, "%s sequence=%d", log, entry.Sequence)
		case korvelv1.Record_COMMIT:
			epoch++
			k.checkEvictions(log, entry)
			for user, count := range entry.after {
				if len(entry.changes) > 0 || count > entry.before[user] {
					firstMessageEpoch = epoch
				}
				if !hasLeaf(entry.before, user) {
					joinTimes[user] = entry.start
					k.expect("P2 no stale leaf joins", count >= k.getAcknowledgedCount(user, entry.start), "%s sequence=%d user=%s", log, entry.Sequence, user)
				}
			}
		case korvelv1.Record_PROPOSAL:
			user, since := entry.removedUser, joinTimes[entry.removedUser]
			hasCause := k.accounts[user].Deactivated || !log.isRebuiltAt(entry.Sequence) ||
				slices.ContainsFunc(k.calls, func(c *call) bool {
					return c.client.user == user && c.start < entry.end && (c.kind == "leave" && c.group == log.id && (c.end > since || c.err != nil) ||
						c.kind == "revoke" && k.revocations[c.client.id] != nil && k.revocations[c.client.id].count > entry.before[user] || c.kind == "recover" && c.end+callTimeout > since)
				}) || slices.ContainsFunc(k.undos, func(u *undo) bool { return u.start < entry.end && u.end > since }) ||
				k.isSkippedByRepair(log.id, user, interval{since, entry.end})
			k.expect("D7 a proposed removal has a cause", hasCause, "%s sequence=%d user=%s", log, entry.Sequence, user)
		}
	}
}

// isSkippedByRepair reports whether a repair has asked during span to evict user, for whom its device got no KeyPackage (docs/repair.md).
func (k *checker) isSkippedByRepair(id device.GroupID, user string, span interval) bool {
	return slices.ContainsFunc(k.attempts, func(a *attempt) bool {
		return slices.Contains(a.request.GetLeaseRepair().GetSkippedUsers(), user) && a.getGroup() == id && a.start < span.end && a.end > span.start &&
			slices.ContainsFunc(k.attempts, func(claim *attempt) bool {
				return claim.client == a.client && claim.request.GetClaimKeyPackage().GetUser() == user && claim.end > span.start && claim.end <= a.start &&
					claim.response.GetError().GetCode() == korvelv1.Error_NO_KEY_PACKAGE
			})
	})
}

// checkEvictions requires a rejoin after each leaf that commit removes for the service, unless the membership has ended.
// It does not rely on the service's own classification of the removal.
func (k *checker) checkEvictions(log *groupLog, commit *logEntry) {
	for _, change := range commit.changes {
		if change.Kind != device.MemberRemovedByService || log.entries == nil {
			continue
		}
		span, hasRejoined := interval{log.findMembershipStart(change.User, commit.Sequence), never}, false
		if index := slices.IndexFunc(log.entries, func(e *logEntry) bool { return e.Sequence > commit.Sequence && hasLeaf(e.after, change.User) }); index >= 0 {
			span.end, hasRejoined = log.entries[index].end, slices.Contains(log.entries[index].rejoinedUsers, change.User)
		}
		k.expect("S5 an evicted user rejoins", hasRejoined || k.hasRemovalRequest(log.id, change.User, span), "%s sequence=%d user=%s", log, commit.Sequence, change.User)
	}
}

func isPossiblyApplied(err error) bool {
	return slices.ContainsFunc([]error{context.DeadlineExceeded, context.Canceled, device.ErrOffline, device.ErrClosed, device.ErrStorage, device.ErrOutcomeUnknown}, func(target error) bool { return errors.Is(err, target) }) ||
		strings.Contains(err.Error(), "transport: closed") // A simulated crash closes the connection first.
}

func (k *checker) checkCalls() {
	positions := map[string][]device.Position{}
	addPosition := func(id device.GroupID, text string, position device.Position) {
		if k.findEntry(id, position.Sequence) != nil && !slices.Contains(positions[text], position) {
			positions[text] = append(positions[text], position)
		}
	}
	isPlainSend := map[string]bool{}
	for _, c := range k.calls {
		isPlainSend[c.argument] = c.kind == "send"
	}
	for _, c := range k.clients {
		sequences := map[string]uint64{}
		for _, event := range c.deliveries {
			if text := string(event.Plaintext); event.Kind == device.EventMessage && isPlainSend[text] {
				sequences[text] = cmp.Or(sequences[text], event.Sequence)
				k.expect("P7 one Send arrives once, also across a restore", sequences[text] == event.Sequence, "%s %s and sequence=%d", c, formatEvent(event.Event), sequences[text])
			}
			if event.Kind == device.EventMessage {
				addPosition(event.Group, string(event.Plaintext), device.Position{Sequence: event.Sequence, Epoch: event.Epoch})
			}
		}
	}
	refusals := []error{device.ErrNotMember, device.ErrAlreadyMember, device.ErrNoKeyPackage, device.ErrKeyPackageRejected, device.ErrRevoked, device.ErrDeactivated}
	isRollingRestart := len(k.faults) > 0 && !slices.ContainsFunc(k.faults, func(f *fault) bool { return f.kind != "rolling_restart" })
	for _, c := range k.calls {
		isSend, entry := strings.HasPrefix(c.kind, "send"), k.findEntry(c.group, c.position.Sequence)
		if isRollingRestart && c.kind != "send_with_short_timeout" {
			k.expect("O18 no call times out in a rolling restart", !errors.Is(c.err, context.DeadlineExceeded), "%s", c)
		} else if c.kind != "send_with_short_timeout" {
			k.expect("C9 a call ends within 30 s", !errors.Is(c.err, context.DeadlineExceeded), "%s", c)
		}
		if c.err != nil && isPossiblyApplied(c.err) {
			continue
		}
		if c.kind == "send_other_plaintext" {
			k.expect("C6 a key refuses another plaintext", errors.Is(c.err, device.ErrInvalidArgument) || c.client.isReported.Load() && c.err != nil, "%s", c)
			continue
		}
		k.expect("C9 a call fails only with a documented error", c.err == nil || c.argument == c.client.user && errors.Is(c.err, device.ErrInvalidArgument) || slices.ContainsFunc(refusals, func(target error) bool { return errors.Is(c.err, target) }), "%s", c)
		known := k.logs[c.group].findKnownEntry(c.start)
		switch {
		case isSend && c.err == nil:
			addPosition(c.group, c.argument, c.position)
			name := map[bool]string{true: "C4 Send logs one message, at its Position", false: "C6 a key logs one message, at one Position"}[c.kind == "send"]
			// A repeated key returns the Position of its first call.
			isHidden := entry == nil && len(positions[c.argument]) == 0 && k.isHiddenByUndo(c.group, c.position.Sequence, c.client.user,
				k.calls[slices.IndexFunc(k.calls, func(other *call) bool { return other.argument == c.argument })].start)
			k.expect(name, len(positions[c.argument]) == 1 && entry != nil || isHidden || k.isUnreadable(c.group, c.position.Sequence, c.client.user, c.interval), "%s, logged at %v", c, positions[c.argument])
		case c.kind == "send":
			k.expect("C9 a refused Send is not delivered", len(positions[c.argument]) == 0, "%s, logged at %v", c, positions[c.argument])
		case strings.HasPrefix(c.kind, "sync") && c.err == nil && known != nil && c.position.Sequence != 0:
			k.expect("D3 Sync or SyncGroup reaches the head", c.position.Sequence >= known.Sequence, "%s, but sequence %d was known", c, known.Sequence)
		case c.err == nil && entry != nil && entry.after != nil && (c.kind == "add" || c.kind == "remove"):
			k.expect("C7 a commit has its requested effect", hasLeaf(entry.after, c.argument) == (c.kind == "add"), "%s", c)
		}
		if c.kind == "remove" && c.err == nil {
			k.checkRemoval("P9 a removed user needs a new Add", c.group, c.argument, c.interval)
		}
		hadState := func(user string, expectsLeaf bool) bool {
			log := &groupLog{entries: slices.Concat(k.logs[c.group].entries, k.logs[c.group].hiddenCommits)}
			known := log.findKnownEntry(c.start)
			return slices.ContainsFunc(log.entries, func(e *logEntry) bool {
				return (e == known || e.Sequence > known.Sequence && e.start < c.end && e.Kind == korvelv1.Record_COMMIT) && hasLeaf(e.after, user) == expectsLeaf
			})
		}
		switch {
		case errors.Is(c.err, device.ErrRevoked) || errors.Is(c.err, device.ErrDeactivated):
			k.expect("D1 ErrRevoked is true", c.client.isReported.Load(), "%s", c)
		case known == nil || k.overlapsFault("restore", interval{0, c.end}):
		case errors.Is(c.err, device.ErrNotMember):
			k.expect("D1 ErrNotMember is true", k.mayBeExpelled(c.client.user, c.group, c.end) || hadState(c.client.user, false) ||
				(c.kind == "remove" || c.kind == "replace") && hadState(c.argument, false) || k.hasHiddenLeave(k.logs[c.group], c.client.user, c.interval), "%s, known sequence %d", c, known.Sequence)
		case errors.Is(c.err, device.ErrAlreadyMember):
			k.expect("D1 ErrAlreadyMember is true", hadState(c.argument, true), "%s, known sequence %d", c, known.Sequence)
		}
	}
	for _, c := range k.clients {
		for _, sibling := range k.clients {
			if c.user == sibling.user && c.name < sibling.name && c.finalDigest != nil && sibling.finalDigest != nil {
				k.expect("P4 siblings converge", bytes.Equal(c.finalDigest, sibling.finalDigest), "%s and %s", c, sibling)
			}
		}
	}
}

func (k *checker) checkRevocation(id device.ID, r *revocation) {
	name := fmt.Sprintf("user=%s count=%d recorded=%.3f", r.user, r.count, r.recordedTime.Seconds())
	for _, read := range r.reads {
		status := read.status
		k.expect("H3 acknowledged and sealed never turn false", (status.Acknowledged || read.start < r.acknowledgedTime) && (status.Sealed || read.start < r.sealedTime), "%s at %.3f: %v", name, read.start.Seconds(), status)
		k.expect("H3 only a restore undoes done", status.Done || read.start < r.doneTime || status.ReopenedIncarnation > 0, "%s at %.3f: %v", name, read.start.Seconds(), status)
		k.expect("H2 a status is consistent", (!status.Done || status.Sealed && status.Acknowledged && status.PendingCount == 0) && status.RevocationCount == r.count, "%s: %v", name, status)
		for _, pending := range status.Pending {
			sealTime := min(r.sealedTime, cmp.Or(r.groupSealTimes[device.GroupID(pending.GroupId)], never))
			k.expect("H3 a pending group has a reason and stays sealed", pending.Reason != 0 && (pending.Sealed || read.start < sealTime), "%s at %.3f: group=%.3x %v", name, read.start.Seconds(), pending.GroupId, pending.Reason)
		}
	}
	// A deactivated user has no sibling, so a group without an active member stays pending (S4).
	k.expect("P3 a revocation is done within 60 s", r.doneTime-r.recordedTime < time.Minute || k.accounts[r.user].Deactivated, "%s: %v", name, r.reads[len(r.reads)-1].status)
	for _, a := range k.attempts {
		if a.client.id == id && a.start > r.acknowledgedTime && a.address != pushAddress && a.request.GetPing() == nil && a.request.GetCloseSession() == nil {
			k.expect("P6 no node answers a revoked device", a.response.GetError() != nil, "%s", a)
		}
	}
	for _, log := range k.logs {
		isStale := func(members map[string]uint64) bool { return hasLeaf(members, r.user) && members[r.user] < r.count }
		for _, entry := range log.replayedEntries {
			if entry.Kind == korvelv1.Record_MESSAGE && hasLeaf(entry.before, r.user) && entry.start > min(r.sealedTime, cmp.Or(r.groupSealTimes[log.id], never)) {
				k.expect("P8 a sealed group takes no message for a stale leaf", !isStale(entry.before), "%s %s sequence=%d", name, log, entry.Sequence)
			} else if isStale(entry.before) && !isStale(entry.after) {
				k.expect("B7 done follows the last stale leaf", entry.start < k.findDoneTime(r, entry.start) || k.mayBeExpelled(r.user, log.id, entry.start) ||
					k.mayHaveRepeatedRemoval(log, r.user, entry.Sequence, entry.start), "%s %s sequence=%d", name, log, entry.Sequence)
			}
		}
	}
	wakeTime := r.recordedTime
	for _, entry := range k.wakes {
		if entry.User == r.user && slices.Contains(entry.Reasons, "revocation") && !slices.Contains(entry.Devices, id.String()) && entry.time > r.recordedTime-callTimeout {
			if entry.time-wakeTime < max(15*time.Second, (wakeTime-r.recordedTime)/2)+3*time.Second {
				wakeTime = max(wakeTime, entry.time)
			}
		}
	}
	for _, c := range k.clients {
		if other := k.revocations[c.id]; c.user == r.user && c.readyTime < r.recordedTime && (other == nil || other.recordedTime-5*time.Second > r.doneTime) {
			k.expect("W2 a revocation wakes each surviving device", slices.ContainsFunc(k.wakes, func(entry *wake) bool {
				isPrompt := entry.time < r.recordedTime+time.Second || k.overlapsFault("", interval{r.recordedTime, entry.time}) && entry.time < r.recordedTime+15*time.Second
				return entry.time > r.recordedTime-callTimeout && isPrompt && slices.Contains(entry.Reasons, "revocation") && slices.Contains(entry.Devices, c.id.String()) && !slices.Contains(entry.Devices, id.String())
			}), "%s device=%s done=%.3f", name, c, r.doneTime.Seconds())
			if r.doneTime != never && r.doneTime-r.recordedTime > 18*time.Second {
				k.expect("W2 a pending revocation wakes again", wakeTime > r.recordedTime+time.Second, "%s", name)
			}
		}
	}
}

func (k *checker) checkAuditLog() {
	indexes := map[string][]int{}
	for index, entry := range k.auditLog {
		key := fmt.Sprint(entry.Action, entry.User, string(entry.DeviceKey))
		indexes[key] = append(indexes[key], index)
		k.expect("H5 entries are newest first", index == 0 || entry.UnixMs <= k.auditLog[index-1].UnixMs && bytes.Compare(entry.Cursor, k.auditLog[index-1].Cursor) < 0, "%v", entry)
	}
	for _, sample := range k.auditSamples {
		sampleTime := time.UnixMilli(sample.UnixMs).Sub(k.origin)
		isProgress := sample.Action == korvelv1.AuditEntry_REVOCATION_ACKNOWLEDGED || sample.Action == korvelv1.AuditEntry_REVOCATION_DONE ||
			sample.Action == korvelv1.AuditEntry_EVICTION_PROPOSED
		k.expect("H5 no entry disappears or changes", isProgress && k.overlapsFault("stop_for_restore", interval{sampleTime, sampleTime}) || slices.ContainsFunc(k.auditLog, func(entry *korvelv1.AuditEntry) bool {
			// A restore keeps the time of a replayed entry, but may change the counter in its cursor.
			return entry.Action == sample.Action && entry.UnixMs == sample.UnixMs && entry.User == sample.User && bytes.Equal(entry.DeviceKey, sample.DeviceKey) &&
				(bytes.Equal(entry.Cursor, sample.Cursor) || k.overlapsFault("restore", interval{sampleTime, sampleTime}))
		}), "%v", sample)
	}
	expectStages := func(user string, key []byte, actions ...korvelv1.AuditEntry_Action) {
		previous := len(k.auditLog)
		for _, action := range actions {
			found := indexes[fmt.Sprint(action, user, string(key))]
			isDoneAgain := len(found) > 1 && action == korvelv1.AuditEntry_REVOCATION_DONE && k.overlapsFault("restore", interval{0, never})
			if k.expect("H5 each stage has one entry", len(found) == 1 || isDoneAgain, "%s device=%.4x %v has %d entries", user, key, action, len(found)) {
				k.expect("H5 stages are in order", found[0] < previous, "%s device=%.4x %v", user, key, action)
				previous = found[0]
			}
		}
	}
	for _, c := range k.clients {
		actions := map[string][]korvelv1.AuditEntry_Action{
			"enrol": {korvelv1.AuditEntry_ENROLLED}, "link": {korvelv1.AuditEntry_LINK_REQUESTED, korvelv1.AuditEntry_LINKED}, "recover": {korvelv1.AuditEntry_RECOVERED},
		}[c.origin]
		if r := k.revocations[c.id]; r != nil {
			if actions = append(actions, korvelv1.AuditEntry_REVOKED, korvelv1.AuditEntry_REVOCATION_ACKNOWLEDGED); r.doneTime != never {
				actions = append(actions, korvelv1.AuditEntry_REVOCATION_DONE)
			}
		}
		expectStages(c.user, c.id[:], actions...)
	}
	for user, account := range k.accounts {
		if account.Deactivated {
			expectStages(user, nil, korvelv1.AuditEntry_DEACTIVATED)
		}
		for _, status := range account.Revocations {
			if status.EvictedCount > 0 {
				k.expect("H5 an eviction has an entry", len(indexes[fmt.Sprint(korvelv1.AuditEntry_EVICTION_PROPOSED, user, string(status.DeviceKey))]) > 0, "%s count=%d", user, status.RevocationCount)
			}
		}
	}
}

// checkRemoval examines the messages after removal, up to the next addition of user.
func (k *checker) checkRemoval(name string, id device.GroupID, user string, removal interval) {
	for _, entry := range cmp.Or(k.logs[id], &groupLog{}).replayedEntries {
		if entry.end > removal.start && slices.Contains(entry.changes, device.MemberChange{User: user, Kind: device.MemberAdded}) {
			return
		} else if entry.Kind == korvelv1.Record_MESSAGE && entry.start > removal.end {
			k.expect(name, !hasLeaf(entry.before, user) && !entry.evicted[user], "group=%.3x sequence=%d user=%s removed=%.3f", id[:], entry.Sequence, user, removal.end.Seconds())
		}
	}
}

func (k *checker) checkUndo(u *undo) {
	for _, change := range u.before {
		if change.State == korvelv1.MembershipChange_UNDOABLE {
			k.checkRemoval("H11 an undone user can read no later message", device.GroupID(change.GroupId), change.User, interval{u.listStart, u.end})
		}
	}
	if u.end == never || k.overlapsFault("restore", interval{u.listStart, u.end + time.Second}) {
		return
	}
	for _, log := range k.logs {
		isTraced := map[string]bool{}
		for _, entry := range log.entries {
			for _, change := range entry.changes {
				if change.Kind != device.MemberAdded || slices.Contains(entry.rejoinedUsers, change.User) || change.User == u.client.user {
					continue
				}
				author := cmp.Or(entry.authors[change.User], entry.User)
				if isTraced[change.User] = (isTraced[author] || k.isAddedBy(u.client, log, entry, change.User)) && entry.end < u.listStart; isTraced[change.User] {
					k.expect("H10 the list has each addition, to any depth", slices.ContainsFunc(u.before, func(listed *korvelv1.MembershipChange) bool {
						return device.GroupID(listed.GroupId) == log.id && listed.User == change.User && listed.Kind == korvelv1.MembershipChange_ADDED
					}), "%s %s sequence=%d user=%s", u.client, log, entry.Sequence, change.User)
				}
			}
			if entry.start > u.end {
				k.expect("H11 an undone user writes nothing", !isTraced[entry.User], "%s %s sequence=%d", u.client, log, entry.Sequence)
			}
		}
	}
	for _, change := range u.after {
		k.expect("H12 nothing is undoable after undo --all", change.State != korvelv1.MembershipChange_UNDOABLE, "%s group=%.3x user=%s", u.client, change.GroupId, change.User)
	}
}

// isAddedBy reports whether c is the author of the addition of user in entry. A signed change names no device, so the
// request with its signature identifies it.
func (k *checker) isAddedBy(c *client, log *groupLog, entry *logEntry, user string) bool {
	if entry.authors[user] == "" {
		return entry.submitter == c
	}
	return entry.authors[user] == c.user && (entry.submitter == c || slices.ContainsFunc(k.attempts, func(a *attempt) bool {
		return a.client == c && a.getGroup() == log.id && a.request.GetCommit().GetPendingChange() != nil &&
			bytes.Contains(entry.Body, a.request.GetCommit().GetPendingChange().GetSignature())
	}))
}
