package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxConcurrentEdits bounds the pending edits of one device in one group. Further calls wait unsigned.
const maxConcurrentEdits = 64

// pendingEdit is a call whose Adds and Removes another device may commit. See journal/pending-changes.md.
type pendingEdit struct {
	nonce [pendingchange.NonceBytes]byte
	// position is set when the device applies a commit that carries the edit.
	position atomic.Pointer[api.Position]
	// baseSequence is the cursor at the first signature, or zero before it.
	baseSequence atomic.Uint64
}

// isEdit reports that another member's commit can have the effect of p, a plan of Device.Commit.
func (p commitPlan) isEdit() bool {
	return !p.needsPath && len(p.add)+len(p.remove) <= pendingchange.MaxEditUsers && !slices.ContainsFunc(p.remove, p.addsUser)
}

func (p commitPlan) addsUser(user string) bool {
	return slices.ContainsFunc(p.add, func(keyPackage *mls.KeyPackage) bool { return pendingchange.ReadUser(keyPackage.Leaf) == user })
}

// canCarryEdits is false for a repair, and for a commit that needs its authenticated data.
func (p commitPlan) canCarryEdits() bool {
	return len(p.replace) == 0 && p.authenticatedData == nil && p.cancellation == nil
}

// commitEdit is commit for Adds and Removes. Concurrent calls do not wait for each other, so that they share a commit.
func (g *group) commitEdit(ctx context.Context, plan commitPlan) (api.Position, error) {
	if !plan.isEdit() {
		return g.commit(ctx, plan)
	} else if err := g.rebuildBeforeCommit(ctx, plan); err != nil {
		return api.Position{}, err
	}
	window, edit := g.openSendWindow(), &pendingEdit{}
	defer g.closeSendWindow()
	if window.editSlots.Acquire(ctx, 1) != nil {
		return api.Position{}, context.Cause(ctx)
	}
	defer window.editSlots.Release(1)
	_, _ = rand.Read(edit.nonce[:]) // It never fails.
	window.edits.Store(string(edit.nonce[:]), edit)
	defer window.edits.Delete(string(edit.nonce[:]))
	plan.edit, plan.isObsolete = edit, func(groupstate.State) bool { return edit.position.Load() != nil }
	position, err := g.submitUntilAccepted(ctx, plan, g.ensureCurrent)
	if carried := edit.position.Load(); carried != nil { // A later commit may have caused err.
		return *carried, nil
	} else if edit.baseSequence.Load() == 0 || !failure.IsAny(err, failure.ErrNotMember, failure.ErrAlreadyMember, failure.ErrKeyPackageRejected) {
		return position, err
	}
	position, searchErr := g.findCarryingCommit(ctx, edit)
	if searchErr != nil {
		return api.Position{}, fmt.Errorf("%w: %w", failure.ErrOutcomeUnknown, searchErr)
	} else if position.Sequence != 0 {
		return position, nil
	}
	return api.Position{}, err
}

// findCarryingCommit searches the log for a commit that lists edit, because a resync or a Welcome skips commits, which
// completeEdit then never sees. The Position is zero if there is none.
func (g *group) findCarryingCommit(ctx context.Context, edit *pendingEdit) (api.Position, error) {
	request := &korvelv1.FetchRequest{AfterSequence: edit.baseSequence.Load()}
	for records, err := range g.fetchPages(ctx, request, g.getView().Head+1) {
		if failure.IsUnusable(err) { // The user's log has ended.
			break
		} else if err != nil {
			return api.Position{}, err
		}
		for _, record := range records {
			if record.Kind == korvelv1.Record_COMMIT && edit.isListedIn(record.Body, g.device.User()) {
				return api.Position{Sequence: record.Sequence, Epoch: record.Epoch}, nil
			}
		}
	}
	return api.Position{}, nil
}

// isListedIn relies on the service's validation of commit, as the reply to an own commit does.
func (e *pendingEdit) isListedIn(commit []byte, author string) bool {
	message, err := mls.ParseMessage(commit)
	if err != nil || message.Public == nil || message.Public.Sender.Type != mls.SenderMember {
		return false
	}
	return slices.ContainsFunc(pendingchange.ParseCarried(message.Public.AuthenticatedData), func(listed *korvelv1.PendingChange) bool {
		change, err := pendingchange.Parse(listed)
		return err == nil && change.Author == author && bytes.Equal(change.GetEdit().GetNonce(), e.nonce[:])
	})
}

// completeEdit takes an edit of this user that the commit in record has carried.
func (g *group) completeEdit(nonce []byte, record *korvelv1.Record) {
	g.mutex.Lock()
	window := g.sendWindow
	g.mutex.Unlock()
	if window == nil {
		return
	} else if edit, found := window.edits.Load(string(nonce)); found {
		edit.(*pendingEdit).position.CompareAndSwap(nil, &api.Position{Sequence: record.Sequence, Epoch: record.Epoch})
	}
}

// signEdit returns CommitRequest.pending_change for plan in the current epoch.
func (t *transaction) signEdit(plan commitPlan) (*korvelv1.PendingChange, error) {
	if plan.edit == nil {
		return nil, nil
	}
	plan.edit.baseSequence.CompareAndSwap(0, t.Sequence)
	edit := &korvelv1.MembershipEdit{
		Nonce: plan.edit.nonce[:], GroupId: t.group.id[:], Incarnation: korvelv1.GetIncarnation(t.Sequence),
		BaseEpoch: t.Epoch, RemovedUsers: plan.remove,
	}
	for _, keyPackage := range plan.add {
		edit.KeyPackageRefs = append(edit.KeyPackageRefs, keyPackage.Ref())
	}
	content := &korvelv1.ChangeContent{Author: t.group.device.User(), Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
	return pendingchange.Sign(t.mls, content)
}

// carryEdits adds those of offered that are valid to options, the commit of plan. It returns the leaves that they remove.
func (t *transaction) carryEdits(
	options *mls.CommitOptions, plan commitPlan, offered []*korvelv1.OfferedChange,
) (removed []mls.LeafIndex) {
	if len(offered) == 0 || !plan.canCarryEdits() {
		return nil
	}
	d := t.group.device
	batch := pendingchange.Batch{
		State: t.mls, Config: d.mlsConfig, Incarnation: korvelv1.GetIncarnation(t.Sequence), History: t.memberHistory,
		Users: append([]string{d.User()}, plan.remove...),
	}
	for _, keyPackage := range plan.add {
		batch.Users = append(batch.Users, pendingchange.ReadUser(keyPackage.Leaf))
	}
	for _, change := range offered {
		if err := batch.AddEdit(change); err != nil { // Its author gets a turn of its own.
			d.config.Logger.Debug("leaving out an offered change", "group", t.group.id, "error", err)
		}
	}
	for _, proposal := range batch.Proposals {
		if proposal.Type == mls.ProposalRemove {
			removed = append(removed, proposal.Removed)
		}
	}
	options.Proposals, options.AuthenticatedData = append(options.Proposals, batch.Proposals...), pendingchange.EncodeCarried(batch.Changes)
	if len(removed) < len(batch.Proposals) {
		options.Welcome.Extensions = mls.Extensions{{Type: pendingchange.ExtensionCarriedChanges, Data: options.AuthenticatedData}}
	}
	return removed
}
