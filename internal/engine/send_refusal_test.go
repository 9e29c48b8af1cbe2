package engine_test

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The proxy refuses a message that the service has accepted, as if that had been a delayed copy.
func TestSendIsNotRefusedOrRepeatedWhileACopyCanApply(t *testing.T) {
	isLease := func(request *korvelv1.Request) bool { return request.GetLeaseRepair() != nil }
	isDeposit := func(request *korvelv1.Request) bool { return request.GetDepositEscrow() != nil }
	isSend := func(request *korvelv1.Request) bool { return request.GetSend() != nil }
	const repair, deposit = korvelv1.Error_REPAIR_REQUIRED, korvelv1.Error_ESCROW_REQUIRED
	for name, test := range map[string]struct {
		sendRefusals []korvelv1.Error_Code
		isFailing    func(*korvelv1.Request) bool
		failure      korvelv1.Error_Code
		expected     error
	}{
		"repair exceeds a quota":     {[]korvelv1.Error_Code{repair}, isLease, korvelv1.Error_QUOTA_EXCEEDED, engine.ErrOutcomeUnknown},
		"repetition exceeds a quota": {[]korvelv1.Error_Code{repair}, isSend, korvelv1.Error_QUOTA_EXCEEDED, engine.ErrOutcomeUnknown},
		"deposit exceeds a quota": {
			[]korvelv1.Error_Code{deposit, deposit}, isDeposit, korvelv1.Error_QUOTA_EXCEEDED, engine.ErrOutcomeUnknown,
		},
		"repair gets a code that is final for a message": {[]korvelv1.Error_Code{repair}, isLease, korvelv1.Error_EXPIRED, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			sender, receiver := h.enrolUser(p.configureDevice), h.enrolUser()
			group := h.createGroup(sender, receiver)
			refusals, hasFailed := test.sendRefusals, false
			p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
				if isSend(request) && len(refusals) > 0 {
					response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(refusals[0], "injected")}
					refusals = refusals[1:]
				} else if test.isFailing(request) && !hasFailed {
					response.Body, hasFailed = &korvelv1.Response_Error{Error: korvelv1.Errorf(test.failure, "injected")}, true
				}
			})
			_, err := sender.Send(h.ctx, group, []byte("text"))
			if !errors.Is(err, test.expected) {
				t.Errorf("Send returned %v, expected %v", err, test.expected)
			}
			h.requireTexts(receiver, group, "text")
		})
	}
}

func TestRefusedRepetitionOfAKeyedSendHasAnUnknownOutcome(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	sender := h.enrolUser(p.configureDevice)
	group := h.createGroup(sender, h.enrolUser())
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetSend() != nil {
			response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_QUOTA_EXCEEDED, "injected")}
		}
	})
	for _, expected := range []error{engine.ErrQuotaExceeded, engine.ErrOutcomeUnknown} {
		_, err := sender.SendWithKey(h.ctx, group, nil, "key")
		if !errors.Is(err, expected) {
			t.Errorf("SendWithKey returned %v, expected %v", err, expected)
		}
	}
}
