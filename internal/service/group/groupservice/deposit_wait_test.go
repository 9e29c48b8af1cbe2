package groupservice

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/group/grouptest"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requireDelayedResult fails unless the response has the code expected, and arrives after expectedDelay.
func (f *fixture) requireDelayedResult(responses <-chan *korvelv1.Response, expected korvelv1.Error_Code, expectedDelay time.Duration) {
	f.Helper()
	start, response := time.Now(), <-responses
	if delay := time.Since(start); response.GetError().GetCode() != expected || delay != expectedDelay {
		f.Fatalf("response %.300v after %v, expected code %s after %v", response.String(), delay, expected, expectedDelay)
	}
}

func TestMessageWaitsForItsConcurrentDeposit(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		phone := generateDeviceKey()
		sender, owner := f.evictSecondMember(phone)
		request, deposit := f.buildDeposit(sender)
		f.onMessageProposal.Store(new(func() { f.Error("a message reached the Raft log before its deposit") }))
		request.DepositVersion = deposit.RecipientsVersion + 1
		f.requireDelayedResult(f.startRequest(sender, request), korvelv1.Error_ESCROW_REQUIRED, 0)
		request.DepositVersion = deposit.RecipientsVersion
		f.requireDelayedResult(f.startRequest(sender, request), korvelv1.Error_ESCROW_REQUIRED, maxWaitTime)

		responses := f.startRequest(sender, request)
		f.onMessageProposal.Store(new(func() {}))
		f.requireSuccess(sender, deposit)
		f.requireDelayedResult(responses, 0, 0)
		f.rejoinGroup(owner, 1)
		f.requireRelease(owner, phone, deposit.Epoch, 0)
	})
}

func TestSealRefusesAMessageThatWaitsForItsDeposit(t *testing.T) {
	for name, revokesRecipient := range map[string]bool{"member's device": false, "recipient": true} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 3, func(f *fixture) {
				phone := generateDeviceKey()
				sender, owner := f.evictSecondMember(generateDeviceKey(), phone)
				request, deposit := f.buildDeposit(sender)
				request.DepositVersion = deposit.RecipientsVersion
				f.onMessageProposal.Store(new(func() { f.Error("a message reached the Raft log after the seal") }))
				responses := f.startRequest(sender, request)
				if revokesRecipient {
					f.sealMember(owner, 2, phone)
				} else {
					f.sealMember(f.members[2], 1)
				}
				f.requireSuccess(sender, deposit)
				f.requireDelayedResult(responses, korvelv1.Error_GROUP_SEALED, 0)
			})
		})
	}
}

func TestRepliesAnnounceTheRecipientsOfARequiredDeposit(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		outdated := f.members[0].BuildMessage("before the seal")
		sender, _ := f.evictSecondMember(generateDeviceKey())
		requestRecipients := func(member *grouptest.Member) *korvelv1.EscrowRecipients {
			return f.requireSuccess(member, &korvelv1.AwaitUnsealRequest{}).GetUnseal().EscrowRecipients
		}
		expected := f.submitRequest(sender, sender.BuildMessage("text")).GetError().GetEscrowRecipients()
		if expected.GetEpoch() != sender.Group.Epoch() {
			f.Fatalf("ESCROW_REQUIRED has the recipients %v, expected those of epoch %d", expected, sender.Group.Epoch())
		}
		afterWrongEpoch := f.submitRequest(sender, outdated).GetError().GetEscrowRecipients()
		if afterUnseal := requestRecipients(sender); !proto.Equal(afterUnseal, expected) || !proto.Equal(afterWrongEpoch, expected) {
			f.Fatalf("await_unseal announced %v and WRONG_EPOCH %v, expected %v", afterUnseal, afterWrongEpoch, expected)
		}
		f.isDeposed.Store(true)
		if recipients := f.submitRequest(sender, outdated).GetError().GetEscrowRecipients(); recipients != nil {
			f.Fatalf("a deposed leader announced %v, expected no recipients", recipients)
		}
		f.isDeposed.Store(false)
		f.sendWithDeposit(sender)
		if recipients := requestRecipients(sender); recipients != nil {
			f.Fatalf("await_unseal announced %v after the deposit, expected no recipients", recipients)
		}
	})
}
