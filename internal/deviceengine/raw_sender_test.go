package deviceengine_test

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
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
func (h *harness) requireTexts(d *fixture.Device, group deviceengine.GroupID, expected ...string) {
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
func (h *harness) copyDevice(d *fixture.Device, group deviceengine.GroupID) *compromisedDevice {
	h.requireNoError(d.SyncGroup(h.ctx, group))
	secrets, err := d.ExportSecrets()
	h.requireNoError(err)
	return &compromisedDevice{h, secrets, h.OpenSession(secrets.User, secrets.DeviceKey), group}
}

func TestSiblingCommitsAfterASkipThatOnlyItCouldFollow(t *testing.T) {
	const abandonedCount = 200
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(phone, colleague)
	h.requireSuccess(phone.Send(h.ctx, group, nil))
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	phone.Disconnect()
	for range abandonedCount { // The phone's ratchet gets ahead of the colleague's.
		if _, err := phone.Send(h.ctx, group, nil); !errors.Is(err, deviceengine.ErrOffline) {
			t.Fatalf("error is %v, expected ErrOffline", err)
		}
	}
	c := h.copyDevice(laptop, group)
	c.skipGenerations(mls.MaxGenerationGap + abandonedCount/2)
	for _, message := range slices.Backward(c.encryptMessages(abandonedCount / 2)) {
		h.requireNoError(c.submitMessage(message))
	}
	phone.Connect()
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	position, err := phone.Send(h.ctx, group, []byte("phone"))
	h.requireNoError(err)
	for event := (deviceengine.Event{}); string(event.Plaintext) != "phone"; {
		event, err = colleague.Receive(h.ctx)
		h.requireNoError(err)
		if event.Kind == deviceengine.EventGap && event.LastSequence >= position.Sequence {
			t.Fatal("the colleague reported the phone's message as a gap")
		}
	}
}

func TestEvictedUserReadsTheMessagesOfAClientThatCannotDeposit(t *testing.T) {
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
