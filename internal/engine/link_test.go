package engine_test

import (
	"context"
	"errors"
	"math"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestInterruptedLinkResumesItsImport(t *testing.T) {
	h := newHarness(t)
	p, phone, member := h.startProxy(), h.enrolUser(), h.enrolUser()
	groups := []engine.GroupID{h.createGroup(phone, member), h.createGroup(member, phone)}
	config := h.BuildConfig(phone.User(), "tablet")
	p.configureDevice(&config)
	linkContext, interrupt := context.WithCancel(h.ctx)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if response.GetTree() != nil {
				frame.Responses = nil
				interrupt()
			}
		}
	})
	if _, err := h.StartDevice(linkContext, phone.LinkSibling, config); !errors.Is(err, context.Canceled) {
		t.Fatalf("the link returned %v, expected %v", err, context.Canceled)
	}
	for _, group := range groups {
		h.sendNumberedMessages(member, group, 5)
	}
	h.revokeDevice(phone, h.linkDevice(phone))

	tablet := h.startDevice(openDevice, phone.User(), withStore(config.Store))
	h.requireNoError(tablet.SyncGroup(h.ctx, groups[0]))
	if texts := h.readMessages(tablet, groups[1]); len(texts) != 10 {
		t.Errorf("the device read %d messages of both groups, expected 10", len(texts))
	}
	h.requireNoError(tablet.Close())
	if keyCount, _ := h.measureStore(config.Store, "transfer/"); keyCount != 0 {
		t.Errorf("%d transferred states remain after the import", keyCount)
	}
}

// A crash before the enrolment is durable leaves a store that only BeginLink resumes.
func TestLinkResumesAfterACrashAtAnyWrite(t *testing.T) {
	h := newHarness(t)
	for writeCount := range int64(3) {
		phone, member, disk := h.enrolUser(), h.enrolUser(), store.NewMemory()
		group, config := h.createGroup(phone, member), h.BuildConfig(phone.User(), "tablet")
		crashing := newCrashingStore(disk, math.MaxInt64)
		config.Store = crashing
		link, err := engine.BeginLink(h.ctx, config)
		h.requireNoError(err)
		h.requireSuccess(phone.ApproveLink(h.ctx, link.Code()))
		crashing.remainingWrites.Store(writeCount)
		if linked, err := link.Wait(h.ctx); err == nil {
			_ = linked.Close() // The crash can fail it.
		}
		h.sendNumberedMessages(member, group, 5)
		h.requireMessageCount(h.startDevice(resumeLink, phone.User(), withStore(disk)), group, 5)
	}
}

func resumeLink(ctx context.Context, config engine.Config) (*engine.Device, error) {
	opened, err := engine.Open(config)
	if !errors.Is(err, engine.ErrNotEnrolled) {
		return opened, err
	}
	link, err := engine.BeginLink(ctx, config)
	if err != nil {
		return nil, err
	}
	return link.Wait(ctx)
}
