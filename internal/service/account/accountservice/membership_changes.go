package accountservice

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxConcurrentChangeQueries = 32
	// changeCountTimeout bounds the time for which an unavailable group shard delays a revocation's status.
	changeCountTimeout = 2 * time.Second
)

func (c deviceCall) buildChangeQuery(organization string, deviceKey []byte) *servicepb.ChangeQuery {
	return &servicepb.ChangeQuery{
		User: c.caller.User, DeviceKey: deviceKey, IsAdministrator: c.caller.Administrator != "",
		Organizations: c.config.Partners.ListReachable(organization),
	}
}

// authorizeChangeQuery requires a revoked device. Revoking needs a sign-in, so a thief cannot read what the user's
// active devices do.
func (c deviceCall) authorizeChangeQuery(deviceKey []byte, sinceUnixMs int64) (*servicepb.ChangeQuery, error) {
	return readAuthorized(c, func(reader shard.Reader, state *accountpb.Account) (*servicepb.ChangeQuery, error) {
		query := c.buildChangeQuery(account.GetOrganization(state), deviceKey)
		query.SinceUnixMs, query.ActiveRevocationCount = sinceUnixMs, state.GetRevocationCount()
		request := &korvelv1.GetRevocationRequest{DeviceKey: deviceKey}
		_, err := account.GetRevocation(reader, c.caller.User, request, account.Listing{})
		return query, err
	})
}

// checkUndoSignIn keeps a thief from undoing what a device did that the user retired before the theft.
func (c deviceCall) checkUndoSignIn(request *korvelv1.UndoMembershipChangesRequest, revocationCount uint64) error {
	if request.SignIn == nil {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "sign_in is absent: upgrade the application, or ask the help desk to undo")
	}
	_, err := c.verifyOwner(request.SignIn, korvelv1.SignIn_UNDO, request.DeviceKey)
	return cmp.Or(err, account.CheckSignInCount(request.SignIn.RevocationCount, revocationCount))
}

// verifyOwner is verifySignIn for a request whose binding no Apply checks.
func (c deviceCall) verifyOwner(token *korvelv1.SignIn, action korvelv1.SignIn_Action, subject []byte) (*servicepb.VerifiedSignIn, error) {
	signIn, err := c.verifySignIn(token, action, subject)
	if err != nil {
		return nil, err
	}
	entry, err := c.readDirectoryEntry(c.caller.User)
	if err == nil && !account.IsOwner(entry, signIn, true) {
		err = account.NewOtherUserError(signIn, c.caller.User)
	}
	return signIn, err
}

// queryGroupShards calls every group shard, because the device may have left the groups that it changed.
func queryGroupShards[Out any](
	ctx context.Context, router shard.Router, query *servicepb.ChangeQuery,
	call func(context.Context, shard.Router, shard.ID, *servicepb.ChangeQuery) (*Out, error),
) ([]*Out, error) {
	ids := router.Layout().ListShards(shard.KindGroup)
	replies := make([]*Out, len(ids))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentChangeQueries)
	for index, id := range ids {
		calls.Go(func() (err error) {
			if replies[index], err = call(ctx, router, id, query); err != nil {
				return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "read the membership changes in shard %s: %v", id, err)
			}
			return nil
		})
	}
	return replies, calls.Wait()
}

// countChanges returns nil unless every group shard answers.
func (c deviceCall) countChanges(deviceKey []byte) *uint32 {
	ctx, cancel := context.WithTimeout(c.ctx, changeCountTimeout)
	defer cancel()
	query := &servicepb.ChangeQuery{User: c.caller.User, DeviceKey: deviceKey}
	replies, err := queryGroupShards(ctx, c.router, query, servicepb.CountChanges.Call)
	if err != nil {
		return nil
	}
	var total uint32
	for _, reply := range replies {
		total += reply.Count
	}
	return &total
}

func (c deviceCall) listChanges(request *korvelv1.ListMembershipChangesRequest) (*korvelv1.Response, error) {
	query, err := c.authorizeChangeQuery(request.DeviceKey, request.SinceUnixMs)
	if err != nil {
		return nil, err
	}
	query.Cursor = request.Cursor
	pages, err := queryGroupShards(c.ctx, c.router, query, servicepb.ListChanges.Call)
	if err != nil {
		return nil, err
	}
	merged := &korvelv1.ListMembershipChangesResponse{}
	for _, page := range pages {
		merged.Changes = append(merged.Changes, page.Changes...)
	}
	slices.SortFunc(merged.Changes, servicepb.CompareChanges)
	if len(merged.Changes) >= servicepb.MaxChangesPerPage {
		merged.Changes = merged.Changes[:servicepb.MaxChangesPerPage]
		merged.NextCursor = servicepb.BuildChangeCursor(merged.Changes[len(merged.Changes)-1])
	}
	err = c.supersedeDeactivatedUsers(merged.Changes)
	if err != nil {
		return nil, err
	}
	return &korvelv1.Response{Body: &korvelv1.Response_MembershipChanges{MembershipChanges: merged}}, nil
}

