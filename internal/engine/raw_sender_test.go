package engine_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// encryptMessages returns a message for each of the next count generations.
func (c *compromisedDevice) encryptMessages(count int) (messages [][]byte) {
	state := c.Groups[c.group].Group
	for range count {
		next, encrypted, err := state.Encrypt([]byte("raw"), nil, mls.EncryptOptions{})
		c.requireNoError(err)
		state, messages = next, append(messages, encrypted.Message.Marshal())
	}
	return messages
}

// skipGenerations advances the own application ratchet, which must have been used, to generation.
func (c *compromisedDevice) skipGenerations(generation uint32) {
	held := c.Groups[c.group]
	suite := held.Group.Context().Suite
	held.Group = c.replaceSecret(c.Config, held.Group, func(secrets *mls.MemberSecrets) {
		for index := range secrets.SecretTree.Ratchets {
			r := &secrets.SecretTree.Ratchets[index]
			for ; r.Leaf == secrets.OwnIndex && !r.Handshake && r.Generation < generation; r.Generation++ {
				r.NextSecret = suite.DeriveTreeSecret(r.NextSecret, "secret", r.Generation, suite.HashSize())
			}
		}
	})
	c.Groups[c.group] = held
}

// submitMessage sends message with a random generation ID.
func (c *compromisedDevice) submitMessage(message []byte) error {
	request := &korvelv1.SendRequest{Message: message, GenerationId: generateSecret(), AfterSequence: c.Groups[c.group].Sequence}
	return getError(c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: &korvelv1.Request_Send{Send: request}}))
}

// requireTexts ignores empty messages.
func (h *harness) requireTexts(d *fixture.Device, group engine.GroupID, expected ...string) {
	h.Helper()
	texts := slices.DeleteFunc(h.readMessages(d, group), func(text string) bool { return text == "" })
	if !slices.Equal(texts, expected) {
		h.Fatalf("the device read %q, expected %q", texts, expected)
	}
}

func dropPushes(frame *korvelv1.ServerFrame) { frame.GroupUpdates = nil }

func TestStolenDeviceCannotInvalidateTheKeyOfASiblingsMessage(t *testing.T) {
	for name, test := range map[string]struct {
		generation      uint32
		sharesDeviceKey bool
	}{
		"same generation":        {1, false},
		"skipped generations":    {2 * mls.MaxRetainedKeys, false},
		"copy of the same store": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
			phone := h.linkDevice(laptop, p.configureDevice)
			group := h.createGroup(phone, colleague)
			h.requireSuccess(phone.Send(h.ctx, group, nil))
			source := laptop
			if test.sharesDeviceKey {
				source = phone
			}
			c := h.copyDevice(source, group)
			p.setFrameEditor(dropPushes)
			c.skipGenerations(test.generation)
			h.requireNoError(c.submitMessage(c.encryptMessages(1)[0]))

			h.requireSuccess(phone.Send(h.ctx, group, []byte("phone")))
			h.requireTexts(colleague, group, "raw", "phone")
		})
	}
}

func TestStolenDeviceCannotSendWithoutADeposit(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	c := h.copyDevice(colleague, group)
	if err := c.submitMessage(c.encryptMessages(1)[0]); korvelv1.GetErrorCode(err) != korvelv1.Error_ESCROW_REQUIRED {
		t.Errorf("error is %v, expected ESCROW_REQUIRED", err)
	}
	phone.Connect()
	h.requireTexts(phone, group)
}

// copyDevice is stealDevice for a device that is current and keeps running.
func (h *harness) copyDevice(d *fixture.Device, group engine.GroupID) *compromisedDevice {
	h.requireNoError(d.SyncGroup(h.ctx, group))
	secrets, err := d.ExportSecrets()
	h.requireNoError(err)
	return &compromisedDevice{h, secrets, h.OpenSession(secrets.User, secrets.DeviceKey), group}
}

