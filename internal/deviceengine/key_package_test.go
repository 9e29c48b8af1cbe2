package deviceengine_test

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/deviceengine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAddWaitsForAConnectedUsersUpload(t *testing.T) {
	h := newHarness(t)
	p, laptop := h.startProxy(), h.enrolUser()
	inviter := h.enrolUser(p.configureDevice)
	phone := h.linkDevice(laptop, func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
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
