package group

import (
	"bytes"
	"crypto/ed25519"

	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// addAbridgement takes the commit h of the epoch previous. After an invalid abridged signature the receivers fetch the
// complete commit, so only that of a large commit is verified.
func (a *Admission) addAbridgement(previous *mls.PublicGroup, h *Handshake) (err error) {
	signature := h.request.AbridgedSignature
	a.Command.Next.AbridgementPlan, err = planAbridgement(a.Next.Public, a.summary, signature)
	if err == nil && measurePathCiphertexts(h.message.Public.Commit.Path) > korvelv1.MaxUnabridgedPathBytes {
		a.LacksAbridgedForm = !a.summary.IsAbridgeable || previous.VerifyAbridgedSignature(h.message, a.Next.Public, signature) != nil
	}
	return err
}

// planAbridgement returns Epoch.abridgement_plan for the commit that summary describes, which starts the epoch public.
func planAbridgement(public *mls.PublicGroup, summary *mls.CommitSummary, signature []byte) ([]byte, error) {
	if len(signature) == 0 || !summary.HasPath {
		return nil, nil
	} else if len(signature) != ed25519.SignatureSize {
		return nil, newInvalidError("abridged_signature has %d bytes, expected %d", len(signature), ed25519.SignatureSize)
	}
	plan := &servicepb.AbridgementPlan{Signature: signature, ConfirmedTranscriptHash: public.Context().ConfirmedTranscriptHash}
	for _, node := range summary.ListPathRecipients() {
		plan.RecipientNodes = append(plan.RecipientNodes, uint32(node))
		if index, isLeaf := node.GetLeaf(); isLeaf {
			credential, err := public.Tree().GetCredential(index)
			if err != nil {
				return nil, err
			}
			plan.LeafUsers = append(plan.LeafUsers, servicepb.HashUser(parseCredential(credential).User))
		}
	}
	return wirefield.EncodeMessage(plan), nil
}

func (v *View) getAbridgementPlan(id ID, record *korvelv1.Record) []byte {
	// A smaller commit has too few ciphertexts to be worth a read.
	const minBodyBytes = 1 << 10
	if record.Kind != korvelv1.Record_COMMIT || len(record.Body) < minBodyBytes {
		return nil
	}
	return v.getEpochRow(id, record.Epoch+1).GetAbridgementPlan()
}

// abridgeRecord reduces a commit to what user needs. It changes nothing unless encodedPlan is that of record.
func abridgeRecord(record *korvelv1.Record, encodedPlan []byte, user string) {
	var plan servicepb.AbridgementPlan
	if len(encodedPlan) == 0 || plan.UnmarshalVT(encodedPlan) != nil {
		return
	}
	commit, leafCiphertexts := plan.SplitCommit(record.Body)
	if commit == nil {
		return
	}
	record.Body, record.Abridgement = commit.Marshal(), &korvelv1.Abridgement{ConfirmedTranscriptHash: plan.ConfirmedTranscriptHash}
	userHash := servicepb.HashUser(user)
	for index, leafUser := range plan.LeafUsers {
		if leafUser == userHash {
			record.Abridgement.LeafCiphertexts = append(record.Abridgement.LeafCiphertexts, bytes.Clone(leafCiphertexts[index]))
		}
	}
}
