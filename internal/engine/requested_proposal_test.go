package engine_test

import (
	"sync"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A commit that covered the Update would end the call with success, and remove nobody.
func TestRemovalIsNotReplacedByARequestedUpdateProposal(t *testing.T) {
	h := newHarness(t)
	p, colleague, removed := h.startProxy(), h.enrolUser(), h.enrolUser()
	remover := h.enrolUser(p.configureDevice)
	group := h.createGroup(colleague, remover, removed)
	endEpoch := sync.OnceValue(func() error { return getError(colleague.UpdateLeaf(h.ctx, group)) })
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetProposeUpdate() != nil {
			t.Error("RemoveMembers submitted an Update proposal instead of its commit")
		} else if request.GetCommit() != nil && endEpoch() != nil {
			t.Error(endEpoch())
		}
	}))
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if conflict := response.GetCommit().GetConflict(); conflict != nil && request.GetCommit() != nil {
			conflict.SubmitProposal, conflict.ReservedMs = true, 0
		}
	})
	h.requireSuccess(remover.RemoveMembers(h.ctx, group, removed.User()))
	h.requireReaders(group, colleague, remover)
}
