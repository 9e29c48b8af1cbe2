package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/stolen"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomDeviceLifecycles")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of TestRandomDeviceLifecycles")
)

// lifecycle applies random operations to one user's devices and groups.
type lifecycle struct {
	*scenario
	random   *rand.Rand
	siblings []*trackedSibling
	// messages holds the colleague's messages that were sent while the user was a member.
	messages      []engine.Event
	statusReaders []func() *korvelv1.RevocationStatus
	// allowsGaps enables the operations that may cost a device its keys.
	allowsGaps bool
	// copiedDevices run beside a copy of their store.
	copiedDevices []engine.ID
	// endedMemberships holds the groups with a successful removal or leave of the user, and no addition since.
	endedMemberships map[engine.GroupID]bool
	// siblingMessages holds the acknowledged messages of the user.
	siblingMessages []engine.Event
}

type trackedSibling struct {
	*fixture.Device
	generationCheck option
	// firstMessageIndex is the first of lifecycle.messages that was sent after the device was enrolled.
	firstMessageIndex int
}

var lifecycleOperations = map[string]func(*lifecycle){
	"link":             (*lifecycle).linkSibling,
	"clone":            (*lifecycle).cloneSibling,
	"crash":            (*lifecycle).crashSibling,
	"steal":            (*lifecycle).stealSibling,
	"evict":            (*lifecycle).evictUser,
	"evict_and_rejoin": (*lifecycle).evictAndRejoin,
	"change_member":    (*lifecycle).changeMembership,
	"disconnect":       func(l *lifecycle) { l.selectSibling().Disconnect() },
	"leave":            (*lifecycle).leaveGroup,
	"resync":           func(l *lifecycle) { l.checkOutcome(nil, l.selectSibling().ResyncGroup(l.ctx, l.selectGroup())) },
	"sibling_commit":   (*lifecycle).updateSiblingLeaf,
	"sibling_send":     (*lifecycle).sendSiblingMessage,
	"colleague_commit": func(l *lifecycle) { l.updateLeaves(l.colleague, 1+l.random.IntN(6)) },
}

// Whatever happens, each revocation ends (P3), the siblings agree (P4), and each of them gets every
// message once (P7). Odd seeds add lockouts and copied stores, and only a copied device may report a gap. The seed fixes
// the operations, but not the background work's timing. Each successful send, update and membership change must take effect.
func TestRandomDeviceLifecycles(t *testing.T) {
	const operationCount = 40
	names := slices.Sorted(maps.Keys(lifecycleOperations))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			l := &lifecycle{scenario: newScenario(t, withEvictionDelay(time.Second)), random: rand.New(rand.NewPCG(seed, 0))}
			l.allowsGaps, l.endedMemberships = seed%2 == 1, map[engine.GroupID]bool{}
			l.createGroups(3)
			l.siblings = []*trackedSibling{{Device: l.laptop, generationCheck: l.withGenerationCheck()}}
			for range operationCount {
				name := names[l.random.IntN(len(names))]
				t.Log(name)
				lifecycleOperations[name](l)
				l.sendMessages()
			}
			l.verifyPromises()
		})
	}
}

// checkOutcome accepts the refusals that a concurrent eviction, rejoin or revocation can cause.
func (l *lifecycle) checkOutcome(_ any, err error) {
	l.t.Helper()
	refusals := []error{
		engine.ErrNotMember, engine.ErrAlreadyMember, engine.ErrNoKeyPackage, engine.ErrKeyPackageRejected,
	}
	if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		l.requireNoError(err)
	}
}

func (l *lifecycle) selectGroup() engine.GroupID { return l.groups[l.random.IntN(len(l.groups))] }

// selectSibling connects and returns a random sibling. A user who has none recovers the account.
func (l *lifecycle) selectSibling() *trackedSibling {
	if len(l.siblings) == 0 {
		l.addSibling(fixture.RecoverWithApproval(l.dialAdmin()))
	}
	selected := l.siblings[l.random.IntN(len(l.siblings))]
	selected.Connect()
	return selected
}

func (l *lifecycle) addSibling(start fixture.StartFunc) {
	check := l.withGenerationCheck()
	l.siblings = append(l.siblings, &trackedSibling{l.startDevice(start, l.user, "sibling", []option{check}), check, len(l.messages)})
}

func (l *lifecycle) linkSibling() { l.addSibling(l.selectSibling().LinkSibling) }

