package group

import (
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
)

// RequestsRemoval reports whether the commit h ends a membership whatever the group's state is: it cancels a rejoin,
// or offers a Remove that another member's commit may have carried.
func (h *Handshake) RequestsRemoval() bool {
	if len(escrow.ParseCancellation(h.message.Public.AuthenticatedData)) > 0 {
		return true
	} else if h.request.PendingChange == nil {
		return false
	}
	change, err := pendingchange.Parse(h.request.PendingChange)
	return err != nil || len(change.GetEdit().GetRemovedUsers()) > 0
}

// HasOwnRemove reports whether the commit h has a Remove by value that belongs to neither a resync nor a Replacement.
func (h *Handshake) HasOwnRemove() bool {
	removeCount := 0
	for _, entry := range h.message.Public.Commit.Proposals {
		if entry.Proposal != nil && entry.Proposal.Type == mls.ProposalRemove {
			removeCount++
		}
	}
	return removeCount > 0 && !h.IsExternal() && removeCount > len(h.ListReplacements())
}
