package groupservice

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxConcurrentLookups = 32

func (c *call) buildActor() *servicepb.Actor {
	return &servicepb.Actor{User: c.caller.User, DeviceKey: c.caller.DeviceKey, UnixMs: c.config.readUnixMs()}
}

// newScanHandler serves a linearizable read of many rows.
func newScanHandler[In, Out any](s *service, read func(*group.View, *In) *Out) func(context.Context, *In) (*Out, error) {
	return func(ctx context.Context, query *In) (output *Out, err error) {
		if err := s.replica.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		err = s.scanWorkers.runTask(func() error {
			return s.readWithSegments(segmentReader{s.replica, s.scanWorkers}, func(view *group.View) error { output = read(view, query); return nil })
		})
		return output, err
	}
}

// listChanges reads again after each lookup, because the trace can have gained users.
func (s *service) listChanges(ctx context.Context, query *servicepb.ChangeQuery) (*korvelv1.ListMembershipChangesResponse, error) {
	var users []string
	readPage := newScanHandler(s, func(view *group.View, query *servicepb.ChangeQuery) *korvelv1.ListMembershipChangesResponse {
		if users = view.ListUsersToLookUp(query); len(users) > 0 {
			return nil
		}
		return view.ListChanges(query)
	})
	for {
		page, err := readPage(ctx, query)
		if err != nil || len(users) == 0 {
			return page, err
		}
		err = s.lookUpOrganizations(ctx, query, users)
		if err != nil {
			return nil, err
		}
	}
}

// lookUpOrganizations adds users to query.ForeignUsers. A user whose account a restore has lost is not foreign.
func (s *service) lookUpOrganizations(ctx context.Context, query *servicepb.ChangeQuery, users []string) error {
	isForeign := make([]bool, len(users))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentLookups)
	for index, user := range users {
		calls.Go(func() error {
			id := servicepb.LocateAccount(s.router.Layout(), user)
			response, err := servicepb.LookUpAccounts.Call(ctx, s.router, id, &servicepb.LookupRequest{User: user})
			if err != nil { // The identity of err says nothing about this shard.
				return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "look up an organization in shard %s: %v", id, err)
			}
			isForeign[index] = len(response.Entries) > 0 && !slices.Contains(query.Organizations, response.Entries[0].Organization)
			return nil
		})
	}
	err := calls.Wait()
	if err != nil {
		return err
	}
	if query.ForeignUsers == nil {
		query.ForeignUsers = map[string]bool{}
	}
	for index, user := range users {
		query.ForeignUsers[user] = isForeign[index]
	}
	return nil
}

// applyUndo holds the group's lock from the trace to the expulsion, so no added user commits in between.
func (s *service) applyUndo(ctx context.Context, query *servicepb.ChangeQuery) (*servicepb.UndoResult, error) {
	id, err := group.ParseID(slices.Concat(query.Undo.GetGroupIds()...)) // The account sends one group at a time.
	if err != nil {
		return nil, err
	}
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	// An unavailable account shard fails this lookup, and so delays no commit. The second has only the newest users.
	err = s.lookUpTracedUsers(ctx, query)
	if err != nil {
		return nil, err
	}
	_, unlock := s.coordinators.lockGroup(id)
	defer unlock()
	c, response := &call{service: s, ctx: ctx, id: id}, &servicepb.UndoResult{}
	if len(query.ActorDeviceKey) > 0 {
		c.caller = &servicepb.Caller{User: query.User, DeviceKey: query.ActorDeviceKey, ActiveRevocationCount: query.ActiveRevocationCount}
	}
	err = s.lookUpTracedUsers(ctx, query)
	if err == nil {
		response.RemovedUsers, err = c.undoAdditions(query)
	}
	if err == nil {
		err = c.suspectFormerMembers(query)
	}
	if err == nil {
		response.ReinstatedUsers, err = c.undoRemovals(query)
	}
	return response, err
}

