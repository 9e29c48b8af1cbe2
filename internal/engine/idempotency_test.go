package engine_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

func sendWithKey(ctx context.Context, d *fixture.Device, group engine.GroupID) (engine.Position, error) {
	return d.SendWithKey(ctx, group, []byte("text"), "key")
}

func TestIdempotencyKeySurvivesACrash(t *testing.T) {
	tier.SkipIfShort(t)
	for name, test := range map[string]struct {
		isRequestLost bool
		commitCount   int
	}{
		"lost reply":                {},
		"lost reply, later epoch":   {commitCount: 5},
		"lost request":              {isRequestLost: true},
		"lost request, later epoch": {isRequestLost: true, commitCount: 5},
	} {
		t.Run(name, func(t *testing.T) {
			h, network := newHarness(t), &faultyNetwork{}
			sender, receiver := h.enrolUser(h.withNetwork(network)), h.enrolUser()
			group := h.createGroup(sender, receiver)
			if test.isRequestLost {
				network.setDown(true)
			}
			network.dropsReplies.Store(true)
			result := make(chan error)
			go func(d *fixture.Device) { result <- getError(sendWithKey(h.ctx, d, group)) }(sender)
			h.waitUntil("the request has left", func() bool {
				keyCount, _ := h.measureStore(sender.Config.Store, "sent/")
				state, _ := receiver.GetGroup(group)
				return keyCount == 1 && (test.isRequestLost || state.Sequence == 3)
			})
			sender = h.reopenDevice(sender, h.copyStore(sender.Config.Store))
			if err := <-result; err == nil {
				t.Fatal("Send succeeded without a reply")
			}
			for range test.commitCount {
				h.requireSuccess(receiver.UpdateLeaf(h.ctx, group))
			}

			first, err := sendWithKey(h.ctx, sender, group)
			h.requireNoError(err)
			second, err := sendWithKey(h.ctx, h.reopenDevice(sender, sender.Config.Store), group)
			h.requireNoError(err)
			event := h.receiveEvent(receiver, engine.EventMessage)
			if first != second || first.Sequence != event.Sequence || first.Epoch != event.Epoch {
				t.Errorf("Send returned %+v and %+v, expected the position of %+v", first, second, event)
			}
			h.requireMessageCount(receiver, group, 0)
		})
	}
}

func TestConcurrentSendsWithOneKeyLogOneMessageInEachGroup(t *testing.T) {
	h := newHarness(t)
	sender, receiver := h.enrolUser(withStore(nil)), h.enrolUser()
	groups := []engine.GroupID{h.createGroup(sender, receiver), h.createGroup(sender, receiver)}
	for _, group := range groups {
		h.requireNoError(fixture.RunParallel(h.ctx, 20, func(ctx context.Context, _ int) error {
			return getError(sendWithKey(ctx, sender, group))
		}))
		h.requireMessageCount(receiver, group, 1)
	}
}

func TestInvalidUseOfAnIdempotencyKeyIsRefused(t *testing.T) {
	h := newHarness(t)
	sender, receiver := h.enrolUser(), h.enrolUser()
	group := h.createGroup(sender, receiver)
	h.requireSuccess(sendWithKey(h.ctx, sender, group))
	for _, key := range []string{"key", "", strings.Repeat("k", 256)} {
		_, err := sender.SendWithKey(h.ctx, group, []byte("other text"), key)
		if !errors.Is(err, engine.ErrInvalidArgument) {
			t.Errorf("Send with key %q returned %v, expected %v", key, err, engine.ErrInvalidArgument)
		}
	}
	h.requireMessageCount(receiver, group, 1)
}

func TestIdempotencyKeyIsDeletedAfterSevenDays(t *testing.T) {
	h := newHarness(t)
	sender := h.enrolUser()
	h.requireSuccess(sendWithKey(h.ctx, sender, h.createGroup(sender, h.enrolUser())))
	for _, test := range []struct{ dayCount, expectedKeyCount int64 }{{6, 1}, {8, 0}} {
		now := time.Now().Add(time.Duration(test.dayCount) * 24 * time.Hour)
		h.requireNoError(errors.Join(sender.Sync(h.ctx), sender.DeleteExpiredSends(h.ctx, now), sender.Sync(h.ctx)))
		if keyCount, _ := h.measureStore(sender.Config.Store, "sent/"); keyCount != test.expectedKeyCount {
			t.Errorf("the store has %d keys after %d days, expected %d", keyCount, test.dayCount, test.expectedKeyCount)
		}
	}
}

func TestRepeatedSendWithKeyReportsTheAgeOfItsFirstCall(t *testing.T) {
	const repeatDelay = time.Second
	h := newHarness(t)
	var waitedMs atomic.Int64
	sender := h.enrolUser(h.withTransport(transport.Config{Observe: func(attempt transport.Attempt) {
		if attempt.Request.GetSend() != nil {
			waitedMs.Store(int64(attempt.Request.WaitedMs))
		}
	}}))
	group := h.createGroup(sender, h.enrolUser())
	sender.Disconnect()
	if _, err := sendWithKey(h.ctx, sender, group); !errors.Is(err, engine.ErrOffline) {
		t.Fatalf("the first call returned %v, expected %v", err, engine.ErrOffline)
	}
	time.Sleep(repeatDelay)
	sender.Connect()
	h.requireSuccess(sendWithKey(h.ctx, sender, group))
	if waitedMs.Load() < repeatDelay.Milliseconds() {
		t.Errorf("the repeated request has waited_ms %d, expected at least %d", waitedMs.Load(), repeatDelay.Milliseconds())
	}
}
