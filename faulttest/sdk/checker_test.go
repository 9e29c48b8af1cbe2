//go:build faulttest

package sdk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// checker reports the first few violations of each class.
type checker struct {
	*workload
	violationCounts map[string]int
	deliveryCount   int
}

func (c *checker) reportViolation(class, format string, values ...any) {
	if c.violationCounts[class]++; c.violationCounts[class] <= 4 {
		c.t.Errorf("%s: %s", class, fmt.Sprintf(format, values...))
	}
}

func (w *workload) checkHistory() {
	c := &checker{workload: w, violationCounts: map[string]int{}}
	c.checkConvergence()
	c.checkCalls()
	for _, group := range w.groups {
		c.checkMembershipCalls(group)
	}
	generations := map[string][]string{}
	for _, m := range append(w.members, w.observer) {
		generations[m.String()] = append(generations[m.String()], m.generations...)
		if text := m.readLog(); strings.Contains(text, "panic") || strings.Contains(text, "fatal error") || strings.Contains(text, "DATA RACE") {
			c.reportViolation("crash", "%s", m)
		}
		if sorted := slices.Sorted(slices.Values(generations[m.String()])); len(sorted) != len(slices.Compact(sorted)) {
			c.reportViolation("reused generation", "%s", m)
		}
		// An event may be repeated only if its acknowledgement did not return.
		var events []event
		for index, e := range m.events {
			if index+1 == len(m.events) || e.IsAcknowledged || e.Group != m.events[index+1].Group || e.String() != m.events[index+1].String() {
				events = append(events, e)
			}
		}
		m.events = events
		for _, group := range w.groups {
			c.checkEvents(m, group)
		}
	}
	successCounts := map[string]int{}
	for _, entry := range w.history {
		if entry.result.Error == "" {
			successCounts[entry.Operation]++
		}
	}
	for _, e := range w.observer.events {
		for _, change := range e.Changes {
			kind, _, _ := strings.Cut(change, ":")
			successCounts["member_"+kind]++
		}
	}
	w.t.Logf("%d calls, %d deliveries, %d devices, successes %v, violations %v",
		len(w.history), c.deliveryCount, len(w.members), successCounts, c.violationCounts)
}

// checkConvergence also waits for the last events, and stops every device.
func (c *checker) checkConvergence() {
	for _, m := range c.members {
		if m.isRevoked.Load() && !m.isReplaced {
			if result := c.recordCall(c.selectMember(m.User), request{Operation: "watch", Device: m.id}); result.Error != "" {
				c.reportViolation("unfinished revocation", "%s: %s", m, result.Error)
			}
		}
	}
	time.Sleep(time.Second)
	for _, group := range c.groups {
		c.recordCall(c.observer, request{Operation: "send", Group: group, Text: "last " + group.String()})
	}
	// No call makes the devices read the last messages.
	deadline := time.Now().Add(callTimeout)
	for _, group := range c.groups {
		users := c.observer.callGroup("members", group).Users
		for _, m := range append(c.listMembers(""), c.observer) {
			hasLast := func() bool { return slices.Contains(m.listMessages(group), "last "+group.String()) }
			if slices.Contains(users, m.User) && !pollCondition(time.Until(deadline), hasLast) {
				c.reportViolation("stalled device", "%s in group %.6s", m, group)
			}
		}
	}
	for _, user := range workloadUsers {
		var digests []string
		hasConverged := pollCondition(10*time.Second, func() bool {
			digests = nil
			for _, m := range c.listMembers(user) {
				result := c.recordCall(m, request{Operation: "sync"})
				digests = append(digests, result.Text+result.Error)
			}
			return len(slices.Compact(slices.Clone(digests))) == 1
		})
		if !hasConverged && !c.hasFeature("self_update") {
			c.reportViolation("diverged siblings", "%s: %v", c.listMembers(user), digests)
		}
	}
	time.Sleep(time.Second)
	for _, m := range append(c.members, c.observer) {
		m.stopProcess()
	}
}

func (c call) String() string {
	return fmt.Sprintf("%s %dms %s %s %.6s %s%v key=%t -> %v %s %s", c.start.Format("15:04:05.000"), c.end.Sub(c.start).Milliseconds(),
		c.caller, c.Operation, c.Group, c.Text, c.Users, c.Key != "", c.result.Position, c.result.ErrorName, c.result.Error)
}

