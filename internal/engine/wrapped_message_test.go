package engine_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// wrappingGroup is sealed by the leaf of stalePhone's user. Each message of sender has can_wrap.
type wrappingGroup struct {
	*harness
	id                 engine.GroupID
	sender, stalePhone *fixture.Device
	senderProxy        *proxy
	texts              []string
}

func createWrappingGroup(h *harness, members ...*fixture.Device) *wrappingGroup {
	g := &wrappingGroup{harness: h, senderProxy: h.startProxy(), stalePhone: h.enrolUser()}
	g.sender = h.enrolUser(g.senderProxy.configureDevice, func(config *engine.Config) { config.DeliverOwnMessages = true })
	g.id = h.createGroup(g.sender, append(members, g.stalePhone)...)
	return g
}

// sealGroup returns once a message has been wrapped.
func (g *wrappingGroup) sealGroup() { g.revokeLaptop(g.linkLaptop(), func(*korvelv1.Record) {}) }

// linkLaptop returns the only connected device of stalePhone's user.
func (g *wrappingGroup) linkLaptop() *fixture.Device {
	g.requireSuccess(g.stalePhone.UpdateLeaf(g.ctx, g.id)) // The report of its Welcome may be late.
	laptop := g.linkDevice(g.stalePhone)
	g.stalePhone.Disconnect()
	return laptop
}

// revokeLaptop returns once a message has been wrapped. observeRecord gets each record that sender receives.
func (g *wrappingGroup) revokeLaptop(laptop *fixture.Device, observeRecord func(*korvelv1.Record)) {
	g.senderProxy.observeRequest.Store(new(func(request *korvelv1.Request) {
		if send := request.GetSend(); send != nil {
			send.CanWrap = true
		}
	}))
	var isWrapped atomic.Bool
	g.senderProxy.setRecordEditor(func(record *korvelv1.Record) {
		observeRecord(record)
		if wrap.Parse(record.Body) != nil {
			isWrapped.Store(true)
		}
	})
	g.requireSuccess(laptop.Revoke(g.ctx, laptop.ID()))
	g.waitUntil("a message is wrapped", func() bool {
		g.sendText()
		g.requireNoError(g.sender.SyncGroup(g.ctx, g.id))
		return isWrapped.Load()
	})
}

func (g *wrappingGroup) sendText() {
	g.texts = append(g.texts, fmt.Sprint("message ", len(g.texts)))
	g.requireSuccess(g.sender.Send(g.ctx, g.id, []byte(g.texts[len(g.texts)-1])))
}

func TestEveryKindOfDeviceReadsWrappedMessages(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	restarted, offline, evictedLaptop := h.enrolUser(), h.enrolUser(), h.enrolUser()
	evictedPhone, offlineSibling := h.linkDevice(evictedLaptop), h.linkDevice(offline)
	g := createWrappingGroup(h, restarted, offline, evictedPhone)
	h.requireNoError(offlineSibling.SyncGroup(h.ctx, g.id))
	h.evictUser(g.id, g.sender, evictedLaptop, evictedPhone)
	offline.Disconnect()
	g.sealGroup()

	// These two devices start after the record with the table.
	h.requireTexts(restarted, g.id, g.texts...)
	restarted = h.reopenDevice(restarted, restarted.Config.Store)
	linked, earlierCount := h.linkDevice(restarted), len(g.texts)
	g.sendText()
	g.sendText()
	h.requireTexts(linked, g.id, g.texts[earlierCount:]...)
	if texts := h.readMessages(restarted, g.id); len(texts) < 2 {
		t.Fatalf("the restarted device read %q, expected the last two of %q", texts, g.texts)
	}

	// The offline device reads them after its leaf's keys have changed, and its own resync.
	h.requireSuccess(offlineSibling.UpdateLeaf(h.ctx, g.id))
	g.sendText()
	for _, d := range []*fixture.Device{offline, evictedPhone, g.stalePhone} {
		d.Connect()
		if d == offline {
			h.requireNoError(d.ResyncGroup(h.ctx, g.id))
		}
		h.requireTexts(d, g.id, g.texts...)
	}
	h.requireTexts(g.sender, g.id, g.texts...)
}

func TestDeviceThatAStaleUserLinksReadsEveryLaterMessage(t *testing.T) {
	h := newHarness(t)
	g := createWrappingGroup(h)
	g.sealGroup()
	g.stalePhone.Connect()
	tablet := h.linkDevice(g.stalePhone)
	g.sendText()
	h.requireTexts(tablet, g.id, g.texts[len(g.texts)-1])
}

