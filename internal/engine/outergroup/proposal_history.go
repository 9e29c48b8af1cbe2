package outergroup

import "korvel.example/korvel/internal/engine/replica"

// proposalHistory holds the Update proposals of one commit plan. A commit covers one Update for each leaf, so a user's
// devices would need an epoch each if a sibling's update could not end their calls. See journal/fault-test-bottlenecks.md.
type proposalHistory struct {
	proposals []*replica.OwnProposal
	// requests are in the order of the attempts.
	requests []proposalRequest
}

// proposalRequest says that no epoch after epoch had begun before the first callCount calls of updateLeaf.
type proposalRequest struct{ epoch, callCount uint64 }

// addAttempt takes leafUpdates.callCount from before the attempt.
func (h *proposalHistory) addAttempt(result attemptResult, callCount uint64) {
	if result.proposal != nil {
		result.proposal.UpdateCallCount = callCount
		h.proposals = append(h.proposals, result.proposal)
	}
	if result.conflict.GetSubmitProposal() && callCount > 0 { // Only that conflict follows a linearizable read.
		h.requests = append(h.requests, proposalRequest{result.conflict.Epoch, callCount})
	}
}

// findUpdate returns nil unless an applied commit has given the user's leaf keys that were derived after the plan's call
// began. A sibling derives them in the epoch of that commit.
func (h *proposalHistory) findUpdate() (update *leafUpdate) {
	for _, proposal := range h.proposals {
		if position := proposal.Position.Load(); position != nil {
			return &leafUpdate{*position, proposal.UpdateCallCount}
		} else if position := proposal.SiblingPosition.Load(); position != nil {
			for _, request := range h.requests {
				if request.epoch < position.Epoch {
					update = &leafUpdate{*position, request.callCount}
				}
			}
		}
	}
	return update
}
