//go:build faulttest

package history

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// checker uses no server code. It rebuilds each group's members from the public part of its final log.
type checker struct {
	*history
	logs map[device.GroupID]*groupLog
	// copies holds the transmissions of each message or commit.
	copies      map[string][]*attempt
	revocations map[device.ID]*revocation
	// events holds each device's events without the repetitions after a restart.
	events     map[*client]map[device.GroupID][]*delivery
	recoveries []*attempt
	lostSends  []*attempt
	counts     map[string]int
	violations map[string][]string
	// lastIncarnation is the highest in any final log.
	lastIncarnation uint64
}

type groupLog struct {
	id         device.GroupID
	entries    []*logEntry
	bySequence map[uint64]*logEntry
	// fetchedEntries equals entries, which is nil if the chain cannot be checked.
	fetchedEntries []*logEntry
	// replayedEntries equals entries, or is the part before a period that no user can fetch.
	replayedEntries []*logEntry
	// hiddenCommits holds the membership changes after the last of entries, which no user can fetch any more.
	hiddenCommits []*logEntry
}

type logEntry struct {
	*korvelv1.Record
	// before and after map each user with a leaf to its revocation count.
	before, after map[string]uint64
	// evicted holds the users without a leaf who rejoin later.
	evicted map[string]bool
	changes []device.MemberChange
	// cancellations holds the commit's removals of users without a leaf.
	cancellations []device.MemberChange
	// authors maps the user of each carried Add or Remove to the member who has signed it.
	authors       map[string]string
	removedUser   string
	rejoinedUsers []string
	submitter     *client
	// The record was first sent at start, and first seen in a response at end.
	interval
}

type revocation struct {
	user                                                 string
	count                                                uint64
	recordedTime, acknowledgedTime, sealedTime, doneTime time.Duration
	groupSealTimes                                       map[device.GroupID]time.Duration
	reads                                                []*statusRead
}

// expect counts one application of the rule name.
func (k *checker) expect(name string, holds bool, format string, values ...any) bool {
	if k.counts[name]++; !holds {
		k.violations[name] = append(k.violations[name], fmt.Sprintf(format, values...))
	}
	return holds
}

func (l *groupLog) String() string { return fmt.Sprintf("group=%.3x", l.id[:]) }

func hasLeaf(members map[string]uint64, user string) bool {
	_, found := members[user]
	return found
}

func readLeafCredential(leaf *mls.LeafNode) *credential.Credential {
	parsed, _ := credential.Parse(leaf.Credential.Identity)
	return parsed
}

func listLeaves(public *mls.PublicGroup) map[string]uint64 {
	members := map[string]uint64{}
	_ = public.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error {
		parsed := readLeafCredential(leaf)
		members[parsed.User] = parsed.RevocationCount
		return nil
	})
	return members
}

func (k *checker) overlapsFault(kind string, span interval) bool {
	return slices.ContainsFunc(k.faults, func(f *fault) bool {
		return (kind == "" || f.kind == kind) && span.start <= f.end && f.start <= span.end
	})
}

func (k *checker) findEntry(id device.GroupID, sequence uint64) *logEntry {
	if log := k.logs[id]; log != nil {
		return log.bySequence[sequence]
	}
	return nil
}

// isUnreadable reports a record that no surviving user may fetch, or that a restore may have lost.
func (k *checker) isUnreadable(id device.GroupID, sequence uint64, user string, span interval) bool {
	return k.findEntry(id, sequence) == nil &&
		(k.accounts[user].Deactivated && !k.hasReader(id, sequence) || k.overlapsFault("restore", span) && k.precedesRollback(id, sequence))
}

// precedesRollback reports whether the group's next fetched record is of a later incarnation than sequence. If there is
// none, the restore may have ended all memberships, so any group's record counts.
func (k *checker) precedesRollback(id device.GroupID, sequence uint64) bool {
	for _, entry := range cmp.Or(k.logs[id], &groupLog{}).fetchedEntries {
		if entry.Sequence > sequence {
			return korvelv1.GetIncarnation(entry.Sequence) > korvelv1.GetIncarnation(sequence)
		}
	}
	return k.lastIncarnation > korvelv1.GetIncarnation(sequence)
}

