package handshake

import (
	"bytes"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Edit is a call whose Adds and Removes another device may commit. See journal/pending-changes.md.
type Edit struct {
	Nonce [pendingchange.NonceBytes]byte
	// Position is set when the device applies a commit that carries the edit.
	Position atomic.Pointer[api.Position]
	// BaseSequence is the cursor at the first signature, or zero before it.
	BaseSequence atomic.Uint64
}

// IsListedIn relies on the service's validation of commit, as the reply to an own commit does.
func (e *Edit) IsListedIn(commit []byte, author string) bool {
	message, err := mls.ParseMessage(commit)
	if err != nil || message.Public == nil || message.Public.Sender.Type != mls.SenderMember {
		return false
	}
	return slices.ContainsFunc(pendingchange.ParseCarried(message.Public.AuthenticatedData), func(listed *korvelv1.PendingChange) bool {
		change, err := pendingchange.Parse(listed)
		return err == nil && change.Author == author && bytes.Equal(change.GetEdit().GetNonce(), e.Nonce[:])
	})
}

// signEdit returns CommitRequest.pending_change for plan in the current epoch.
func (b Builder) signEdit(plan Plan) (*korvelv1.PendingChange, error) {
	if plan.Edit == nil {
		return nil, nil
	}
	plan.Edit.BaseSequence.CompareAndSwap(0, b.t.Sequence)
	edit := &korvelv1.MembershipEdit{
		Nonce: plan.Edit.Nonce[:], GroupId: b.replica.ID[:], Incarnation: korvelv1.GetIncarnation(b.t.Sequence),
		BaseEpoch: b.t.Epoch, RemovedUsers: plan.Remove,
	}
	for _, keyPackage := range plan.Add {
		edit.KeyPackageRefs = append(edit.KeyPackageRefs, keyPackage.Ref())
	}
	content := &korvelv1.ChangeContent{Author: b.author.Session.User(), Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
	return pendingchange.Sign(b.t.MLS(), content)
}

// carryEdits adds those of offered that are valid to options, the commit of plan. It returns the leaves that they remove.
func (b Builder) carryEdits(
	options *mls.CommitOptions, plan Plan, offered []*korvelv1.OfferedChange,
) (removed []mls.LeafIndex) {
	if len(offered) == 0 || !plan.canCarryEdits() {
		return nil
	}
	batch := pendingchange.Batch{
		State: b.t.MLS(), Config: b.author.MLSConfig, Incarnation: korvelv1.GetIncarnation(b.t.Sequence), History: b.t.MemberHistory(),
		Users: append([]string{b.author.Session.User()}, plan.Remove...),
	}
	for _, keyPackage := range plan.Add {
		batch.Users = append(batch.Users, pendingchange.ReadUser(keyPackage.Leaf))
	}
	for _, change := range offered {
		if err := batch.AddEdit(change); err != nil { // Its author gets a turn of its own.
			b.author.Logger.Debug("leaving out an offered change", "group", b.replica.ID, "error", err)
		}
	}
	for _, proposal := range batch.Proposals {
		if proposal.Type == mls.ProposalRemove {
			removed = append(removed, proposal.Removed)
		}
	}
	options.Proposals, options.AuthenticatedData = append(options.Proposals, batch.Proposals...),
		pendingchange.EncodeCarried(batch.Changes)
	if len(removed) < len(batch.Proposals) {
		options.Welcome.Extensions = mls.Extensions{{Type: pendingchange.ExtensionCarriedChanges, Data: options.AuthenticatedData}}
	}
	return removed
}