func TestSiblingCommitsAfterASkipThatOnlyItCouldFollow(t *testing.T) {
	const abandonedCount = 500
	h, network := newHarness(t), &faultyNetwork{}
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, h.withNetwork(network))
	group := h.createGroup(phone, colleague)
	h.requireSuccess(phone.Send(h.ctx, group, nil))
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	network.setDown(true)
	ctx, cancel := context.WithCancel(h.ctx)
	sends := startSends(ctx, phone, group, abandonedCount)
	h.waitUntil("the phone's ratchet is ahead", func() bool { return h.countEncryptions(phone, group) >= abandonedCount })
	cancel()
	if err := sends.Wait(); !errors.Is(err, context.Canceled) {
		t.Fatalf("Send returned %v, expected %v", err, context.Canceled)
	}
	c := h.copyDevice(laptop, group)
	c.skipGenerations(mls.MaxGenerationGap + abandonedCount/2)
	for _, message := range slices.Backward(c.encryptMessages(abandonedCount / 4)) {
		h.requireNoError(c.submitMessage(message))
	}
	network.setDown(false)
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	position, err := phone.Send(h.ctx, group, []byte("phone"))
	h.requireNoError(err)
	for event := (engine.Event{}); string(event.Plaintext) != "phone"; {
		event, err = colleague.Receive(h.ctx)
		h.requireNoError(err)
		if event.Kind == engine.EventGap && event.LastSequence >= position.Sequence {
			t.Fatal("the colleague reported the phone's message as a gap")
		}
	}
}

func TestEvictedUserReadsTheMessagesOfAClientThatCannotDeposit(t *testing.T) {
	tier.SkipIfShort(t)
	for name, isOffline := range map[string]bool{"a member is connected": false, "a member returns later": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			p.hidesDepositSupport.Store(true)
			laptop, colleague, foreign := h.enrolUser(), h.enrolUser(), h.enrolUser(p.configureDevice)
			phone := h.linkDevice(laptop)
			group := h.createGroup(colleague, phone, foreign)
			h.evictUser(group, colleague, laptop, phone)
			if isOffline {
				colleague.Disconnect()
			}
			p.setRecordEditor(func(record *korvelv1.Record) { record.NeedsDeposit = false })
			var expected []string
			for index := range 2 * (korvelv1.MessageEpochWindow + 2) {
				if index%2 == 0 {
					h.requireSuccess(foreign.UpdateLeaf(h.ctx, group))
				}
				expected = append(expected, strconv.Itoa(index))
				h.requireSuccess(foreign.Send(h.ctx, group, []byte(expected[index])))
			}
			if p.deposit.Load() != nil {
				t.Fatal("the sender made a deposit")
			}
			if isOffline {
				colleague.Connect()
				h.requireTexts(colleague, group, expected...)
			}
			phone.Connect()
			h.requireTexts(phone, group, expected...)
		})
	}
}

func TestDesynchronizedDeviceReadsALateMessageOfItsLastEpoch(t *testing.T) {
	for name, isMalformed := range map[string]bool{"hijacked leaf": false, "malformed commit": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			laptop, sender, colleague := h.enrolUser(), h.enrolUser(p.configureDevice), h.enrolUser()
			phone := h.linkDevice(laptop)
			group := h.createGroup(sender, laptop, colleague)
			c := h.stealDevice(laptop, group)
			p.setFrameEditor(dropPushes)
			if isMalformed {
				result := c.createUnusableCommit(c.Config, c.Groups[group].Group, mls.CommitOptions{})
				// No resync may end the epoch before the message.
				phone.Disconnect()
				colleague.Disconnect()
				c.submitOuterCommit(result.Message, result.GroupInfo)
			} else {
				phone.Disconnect()
				c.installLeafOfUnknownEpoch()
			}
			h.requireSuccess(sender.Send(h.ctx, group, []byte("late")))
			for _, reader := range []*fixture.Device{colleague, phone} {
				event := h.receiveEvent(h.reopenDevice(reader, reader.Config.Store), engine.EventMessage)
				if string(event.Plaintext) != "late" {
					t.Errorf("the device read %q, expected the late message", event.Plaintext)
				}
			}
		})
	}
}

func TestReadingOfAnEvictedPeriodResumesFarIntoARatchet(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice)
	group := h.createGroup(colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	c := h.copyDevice(colleague, group)
	for _, generation := range []uint32{mls.MaxGenerationGap, 2 * mls.MaxGenerationGap} {
		c.skipGenerations(generation) // This stands for as many messages.
		h.requireNoError(c.submitMessage(c.encryptMessages(1)[0]))
	}

	// The fetch of the last message fails once.
	lastSequence, step := c.Groups[group].Sequence+2, 0
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			records := response.GetFetch().GetRecords()
			index := slices.IndexFunc(records, func(record *korvelv1.Record) bool { return record.Sequence == lastSequence })
			if index > 0 && step == 0 {
				response.GetFetch().Records, step = records[:index], 1
			} else if index == 0 && step < 2 {
				response.Body, step = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "injected")}, 2
			}
		}
	})
	phone.Connect()
	h.waitUntil("the phone has rejoined", func() bool { return phone.SyncGroup(h.ctx, group) == nil })
	h.requireTexts(phone, group, "raw", "raw")
}