// isReplayed reports whether the members at sequence are known.
func (l *groupLog) isReplayed(sequence uint64) bool {
	return l.bySequence[sequence] != nil && len(l.replayedEntries) > 0 && sequence <= l.replayedEntries[len(l.replayedEntries)-1].Sequence
}

// followsServiceRemoval reports whether user has no leaf at entry because of a proposal of the service.
func (l *groupLog) followsServiceRemoval(entry *logEntry, user string) bool {
	for _, earlier := range slices.Backward(l.replayedEntries) {
		if earlier.Sequence <= entry.Sequence && (hasLeaf(earlier.before, user) || hasLeaf(earlier.after, user)) {
			return slices.Contains(earlier.changes, device.MemberChange{User: user, Kind: device.MemberRemovedByService})
		}
	}
	return false
}

// mayHaveLostRejoin reports that a restore may have lost a rejoin, after which user could read entry during span.
func (k *checker) mayHaveLostRejoin(log *groupLog, entry *logEntry, user string, span interval) bool {
	return k.overlapsFault("restore", span) && log.followsServiceRemoval(entry, user)
}

// isRebuiltAt reports whether a message of the incarnation of sequence is at or before it.
func (l *groupLog) isRebuiltAt(sequence uint64) bool {
	return korvelv1.GetIncarnation(sequence) == 0 || slices.ContainsFunc(l.fetchedEntries, func(e *logEntry) bool {
		return e.Kind == korvelv1.Record_MESSAGE && e.Sequence <= sequence && korvelv1.GetIncarnation(e.Sequence) == korvelv1.GetIncarnation(sequence)
	})
}

// hasRemovalRequest reports whether a deactivation, or a call or undo that may have taken effect during span, ends a
// membership of user.
func (k *checker) hasRemovalRequest(id device.GroupID, user string, span interval) bool {
	return k.accounts[user].GetDeactivated() || slices.Contains(k.listUndoneUsers(id, span.start), user) || slices.ContainsFunc(k.calls, func(c *call) bool {
		isInSpan := c.start < span.end && (c.err == nil && c.end > span.start || c.err != nil && isPossiblyApplied(c.err))
		return c.group == id && (c.kind == "leave" && c.client.user == user || c.kind == "remove" && c.argument == user) && isInSpan
	})
}

// findMembershipStart returns when the commit was sent that began the membership of user at sequence.
func (l *groupLog) findMembershipStart(user string, sequence uint64) (start time.Duration) {
	for _, entry := range l.replayedEntries {
		if entry.Sequence < sequence && !hasLeaf(entry.before, user) && hasLeaf(entry.after, user) && !slices.Contains(entry.rejoinedUsers, user) {
			start = entry.start
		}
	}
	return start
}

// mayHaveRepeatedRemoval reports that a restore before now may have ended the membership that user has at sequence.
// The leaf then stays until the rebuild.
func (k *checker) mayHaveRepeatedRemoval(log *groupLog, user string, sequence uint64, now time.Duration) bool {
	return slices.ContainsFunc(k.faults, func(f *fault) bool {
		return f.kind == "restore" && f.start < now && k.hasRemovalRequest(log.id, user, interval{log.findMembershipStart(user, sequence), f.end}) &&
			!slices.ContainsFunc(log.replayedEntries, func(e *logEntry) bool {
				return e.Kind == korvelv1.Record_MESSAGE && e.Sequence <= sequence && e.start > f.end
			})
	})
}

// isHiddenByUndo reports a record that nobody may fetch after an undo of user that ended after since.
func (k *checker) isHiddenByUndo(id device.GroupID, sequence uint64, user string, since time.Duration) bool {
	return k.findEntry(id, sequence) == nil && slices.Contains(k.listUndoneUsers(id, since), user) && !k.hasReader(id, sequence)
}

