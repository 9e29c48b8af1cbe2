package engine_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
)

// requireSafetyNumber syncs d, and returns its number of user. expectedDigits may be empty.
func (h *harness) requireSafetyNumber(d *fixture.Device, user, expectedDigits string, mismatchedGroups ...engine.GroupID) string {
	h.Helper()
	h.requireNoError(d.Sync(h.ctx))
	number, err := d.GetSafetyNumber(h.ctx, user)
	h.requireNoError(err)
	if expectedDigits != "" && number.Digits != expectedDigits || !slices.Equal(number.MismatchedGroups, mismatchedGroups) {
		h.Fatalf("the number is %v, expected %q with the mismatched groups %v", number, expectedDigits, mismatchedGroups)
	}
	return number.Digits
}

func (h *harness) requireNumberChanges(d *fixture.Device, expectedUsers ...string) {
	h.Helper()
	var users []string
	for _, event := range h.drainEvents(d, engine.EventSafetyNumberChanged) {
		users = append(users, event.Sender)
	}
	if !slices.Equal(users, expectedUsers) {
		h.Fatalf("the numbers of %q have changed, expected %q", users, expectedUsers)
	}
}

func TestOnlyARecoveryChangesASafetyNumber(t *testing.T) {
	h := newHarness(t)
	laptop, colleague, indifferent := h.enrolUser(), h.enrolUser(withStore(store.NewMemory())), h.enrolUser()
	user, groups := laptop.User(), []engine.GroupID{h.createGroup(laptop, colleague, indifferent)}
	h.requireErrorIs(getError(colleague.GetSafetyNumber(h.ctx, h.enrolUser().User())), engine.ErrNotMember)
	digits := h.requireSafetyNumber(laptop, user, "")
	h.requireSafetyNumber(colleague, user, digits)

	// The first device, which created the identity key, is revoked. The others sign with it after a restart too.
	phone := h.linkDevice(laptop, withStore(store.NewMemory()))
	h.requireSuccess(phone.UpdateLeaf(h.ctx, groups[0]))
	h.revokeDevice(phone, laptop)
	h.requireNoError(phone.Sync(h.ctx))
	h.requireSuccess(phone.DropEarlierEpochs())
	phone = h.reopenDevice(phone, phone.Config.Store)
	tablet := h.linkDevice(phone)
	groups = append(groups, h.createGroup(colleague, phone), h.createGroup(tablet, colleague))
	for _, sibling := range []*fixture.Device{phone, tablet} {
		h.requireSuccess(sibling.UpdateLeaf(h.ctx, groups[0]))
		h.requireSafetyNumber(sibling, user, digits)
	}
	h.requireNumberChanges(colleague)
	h.requireSafetyNumber(colleague, user, digits)

	h.requireNoError(colleague.Close())
	recovered := h.startDevice(engine.Recover, user, func(config *engine.Config) {
		config.ShowRecoveryCode = func(code string) { h.requireNoError(phone.ApproveRecovery(h.ctx, code)) }
	})
	colleague = h.reopenDevice(colleague, colleague.Config.Store)
	h.requireNumberChanges(colleague, user)
	h.requireNumberChanges(indifferent)
	if h.requireSafetyNumber(colleague, user, h.requireSafetyNumber(recovered, user, "")) == digits {
		t.Fatal("the recovery has kept the number")
	}
	h.requireNumberChanges(h.reopenDevice(colleague, colleague.Config.Store))
}

func TestLeafWithoutIdentityProofIsReportedInEachKindOfEpoch(t *testing.T) {
	h := newHarness(t)
	laptop, colleague, joiner := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	user, group, _ := laptop.User(), h.createGroup(laptop, colleague), h.createGroup(laptop, colleague, joiner)
	digits := h.requireSafetyNumber(phone, user, "")
	h.requireSafetyNumber(colleague, user, digits)
	h.requireSafetyNumber(joiner, user, digits)
	h.requireNoError(phone.Close()) // It would replace the thief's leaf.

	c := h.stealDevice(laptop, group)
	state := c.Groups[group].Group
	result, err := state.Commit(mls.CommitOptions{Leaf: mls.LeafOptions{
		Extensions: mls.Extensions{{Type: mls.ExtensionApplicationID, Data: []byte{0}}},
	}})
	h.requireNoError(err)
	c.submitOuterCommit(result.Message, result.GroupInfo)
	h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
	h.requireNoError(joiner.SyncGroup(h.ctx, group))
	for _, member := range []*fixture.Device{colleague, joiner} {
		h.requireNumberChanges(member, user)
		h.requireSafetyNumber(member, user, digits, group)
	}
}

func TestNumberChangePrecedesItsMessageFromAnEvictedPeriod(t *testing.T) {
	tier.SkipIfShort(t)
	for name, isEvicted := range map[string]bool{"evicted": true, "offline": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, sender, colleague := h.enrolUser(), h.enrolUser(), h.enrolUser()
			phone, user := h.linkDevice(laptop), sender.User()
			group := h.createGroup(colleague, phone, sender)
			h.requireSafetyNumber(phone, user, "")
			phone.Disconnect()
			if isEvicted {
				h.evictUser(group, colleague, laptop, phone)
			}

			// The leaf with the other number is gone before the phone returns.
			recovered := h.startDevice(engine.Recover, user)
			h.requireSuccess(recovered.Send(h.ctx, group, []byte("text")))
			h.requireSuccess(colleague.RemoveMembers(h.ctx, group, user))
			phone.Connect()
			for event := (engine.Event{}); event.Kind != engine.EventSafetyNumberChanged; {
				var err error
				event, err = phone.Receive(h.ctx)
				h.requireNoError(err)
				if string(event.Plaintext) == "text" {
					t.Fatal("no change of the number precedes the message of the recovered leaf")
				}
			}
			h.requireTexts(phone, group, "text")
		})
	}
}

func TestNumberChangePrecedesItsMessagesInEveryGroup(t *testing.T) {
	h := newHarness(t)
	var isDelayPending, isReported, hasEarlyMessage atomic.Bool
	sender, reader := h.enrolUser(), h.enrolUser(func(config *engine.Config) {
		config.HandleEvent = func(event engine.Event) {
			if event.Kind == engine.EventMembersChanged && isDelayPending.Swap(false) {
				time.Sleep(200 * time.Millisecond) // The first group to see the new leaf is descheduled.
			} else if event.Kind == engine.EventSafetyNumberChanged {
				isReported.Store(true)
			} else if event.Kind == engine.EventMessage && !isReported.Load() {
				hasEarlyMessage.Store(true)
			}
		}
	})
	user, groups := sender.User(), []engine.GroupID{h.createGroup(sender, reader), h.createGroup(sender, reader)}
	h.requireSafetyNumber(reader, user, "")
	reader.Disconnect()
	recovered := h.startDevice(engine.Recover, user)
	for _, group := range groups {
		h.requireSuccess(recovered.Send(h.ctx, group, nil))
	}
	isDelayPending.Store(true)
	reader.Connect()
	h.requireNoError(reader.Sync(h.ctx))
	if !isReported.Load() || hasEarlyMessage.Load() {
		t.Fatalf("the change is reported: %v, after a message of the new leaf: %v", isReported.Load(), hasEarlyMessage.Load())
	}
}
