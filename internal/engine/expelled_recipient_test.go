//go:build faulttest

package engine_test

import (
	"testing"
	"time"
)

// The service expels a forged leaf as it does a user whom a thief has added. The proxy has that leaf's keys, and lists
// its user as evicted. In the control, a member removes that user.
func TestFaultGatewayGetsADepositForAnExpelledLeaf(t *testing.T) {
	for _, name := range []string{"expelled", "control"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			phone, colleague, witness, intruder := h.enrolUser(), h.enrolUser(), h.enrolUser(p.configureDevice), h.enrolUser()
			laptop := h.linkDevice(phone)
			group := h.createGroup(colleague, laptop, witness)
			h.requireSuccess(laptop.AddMembers(h.ctx, group, intruder.User()))
			h.requireDelivery(group, colleague, intruder, witness)
			r := &falseRecipient{group: group, user: intruder.User(), signingKey: h.exportEscrowKey(intruder, group), firstEpoch: 2}
			h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
			h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
			if name == "control" {
				h.requireSuccess(colleague.RemoveMembers(h.ctx, group, intruder.User()))
			} else {
				h.requireSuccess(phone.NewUndoClient(laptop.ID(), time.Time{}).UndoAllChanges(h.ctx))
			}
			h.requireDelivery(group, colleague, witness)

			r.requestDeposits(p)
			h.requireDelivery(group, colleague, witness)
			h.requireDepositsOpen(r, false)
		})
	}
}