// supersedeDeactivatedUsers keeps changes from asking for the addition of a deactivated user, whose ID may have become
// another person's name. It needs no other shard.
func (c deviceCall) supersedeDeactivatedUsers(changes []*korvelv1.MembershipChange) error {
	var users []string
	for _, change := range changes {
		if change.State == korvelv1.MembershipChange_NEEDS_ADD {
			users = append(users, change.User)
		}
	}
	if len(users) == 0 {
		return nil
	}
	deactivatedUsers, err := readThrough(c.replica.ViewSnapshot, func(reader shard.Reader) (map[string]bool, error) {
		return account.SelectDeactivatedUsers(reader, users), nil
	})
	for _, change := range changes {
		if change.State == korvelv1.MembershipChange_NEEDS_ADD && deactivatedUsers[change.User] {
			change.State = korvelv1.MembershipChange_SUPERSEDED
		}
	}
	return err
}

func (c deviceCall) undoChanges(request *korvelv1.UndoMembershipChangesRequest, needsSignIn bool) (*korvelv1.Response, error) {
	if len(request.GroupIds) == 0 || max(len(request.GroupIds), len(request.ChangeIds)) > korvelv1.MaxChangesPerUndo {
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
			"group_ids has %d elements and change_ids %d, expected 1 to %d and at most as many",
			len(request.GroupIds), len(request.ChangeIds), korvelv1.MaxChangesPerUndo)
	}
	for index, id := range request.GroupIds {
		if len(id) != korvelv1.GroupIDBytes {
			return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
				"group_ids[%d] has %d bytes, expected %d", index, len(id), korvelv1.GroupIDBytes)
		}
	}
	sinceUnixMs, err := servicepb.ResolveTheftTime(request.SinceUnixMs, request.ChangeIds)
	if err != nil {
		return nil, err
	}
	query, err := c.authorizeChangeQuery(request.DeviceKey, sinceUnixMs)
	if err == nil && needsSignIn {
		err = c.checkUndoSignIn(request, query.ActiveRevocationCount)
	}
	if err != nil {
		return nil, err
	}
	var calls errgroup.Group
	var removedUserCount, reinstatedUserCount atomic.Uint32
	for _, id := range request.GroupIds {
		query := query.CloneVT()
		query.Undo = &korvelv1.UndoMembershipChangesRequest{GroupIds: [][]byte{id}, ChangeIds: request.ChangeIds, All: request.All}
		calls.Go(func() error {
			reply, err := c.undoInGroup(id, query)
			removedUserCount.Add(uint32(len(reply.GetRemovedUsers())))
			reinstatedUserCount.Add(uint32(len(reply.GetReinstatedUsers())))
			return err
		})
	}
	err = calls.Wait()
	reply := &korvelv1.UndoMembershipChangesResponse{
		RemovedUserCount: removedUserCount.Load(), ReinstatedUserCount: reinstatedUserCount.Load(),
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Undo{Undo: reply}}, err
}

func (c deviceCall) undoInGroup(groupID []byte, query *servicepb.ChangeQuery) (*servicepb.UndoResult, error) {
	destination := servicepb.LocateGroup(c.router.Layout(), groupID)
	query.UndoId, query.ActorDeviceKey, query.Administrator = []byte(rand.Text()), c.caller.DeviceKey, c.caller.Administrator
	reply, err := servicepb.UndoChanges.Call(c.ctx, c.router, destination, query)
	if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "shard %s has not confirmed the undo: %v", destination, err)
	}
	if len(reply.RemovedUsers)+len(reply.ReinstatedUsers) > 0 {
		_, err = c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_RecordUndo{RecordUndo: &accountpb.RecordUndo{
			DeviceKey: query.DeviceKey, GroupId: groupID, UndoId: query.UndoId,
			RemovedUsers: reply.RemovedUsers, ReinstatedUsers: reply.ReinstatedUsers,
		}}})
	}
	return reply, err
}
