package group

import (
	"crypto/sha256"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// HeldProposal is a validated Update, or an eviction, that waits outside the log for a commit to cover it.
type HeldProposal struct {
	// eviction is nil for an Update.
	eviction  *grouppb.Removal
	Record    *korvelv1.Record
	message   *mls.Message
	reference string
}

// HeldProposals is a set of proposals, keyed by reference.
type HeldProposals map[string]*HeldProposal

// Add replaces a proposal with the same reference.
func (h *HeldProposals) Add(proposal *HeldProposal) {
	if *h == nil {
		*h = HeldProposals{}
	}
	(*h)[proposal.reference] = proposal
}

// AdmitUpdate validates an Update proposal.
func AdmitUpdate(epoch *Epoch, h *Handshake) (*HeldProposal, error) {
	if size := len(h.message.Public.MembershipTag); size != sha256.Size {
		return nil, newInvalidError("membership_tag has %d bytes, expected %d", size, sha256.Size)
	}
	verified, err := epoch.Public.VerifyProposal(h.message)
	if err != nil {
		return nil, convertValidationError("proposal", err)
	}
	leaf, _ := epoch.Public.Tree().Leaf(mls.LeafIndex(verified.Sender.Index)) // VerifyProposal has found the leaf.
	if err := checkSigner("the proposer", leaf, h.User); err != nil {
		return nil, err
	}
	record := &korvelv1.Record{Kind: korvelv1.Record_PROPOSAL, Epoch: h.Epoch, User: h.User, Body: h.encoded}
	return &HeldProposal{Record: record, message: h.message, reference: string(verified.Reference)}, nil
}

// buildEviction returns the proposal to remove the leaf of offer's user in epoch.
func (a *Admitter) buildEviction(epoch *Epoch, offer *Offer) (*HeldProposal, error) {
	removal := &grouppb.Removal{User: offer.User, EvictBelowCount: offer.RevocationCount}
	if err := a.signRemoval(epoch.Public, removal); err != nil {
		return nil, err
	}
	message, err := mls.ParseMessage(removal.Proposal)
	if err != nil {
		return nil, err
	}
	reference, err := epoch.Public.ComputeProposalRef(message)
	record := &korvelv1.Record{Kind: korvelv1.Record_PROPOSAL, Epoch: epoch.Public.Epoch(), Body: removal.Proposal}
	return &HeldProposal{Record: record, eviction: removal, message: message, reference: string(reference)}, err
}

// ListEvictedUsers returns the users whom commit evicts by one of the proposals, which are all evictions.
func (h HeldProposals) ListEvictedUsers(commit *Handshake) (users []string) {
	for _, proposal := range h.listCovered(commit) {
		users = append(users, proposal.eviction.User)
	}
	return users
}

// AddEvictions adds those of evictions that commit covers, unless removals has the user. It returns their removals.
func (h *HeldProposals) AddEvictions(evictions HeldProposals, commit *Handshake, removals []*grouppb.Removal) (added []*grouppb.Removal) {
	for _, proposal := range evictions.listCovered(commit) {
		if !HasRemoval(removals, proposal.eviction.User) {
			h.Add(proposal)
			added = append(added, proposal.eviction.CloneVT())
		}
	}
	return added
}

// listCovered returns the proposals that commit covers, in its order.
func (h HeldProposals) listCovered(commit *Handshake) (covered []*HeldProposal) {
	if len(h) == 0 || !commit.IsCommit() {
		return nil
	}
	for _, entry := range commit.message.Public.Commit.Proposals {
		if proposal := h[string(entry.Reference)]; proposal != nil {
			covered = append(covered, proposal)
		}
	}
	return covered
}

// IsAnyCovered reports whether commit covers one of the proposals.
func (h HeldProposals) IsAnyCovered(commit *Handshake) bool { return len(h.listCovered(commit)) > 0 }
