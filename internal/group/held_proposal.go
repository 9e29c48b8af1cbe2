package group

import (
	"crypto/sha256"
	"slices"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// HeldProposal is a validated Update that waits outside the log for a commit to cover it.
type HeldProposal struct {
	Record    *korvelv1.Record
	message   *mls.Message
	reference string
}

// HeldProposals is a set of proposals, keyed by reference.
type HeldProposals map[string]*HeldProposal

func (h *HeldProposals) add(proposal *HeldProposal) {
	if *h == nil {
		*h = HeldProposals{}
	}
	(*h)[proposal.reference] = proposal
}

// AdmitUpdate validates an Update proposal.
func AdmitUpdate(epoch *Epoch, h *Handshake) (*HeldProposal, error) {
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

// isCoveredBy reports whether commit covers a proposal of user, or of anyone if user is empty.
func (h HeldProposals) isCoveredBy(commit *Handshake, user string) bool {
	return slices.ContainsFunc(h.listCovered(commit), func(proposal *HeldProposal) bool { return user == "" || proposal.Record.User == user })
}

// encodeWithTags returns proposals as the log holds them. The committer's tags, if there are any, replace
// the proposers', because a proposer that is behind cannot compute one. A reference does not cover the tag.
func encodeWithTags(proposals []*HeldProposal, tags [][]byte) ([][]byte, error) {
	if len(tags) > 0 && len(tags) != len(proposals) {
		return nil, newInvalidError("membership_tags has %d elements, expected 0 or %d", len(tags), len(proposals))
	}
	var bodies [][]byte
	for index, proposal := range proposals {
		tagged := *proposal.message.Public
		if len(tags) > 0 {
			tagged.MembershipTag = tags[index]
		}
		if len(tagged.MembershipTag) != sha256.Size {
			return nil, newInvalidError("membership_tags[%d] has %d bytes, expected %d", index, len(tagged.MembershipTag), sha256.Size)
		}
		bodies = append(bodies, (&mls.Message{Public: &tagged}).Marshal())
	}
	return bodies, nil
}
