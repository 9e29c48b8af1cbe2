package sibling

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/undo"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// UndoArguments selects the membership changes that Device has made in Groups from Since on.
type UndoArguments struct {
	Device engine.ID
	Since  time.Time
	Groups []engine.GroupID
}

// UndoInGroups undoes the changes that client lists in groups, and returns the new list.
func UndoInGroups(ctx context.Context, client undo.Client, groups []engine.GroupID) ([]*korvelv1.MembershipChange, error) {
	changes, err := client.ListChanges(ctx)
	if err != nil {
		return nil, err
	}
	return client.UndoChanges(ctx, slices.DeleteFunc(changes, func(change *korvelv1.MembershipChange) bool {
		return !slices.Contains(groups, engine.GroupID(change.GroupId))
	}))
}

// UndoChanges serves Process.UndoChanges.
func (s *Service) UndoChanges(arguments UndoArguments, _ *bool) error {
	_, err := UndoInGroups(s.ctx, s.device.NewUndoClient(arguments.Device, arguments.Since), arguments.Groups)
	return err
}

// UndoChanges undoes the membership changes that the revoked device id has made in groups from since on.
func (p *Process) UndoChanges(ctx context.Context, id engine.ID, since time.Time, groups []engine.GroupID) error {
	_, err := callService[bool](ctx, p, "UndoChanges", UndoArguments{id, since, groups})
	return err
}

// CountMembers serves Process.CountMembers.
func (s *Service) CountMembers(group engine.GroupID, memberCount *int) error {
	state, err := s.device.GetGroup(group)
	*memberCount = state.MemberCount
	return err
}

// CountMembers returns the number of leaves in the device's state of group. It causes no request.
func (p *Process) CountMembers(ctx context.Context, group engine.GroupID) (int, error) {
	return callService[int](ctx, p, "CountMembers", group)
}
