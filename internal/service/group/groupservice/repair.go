package groupservice

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxNamedConfirmers bounds the list of users in an invitation. Above it, almost any member can confirm.
const maxNamedConfirmers = 64

func (c *call) leaseRepair(request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	listsUsers := request.UnrepairedEpoch != 0 || request.UnconfirmedEpoch != 0 || request.AfterRevokedCommit
	switch {
	case len(request.SeenRemovals) > 0:
		return c.listRemainingUsers(request.SeenRemovals)
	case listsUsers && request.AfterSequence != 0:
		return c.leaseUnjoinedUsers(request)
	case listsUsers:
		return c.listUnjoinedUsers(request)
	case !request.Release:
		if request.OnlyForRebuild {
			err := c.finishPartialRebuild()
			if err != nil {
				return nil, err
			}
		}
		return c.acquireRepairLease(request)
	case request.RebuiltSequence != 0:
		keyUpdate, err := c.finishRebuild(request.RebuiltSequence)
		if err != nil {
			return nil, err
		} else if keyUpdate != nil {
			return &korvelv1.LeaseRepairResponse{KeyUpdate: keyUpdate}, nil
		}
	}
	c.releaseRepairLease()
	return &korvelv1.LeaseRepairResponse{}, nil
}

// leaseUnjoinedUsers takes the lease first, so that the list lacks the users whom the previous holder has restored.
func (c *call) leaseUnjoinedUsers(request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	lease, err := c.acquireRepairLease(&korvelv1.LeaseRepairRequest{AfterSequence: request.AfterSequence})
	if err != nil {
		return nil, err
	}
	response, err := c.listUnjoinedUsers(request)
	if err == nil && !response.IsRepairComplete() {
		if response.Granted = lease.Granted; request.AfterRevokedCommit && !lease.Granted {
			err = c.inviteNewerRepairer()
		}
	} else if lease.Granted {
		c.releaseRepairLease()
	}
	return response, err
}

// inviteNewerRepairer asks a connected member to repair the group, if the lease is withheld from the caller.
func (c *call) inviteNewerRepairer() error {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	isAwaited := coordinator.AwaitsNewerRepairer(time.Now())
	unlock()
	if !isAwaited {
		return nil
	}
	invitation := &korvelv1.CommitInvitation{IsRepair: true}
	err := c.readSnapshot(func(view *group.View) error { invitation.Epoch = view.GetGroup(c.id).GetEpoch(); return nil })
	if err == nil {
		c.config.PushToOneMember(c.ctx, c.replica.ShardID(), &servicepb.MemberPushRequest{
			Update: &korvelv1.GroupUpdate{GroupId: c.id[:], CommitInvitation: invitation}, ExcludedUsers: []string{c.caller.User},
		}, 0)
	}
	return err
}

func (c *call) releaseRepairLease() {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	coordinator.ReleaseRepair(c.caller.DeviceKey)
}

// acquireRepairLease reads the user's joins under the group's lock, so a user whom the previous holder has
// restored never gets the lease.
func (c *call) acquireRepairLease(request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	response := &korvelv1.LeaseRepairResponse{}
	return response, c.readSnapshot(func(view *group.View) error {
		member, err := view.GetEntitledMember(c.id, c.caller.User)
		if err != nil {
			return err
		}
		response.LatestJoinSequence = member.Joins[len(member.Joins)-1].Sequence
		row, isNeeded := view.GetGroup(c.id), response.LatestJoinSequence <= request.AfterSequence
		if request.AfterKeyTable != nil {
			response.LastKeyTableSequence = row.GetLastKeyTableSequence()
			isNeeded = isNeeded && response.LastKeyTableSequence <= *request.AfterKeyTable
		}
		if request.OnlyForRebuild {
			// An evicted user's rejoin waits for no key update.
			rebuild := group.GetPendingRebuild(row, canUpdateKeys(c.caller) && member.State == korvelv1.Membership_MEMBER)
			response.RestoreSequence, response.RemovedUsers = rebuild.GetRestoreSequence(), rebuild.GetRemovedUsers()
			isNeeded = response.RestoreSequence != 0
		}
		response.Granted = isNeeded && coordinator.AcquireRepair(scheduler.RepairClaim{
			User: c.caller.User, DeviceKey: c.caller.DeviceKey, MemberCount: int(row.GetMemberCount()), IsRebuild: request.OnlyForRebuild,
			IsEvicted:  member.State == korvelv1.Membership_EVICTED && row.GetRebuild() == nil,
			IsOutdated: c.caller.ClientVersion < korvelv1.ClientVersion4,
		}, time.Now())
		return nil
	})
}

