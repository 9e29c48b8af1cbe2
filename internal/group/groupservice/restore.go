package groupservice

import (
	"context"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *service) executeRestoreStep(
	ctx context.Context, step *servicepb.RestoreStep,
) (answer *servicepb.RestoreResult, err error) {
	if step.Kind != servicepb.RestoreStep_LIST_MEMBERS {
		result, err := s.proposeCommand(ctx, &grouppb.Command{Body: &grouppb.Command_Restore{Restore: step}})
		if err != nil {
			return nil, err
		}
		return result.Restore, nil
	}
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	err = s.readSnapshot(func(view *group.View) error {
		answer = view.ListRestoredMembers(step.Cursor)
		return nil
	})
	return answer, err
}

// finishRebuild requires the group's lock.
func (c *call) finishRebuild(restoreSequence uint64) error {
	err := c.readSnapshot(func(view *group.View) error {
		if view.GetMember(c.id, c.caller.User).GetState() != korvelv1.Membership_MEMBER {
			return group.NewNotMemberError(c.id, c.caller.User)
		}
		return nil
	})
	if err == nil {
		body := &grouppb.Command_FinishRebuild{FinishRebuild: restoreSequence}
		_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: body})
	}
	return err
}

// listRemainingUsers returns the users of seenRemovals whose membership is the one that the removal had ended.
func (c *call) listRemainingUsers(seenRemovals map[string]uint64) (*korvelv1.LeaseRepairResponse, error) {
	if len(seenRemovals) > korvelv1.MaxSeenRemovals {
		return nil, korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
			"seen_removals has %d entries, the limit is %d", len(seenRemovals), korvelv1.MaxSeenRemovals)
	}
	response := &korvelv1.LeaseRepairResponse{}
	return response, c.readSnapshot(func(view *group.View) error {
		if _, err := view.GetEntitledMember(c.id, c.caller.User); err != nil {
			return err
		}
		for user, sequence := range seenRemovals {
			member, err := view.GetEntitledMember(c.id, user)
			if err == nil && member.Spans[len(member.Spans)-1].FirstSequence <= sequence {
				response.RemovedUsers = append(response.RemovedUsers, user)
			}
		}
		return nil
	})
}
