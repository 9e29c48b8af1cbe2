package groupservice

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const maxConcurrentEvictions = 64

// isLeaveOutdated reports whether request names an earlier membership than that of member, which may be nil.
func isLeaveOutdated(request *korvelv1.LeaveRequest, member *grouppb.Member) bool {
	return request.AfterSequence != 0 && request.AfterSequence < member.GetReadmissionSequence()
}

func (c *call) requestLeave(request *korvelv1.LeaveRequest) error {
	if err := c.replica.ReadBarrier(c.ctx); err != nil { // A repeated request writes nothing.
		return err
	}
	_, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	member, removal, err := c.readRemoval(c.caller.User)
	switch {
	case err != nil || member.GetState() == korvelv1.Membership_REMOVED || isLeaveOutdated(request, member):
		return err
	case member == nil:
		return group.NewNotMemberError(c.id, c.caller.User)
	case member.State == korvelv1.Membership_EVICTED:
		return c.proposeCancelRejoin(c.caller.User, c.buildActor())
	case slices.ContainsFunc(removal.LeavingDevices, func(key []byte) bool { return bytes.Equal(key, c.caller.DeviceKey) }):
		return nil
	}
	kept := removal.LeavingDevices[max(0, len(removal.LeavingDevices)+1-korvelv1.MaxDevices):]
	removal.LeavingDevices = append(kept, c.caller.DeviceKey)
	return c.proposeRemoval(removal, c.buildActor())
}

// applyDeviceList precedes a commit that affects the user of removal. It turns a leave into an eviction if each leaving
// device is revoked. It also stores the active and approved devices as the recipients of an eviction's deposits, because
// the account's seal may be in flight (P8), and it sends none for a link before a repair's eviction (P7).
func (c *call) applyDeviceList(removal *grouppb.Removal, list *korvelv1.ListDevicesResponse) error {
	devices := list.GetDevices()
	group.DropRevokedLeavers(removal, devices)
	if len(devices) == 0 || len(removal.LeavingDevices) > 0 {
		return nil
	}
	var minimum *grouppb.Minimum
	err := c.readSnapshot(func(view *group.View) error { minimum = view.GetMinimum(removal.User); return nil })
	seal := &servicepb.SealRequest{
		User: removal.User, RevocationCount: list.RevocationCount, GroupIds: [][]byte{c.id[:]},
		DeviceKeys: listActiveKeys(devices), ApprovedKeys: list.ApprovedKeys,
	}
	for _, device := range devices {
		seal.RevocationCount = max(seal.RevocationCount, device.RevocationCount)
	}
	if err == nil && group.RaisesMinimum(seal, minimum) {
		_, err = c.sealGroups(c.ctx, seal)
	}
	return err
}

func (s *service) evictUser(ctx context.Context, request *servicepb.EvictRequest) (*servicepb.Empty, error) {
	if err := s.replica.ReadBarrier(ctx); err != nil { // A repeated request writes nothing.
		return nil, err
	}
	var evictions errgroup.Group
	evictions.SetLimit(maxConcurrentEvictions)
	for _, groupID := range request.GroupIds {
		evictions.Go(func() error {
			id, err := group.ParseID(groupID)
			if err != nil {
				return err
			}
			return (&call{service: s, ctx: ctx, id: id}).evictLeaf(request)
		})
	}
	return &servicepb.Empty{}, evictions.Wait()
}

func (c *call) evictLeaf(request *servicepb.EvictRequest) error {
	_, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	member, removal, err := c.readRemoval(request.User)
	switch {
	case err != nil:
		return err
	case member.GetState() == korvelv1.Membership_EVICTED && !request.MayRejoin:
		return c.proposeCancelRejoin(request.User, nil)
	case member.GetState() != korvelv1.Membership_MEMBER:
		return nil
	case removal.IsDeactivated:
		return c.repeatIfAllDeactivated(removal)
	case request.MayRejoin && max(member.RevocationCount, removal.EvictBelowCount) >= request.RevocationCount:
		return nil
	}
	removal.EvictBelowCount, removal.IsDeactivated = request.RevocationCount, !request.MayRejoin
	return c.proposeRemoval(removal, nil)
}

// repeatIfAllDeactivated ends the memberships that release 0.2.0 kept, although no member could commit their removals.
func (c *call) repeatIfAllDeactivated(removal *grouppb.Removal) error {
	hasCommitter := true
	err := c.readSnapshot(func(view *group.View) error {
		if row := view.GetGroup(c.id); row != nil {
			hasCommitter = len(view.ListDeactivations(c.id, row)) < int(row.MemberCount)
		}
		return nil
	})
	if err != nil || hasCommitter {
		return err
	}
	return c.proposeRemoval(removal, nil)
}

// readRemoval returns a new removal if none is pending.
func (c *call) readRemoval(user string) (member *grouppb.Member, removal *grouppb.Removal, err error) {
	err = c.readSnapshot(func(view *group.View) error {
		if member, removal = view.GetMember(c.id, user), view.GetRemoval(c.id, user); removal == nil {
			removal = &grouppb.Removal{User: user}
		}
		removal.EscrowKey = view.FindRebuildEscrowKey(view.GetGroup(c.id), user)
		return nil
	})
	return member, removal, err
}

// proposeRemoval and proposeCancelRejoin take a nil actor for a request of the service.
func (c *call) proposeRemoval(removal *grouppb.Removal, actor *servicepb.Actor) error {
	var command *grouppb.RequestRemoval
	_, epoch, err := c.loadMembership(removal.User)
	if err == nil {
		command, err = c.admitter.BuildRemoval(epoch, removal)
	}
	if err == nil {
		body := &grouppb.Command_RequestRemoval{RequestRemoval: command}
		_, err = c.proposeWrite(&grouppb.Command{Actor: actor, Body: body})
	}
	return err
}

func (c *call) cancelRejoin(request *korvelv1.CancelRejoinRequest) error {
	if len(request.User) > korvelv1.MaxNameBytes {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "user has %d bytes, the limit is %d", len(request.User), korvelv1.MaxNameBytes)
	}
	_, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	if err := c.readSnapshot(func(view *group.View) error {
		if view.GetMember(c.id, c.caller.User).GetState() != korvelv1.Membership_MEMBER {
			return group.NewNotMemberError(c.id, c.caller.User)
		}
		return nil
	}); err != nil {
		return err
	}
	return c.proposeCancelRejoin(request.User, c.buildActor())
}

func (c *call) proposeCancelRejoin(user string, actor *servicepb.Actor) error {
	body := &grouppb.Command_CancelRejoin{CancelRejoin: &korvelv1.CancelRejoinRequest{User: user}}
	_, err := c.proposeWrite(&grouppb.Command{Actor: actor, Body: body})
	return err
}
