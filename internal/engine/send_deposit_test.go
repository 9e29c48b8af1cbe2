package engine_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestMessageAccompaniesTheDepositForItsOwnEpochOnly(t *testing.T) {
	tier.SkipIfShort(t)
	for name, c := range map[string]struct {
		epochOffset uint64
		// expected tells for each of the first attempts whether it has a deposit_version.
		expected []bool
	}{"current epoch": {0, []bool{false, true}}, "earlier epoch": {1, []bool{false, false, true}}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			sender, committer, laptop := h.enrolUser(p.configureDevice), h.enrolUser(), h.enrolUser()
			phone := h.linkDevice(laptop)
			group := h.createGroup(committer, sender, phone)
			h.evictUser(group, committer, laptop, phone)
			h.requireSuccess(sender.Send(h.ctx, group, nil))
			p.setFrameEditor(dropPushes)
			for range korvelv1.MessageEpochWindow + 1 {
				h.requireSuccess(committer.UpdateLeaf(h.ctx, group))
			}

			var mutex sync.Mutex
			var attempts []bool
			accompanied, reportAccompanied := context.WithCancel(h.ctx)
			defer reportAccompanied()
			p.observeRequest.Store(new(func(request *korvelv1.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if send := request.GetSend(); send != nil {
					if attempts = append(attempts, send.DepositVersion != 0); send.DepositVersion != 0 {
						reportAccompanied()
					}
				}
			}))
			p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
				if refusal := response.GetError(); refusal.GetCode() == korvelv1.Error_WRONG_EPOCH && refusal.EscrowRecipients != nil {
					refusal.EscrowRecipients.Epoch -= c.epochOffset
				} else if len(request.GetDepositEscrow().GetMessageKeys()) > 0 {
					<-accompanied.Done() // A sender that waits for this response never succeeds.
				}
			})
			h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
			mutex.Lock()
			if len(attempts) < len(c.expected) || !slices.Equal(attempts[:len(c.expected)], c.expected) {
				t.Errorf("the attempts with a deposit_version are %v, expected %v", attempts, c.expected)
			}
			mutex.Unlock()
			phone.Connect()
			h.requireTexts(phone, group, "text")
		})
	}
}

func TestSendersShareAnUnsealReplyWhoseRecordsAreNotApplied(t *testing.T) {
	const senderCount = 16
	h := newHarness(t)
	p := h.startProxy()
	sender := h.enrolUser(p.configureDevice)
	group := h.createGroup(sender, h.enrolUser())
	position, err := sender.Send(h.ctx, group, nil)
	h.requireNoError(err)
	var refusalCount, waitCount atomic.Int32
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetSend() != nil && !request.FollowsConflict {
			refusalCount.Add(1)
			refusal := korvelv1.Errorf(korvelv1.Error_GROUP_SEALED, "injected")
			refusal.Missed = &korvelv1.FetchResponse{Epoch: position.Epoch, HeadSequence: position.Sequence}
			response.Body = &korvelv1.Response_Error{Error: refusal}
		}
	})
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetAwaitUnseal() != nil {
			waitCount.Add(1)
			time.Sleep(100 * time.Millisecond) // The other senders queue meanwhile.
		}
	}))
	var sends sync.WaitGroup
	for range senderCount {
		sends.Go(func() {
			if _, err := sender.Send(h.ctx, group, nil); err != nil {
				t.Error(err)
			}
		})
	}
	sends.Wait()
	if waitCount.Load() == 0 || waitCount.Load() >= refusalCount.Load() {
		t.Errorf("%d await_unseal requests after %d refusals, expected fewer, but at least 1", waitCount.Load(), refusalCount.Load())
	}
}