func (l *lifecycle) cloneSibling() {
	if !l.allowsGaps {
		return
	}
	clone := *l.selectSibling()
	l.copiedDevices = append(l.copiedDevices, clone.ID())
	clone.Device = l.openDevice("clone", l.copyStore(clone.Device), clone.generationCheck)
	if l.siblings = append(l.siblings, &clone); l.random.IntN(2) == 0 {
		clone.Disconnect()
	}
}

func (l *lifecycle) crashSibling() {
	crashed := l.selectSibling()
	state := l.copyStore(crashed.Device)
	l.requireNoError(crashed.Close())
	crashed.Device = l.openDevice("restarted", state, crashed.generationCheck)
}

// revokeSibling closes target and its copies, and revokes them as the administrator.
func (l *lifecycle) revokeSibling(target *fixture.Device) {
	l.siblings = slices.DeleteFunc(l.siblings, func(sibling *trackedSibling) bool {
		if sibling.ID() == target.ID() {
			l.requireNoError(sibling.Close())
		}
		return sibling.ID() == target.ID()
	})
	l.statusReaders = append(l.statusReaders, l.revokeAsAdministrator(target))
}

func (l *lifecycle) stealSibling() {
	l.laptop = l.selectSibling().Device
	l.requireNoError(l.laptop.Sync(l.ctx))
	l.stealLaptop()
	action := stolenDeviceActions[l.random.IntN(len(stolenDeviceActions))]
	if !l.allowsGaps && (action == stolen.ActionHijackLeaf || action == stolen.ActionMalformedCommit) {
		action = "send"
	}
	// The thief may fail: its state can be outdated.
	result, err := l.thief.Perform(l.ctx, action)
	l.t.Logf("%s: %+v, %v", action, result, err)
	if reporter := l.selectSibling(); reporter.ID() != l.laptop.ID() {
		l.requireSuccess(reporter.Revoke(l.ctx, l.laptop.ID()))
	}
	l.revokeSibling(l.laptop)
}

func (l *lifecycle) evictUser() {
	l.linkSibling()
	target := l.selectSibling()
	for _, sibling := range l.siblings {
		sibling.Disconnect()
	}
	l.revokeSibling(target.Device)
	l.waitForMembership(false)
}

// evictAndRejoin lets no removal or recovery end the eviction, so its messages must be delivered.
func (l *lifecycle) evictAndRejoin() {
	l.evictUser()
	var sent []engine.Event
	for _, group := range l.groups {
		position, err := l.colleague.Send(l.ctx, group, nil)
		l.requireNoError(err)
		sent = append(sent, engine.Event{Group: group, Sequence: position.Sequence})
	}
	sibling := l.selectSibling()
	for _, message := range sent {
		err := sibling.SyncGroup(l.ctx, message.Group)
		l.checkOutcome(nil, err)
		if err == nil {
			l.messages = append(l.messages, message)
		}
	}
}

func (l *lifecycle) waitForRevocations() {
	var status *korvelv1.RevocationStatus
	defer func() { l.t.Log(status) }()
	for _, getStatus := range l.statusReaders {
		l.waitUntil("the revocation is done", func() bool { status = getStatus(); return status.Done })
	}
}

func (l *lifecycle) changeMembership() {
	group := l.selectGroup()
	switch l.random.IntN(3) {
	case 0:
		_, err := l.colleague.RemoveMembers(l.ctx, group, l.user)
		l.recordRemoval(group, err)
	case 1:
		position, err := l.colleague.ReplaceMembers(l.ctx, group, l.user)
		l.verifyNewLeaf(group, position, err)
	default:
		for _, group := range l.groups {
			l.addUser(group)
		}
	}
}

func (l *lifecycle) leaveGroup() {
	sibling, group := l.selectSibling(), l.selectGroup()
	err := sibling.LeaveGroup(l.ctx, group)
	if l.random.IntN(2) == 0 { // The unread leave races the colleague's next call.
		l.checkOutcome(nil, err)
		return
	}
	l.recordRemoval(group, err)
	// The colleague commits the leaves that it has read before it sends.
	l.requireNoError(l.colleague.SyncGroup(l.ctx, group))
}

// recordRemoval makes sendMessages require the user's absence from group, if err is nil.
func (l *lifecycle) recordRemoval(group engine.GroupID, err error) {
	l.t.Helper()
	l.checkOutcome(nil, err)
	if err == nil {
		l.endedMemberships[group] = true
	}
}