func (c *call) listUnjoinedUsers(request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	if len(request.SkippedUsers) > korvelv1.MaxSkippedUsers {
		return nil, korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
			"skipped_users has %d elements, the limit is %d", len(request.SkippedUsers), korvelv1.MaxSkippedUsers)
	} else if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return nil, err
	}
	plan, err := c.planRepair(request)
	if err != nil {
		return nil, err
	}
	outdatedUsers, err := c.findOutdatedUsers(plan)
	if err != nil {
		return nil, err
	}
	response := plan.BuildResponse(outdatedUsers)
	if plan.RevokedCommits != nil && response.IsRepairComplete() {
		body := &grouppb.Command_FinishRepair{FinishRepair: plan.RevokedCommits}
		_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: body})
		return response, err
	} else if response.RecoveryKeys != nil && plan.AwaitsRefresh && request.AfterSequence != 0 {
		return nil, korvelv1.Errorf(korvelv1.Error_GROUP_SEALED, "recovery entries must follow the replacement of the revoked leaves")
	}
	skippedUsers, err := c.selectSkippedUsers(request.SkippedUsers, response)
	if err != nil {
		return nil, err
	}
	if request.InviteConfirmation && plan.NeedsConfirmation {
		response.IsConfirmationInvited = c.inviteConfirmation(plan.Epoch, response.UnjoinedUsers)
	}
	return response, c.evictSkippedUsers(skippedUsers, plan.Head)
}

func (c *call) planRepair(request *korvelv1.LeaseRepairRequest) (plan *group.RepairPlan, err error) {
	err = c.runRead(func() error {
		return c.readSnapshot(func(view *group.View) (err error) {
			plan, err = view.PlanRepair(c.id, c.caller.User, request, c.caller.ClientVersion >= korvelv1.ClientVersion4)
			return err
		})
	})
	return plan, err
}

// finishNeedlessRepair spares a sender two round trips if no other member depends on the revoked commits, as in a group
// of two or after a later repair. After an error it returns false, and the sender asks for itself.
func (c *call) finishNeedlessRepair() (isFinished bool) {
	response, err := c.listUnjoinedUsers(&korvelv1.LeaseRepairRequest{AfterRevokedCommit: true})
	return err == nil && response.IsRepairComplete()
}

// isRepairDue reports whether a message would get REPAIR_REQUIRED.
func (c *call) isRepairDue() (isDue bool) {
	_ = c.readSnapshot(func(view *group.View) error { isDue = view.GetGroup(c.id).GetRevokedCommits() != nil; return nil })
	return isDue && !c.finishNeedlessRepair()
}

// selectSkippedUsers returns the requested users whom response lists. A revocation voids a user's KeyPackages while a
// sibling may be about to resync, so the seal decides whether that user is evicted. An offender is the exception: until
// its leaf is gone, recovery entries may restore nobody.
func (c *call) selectSkippedUsers(requested []string, response *korvelv1.LeaseRepairResponse) (selected []string, err error) {
	if len(requested) == 0 {
		return nil, nil
	}
	err = c.readSnapshot(func(view *group.View) error {
		if !view.HasLeaf(c.id, c.caller.User) {
			return nil
		}
		row := view.GetGroup(c.id)
		for _, user := range response.UnjoinedUsers {
			if !slices.Contains(requested, user) {
				continue
			} else if view.HasStaleLeaf(c.id, row, user) && !slices.Contains(response.RecoveryKeys.GetOffenders(), user) {
				return korvelv1.Errorf(korvelv1.Error_GROUP_SEALED, "user %q of skipped_users has a stale leaf", user)
			}
			selected = append(selected, user)
		}
		return nil
	})
	return selected, err
}

// evictSkippedUsers spares those of users who join after head, at which they were listed.
func (c *call) evictSkippedUsers(users []string, head uint64) error {
	var evictions errgroup.Group
	evictions.SetLimit(maxConcurrentEvictions)
	for _, user := range users {
		eviction := &call{service: c.service, ctx: c.ctx, id: c.id, caller: c.caller}
		evictions.Go(func() error { return eviction.evictSkippedUser(user, head) })
	}
	return evictions.Wait()
}

// inviteConfirmation reports whether a connected member has been asked to commit in epoch.
func (c *call) inviteConfirmation(epoch uint64, unjoinedUsers []string) bool {
	invitation := &korvelv1.CommitInvitation{Epoch: epoch, IsConfirmation: true}
	request := &servicepb.MemberPushRequest{
		Update: &korvelv1.GroupUpdate{GroupId: c.id[:], CommitInvitation: invitation}, ExcludedUsers: []string{c.caller.User},
	}
	if len(unjoinedUsers) <= maxNamedConfirmers {
		request.IncludedUsers = unjoinedUsers
	}
	return c.config.PushToOneMember(c.ctx, c.replica.ShardID(), request, 0) != ""
}

// inferConfirmation sets confirms_epoch for another implementation, which has followed every commit since its join.
func (c *call) inferConfirmation(request *korvelv1.CommitRequest) error {
	return c.readSnapshot(func(view *group.View) error {
		request.ConfirmsEpoch = view.IsJoinConfirmed(c.id, c.caller.User)
		return nil
	})
}