func (c *checker) checkCalls() {
	// A commit has one event for each author of its changes.
	messages, commits := map[string]event{}, map[string][]event{}
	for _, e := range c.observer.events {
		if e.Kind == "members_changed" && e.Sender != "" {
			commits[fmt.Sprint(e.Group, e.Sequence)] = append(commits[fmt.Sprint(e.Group, e.Sequence)], e)
		} else if earlier, isLogged := messages[e.Text]; isLogged {
			c.reportViolation("message logged twice", "%v and %v", earlier, e)
		} else if e.Kind == "message" {
			messages[e.Text] = e
		}
	}
	positions, changeKinds := map[string]call{}, map[string]string{"add": "added:", "remove": "removed:", "replace": "replaced:"}
	for index, entry := range c.history {
		result := entry.result
		logged, isLogged := messages[entry.Text]
		key := fmt.Sprint(entry.Group, result.Position.Sequence)
		switch {
		case slices.Contains([]string{"other", "hang", "ErrStorage", "ErrKeyPackageRejected"}, result.ErrorName),
			result.ErrorName == "ErrInvalidArgument" && !slices.Contains(entry.Users, entry.caller.User),
			result.ErrorName == "ErrRevoked" && !entry.caller.isRevoked.Load():
			c.reportViolation(fmt.Sprintf("unexpected error of %s %.30q", entry.Operation, result.Error), "%v", entry)
		case entry.end.Sub(entry.start) > 20*time.Second:
			c.reportViolation("slow call", "%v", entry)
		case entry.Operation == "send" && result.Error == "" && (logged.Sequence != result.Position.Sequence || logged.Epoch != result.Position.Epoch || logged.Sender != entry.caller.User):
			c.reportViolation("acknowledged message not at its position", "%v, log has %v", entry, logged)
		case entry.Operation == "send" && result.Error != "" && !isOutcomeUnknown(result) && isLogged:
			c.reportViolation("refused message logged", "%v, log has %v", entry, logged)
		case changeKinds[entry.Operation] != "" && result.Position.Sequence != 0 && entry.Users[0] != observerUser &&
			!slices.ContainsFunc(commits[key], func(e event) bool {
				return e.Sender == entry.caller.User && slices.Contains(e.Changes, changeKinds[entry.Operation]+entry.Users[0])
			}):
			c.reportViolation("wrong effect of "+entry.Operation, "%v, log has %v", entry, commits[key])
		}
		if strings.HasPrefix(entry.Operation, "sync") && result.Position.Sequence != 0 {
			for _, earlier := range c.history[max(0, index-300):index] {
				if earlier.Group == entry.Group && earlier.end.Before(entry.start) && earlier.result.Position.Sequence > result.Position.Sequence {
					c.reportViolation("stale SyncGroup", "%v after %v", entry, earlier)
					break
				}
			}
		} else if other, isUsed := positions[key]; isUsed && other.Text != entry.Text {
			c.reportViolation("shared position", "%v and %v", other, entry)
		} else if result.Position.Sequence != 0 {
			positions[key] = entry
		}
	}
}

// listExpectedEvents returns the messages, membership changes, joins and removals that user may read in group.
// A join that ends an eviction includes the messages since the eviction. A removal that ends one makes them a gap.
func (c *checker) listExpectedEvents(user string, group device.GroupID) (expected, optionalGaps []event) {
	isMember := user == observerUser || c.founders[group] == user
	var missed []event
	var mayBeEvicted bool
	var joinSequence, removalSequence uint64
	for _, e := range c.observer.listEvents(group) {
		hasChange := func(kind string) bool { return slices.Contains(e.Changes, kind+":"+user) }
		if e.Kind != "message" && (e.Kind != "members_changed" || e.Sender == "") {
			continue
		} else if isMember && e.Sequence != joinSequence || e.Sequence == removalSequence {
			expected = append(expected, e) // A member gets all events of the commit that removes it, and none of the one that adds it.
		} else if e.Kind == "message" {
			missed = append(missed, e)
		}
		if !isMember && mayBeEvicted && hasChange("removed") {
			gap := event{Kind: "gap", Sequence: removalSequence + 1, LastSequence: e.Sequence}
			if mayBeEvicted = false; len(missed) > 0 && !c.mayHaveLeft(user, group, joinSequence, e.Sequence) {
				expected = append(expected, gap)
			} else {
				optionalGaps = append(optionalGaps, gap)
			}
		}
		if hasChange("joined_externally") || hasChange("added") && c.hasReadAny(user, group, missed) && mayBeEvicted {
			expected = append(expected, missed...)
		}
		if hasChange("added") || hasChange("replaced") || hasChange("joined_externally") {
			if !isMember {
				joinSequence = e.Sequence
			}
			isMember, expected = true, append(expected, event{Kind: "joined", Sequence: e.Sequence, Sender: e.Sender})
		} else if isMember && hasChange("removed") || hasChange("removed_by_service") {
			mayBeEvicted, removalSequence = hasChange("removed_by_service") && c.hasFeature("evict"), e.Sequence
			isMember, missed, expected = false, nil, append(expected, event{Kind: "removed", Sequence: e.Sequence, Sender: e.Sender})
		}
	}
	return expected, optionalGaps
}

