package groupservice

import (
	"context"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// waitForRemoval delays the answer to a request for a removal until no restore can reverse that (P9). The answer can rest
// on an earlier copy of the request, or on a commit that has carried its change. No other request waits, and the
// group's lock is free, so a refresh passes a removal that is waiting.
func (c *call) waitForRemoval(request *korvelv1.Request, response *korvelv1.CommitResponse) (err error) {
	isRemoval := request.GetLeave() != nil || request.GetCancelRejoin() != nil || c.commit != nil && c.commit.RequestsRemoval()
	if !isRemoval && c.commit != nil && c.commit.HasOwnRemove() { // A repair or a rebuild adds each user again.
		firstSequence := response.GetSequence()
		if firstSequence == 0 {
			firstSequence = request.GetCommit().AfterSequence
		}
		err = c.readSnapshot(func(view *group.View) error {
			isRemoval = view.GetGroup(c.id).GetLastRemovalSequence() >= max(firstSequence, 1)
			return nil
		})
	}
	if err != nil {
		return korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "read the result of a commit: %v", err)
	} else if !isRemoval {
		return nil
	}
	return ledger.WaitForReplication(c.ctx, c.replica)
}

// undoChanges also waits if it has changed nothing: an earlier copy of the request may not have reached the ledger (P9).
func (s *service) undoChanges(ctx context.Context, query *servicepb.ChangeQuery) (*servicepb.UndoResult, error) {
	result, err := s.applyUndo(ctx, query)
	if err != nil {
		return result, err
	}
	return result, ledger.WaitForReplication(ctx, s.replica)
}

func (s *service) waitForCheckpoint(
	ctx context.Context, request *servicepb.LedgerCheckpoint,
) (*servicepb.LedgerCheckpoint, error) {
	position, isArchived, err := ledger.AdvanceCheckpoint(ctx, s.replica, request.Position)
	return &servicepb.LedgerCheckpoint{Position: position, IsArchived: isArchived}, err
}