func (s *service) lookUpTracedUsers(ctx context.Context, query *servicepb.ChangeQuery) error {
	for { // One lookup can make another necessary.
		var users []string
		err := s.readSnapshot(func(view *group.View) error { users = view.ListUsersToLookUp(query); return nil })
		if err == nil && len(users) > 0 {
			err = s.lookUpOrganizations(ctx, query, users)
		}
		if err != nil || len(users) == 0 {
			return err
		}
	}
}

func (c *call) undoAdditions(query *servicepb.ChangeQuery) (users []string, _ error) {
	var firstAdditions []uint64
	err := c.readSnapshot(func(view *group.View) error {
		users = view.ListUsersToExpel(c.id, query)
		firstAdditions = view.ListFirstAdditions(c.id, query, users)
		return nil
	})
	if err != nil || len(users) == 0 {
		return nil, err
	}
	_, epoch, err := c.loadMembership(users[0])
	if err != nil {
		return nil, err
	}
	command, err := c.admitter.BuildExpulsion(epoch, users)
	if err != nil {
		return nil, err
	}
	command.FirstUndoneSequences = firstAdditions
	body := &grouppb.Command_Expel{Expel: command}
	return users, c.proposeUndo(&grouppb.Command{Body: body}, query, &servicepb.UndoReport{RemovedUsers: users})
}

func (c *call) suspectFormerMembers(query *servicepb.ChangeQuery) error {
	var rangesByUser map[string][]*servicepb.UndoneRange
	err := c.readSnapshot(func(view *group.View) error {
		rangesByUser = view.ListSuspectFormerMembers(c.id, query)
		return nil
	})
	if err != nil {
		return err
	}
	query = query.CloneVT()
	for users := range slices.Chunk(slices.Sorted(maps.Keys(rangesByUser)), korvelv1.MaxGroupMembers) {
		body, report := &grouppb.SuspectCommits{Users: users}, &servicepb.UndoReport{}
		for _, user := range users {
			if ranges := rangesByUser[user]; len(ranges) > 0 {
				body.UndoneRanges, report.RemovedUsers = append(body.UndoneRanges, ranges...), append(report.RemovedUsers, user)
			}
		}
		command := &grouppb.Command{Body: &grouppb.Command_SuspectCommits{SuspectCommits: body}}
		if len(body.UndoneRanges) == 0 {
			_, err = c.proposeWrite(command)
		} else {
			query.UndoId = []byte(rand.Text()) // The audit log keeps one list of removed users for each undo_id.
			err = c.proposeUndo(command, query, report)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *call) undoRemovals(query *servicepb.ChangeQuery) (users []string, _ error) {
	var leftovers []*grouppb.Removal
	var epochNumber uint64
	err := c.readSnapshot(func(view *group.View) error {
		users = view.ListUsersToReinstate(c.id, query)
		leftovers, epochNumber = view.ListLeftoverLeaves(c.id), view.GetGroup(c.id).GetEpoch()
		return nil
	})
	if err != nil || len(users) == 0 {
		return nil, err
	}
	epoch, err := c.loadEpoch(epochNumber)
	if err != nil {
		return nil, err
	}
	command, err := c.admitter.BuildReinstatement(epoch, users, leftovers)
	if err != nil {
		return nil, err
	}
	body := &grouppb.Command_Reinstate{Reinstate: command}
	return users, c.proposeUndo(&grouppb.Command{Body: body}, query, &servicepb.UndoReport{ReinstatedUsers: users})
}

// proposeUndo completes undo from query, and proposes it with command.
func (c *call) proposeUndo(command *grouppb.Command, query *servicepb.ChangeQuery, undo *servicepb.UndoReport) error {
	undo.UndoId, undo.DeviceKey, undo.GroupId = query.UndoId, query.DeviceKey, c.id[:]
	undo.ActorDeviceKey, undo.Administrator = query.ActorDeviceKey, query.Administrator
	if len(query.Organizations) > 0 {
		undo.Organization = query.Organizations[0]
	}
	command.UndoReport = &servicepb.MembershipReport{User: query.User, Undo: undo}
	if c.caller != nil {
		command.Actor = c.buildActor()
	}
	_, err := c.proposeWrite(command)
	return err
}