func (c *checker) checkEvents(m *member, group device.GroupID) {
	actual, received := m.listEvents(group), map[string]bool{}
	observed := c.observer.listEvents(group)
	first, last := ^uint64(0), uint64(0)
	for _, entry := range c.history {
		if entry.Group == group && entry.Operation == "send" && entry.Key == "" && entry.result.Error == "" && entry.start.After(m.linkTime) {
			first, last = min(first, entry.result.Position.Sequence), max(last, entry.result.Position.Sequence)
		}
	}
	var gaps []event
	expected, optionalGaps := c.listExpectedEvents(m.User, group)
	for index, e := range actual {
		if first = min(first, e.Sequence+1); index > 0 && e.Sequence < actual[index-1].Sequence {
			c.reportViolation("reordered event", "%s in group %.6s: %v after %v", m, group, e, actual[index-1])
		}
		if e.Kind == "gap" && !slices.ContainsFunc(slices.Concat(expected, optionalGaps), func(gap event) bool { return gap.String() == e.String() }) {
			gaps = append(gaps, e)
			c.reportViolation("gap", "%s in group %.6s: %v", m, group, actual[max(0, index-2):min(len(actual), index+3)])
		} else if received[e.String()] {
			c.reportViolation("repeated event", "%s in group %.6s: %v", m, group, e)
		}
		received[e.String()] = true
	}
	if m.isRevoked.Load() {
		if last = 0; len(actual) > 0 {
			last = actual[len(actual)-1].Sequence - 1
		}
	}
	for _, e := range expected {
		isOwn := strings.HasPrefix(e.Text, m.String()+"/") && !m.DeliverOwnMessages
		isInGap := slices.ContainsFunc(gaps, func(gap event) bool { return gap.Sequence <= e.Sequence && e.Sequence <= gap.LastSequence })
		if received[e.String()] && (!isOwn || m.isRestored) {
			c.deliveryCount++
			delete(received, e.String())
		} else if !isOwn && isInGap && e.Kind == "message" {
			c.violationCounts["message in a gap"]++
		} else if !isOwn && !isInGap && first <= e.Sequence && e.Sequence <= last {
			c.reportViolation("missing "+e.Kind, "%s in group %.6s: %v", m, group, e)
		}
	}
	for index, e := range actual {
		isChecked := e.Kind == "message" || index > 0 && len(gaps) == 0 && (e.Kind == "joined" || e.Kind == "removed")
		if isChecked && received[e.String()] && e.Sequence > observed[0].Sequence && e.Sequence <= last {
			c.reportViolation("unexpected "+e.Kind, "%s in group %.6s: %v", m, group, actual[max(0, index-2):min(len(actual), index+3)])
		}
	}
}

// saveHistory writes the calls, events and logs of a failed run to WORKLOAD_OUTPUT_DIRECTORY, if that is set.
func (w *workload) saveHistory() {
	outputDirectory := os.Getenv("WORKLOAD_OUTPUT_DIRECTORY")
	if outputDirectory == "" || !w.t.Failed() {
		return
	}
	harness.RequireSuccess(w.t, "create the output directory", os.MkdirAll(outputDirectory, 0o700))
	var calls, events []byte
	for _, entry := range w.history {
		calls = fmt.Appendln(calls, entry)
	}
	for _, m := range append(w.members, w.observer) {
		for _, e := range m.events {
			events = fmt.Appendf(events, "%s %.6s epoch=%d %v\n", m, e.Group, e.Epoch, e)
		}
	}
	harness.WriteFile(w.t, filepath.Join(outputDirectory, "calls.txt"), calls)
	harness.WriteFile(w.t, filepath.Join(outputDirectory, "events.txt"), events)
	paths, _ := filepath.Glob(w.buildPath("*.log"))
	for _, path := range paths {
		harness.WriteFile(w.t, filepath.Join(outputDirectory, filepath.Base(path)), harness.ReadFile(w.t, path))
	}
}

func (c *checker) hasReadAny(user string, group device.GroupID, messages []event) bool {
	return len(messages) > 0 && slices.ContainsFunc(c.members, func(m *member) bool {
		return m.User == user && slices.Contains(m.listMessages(group), messages[0].Text)
	})
}

