package engine_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// sendNumberedMessages sends count messages with a commit after every fourth, and returns the texts.
func (h *harness) sendNumberedMessages(sender *fixture.Device, group engine.GroupID, count int) (texts []string) {
	for index := range count {
		texts = append(texts, strconv.Itoa(index))
		h.requireSuccess(sender.Send(h.ctx, group, []byte(texts[index])))
		if index%4 == 3 {
			h.requireSuccess(sender.UpdateLeaf(h.ctx, group))
		}
	}
	return texts
}

func TestMessagesArriveOnceAcrossCrashes(t *testing.T) {
	h := newHarness(t)
	sender, receiver := h.enrolUser(), h.enrolUser()
	group, disk := h.createGroup(sender, receiver), receiver.Config.Store
	receiver.Disconnect()
	expected := h.sendNumberedMessages(sender, group, 60)

	var acknowledged []string
	for random := rand.New(rand.NewPCG(1, 1)); len(acknowledged) < len(expected); {
		receiver = h.reopenDevice(receiver, newCrashingStore(disk, random.Int64N(12)))
		var err error
		for err == nil && len(acknowledged) < len(expected) {
			var event engine.Event
			if event, err = receiver.Receive(h.ctx); err == nil {
				err = receiver.Acknowledge(event)
			}
			if err == nil && event.Kind != engine.EventJoined {
				acknowledged = append(acknowledged, string(event.Plaintext))
			}
		}
		if !errors.Is(err, engine.ErrStorage) {
			h.requireNoError(err)
		}
	}
	if !slices.Equal(acknowledged, expected) {
		t.Fatalf("acknowledged %q, expected %q", acknowledged, expected)
	}
}

func TestDroppedRepeatedAndReorderedPushes(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	sender, receiver := h.enrolUser(), h.enrolUser(proxy.configureDevice, withStore(nil))
	group := h.createGroup(sender, receiver)
	var history []*korvelv1.GroupUpdate
	random := rand.New(rand.NewPCG(2, 2))
	proxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		history = append(history, frame.GroupUpdates...)
		for index := range frame.GroupUpdates {
			frame.GroupUpdates[index] = history[len(history)-1-random.IntN(min(len(history), 3))]
		}
	})
	expected := h.sendNumberedMessages(sender, group, 40)
	h.requireNoError(receiver.SyncGroup(h.ctx, group))
	h.receiveEvent(receiver, engine.EventJoined)
	for _, text := range expected {
		if event, err := receiver.Receive(h.ctx); err != nil || string(event.Plaintext) != text || event.Sender != sender.User() {
			t.Fatalf("received %+v and error %v, expected message %q", event, err, text)
		}
	}
}

func TestOwnCommitsAreRecognisedAfterCrashes(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	committer, member := h.enrolUser(), h.enrolUser()
	group, disk := h.createGroup(committer, member), committer.Config.Store
	for writeCount := range int64(6) {
		committer = h.reopenDevice(committer, newCrashingStore(disk, writeCount))
		err := fixture.RunParallel(h.ctx, 3, func(ctx context.Context, _ int) (err error) {
			for err == nil {
				_, err = committer.UpdateLeaf(ctx, group)
			}
			return err
		})
		if !errors.Is(err, engine.ErrStorage) {
			t.Fatalf("UpdateLeaf returned %v, expected ErrStorage", err)
		}
	}
	committer = h.reopenDevice(committer, disk)
	h.requireNoError(member.SyncGroup(h.ctx, group))
	h.requireSuccess(member.Send(h.ctx, group, []byte("after")))
	h.receiveEvent(committer, engine.EventJoined)
	if event, err := h.receiveOtherEvent(committer); err != nil || string(event.Plaintext) != "after" || event.Epoch < 3 {
		t.Fatalf("received %+v and error %v, expected the message after several commits, with no gap or resync", event, err)
	}
}

func TestMessageWithWrongSenderStampIsAGap(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	sender, other, receiver := h.enrolUser(), h.enrolUser(), h.enrolUser(proxy.configureDevice)
	group := h.createGroup(sender, other, receiver)
	proxy.setRecordEditor(func(record *korvelv1.Record) { record.User = other.User() })
	position, err := sender.Send(h.ctx, group, []byte("relayed"))
	h.requireNoError(err)
	if gap := h.receiveEvent(receiver, engine.EventGap); gap.Sequence != position.Sequence || gap.LastSequence != position.Sequence {
		t.Fatalf("gap is %+v, expected only sequence %d", gap, position.Sequence)
	}
}

func TestMalformedCommitNamesItsSenderAndIsRepaired(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	sender, receiver := h.enrolUser(), h.enrolUser(proxy.configureDevice)
	group := h.createGroup(sender, receiver)
	const membershipTagBytes = 33 // The confirmation tag precedes it.
	proxy.setRecordEditor(func(record *korvelv1.Record) { record.Body[len(record.Body)-membershipTagBytes-1] ^= 1 })
	position, err := sender.UpdateLeaf(h.ctx, group)
	h.requireNoError(err)
	if event := h.receiveEvent(receiver, engine.EventMalformedCommit); event.Sender != sender.User() || event.Sequence != position.Sequence {
		t.Fatalf("event is %+v, expected sender %q at sequence %d", event, sender.User(), position.Sequence)
	}
	proxy.setFrameEditor(nil)
	h.receiveEvent(receiver, engine.EventJoined)
	h.requireDelivery(group, sender, receiver)
}

func TestOwnMessagesAreDeliveredOnlyOnRequest(t *testing.T) {
	h := newHarness(t)
	plain, echoing := h.enrolUser(), h.enrolUser(func(config *engine.Config) { config.DeliverOwnMessages = true })
	group := h.createGroup(plain, echoing)
	largest := bytes.Repeat([]byte{'x'}, engine.MaxPlaintextBytes)
	h.requireSuccess(plain.Send(h.ctx, group, largest))
	h.requireSuccess(echoing.Send(h.ctx, group, nil))
	if event := h.receiveEvent(plain, engine.EventMessage); event.Sender != echoing.User() {
		t.Errorf("first message is from %q, expected %q", event.Sender, echoing.User())
	}
	for _, expected := range [][]byte{largest, nil} {
		if event := h.receiveEvent(echoing, engine.EventMessage); !bytes.Equal(event.Plaintext, expected) {
			t.Errorf("plaintext has %d bytes, expected %d", len(event.Plaintext), len(expected))
		}
	}
}

func TestDisconnectedDeviceResumes(t *testing.T) {
	h := newHarness(t)
	sender, receiver := h.enrolUser(), h.enrolUser(withStore(nil))
	receiver.Disconnect()
	group, err := sender.CreateGroupWith(h.ctx, receiver.User())
	h.requireNoError(err)
	probe, err := fixture.SendProbe(h.ctx, []engine.GroupID{group}, sender)
	h.requireNoError(err)
	if _, err := receiver.Send(h.ctx, group, nil); !errors.Is(err, engine.ErrOffline) {
		t.Errorf("Send returned %v, expected ErrOffline", err)
	}
	receiver.Connect()
	h.requireNoError(receiver.ReceiveProbe(h.ctx, probe))
	h.requireDelivery(group, receiver, sender)
}
