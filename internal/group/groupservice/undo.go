package groupservice

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c *call) buildActor() *servicepb.Actor {
	return &servicepb.Actor{User: c.caller.User, DeviceKey: c.caller.DeviceKey, UnixMs: time.Now().UnixMilli()}
}

// newChangeLogHandler serves a linearizable read of the change log.
func newChangeLogHandler[Out any](
	s *service, read func(*group.View, *servicepb.ChangeQuery) *Out,
) func(context.Context, *servicepb.ChangeQuery) (*Out, error) {
	return func(ctx context.Context, query *servicepb.ChangeQuery) (output *Out, err error) {
		if err := s.replica.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		err = s.scanWorkers.runTask(func() error {
			return s.readSnapshot(func(view *group.View) error { output = read(view, query); return nil })
		})
		return output, err
	}
}

// undoChanges holds the group's lock from the trace to the expulsion, so no added user commits in between.
func (s *service) undoChanges(
	ctx context.Context, query *servicepb.ChangeQuery,
) (*korvelv1.UndoMembershipChangesResponse, error) {
	id, err := group.ParseID(slices.Concat(query.Undo.GetGroupIds()...)) // The account sends one group at a time.
	if err != nil {
		return nil, err
	}
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	_, unlock := s.coordinators.lockGroup(id)
	defer unlock()
	var users []string
	err = s.readSnapshot(func(view *group.View) error { users = view.ListUndoableUsers(id, query); return nil })
	if err != nil {
		return nil, err
	}
	response := &korvelv1.UndoMembershipChangesResponse{RemovedUserCount: uint32(len(users))}
	if len(users) == 0 { // An earlier copy of the request may not have reached the ledger yet (P9).
		return response, ledger.WaitForReplication(ctx, s.replica)
	}
	return response, (&call{service: s, ctx: ctx, id: id}).expelUsers(users)
}

func (c *call) expelUsers(users []string) error {
	_, epoch, err := c.loadMembership(users[0])
	if err != nil {
		return err
	}
	command, err := c.admitter.BuildExpulsion(epoch, users)
	if err != nil {
		return err
	}
	_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: &grouppb.Command_Expel{Expel: command}})
	return err
}