// checkMembershipCalls compares each refusal with the members during the call, and finds a call for each change.
func (c *checker) checkMembershipCalls(group device.GroupID) {
	observed := c.observer.listEvents(group)
	calls := slices.DeleteFunc(slices.Clone(c.history), func(entry call) bool { return entry.Group != group })
	// listStates returns the values that user's membership had from the sequence first up to the sequence end.
	listStates := func(user string, first, end uint64) map[bool]bool {
		states := map[bool]bool{c.founders[group] == user: true}
		for _, e := range observed {
			for _, change := range e.Changes {
				if kind, name, _ := strings.Cut(change, ":"); name == user && e.Sequence < end {
					if e.Sequence <= first {
						clear(states)
					}
					states[!strings.HasPrefix(kind, "removed") && kind != "evicted"] = true
				}
			}
		}
		return states
	}
	for _, entry := range calls {
		name := entry.result.ErrorName
		isEmptyRemoval := entry.Operation == "remove" && name == "" && entry.result.Position.Sequence == 0
		if name != "ErrNotMember" && name != "ErrAlreadyMember" && !isEmptyRemoval {
			continue
		}
		first, end := findSequenceBounds(calls, group, entry)
		isPossible := name == "ErrNotMember" && listStates(entry.caller.User, first, end)[false]
		if len(entry.Users) > 0 {
			isPossible = isPossible || listStates(entry.Users[0], first, end)[name == "ErrAlreadyMember"]
		}
		if !isPossible {
			c.reportViolation("wrong refusal "+name+" of "+entry.Operation, "%v between sequences %d and %d", entry, first, end)
		}
	}
	operations := map[string]string{"added": "add", "removed": "remove", "replaced": "replace"}
	if !c.hasFeature("revoke") && !c.hasFeature("evict") {
		operations["resynced"] = "resync"
	}
	isCallUsed, repairCounts := map[int]bool{}, map[string]int{}
	for _, e := range observed {
		for _, change := range e.Changes {
			kind, user, _ := strings.Cut(change, ":")
			if operations[kind] == "" || e.Sender == observerUser {
				continue
			}
			isRequested := false
			for index, entry := range calls {
				if entry.Operation != operations[kind] || entry.caller.User != e.Sender {
					continue
				}
				isRequested = kind == "resynced" || entry.Users[0] == user && (entry.result.Position.Sequence == e.Sequence || isOutcomeUnknown(entry.result))
				// The removal of a user without a leaf returns a zero Position, and explains one event.
				if !isRequested && kind == "removed" && entry.Users[0] == user && entry.result.Error == "" && entry.result.Position.Sequence == 0 &&
					!listStates(user, e.Sequence-1, e.Sequence)[true] && !isCallUsed[index] {
					isRequested, isCallUsed[index] = true, true
				}
				if isRequested {
					break
				}
			}
			if !isRequested && kind == "replaced" { // The repair after a revocation replaces each leaf at most once.
				repairCounts[user]++
				isRequested = repairCounts[user] <= c.countEarlierRevocations(group, e.Sequence, listStates)
			}
			if !isRequested {
				c.reportViolation("unrequested change "+kind, "group %.6s: %v", group, e)
			}
		}
	}
}

// findSequenceBounds returns the last sequence of group that calls show to precede entry, and the first that follows it.
func findSequenceBounds(calls []call, group device.GroupID, entry call) (first, end uint64) {
	end = ^uint64(0)
	for _, other := range calls {
		if other.Group != group {
			continue
		}
		if sequence := other.result.Position.Sequence; other.end.Before(entry.start) {
			first = max(first, sequence)
		} else if other.start.After(entry.end) && sequence != 0 && other.Key == "" && !strings.HasPrefix(other.Operation, "sync") {
			end = min(end, sequence)
		}
	}
	return first, end
}

// mayHaveLeft reports whether a leave of user may have been applied between joinSequence and removalSequence.
func (c *checker) mayHaveLeft(user string, group device.GroupID, joinSequence, removalSequence uint64) bool {
	return slices.ContainsFunc(c.history, func(entry call) bool {
		if entry.Operation != "leave" || entry.Group != group || entry.caller.User != user || entry.result.Error != "" && !isOutcomeUnknown(entry.result) {
			return false
		}
		first, end := findSequenceBounds(c.history, group, entry)
		return first < removalSequence && end > joinSequence
	})
}

// countEarlierRevocations returns the number of devices that may have made a commit in group and been revoked before sequence.
func (c *checker) countEarlierRevocations(group device.GroupID, sequence uint64, listStates func(user string, first, end uint64) map[bool]bool) int {
	devices := map[device.ID]bool{}
	for _, entry := range c.history {
		if entry.Operation != "revoke" || entry.result.Error != "" && !isOutcomeUnknown(entry.result) {
			continue
		}
		first, end := findSequenceBounds(c.history, group, entry)
		if entry.result.Error != "" { // The device may still commit after the call.
			end = sequence
		}
		if first < sequence && listStates(entry.caller.User, 0, min(end, sequence))[true] {
			devices[entry.Device] = true
		}
	}
	return len(devices)
}