// hasReader reports whether a member at the last fetched record before sequence is neither undone nor deactivated,
// nor removed by a restore between the two.
func (k *checker) hasReader(id device.GroupID, sequence uint64) bool {
	joinTimes := map[string]time.Duration{}
	var lastSequence uint64
	var lastStart time.Duration
	for _, entry := range cmp.Or(k.logs[id], &groupLog{}).fetchedEntries {
		if entry.Sequence >= sequence {
			break
		}
		lastSequence, lastStart = entry.Sequence, max(lastStart, entry.start)
		maps.DeleteFunc(joinTimes, func(user string, _ time.Duration) bool {
			return !hasLeaf(entry.after, user) || user == entry.removedUser
		})
		for user := range entry.after {
			if _, found := joinTimes[user]; !found && (entry.Kind == korvelv1.Record_CREATION || entry.Kind == korvelv1.Record_COMMIT) {
				joinTimes[user] = entry.start
			}
		}
	}
	restoreIndex := slices.IndexFunc(k.faults, func(f *fault) bool { return f.kind == "restore" && f.end > lastStart })
	isRestored := restoreIndex >= 0 && korvelv1.GetIncarnation(sequence) > korvelv1.GetIncarnation(lastSequence)
	for user, joinTime := range joinTimes {
		if isRestored && k.hasRemovalRequest(id, user, interval{joinTime, k.faults[restoreIndex].end}) {
			continue
		}
		if !k.accounts[user].GetDeactivated() && !slices.Contains(k.listUndoneUsers(id, joinTime), user) {
			return true
		}
	}
	return false
}

// listUndoneUsers returns the users whose memberships an undo that ended after since has made unreadable.
func (k *checker) listUndoneUsers(id device.GroupID, since time.Duration) (users []string) {
	for _, u := range k.undos {
		for _, change := range u.after {
			if since < u.end && device.GroupID(change.GroupId) == id && change.Kind == korvelv1.MembershipChange_ADDED && change.State == korvelv1.MembershipChange_UNDONE {
				users = append(users, change.User)
			}
		}
	}
	return users
}

// markReaddedUsersUndone corrects the list after each undo by the audit log, because an addition may have superseded
// the undo before that list was read.
func (k *checker) markReaddedUsersUndone() {
	for _, u := range k.undos {
		u.after = slices.Clone(u.after)
		for index, change := range u.after {
			if change.Kind == korvelv1.MembershipChange_ADDED && change.State == korvelv1.MembershipChange_SUPERSEDED && slices.ContainsFunc(k.auditLog, func(entry *korvelv1.AuditEntry) bool {
				return entry.Action == korvelv1.AuditEntry_ADDITIONS_UNDONE && bytes.Equal(entry.DeviceKey, u.client.id[:]) &&
					bytes.Equal(entry.GroupId, change.GroupId) && slices.Contains(entry.AffectedUsers, change.User)
			}) {
				u.after[index] = change.CloneVT()
				u.after[index].State = korvelv1.MembershipChange_UNDONE
			}
		}
	}
}

