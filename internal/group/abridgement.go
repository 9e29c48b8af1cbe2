package group

import (
	"crypto/ed25519"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/wirefield"
	"korvel.example/korvel/mls"
)

// planAbridgement returns Commit.abridgement_plan for the commit that summary describes, which starts the epoch
// public. It does not verify signature: after an invalid one the receivers fetch the complete commit.
func planAbridgement(public *mls.PublicGroup, summary *mls.CommitSummary, signature []byte) ([]byte, error) {
	if len(signature) == 0 || summary.External || !summary.HasPath {
		return nil, nil
	} else if len(signature) != ed25519.SignatureSize {
		return nil, newInvalidError("abridged_signature has %d bytes, expected %d", len(signature), ed25519.SignatureSize)
	}
	plan := &servicepb.AbridgementPlan{Signature: signature, ConfirmedTranscriptHash: public.Context().ConfirmedTranscriptHash}
	for _, node := range summary.ListPathRecipients() {
		plan.RecipientNodes = append(plan.RecipientNodes, uint32(node))
		if index, isLeaf := node.GetLeaf(); isLeaf {
			leaf, err := public.Tree().Leaf(index)
			if err != nil {
				return nil, err
			}
			plan.LeafUsers = append(plan.LeafUsers, servicepb.HashUser(parseCredential(leaf.Credential).User))
		}
	}
	return wirefield.EncodeMessage(plan), nil
}
