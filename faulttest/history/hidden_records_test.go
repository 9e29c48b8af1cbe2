//go:build faulttest

package history

import (
	"context"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An undo hides an undone user's write only if no other member can fetch it.
func TestCheckerDetectsLostWriteOfAnUndoneUser(t *testing.T) {
	const writeRule, deliveryRule = "P1 an acknowledged write is in the final log", "P7 a message is delivered or in a gap"
	c := startCluster(t, defaultCluster)
	phone, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
	laptop := phone.linkDevice("laptop")
	shared, abandoned := bob.createGroup(laptop), phone.createGroup()
	w := &workload{cluster: c, users: []string{"alice", "bob", "mallory"}, groups: []device.GroupID{shared, abandoned}}
	for _, id := range w.groups {
		laptop.waitForRejoin(id)
		laptop.addMember(id, mallory.user)
		mallory.waitForRejoin(id)
		mallory.sendMessage(id, "readable")
		phone.waitForRejoin(id)
		phone.sendMessage(id, "reply")
	}
	harness.RequireSuccess(t, "LeaveGroup", phone.instance.Load().LeaveGroup(c.createContext(), abandoned))
	mallory.sendMessage(abandoned, "hidden")
	laptop.revokeAsAdministrator()
	laptop.isReported.Store(true)
	laptop.stopInstance(false)
	w.undoChanges(laptop)
	w.readFinalState()
	baseline := checkHistory(c.history)
	if violations := slices.Concat(baseline.violations[writeRule], baseline.violations[deliveryRule]); len(violations) > 0 {
		t.Fatalf("the unchanged history has violations: %v", violations)
	}
	findSend := func(h *history, id device.GroupID, isHidden bool) *attempt {
		index := slices.IndexFunc(h.attempts, func(a *attempt) bool {
			return a.client.user == mallory.user && a.getGroup() == id && a.response.GetSend() != nil && (baseline.findEntry(id, a.getSequence()) == nil) == isHidden
		})
		if index < 0 || !slices.Contains(baseline.listUndoneUsers(id, 0), mallory.user) {
			t.Fatalf("%s has no send of an undone user with isHidden=%t", baseline.logs[id], isHidden)
		}
		return h.attempts[index]
	}
	addLostWrite := func(h *history) {
		lost, entries := *findSend(h, shared, false), baseline.logs[shared].entries
		lost.request, lost.response = lost.request.CloneVT(), lost.response.CloneVT()
		send := lost.request.GetSend()
		send.Message[len(send.Message)-1]++
		send.GenerationId, lost.response.GetSend().Sequence = nil, entries[len(entries)-1].Sequence+1
		h.attempts = append(h.attempts, &lost)
	}
	deleteRecord := func(h *history) {
		body := findSend(h, shared, false).getBody()
		mutateFinalLogs(func(records []*korvelv1.Record) []*korvelv1.Record {
			return slices.DeleteFunc(records, func(record *korvelv1.Record) bool { return slices.Equal(record.Body, body) })
		})(h)
	}
	expectViolation := func(name string, h *history, rule string) {
		if len(checkHistory(h).violations[rule]) == 0 {
			t.Errorf("%s: no violation of %q", name, rule)
		}
	}
	deleteDeliveries := func(h *history, id device.GroupID) *history {
		for _, member := range h.clients {
			member.deliveries = slices.DeleteFunc(member.deliveries, func(d *delivery) bool { return d.Group == id && d.Kind == device.EventMessage })
		}
		return h
	}
	for name, mutate := range map[string]func(*history){"write after the last record": addLostWrite, "deleted record": deleteRecord} {
		h := cloneHistory(c.history)
		mutate(h)
		expectViolation(name, h, writeRule)
		expectViolation(name, deleteDeliveries(h, shared), deliveryRule)
	}
	expectViolation("records before a hidden write", deleteDeliveries(cloneHistory(c.history), abandoned), deliveryRule)
}

// The refusals of calls are also checked against the commits that an undo hides.
func TestCheckerFollowsTheMembersOfAHiddenEnd(t *testing.T) {
	c := startCluster(t, defaultCluster)
	phone, bob, mallory := c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("mallory")
	laptop := phone.linkDevice("laptop")
	id := laptop.createGroup(mallory)
	w := &workload{cluster: c, users: []string{"alice", "bob", "mallory"}, groups: []device.GroupID{id}}
	phone.syncGroup(id)
	mallory.removeMember(id, phone.user)
	beforeAddition := c.history.getTime()
	mallory.addMember(id, bob.user)
	harness.RequireSuccess(t, "wait for the addition", mallory.waitForEvent(matchChange(bob.user, device.MemberAdded)))
	refused := mallory.recordCall("add", id, bob.user, callTimeout, func(ctx context.Context) (device.Position, error) {
		return mallory.instance.Load().AddMembers(ctx, id, bob.user)
	})
	if !errors.Is(refused.err, device.ErrAlreadyMember) {
		t.Fatalf("AddMembers returned %v, expected ErrAlreadyMember", refused.err)
	}
	laptop.revokeAsAdministrator()
	laptop.isReported.Store(true)
	w.undoChanges(laptop)
	w.readFinalState()
	const additionRule, membershipRule = "D1 ErrAlreadyMember is true", "D1 ErrNotMember is true"
	if k := checkHistory(c.history); len(k.logs[id].hiddenCommits) == 0 || k.counts[additionRule] != 1 || len(k.violations[additionRule]) > 0 {
		t.Fatalf("%d commits are hidden, and %d checks of the refusal gave %v", len(k.logs[id].hiddenCommits), k.counts[additionRule], k.violations[additionRule])
	}
	for name, test := range map[string]struct {
		mutate func(*call)
		rule   string
	}{
		"addition of a former member": {func(c *call) { c.argument = phone.user }, additionRule},
		"refusal before the addition": {func(c *call) { c.interval = interval{beforeAddition, beforeAddition} }, additionRule},
		"removal of the added user":   {func(c *call) { c.kind, c.err = "remove", device.ErrNotMember }, membershipRule},
	} {
		h := cloneHistory(c.history)
		test.mutate(h.calls[slices.Index(c.history.calls, refused)])
		if len(checkHistory(h).violations[test.rule]) == 0 {
			t.Errorf("%s: no violation of %q", name, test.rule)
		}
	}
}

// An undo explains a gap in an earlier membership only if the undone device had granted that one and all later ones.
func TestCheckerTracesTheEarlierMembershipsOfAnUndoneUser(t *testing.T) {
	c := startCluster(t, defaultCluster)
	phone, bob := c.enrolUser("alice"), c.enrolUser("bob")
	laptop := phone.linkDevice("laptop")
	traced, untraced, superseded := laptop.createGroup(bob), phone.createGroup(bob), laptop.createGroup(bob)
	w := &workload{cluster: c, users: []string{"alice", "bob"}, groups: []device.GroupID{traced, untraced, superseded}}
	bob.stopInstance(false)
	for _, id := range w.groups {
		laptop.syncGroup(id)
		laptop.sendMessage(id, "first membership")
		laptop.removeMember(id, bob.user)
		if id == superseded {
			phone.syncGroup(id)
			phone.addMember(id, bob.user)
			laptop.syncGroup(id)
			laptop.removeMember(id, bob.user)
		}
		laptop.addMember(id, bob.user)
	}
	laptop.revokeAsAdministrator()
	laptop.isReported.Store(true)
	w.undoChanges(laptop)
	w.readFinalState()
	k := checkHistory(c.history)
	const gapRule = "P7 a gap has a documented cause"
	if k.counts[gapRule] != 1 || len(k.violations[gapRule]) > 0 {
		t.Errorf("%d messages are in gaps, with the violations %v; expected 1 and none", k.counts[gapRule], k.violations[gapRule])
	}
	findMessage := func(id device.GroupID) *logEntry {
		entries := k.logs[id].entries
		return entries[slices.IndexFunc(entries, func(e *logEntry) bool { return e.Kind == korvelv1.Record_MESSAGE })]
	}
	for name, id := range map[string]device.GroupID{"granted": untraced, "superseded": superseded} {
		if cause := k.explainGap(bob, k.logs[id], findMessage(id)); cause != "" {
			t.Errorf("a gap in the membership that the phone %s would have the cause %q", name, cause)
		}
	}
	// The undo, and nothing else, also explains a gap over bob's own message.
	const ownMessageRule = "C5 own messages need DeliverOwnMessages"
	findMessage(traced).submitter = bob
	for expectedCount, undos := range [][]*undo{k.undos, nil} {
		k.undos = undos
		k.checkEvents(bob, k.logs[traced])
		if violations := k.violations[ownMessageRule]; len(violations) != expectedCount {
			t.Errorf("%d undos gave the violations %v, expected %d", len(undos), violations, expectedCount)
		}
	}
}
