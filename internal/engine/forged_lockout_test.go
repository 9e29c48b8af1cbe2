//go:build faulttest

package engine_test

import (
	"math"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// P7: a gateway refuses one request of an active device as revoked, while that device has a full disk and an unread message.
func TestFaultForgedLockoutErasesAFullStore(t *testing.T) {
	for name, code := range map[string]korvelv1.Error_Code{"forged": korvelv1.Error_DEVICE_REVOKED, "control": korvelv1.Error_NOT_FOUND} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p, disk := h.startProxy(), fullDiskStore{newCrashingStore(store.NewMemory(), math.MaxInt64)}
			phone, colleague := h.enrolUser(p.configureDevice, withStore(disk)), h.enrolUser()
			h.requireSuccess(colleague.Send(h.ctx, h.createGroup(colleague, phone), []byte("unread")))
			h.requireNoError(phone.Sync(h.ctx))
			h.requireNoError(phone.Close()) // The message is now in the store.
			phone = h.startDevice(openDevice, phone.User(), p.configureDevice, withStore(disk))

			disk.remainingWrites.Store(0)
			p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
				if request.GetListDevices() != nil {
					response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(code, "injected")}
				}
			})
			if _, err := phone.ListDevices(h.ctx); err == nil {
				t.Fatal("ListDevices succeeded, expected the injected refusal")
			}
			_ = phone.Close() // It reports the full disk.

			p.setExchangeEditor(nil)
			disk.remainingWrites.Store(math.MaxInt64)
			reopened, err := h.StartDevice(h.ctx, openDevice, phone.Config)
			if err != nil {
				t.Fatalf("the store of an active device does not open: %v", err)
			}
			h.receiveEvent(reopened, engine.EventMessage)
		})
	}
}
