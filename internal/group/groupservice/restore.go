package groupservice

import (
	"context"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (s *service) executeRestoreStep(ctx context.Context, step *servicepb.RestoreStep) (answer *servicepb.RestoreResult, err error) {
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
		_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: &grouppb.Command_FinishRebuild{FinishRebuild: restoreSequence}})
	}
	return err
}
