package groupservice

import (
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxDelegationTime allows for a collection and a turn, and is still within the router's timeout.
const maxDelegationTime = 4 * time.Second

// awaitTurn queues a request and waits, with the lock released, for its turn. After a timeout it
// returns the turn that brings the device back at the lowest cost.
func (c *call) awaitTurn(coordinator *coordinator, arrival group.Arrival, memberCount int) group.Turn {
	scheduler, start := &coordinator.scheduler, time.Now()
	timeout := maxWaitTime
	if arrival.Delegates || arrival.StaleLeafCount > 0 {
		timeout = maxDelegationTime
	}
	scheduler.SetBacklog(c.refreshWorkers.measureBacklog())
	if !scheduler.Enter(arrival, memberCount, start) {
		return group.Turn{}
	}
	defer func() { scheduler.Exit(arrival, time.Now()) }()
	var invitedUsers []string
	for now := start; now.Sub(start) < timeout && c.ctx.Err() == nil; now = time.Now() {
		scheduler.SetBacklog(c.refreshWorkers.measureBacklog())
		switch turn := scheduler.Poll(arrival, now); {
		case turn.InvitesMember:
			user := c.inviteCommitter(coordinator, turn.Proposals, invitedUsers)
			invitedUsers = append(invitedUsers, user)
			if user == "" {
				scheduler.AbandonDelegation(arrival.User, time.Now())
			}
		case turn.PollAt.IsZero():
			return turn
		default:
			coordinator.waitForChange(c.ctx, min(turn.PollAt.Sub(now), timeout-now.Sub(start)))
		}
	}
	return group.Turn{SubmitProposal: arrival.Class == group.ClassRefresh}
}

// inviteCommitter asks one connected member to commit proposals. It returns that user, or "" if there is none.
func (c *call) inviteCommitter(coordinator *coordinator, proposals []*korvelv1.Record, excludedUsers []string) string {
	invitation := &korvelv1.CommitInvitation{Epoch: coordinator.epoch, Proposals: proposals}
	coordinator.Unlock()
	defer coordinator.Lock()
	request := &servicepb.MemberPushRequest{Update: &korvelv1.GroupUpdate{GroupId: c.id[:], CommitInvitation: invitation}}
	request.ExcludedUsers = append(request.ExcludedUsers, excludedUsers...)
	for _, proposal := range proposals {
		request.ExcludedUsers = append(request.ExcludedUsers, proposal.User)
	}
	// Only the first invitation prefers a neighbor, so that two unresponsive ones cannot fail every delegation.
	if len(excludedUsers) == 0 && len(proposals) > 0 {
		if epoch := c.epochs.getNewestEpoch(c.id); epoch != nil {
			request.PreferredUsers = epoch.ListNeighbors(proposals[0].User)
		}
	}
	return c.config.PushToOneMember(c.ctx, c.replica.ShardID(), request)
}
