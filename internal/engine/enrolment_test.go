package engine_test

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestEnrolResumesAfterTheAccountWasCreated(t *testing.T) {
	h := newHarness(t)
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	config := h.BuildConfig(rand.Text(), "phone")
	config.Store = store.NewMemory()
	config.Client = h.Dial(transport.Config{})
	config.Observe = func(engine.Observation) { cancel() } // The upload of KeyPackages takes a generation.
	if _, err := h.StartDevice(ctx, engine.Enrol, config); !errors.Is(err, context.Canceled) {
		t.Fatalf("Enrol returned %v, expected %v", err, context.Canceled)
	}

	phone := h.startDevice(engine.Enrol, config.User, withStore(config.Store))
	h.requireNoError(phone.Close())
	h.requireSuccess(h.enrolUser().ClaimKeyPackage(h.ctx, phone.User()))
	if _, err := h.StartDevice(h.ctx, engine.Recover, config); !errors.Is(err, engine.ErrAlreadyEnrolled) {
		t.Errorf("Recover on the enrolled store returned %v, expected %v", err, engine.ErrAlreadyEnrolled)
	}
}

func TestSyncRefillsTheKeyPackagePool(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	h.requireNoError(phone.Close())
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))

	phone = h.reopenDevice(phone, phone.Config.Store)
	h.requireNoError(phone.Sync(h.ctx))
	h.requireNoError(phone.Close())
	h.requireSuccess(h.enrolUser().ClaimKeyPackage(h.ctx, phone.User()))
}

func TestDeactivationInAReplyIsStored(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	phone := h.enrolUser(p.configureDevice)
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetListDevices() != nil {
			response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_ACCOUNT_DEACTIVATED}}
		}
	})
	_, listError := phone.ListDevices(h.ctx)
	h.requireNoError(phone.Close())
	_, openError := h.StartDevice(h.ctx, openDevice, phone.Config)
	if !errors.Is(listError, engine.ErrDeactivated) || !errors.Is(openError, engine.ErrDeactivated) {
		t.Errorf("ListDevices returned %v and Open %v, expected %v", listError, openError, engine.ErrDeactivated)
	}
}

func TestSyncAccountFinishesTheUploadAfterARevocation(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	phone := h.enrolUser(p.configureDevice)
	laptop := h.linkDevice(phone)
	h.requireNoError(laptop.Close())
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetCountKeyPackages() != nil { // This delays the background upload once.
			response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_OVERLOADED, RetryAfterMs: 2000}}
			p.editResponse = nil
		}
	})
	h.revokeDevice(phone, laptop)
	h.requireNoError(errors.Join(phone.SyncAccount(h.ctx), phone.Close()))
	h.requireSuccess(h.enrolUser().ClaimKeyPackage(h.ctx, phone.User()))
}
