package engine_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAddWaitsForAConnectedUsersUpload(t *testing.T) {
	h := newHarness(t)
	p, laptop := h.startProxy(), h.enrolUser()
	inviter := h.enrolUser(p.configureDevice)
	phone := h.linkDevice(laptop, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	var uploads errgroup.Group
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if response.GetError().GetCode() == korvelv1.Error_NO_KEY_PACKAGE {
				uploads.Go(func() error { return phone.UploadKeyPackages(h.ctx, 1) })
			}
		}
	})
	h.createGroup(inviter, phone)
	h.requireNoError(uploads.Wait())
}

func TestConnectingDeviceReplacesAShortLivedLastResortPackage(t *testing.T) {
	h := newHarness(t)
	owner := h.enrolUser(func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	h.requireNoError(errors.Join(owner.UploadShortLivedLastResort(h.ctx), owner.Close()))

	var isReplaced atomic.Bool
	client := h.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
		for _, encoded := range attempt.Request.GetUploadKeyPackages().GetKeyPackages() {
			if uploaded, err := mls.ParseKeyPackage(encoded); err == nil && uploaded.IsLastResort() {
				isReplaced.Store(uploaded.Leaf.Lifetime.Contains(time.Now().AddDate(0, 0, 300)))
			}
		}
	}})
	h.startDevice(openDevice, owner.User(), withStore(owner.Config.Store), func(config *engine.Config) {
		config.Client = client
	})
	h.waitUntil("the last-resort KeyPackage lasts 300 days", isReplaced.Load)
}