func (k *checker) buildLogs() {
	creations := map[device.GroupID]*korvelv1.CreateGroupRequest{}
	for _, a := range k.attempts {
		if body := a.getBody(); body != nil {
			k.copies[string(body)] = append(k.copies[string(body)], a)
		} else if a.request.GetEnrol().GetRecover() && len(a.response.GetAccount().GetRecords()) > 0 && a.start < a.client.readyTime {
			k.recoveries = append(k.recoveries, a)
		} else if creation := a.request.GetCreateGroup(); creation != nil {
			creations[a.getGroup()] = creation
		} else if a.request.GetFetch().GetMaxBytes() == finalFetchBytes {
			for _, record := range a.getRecords() {
				k.logs[a.getGroup()] = cmp.Or(k.logs[a.getGroup()], &groupLog{id: a.getGroup(), bySequence: map[uint64]*logEntry{}})
				k.logs[a.getGroup()].bySequence[record.Sequence] = &logEntry{Record: record, evicted: map[string]bool{}, interval: interval{0, never}}
			}
		}
	}
	for id, log := range k.logs {
		log.entries = slices.SortedFunc(maps.Values(log.bySequence), func(a, b *logEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
		log.fetchedEntries = log.entries
		err := k.replayLog(log, creations[id])
		// Nobody can fetch the records of a period in which all members were users who are deactivated or undone now.
		holeIndex := slices.IndexFunc(log.entries, func(e *logEntry) bool {
			return e.Kind != korvelv1.Record_CREATION && e.Kind != korvelv1.Record_RESTORE && log.bySequence[e.Sequence-1] == nil
		})
		k.lastIncarnation = max(k.lastIncarnation, korvelv1.GetIncarnation(log.entries[len(log.entries)-1].Sequence))
		hasHiddenUser := len(k.listUndoneUsers(id, 0)) > 0 || slices.ContainsFunc(k.calls, func(c *call) bool { return c.kind == "deactivate" })
		if log.replayedEntries = log.entries; holeIndex >= 0 && hasHiddenUser && !k.hasReader(id, log.entries[holeIndex].Sequence) {
			log.replayedEntries, log.entries = log.entries[:holeIndex], nil
			k.counts["(logs with a hidden period)"]++
			k.counts["(unchecked records after a hidden period)"] += len(log.fetchedEntries) - holeIndex
		}
		isValid := !slices.ContainsFunc(log.replayedEntries, func(e *logEntry) bool { return e.after == nil })
		if !k.expect("P4 the log is one chain of valid commits", isValid, "%s: %v", log, err) {
			log.replayedEntries, log.entries = nil, nil
		}
	}
	for _, a := range k.attempts {
		if entry := k.findEntry(a.getGroup(), a.getSequence()); entry != nil {
			entry.end = min(entry.end, a.end)
		}
		if entry := k.findEntry(a.getGroup(), a.response.GetFetch().GetHeadSequence()); entry != nil {
			entry.end = min(entry.end, a.end)
		}
		if join := a.response.GetJoin(); join.GetEvictionSequence() != 0 && k.logs[a.getGroup()] != nil {
			if rejoin := k.findEntry(a.getGroup(), join.Sequence); rejoin != nil {
				rejoin.rejoinedUsers = append(rejoin.rejoinedUsers, a.client.user)
			} else if k.overlapsFault("restore", a.interval) || !k.isHiddenByUndo(a.getGroup(), join.Sequence, a.client.user, a.start) {
				continue
			}
			for _, entry := range k.logs[a.getGroup()].replayedEntries {
				if join.EvictionSequence < entry.Sequence && entry.Sequence < join.Sequence {
					entry.evicted[a.client.user] = true
				}
			}
		}
	}
	for _, log := range k.logs {
		k.buildHiddenCommits(log)
		entries := slices.Concat(log.fetchedEntries, log.hiddenCommits)
		for index := len(entries) - 2; index >= 0; index-- {
			entries[index].end = min(entries[index].end, entries[index+1].end)
		}
	}
}

// hasHiddenEnd reports whether no user could fetch a record after the last of log.entries.
func (k *checker) hasHiddenEnd(log *groupLog) bool {
	return log.entries != nil && !k.hasReader(log.id, log.entries[len(log.entries)-1].Sequence+1)
}

// buildHiddenCommits derives log.hiddenCommits from the events of the devices that have verified those commits.
func (k *checker) buildHiddenCommits(log *groupLog) {
	if !k.hasHiddenEnd(log) {
		return
	}
	previous, commits := log.entries[len(log.entries)-1], map[uint64]*logEntry{}
	for _, c := range k.clients {
		for _, event := range c.deliveries {
			if event.Group == log.id && event.Sequence > previous.Sequence && event.Kind == device.EventMembersChanged && event.Sender != "" {
				record := &korvelv1.Record{Sequence: event.Sequence, Kind: korvelv1.Record_COMMIT}
				commit := cmp.Or(commits[event.Sequence], &logEntry{Record: record, interval: interval{0, never}})
				commits[event.Sequence], commit.changes, commit.end = commit, append(commit.changes, event.Changes...), min(commit.end, event.time)
			}
		}
	}
	for _, a := range k.attempts {
		if commit := commits[a.getSequence()]; commit != nil && a.getGroup() == log.id {
			first := slices.MinFunc(k.copies[string(a.getBody())], func(a, b *attempt) int { return cmp.Compare(a.start, b.start) })
			commit.interval = interval{first.start, min(commit.end, a.end)}
		}
	}
	for _, sequence := range slices.Sorted(maps.Keys(commits)) {
		commit := commits[sequence]
		commit.before, commit.after = previous.after, maps.Clone(previous.after)
		for _, change := range commit.changes {
			if change.Kind == device.MemberRemoved || change.Kind == device.MemberRemovedByService {
				delete(commit.after, change.User)
			} else {
				commit.after[change.User] = 0 // Events have no revocation count.
			}
		}
		previous, log.hiddenCommits = commit, append(log.hiddenCommits, commit)
	}
}

// hasHiddenLeave reports whether a leave of user may be pending during span, with its proposal in the hidden end of log.
func (k *checker) hasHiddenLeave(log *groupLog, user string, span interval) bool {
	if !k.hasHiddenEnd(log) {
		return false
	}
	lastStart := log.entries[len(log.entries)-1].start // The proposal of an earlier leave is in log.entries.
	return slices.ContainsFunc(k.calls, func(leave *call) bool {
		return leave.kind == "leave" && leave.group == log.id && leave.client.user == user && leave.start < span.end &&
			(leave.err == nil && leave.end > lastStart || leave.err != nil && isPossiblyApplied(leave.err) && leave.end > lastStart-callTimeout) &&
			!slices.ContainsFunc(slices.Concat(log.entries, log.hiddenCommits), func(e *logEntry) bool {
				return e.end > leave.start && e.end < span.start && hasLeaf(e.before, user) && !hasLeaf(e.after, user)
			})
	})
}

func (k *checker) replayLog(log *groupLog, creation *korvelv1.CreateGroupRequest) error {
	config := &mls.Config{Identity: func(c mls.Credential) []byte { return []byte(readLeafCredential(&mls.LeafNode{Credential: c}).User) }}
	info, err := mls.ParseGroupInfo(creation.GetGroupInfo())
	if err != nil {
		return err
	}
	tree, err := mls.ParseTree(config, &info.Context, creation.Tree)
	if err != nil {
		return err
	}
	public, err := mls.NewPublicGroup(config, info, tree)
	if err != nil {
		return err
	}
	members := map[string]uint64{}
	var proposals []*mls.Message
	for _, entry := range log.entries {
		if copies := k.copies[string(entry.Body)]; len(copies) > 0 {
			entry.submitter, entry.start = copies[0].client, slices.MinFunc(copies, func(a, b *attempt) int { return cmp.Compare(a.start, b.start) }).start
		}
		message, _ := mls.ParseMessage(entry.Body)
		switch entry.before = members; entry.Kind {
		case korvelv1.Record_CREATION:
			members = listLeaves(public)
		case korvelv1.Record_PROPOSAL:
			leaf, _ := public.Tree().Leaf(message.Public.Proposal.Removed)
			proposals, entry.removedUser = append(proposals, message), readLeafCredential(leaf).User
		case korvelv1.Record_COMMIT:
			for _, body := range entry.Proposals {
				proposal, _ := mls.ParseMessage(body)
				proposals = append(proposals, proposal)
			}
			var summary *mls.CommitSummary
			previous := public
			if public, summary, err = public.ProcessCommit(message, proposals); err != nil {
				return fmt.Errorf("sequence %d: %w", entry.Sequence, err)
			}
			members, proposals = listLeaves(public), nil
			entry.changes = listChanges(summary, entry.before, members)
			entry.applyCarriedChanges(previous, summary)
			for _, user := range escrow.ParseCancellation(summary.AuthenticatedData) {
				if !hasLeaf(entry.before, user) && !hasLeaf(members, user) {
					entry.cancellations = append(entry.cancellations, device.MemberChange{User: user, Kind: device.MemberRemoved})
				}
			}
		}
		entry.after = members
	}
	return nil
}

// applyCarriedChanges sets authors. It omits a Replacement that the removed leaf has signed, and any other is a resync.
func (e *logEntry) applyCarriedChanges(previous *mls.PublicGroup, summary *mls.CommitSummary) {
	carried := &korvelv1.CarriedChanges{}
	if encoded, found := bytes.CutPrefix(summary.AuthenticatedData, []byte("korvel carried changes")); !found || carried.UnmarshalVT(encoded) != nil {
		return
	}
	e.authors = map[string]string{}
	for _, signed := range carried.Changes {
		content := &korvelv1.ChangeContent{}
		_ = content.UnmarshalVT(signed.Content)
		_, leaf, _ := previous.Tree().FindLeaf([]byte(content.Author))
		isSigned := leaf != nil && previous.VerifyData(leaf, signed.Content, signed.Signature) == nil
		index := slices.Index(e.changes, device.MemberChange{User: content.Author, Kind: device.MemberReplaced})
		switch isReplacement := content.GetReplacement() != nil && index >= 0; {
		case isReplacement && isSigned:
			e.changes = slices.Delete(e.changes, index, index+1)
		case isReplacement:
			e.changes[index].Kind = device.MemberResynced
		case isSigned:
			for _, user := range content.GetEdit().GetRemovedUsers() {
				e.authors[user] = content.Author
			}
			for _, addition := range summary.Added {
				if slices.ContainsFunc(content.GetEdit().GetKeyPackageRefs(), func(reference []byte) bool { return bytes.Equal(reference, addition.KeyPackage.Ref()) }) {
					e.authors[readLeafCredential(addition.New).User] = content.Author
				}
			}
		}
	}
}

func listChanges(summary *mls.CommitSummary, before, after map[string]uint64) (changes []device.MemberChange) {
	if user := readLeafCredential(summary.CommitterLeaf).User; summary.External && hasLeaf(before, user) {
		return []device.MemberChange{{User: user, Kind: device.MemberResynced}}
	} else if summary.External {
		return []device.MemberChange{{User: user, Kind: device.MemberJoinedExternally}}
	}
	for _, removal := range summary.Removed {
		change := device.MemberChange{User: readLeafCredential(removal.Old).User, Kind: device.MemberRemoved}
		if hasLeaf(after, change.User) {
			change.Kind = device.MemberReplaced
		} else if slices.ContainsFunc(summary.Proposals, func(p mls.VerifiedProposal) bool {
			return p.Sender.Type == mls.SenderExternal && p.Proposal.Removed == removal.Index
		}) {
			change.Kind = device.MemberRemovedByService
		}
		changes = append(changes, change)
	}
	for _, addition := range summary.Added {
		if user := readLeafCredential(addition.New).User; !hasLeaf(before, user) {
			changes = append(changes, device.MemberChange{User: user, Kind: device.MemberAdded})
		}
	}
	return changes
}

func (k *checker) buildRevocations() {
	for _, read := range k.statuses {
		id, status := device.ID(read.status.DeviceKey), read.status
		r := cmp.Or(k.revocations[id], &revocation{read.user, status.RevocationCount, never, never, never, never, map[device.GroupID]time.Duration{}, nil})
		k.revocations[id], r.reads = r, append(r.reads, read)
		for field, isSet := range map[*time.Duration]bool{&r.recordedTime: true, &r.acknowledgedTime: status.Acknowledged, &r.sealedTime: status.Sealed, &r.doneTime: status.Done} {
			if isSet {
				*field = min(*field, read.end)
			}
		}
		for _, pending := range status.Pending {
			if id := device.GroupID(pending.GroupId); pending.Sealed {
				r.groupSealTimes[id] = min(cmp.Or(r.groupSealTimes[id], never), read.end)
			}
		}
	}
}

// findDoneTime returns when r first read as done after the restores that began before now. Each may reopen r.
func (k *checker) findDoneTime(r *revocation, now time.Duration) time.Duration {
	var restoreEnd time.Duration
	for _, f := range k.faults {
		if f.kind == "restore" && f.start < now {
			restoreEnd = max(restoreEnd, f.end)
		}
	}
	doneTime := never
	for _, read := range r.reads {
		if read.status.Done && read.start >= restoreEnd {
			doneTime = min(doneTime, read.end)
		}
	}
	return doneTime
}

// getAcknowledgedCount returns the highest revocation count of user that was acknowledged before now.
func (k *checker) getAcknowledgedCount(user string, now time.Duration) (count uint64) {
	for _, r := range k.revocations {
		if r.user == user && r.acknowledgedTime < now {
			count = max(count, r.count)
		}
	}
	return count
}

// findKnownEntry returns the last record that any client had seen before now, or nil.
func (l *groupLog) findKnownEntry(now time.Duration) *logEntry {
	if l == nil {
		return nil
	}
	if index, _ := slices.BinarySearchFunc(l.entries, now, func(entry *logEntry, now time.Duration) int { return cmp.Compare(entry.end, now) }); index > 0 {
		return l.entries[index-1]
	}
	return nil
}
