package outergroup

import (
	"context"
	"crypto/rand"
	"fmt"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxConcurrentEdits bounds the pending edits of one device in one group. Further calls wait unsigned.
const maxConcurrentEdits = 64

// commitEdit is commit for Adds and Removes. Concurrent calls do not wait for each other, so that they share a commit.
func (g *Group) commitEdit(ctx context.Context, plan handshake.Plan) (api.Position, error) {
	if !plan.IsEdit() {
		return g.commitInTurn(ctx, plan)
	} else if err := g.rebuildBeforeCommit(ctx, plan); err != nil {
		return api.Position{}, err
	}
	window, edit := g.openSendWindow(), &handshake.Edit{}
	defer g.closeSendWindow()
	if window.editSlots.Acquire(ctx, 1) != nil {
		return api.Position{}, context.Cause(ctx)
	}
	defer window.editSlots.Release(1)
	_, _ = rand.Read(edit.Nonce[:]) // It never fails.
	window.edits.Store(string(edit.Nonce[:]), edit)
	defer window.edits.Delete(string(edit.Nonce[:]))
	plan.Edit, plan.IsObsolete = edit, func(groupstate.State) bool { return edit.Position.Load() != nil }
	position, err := g.submitUntilAccepted(ctx, plan, g.EnsureCurrent)
	if carried := edit.Position.Load(); carried != nil { // A later commit may have caused err.
		return *carried, nil
	} else if edit.BaseSequence.Load() == 0 ||
		!failure.IsAny(err, failure.ErrNotMember, failure.ErrAlreadyMember, failure.ErrKeyPackageRejected) {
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
func (g *Group) findCarryingCommit(ctx context.Context, edit *handshake.Edit) (api.Position, error) {
	request := &korvelv1.FetchRequest{AfterSequence: edit.BaseSequence.Load()}
	for records, err := range g.client.FetchPages(ctx, request, g.GetView().Head+1) {
		if failure.IsUnusable(err) { // The user's log has ended.
			break
		} else if err != nil {
			return api.Position{}, err
		}
		for _, record := range records {
			if record.Kind == korvelv1.Record_COMMIT && edit.IsListedIn(record.Body, g.pool.session.User()) {
				return api.Position{Sequence: record.Sequence, Epoch: record.Epoch}, nil
			}
		}
	}
	return api.Position{}, nil
}

// completeEdit takes an edit of this user that the commit in record has carried.
func (g *Group) completeEdit(nonce []byte, record *korvelv1.Record) {
	g.windowMutex.Lock()
	window := g.sendWindow
	g.windowMutex.Unlock()
	if window == nil {
		return
	} else if edit, found := window.edits.Load(string(nonce)); found {
		edit.(*handshake.Edit).Position.CompareAndSwap(nil, &api.Position{Sequence: record.Sequence, Epoch: record.Epoch})
	}
}
