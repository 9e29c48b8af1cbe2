package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// submitWrongDeposit does nothing if the service asks the device for no deposit.
func (c *compromisedDevice) submitWrongDeposit() {
	query := &korvelv1.Request_AwaitUnseal{AwaitUnseal: &korvelv1.AwaitUnsealRequest{}}
	response, err := c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: query})
	c.requireNoError(err)
	if recipients := response.GetUnseal().GetEscrowRecipients(); recipients != nil {
		deposit, err := escrow.EncryptDeposit(c.group[:], recipients.Epoch, []byte("wrong keys"), recipients)
		c.requireNoError(err)
		body := &korvelv1.Request_DepositEscrow{DepositEscrow: deposit}
		c.requireSuccess(c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: body}))
	}
}

func TestWrongDepositsHideNoMessageOfAnotherDevice(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague, hostile := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone, hostileSibling, honestSibling := h.linkDevice(laptop), h.linkDevice(hostile), h.linkDevice(hostile)
	group := h.createGroup(colleague, phone, hostile)
	h.evictUser(group, colleague, laptop, phone)
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	for _, d := range []*fixture.Device{hostile, hostileSibling} {
		h.copyDevice(d, group).submitWrongDeposit()
	}
	h.requireSuccess(colleague.Send(h.ctx, group, []byte("first")))
	h.requireSuccess(honestSibling.Send(h.ctx, group, []byte("second")))
	h.requireSuccess(colleague.Send(h.ctx, group, []byte("third")))
	phone.Connect()
	h.requireTexts(phone, group, "first", "second", "third")
}

func TestSecondDepositDecryptsNoReplayedMessage(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p, laptop, colleague, sender := h.startProxy(), h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice)
	group := h.createGroup(colleague, phone, sender)
	h.evictUser(group, colleague, laptop, phone)
	original, err := sender.Send(h.ctx, group, []byte("original"))
	h.requireNoError(err)
	replaced, err := sender.Send(h.ctx, group, []byte("replaced"))
	h.requireNoError(err)
	h.requireSuccess(sender.Send(h.ctx, group, []byte("last")))
	var body []byte
	p.setRecordEditor(func(record *korvelv1.Record) {
		switch record.Sequence {
		case original.Sequence:
			body = record.Body
		case replaced.Sequence:
			record.Body = body
		}
	})
	phone.Connect()
	h.requireMessageAt(phone, original)
	if event := h.receiveEvent(phone, engine.EventMessage); string(event.Plaintext) != "last" {
		t.Errorf("the next message is %q, expected the last", event.Plaintext)
	}
}
