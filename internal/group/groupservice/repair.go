package groupservice

import (
	"time"

	"korvel.example/korvel/internal/group"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// leaseRepair reads the user's joins under the group's lock, so a user whom the previous holder has
// restored never gets the lease.
func (c *call) leaseRepair(request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	if len(request.SeenRemovals) > 0 {
		return c.listRemainingUsers(request.SeenRemovals)
	} else if request.LockoutEpoch != nil {
		return c.listUnjoinedUsers(*request.LockoutEpoch)
	}
	if request.Release && request.RebuiltSequence != 0 {
		if err := c.finishRebuild(request.RebuiltSequence); err != nil {
			return nil, err
		}
	}
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	response := &korvelv1.LeaseRepairResponse{}
	if request.Release {
		coordinator.repairLease.Release(c.caller.DeviceKey)
		return response, nil
	}
	return response, c.readSnapshot(func(view *group.View) error {
		member, err := view.GetEntitledMember(c.id, c.caller.User)
		if err != nil {
			return err
		}
		response.LatestJoinSequence = member.Joins[len(member.Joins)-1].Sequence
		row, isNeeded := view.GetGroup(c.id), response.LatestJoinSequence <= request.AfterSequence
		acquire := coordinator.repairLease.Acquire
		if request.OnlyForRebuild {
			response.RestoreSequence, response.RemovedUsers = row.GetRebuild().GetRestoreSequence(), row.GetRebuild().GetRemovedUsers()
			isNeeded, acquire = response.RestoreSequence != 0, coordinator.repairLease.AcquireForRebuild
		}
		response.Granted = isNeeded && acquire(c.caller.User, c.caller.DeviceKey, int(row.GetMemberCount()), time.Now())
		return nil
	})
}

func (c *call) listUnjoinedUsers(epoch uint64) (*korvelv1.LeaseRepairResponse, error) {
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return nil, err
	}
	response := &korvelv1.LeaseRepairResponse{}
	return response, c.runRead(func() error {
		return c.readSnapshot(func(view *group.View) error {
			_, err := view.GetEntitledMember(c.id, c.caller.User)
			if err == nil {
				response.UnjoinedUsers = view.ListUnjoinedUsers(c.id, epoch)
			}
			return err
		})
	})
}
