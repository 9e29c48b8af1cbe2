package engine_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"korvel.example/korvel/virtualclient"
)

// The Welcome forces an inner resync, after which the phone waits for a transfer from the stolen laptop.
func TestRevocationOfTheLastSiblingEndsTheWaitForItsTransfer(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	group := h.createGroup(laptop, colleague)
	thief := h.stealDevice(laptop, group)
	unsent, err := thief.Inner.Commit(virtualclient.InnerChange{})
	h.requireNoError(err)
	phone := thief.approveNewDevice(unsent.Inner, thief.Keyring.BeginTransfer())
	h.requireSuccess(phone.CreateGroup(h.ctx)) // This waits for the inner resync.
	phone.ExtendTransferWait(time.Hour)
	h.revokeDevice(phone, laptop)
	h.requireNoError(phone.SyncEpochs(h.ctx))
	h.requireDelivery(group, phone, colleague)
}

func TestRevocationOfOneSiblingKeepsTheWaitForAnother(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop, tablet := h.linkDevice(phone), h.linkDevice(phone)
	h.requireNoError(errors.Join(laptop.Close(), tablet.Close()))
	phone.ExtendTransferWait(time.Hour)
	h.revokeDevice(phone, laptop)
	ctx, cancel := context.WithTimeout(h.ctx, 200*time.Millisecond)
	defer cancel()
	if err := phone.SyncEpochs(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("SyncEpochs returned %v, expected it to wait for the tablet", err)
	}
}