func TestUnusableWrapTableIsAGapAndAnUnavailableOneIsNot(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	damagingProxy, failingProxy := h.startProxy(), h.startProxy()
	damaged, restarted := h.enrolUser(damagingProxy.configureDevice), h.enrolUser()
	damagingProxy.setRecordEditor(func(record *korvelv1.Record) {
		if wrapped := wrap.Parse(record.Body); wrapped != nil && wrapped.TableSequence == 0 {
			clear(wrapped.Table)
		}
	})
	g := createWrappingGroup(h, damaged, restarted)
	g.sealGroup()
	h.requireTexts(restarted, g.id, g.texts...)
	h.receiveEvent(damaged, engine.EventGap)

	var failureCount atomic.Int32
	failingProxy.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetFetch().GetMaxBytes() == 1 && failureCount.Add(1) <= 2 {
			response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the segment is missing")}
		}
	})
	h.requireNoError(restarted.Close())
	restarted = h.startDevice(openDevice, restarted.User(), withStore(restarted.Config.Store), failingProxy.configureDevice)
	g.sendText()
	if texts := h.readMessages(restarted, g.id); len(texts) == 0 || failureCount.Load() < 3 {
		t.Fatalf("the device read %q after %d fetches of the table, expected a message after 3", texts, failureCount.Load())
	}
	g.stalePhone.Connect()
	h.requireSuccess(g.stalePhone.UpdateLeaf(h.ctx, g.id))
	g.sendText()
	h.receiveEvent(damaged, engine.EventMessage)
}

// A group can be sealed before the gateway of the revoked device has ended its session.
func TestWrappedMessageThatOvertakesTheLockoutIsNotAGap(t *testing.T) {
	h := newHarness(t)
	g, delayingProxy := createWrappingGroup(h), h.startProxy()
	laptop := g.linkLaptop()
	h.requireNoError(laptop.Close())
	var gapCount atomic.Int32
	// The copy has the same device key, and does not learn of the revocation from a call of its own.
	stolen := h.startDevice(openDevice, laptop.User(), withStore(h.copyStore(laptop.Config.Store)), delayingProxy.configureDevice,
		func(config *engine.Config) {
			config.HandleEvent = func(event engine.Event) {
				if event.Kind == engine.EventGap && event.Sequence > 1 { // The first gap precedes the link.
					gapCount.Add(1)
				}
			}
		})
	laptop = h.reopenDevice(laptop, laptop.Config.Store)
	h.requireNoError(stolen.Sync(h.ctx))
	h.requireNoError(stolen.SyncGroup(h.ctx, g.id))

	// The proxy replaces the end of the session with pushes of the records up to the first wrapped one.
	var records []*korvelv1.Record
	isSealed := make(chan struct{})
	delayingProxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, end := range frame.SessionEnds {
			select {
			case <-isSealed:
			case <-h.ctx.Done():
				return
			}
			for _, record := range records {
				frame.GroupUpdates = append(frame.GroupUpdates, &korvelv1.GroupUpdate{
					GroupId: g.id[:], HeadSequence: record.Sequence, Records: []*korvelv1.Record{record}, SessionIds: []uint32{end.SessionId},
				})
			}
		}
		frame.SessionEnds, frame.AccountUpdates = nil, nil
	})
	g.revokeLaptop(laptop, func(record *korvelv1.Record) { records = append(records, record.CloneVT()) })
	g.senderProxy.setFrameEditor(nil)
	close(isSealed)

	h.waitUntil("the stolen device stops or reports a gap", func() bool { return stolen.Err() != nil || gapCount.Load() > 0 })
	if count := gapCount.Load(); count > 0 {
		t.Fatalf("the revoked device reported %d gaps, expected none", count)
	}
	h.requireErrorIs(stolen.Err(), engine.ErrRevoked)
	g.stalePhone.Connect()
	h.requireTexts(g.stalePhone, g.id, g.texts...)
}

func TestLinkOfAnOlderSDKWaitsUntilNoGroupWraps(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	member := h.enrolUser()
	g := createWrappingGroup(h, member)
	g.sealGroup()
	start := time.Now()
	outdated := h.linkDevice(member, withClientVersion3)
	if elapsed := time.Since(start); elapsed < korvelv1.ClientVersionLifetime {
		t.Fatalf("the link took %v, expected at least %v", elapsed, korvelv1.ClientVersionLifetime)
	}
	h.requireNoError(g.sender.SyncGroup(h.ctx, g.id))
	g.senderProxy.setRecordEditor(func(record *korvelv1.Record) {
		if record.Kind == korvelv1.Record_MESSAGE && wrap.Parse(record.Body) != nil {
			t.Errorf("record %d is wrapped", record.Sequence)
		}
	})
	g.sendText()
	h.requireTexts(outdated, g.id, g.texts[len(g.texts)-1])
}

func TestLinkedDeviceReportsItsLeafAfterItHasFollowedACommit(t *testing.T) {
	h := newHarness(t)
	g := createWrappingGroup(h)
	tabletProxy := h.startProxy()
	var reportCount atomic.Int32
	tabletProxy.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetReportVerifiedEpochs().GetLastEpoch() != 0 {
			reportCount.Add(1)
		}
	}))
	h.linkDevice(g.stalePhone, tabletProxy.configureDevice)
	h.requireSuccess(g.sender.UpdateLeaf(h.ctx, g.id))
	h.waitUntil("the tablet has reported the leaf", func() bool { return reportCount.Load() > 0 })
}