func (l *lifecycle) addUser(group engine.GroupID) {
	position, err := l.colleague.AddMembers(l.ctx, group, l.user)
	l.verifyNewLeaf(group, position, err)
	if err == nil {
		delete(l.endedMemberships, group)
	}
}

// verifyNewLeaf requires a leaf of the user after the colleague's commit at position, unless a later record follows.
func (l *lifecycle) verifyNewLeaf(group engine.GroupID, position engine.Position, err error) {
	l.t.Helper()
	l.checkOutcome(nil, err)
	if err == nil && !l.hasUser(group) && l.getColleagueState(group).Sequence <= position.Sequence {
		l.t.Fatalf("the commit at %+v succeeded, but the user has no leaf in group %s", position, group)
	}
}

func (l *lifecycle) getColleagueState(group engine.GroupID) engine.GroupState {
	state, err := l.colleague.GetGroup(group)
	l.requireNoError(err)
	return state
}

func (l *lifecycle) updateSiblingLeaf() {
	sibling, group := l.selectSibling(), l.selectGroup()
	previous := l.getColleagueState(group)
	position, err := sibling.UpdateLeaf(l.ctx, group)
	l.checkOutcome(nil, err)
	if err == nil && position.Sequence <= previous.Sequence {
		l.t.Fatalf("UpdateLeaf returned %+v, expected a sequence after %d", position, previous.Sequence)
	}
}

func (l *lifecycle) sendSiblingMessage() {
	sibling, group := l.selectSibling(), l.selectGroup()
	position, err := sibling.Send(l.ctx, group, nil)
	l.checkOutcome(nil, err)
	if err == nil {
		l.siblingMessages = append(l.siblingMessages, engine.Event{Group: group, Sequence: position.Sequence})
	}
}

func (l *lifecycle) sendMessages() {
	for _, group := range l.groups {
		position, err := l.colleague.Send(l.ctx, group, nil)
		l.requireNoError(errors.Join(err, l.colleague.SyncGroup(l.ctx, group)))
		isMember := l.hasUser(group)
		if isMember && l.endedMemberships[group] {
			l.t.Fatalf("the user has a leaf in group %s at %+v, after a successful removal or leave", group, position)
		}
		if state, err := l.colleague.GetGroup(group); err == nil && isMember && state.Epoch == position.Epoch {
			l.messages = append(l.messages, engine.Event{Group: group, Sequence: position.Sequence})
		}
	}
}

func (l *lifecycle) verifyPromises() {
	l.selectSibling()
	var devices []*fixture.Device
	for _, sibling := range l.siblings {
		sibling.Connect()
		devices = append(devices, sibling.Device)
	}
	l.waitForRevocations()
	// The colleague commits the pending leaves before it sends.
	l.verifyDelivery(l.colleague)
	for _, group := range l.groups {
		l.waitUntil("the user is a member", func() bool {
			l.addUser(group)
			return l.hasUser(group)
		})
	}
	l.waitForResyncs(devices...)
	l.sendMessages()
	l.waitForAgreement(devices...)
	for _, sibling := range l.siblings {
		l.verifyInbox(sibling.Device, l.messages[sibling.firstMessageIndex:])
	}
	l.requireNoError(l.colleague.Sync(l.ctx))
	l.verifyInbox(l.colleague, l.siblingMessages)
}

func (l *lifecycle) verifyInbox(sibling *fixture.Device, expected []engine.Event) {
	cancelled, cancel := context.WithCancel(l.ctx)
	cancel()
	var events []engine.Event
	for event, err := sibling.Receive(cancelled); err == nil; event, err = sibling.Receive(cancelled) {
		events = append(events, event)
	}
	isCopied := slices.Contains(l.copiedDevices, sibling.ID())
	for _, message := range expected {
		matches := slices.DeleteFunc(slices.Clone(events), func(event engine.Event) bool {
			isDelivery := event.Kind == engine.EventMessage && event.Sequence == message.Sequence
			isGap := event.Kind == engine.EventGap && event.Sequence <= message.Sequence &&
				message.Sequence <= event.LastSequence
			return event.Group != message.Group || !isDelivery && !isGap
		})
		if len(matches) != 1 || !isCopied && matches[0].Kind == engine.EventGap {
			l.t.Fatalf("device %s has the events %+v for sequence %d, expected one (isCopied: %t)",
				sibling.ID(), matches, message.Sequence, isCopied)
		}
	}
}
