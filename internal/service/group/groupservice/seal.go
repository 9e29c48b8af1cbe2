package groupservice

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// pollTimeout bounds the calls to an unavailable account that a waiting sender has in flight.
const pollTimeout = time.Second

func (s *service) sealGroups(ctx context.Context, request *servicepb.SealRequest) (*servicepb.Empty, error) {
	for _, groupID := range request.GroupIds {
		if _, err := group.ParseID(groupID); err != nil {
			return nil, err
		}
	}
	s.fillBudget.pauseFor(fillPauseAfterSeal)
	if s.config.ExpectRefreshes != nil {
		s.config.ExpectRefreshes(len(request.GroupIds))
	}
	command := &grouppb.Command{Hints: s.FindHints(request.GroupIds...), Body: &grouppb.Command_Seal{Seal: request}}
	_, err := s.proposeCommand(ctx, command)
	return &servicepb.Empty{}, err
}

func newStaleLeafError(user string) error {
	return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "the leaf of user %q is stale: refresh it", user)
}

// sealState is what a member who wants to send must wait for.
type sealState struct {
	// isBlocked means that the sender must wait for a commit.
	isBlocked bool
	// awaitedUsers have a stale leaf that blocks the sender, and whose removal the service does not propose.
	awaitedUsers []string
	epoch        uint64
	// wrap is not nil if the group is sealed, but may accept a wrapped message.
	wrap *group.WrapPlan
	// invitation asks the sender to replace stale leaves itself.
	invitation *korvelv1.CommitInvitation
}

// readSealState reuses the users of previous if it can. Within an epoch, leaves only become stale.
func (c *call) readSealState(previous sealState, wrapEpoch uint64) (state sealState, err error) {
	err = c.readSnapshot(func(view *group.View) error {
		row := view.GetGroup(c.id)
		if view.GetMember(c.id, c.caller.User).GetState() != korvelv1.Membership_MEMBER {
			return group.NewNotMemberError(c.id, c.caller.User)
		}
		if view.HasStaleLeaf(c.id, row, c.caller.User) {
			return newStaleLeafError(c.caller.User)
		}
		state.isBlocked, state.epoch = group.IsSealed(row), row.GetEpoch()
		if state.isBlocked && wrapEpoch != 0 && wrapEpoch <= state.epoch {
			state.wrap = view.PlanWrap(c.id, c.caller.User)
		}
		switch {
		case !state.isBlocked:
			return nil
		case state.wrap != nil:
			state.awaitedUsers = view.ListRevokedCommitters(c.id, row)
			state.isBlocked = len(state.awaitedUsers) > 0
		case state.epoch == previous.epoch && !row.HasRemovals && int(row.StaleLeafCount) == len(previous.awaitedUsers):
			state.awaitedUsers = previous.awaitedUsers
			return nil
		default:
			state.awaitedUsers = view.ListStaleUsers(c.id)
		}
		state.awaitedUsers = slices.DeleteFunc(state.awaitedUsers, func(user string) bool {
			return row.HasRemovals && view.GetRemoval(c.id, user) != nil
		})
		return nil
	})
	if err == nil && state.wrap != nil && c.obtainWrapTable(state.wrap) == nil {
		return c.readSealState(previous, 0)
	}
	return state, err
}

func (c *call) awaitUnseal(request *korvelv1.AwaitUnsealRequest) (*korvelv1.AwaitUnsealResponse, error) {
	start := time.Now()
	state, err := c.waitAsSender(maxWaitTime, request)
	if err != nil {
		return nil, err
	}
	response := &korvelv1.AwaitUnsealResponse{Sealed: state.isBlocked, CommitInvitation: state.invitation}
	response.CommitRequired = state.isBlocked && len(state.awaitedUsers) == 0
	if response.CommitRequired && request.CommitPauseMs > 0 {
		c.pauseForRemoval(time.Duration(request.CommitPauseMs) * time.Millisecond)
	}
	sender, canWrap := group.NewDepositor(c.caller.User, c.caller.DeviceKey), request.WrapEpoch != 0
	response.RepairRequired = !state.isBlocked && canWrap && c.isRepairDue()
	if !state.isBlocked && !response.RepairRequired && request.CommitPauseMs > 0 {
		c.pauseCommits(scheduler.Send{
			Device: sender.GetDeviceDigest(), Duration: time.Duration(request.CommitPauseMs) * time.Millisecond,
			Waited: c.waited + time.Since(start), CanWrap: canWrap,
		})
	}
	if !state.isBlocked && c.caller.HandlesDeposits {
		response.EscrowRecipients = c.findRequiredRecipients(sender, canWrap)
	}
	response.Missed, err = c.fetchReplay(&korvelv1.FetchRequest{AfterSequence: request.AfterSequence, UseReplayLimit: true})
	return response, err
}

// waitAsSender waits until no user is awaited, or for timeout, and keeps the accounts of the awaited users informed.
func (c *call) waitAsSender(timeout time.Duration, request *korvelv1.AwaitUnsealRequest) (state sealState, err error) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	start, earlierWait := time.Now(), time.Duration(request.SealWaitMs)*time.Millisecond
	for deadline := start.Add(timeout); ; {
		version := coordinator.GetVersion()
		err = coordinator.runUnlocked(func() (err error) { state, err = c.readSealState(state, request.WrapEpoch); return err })
		if err != nil || len(state.awaitedUsers) == 0 {
			return state, err
		}
		c.expediteBacklog(coordinator)
		if state.invitation = c.inviteSender(coordinator); state.invitation != nil {
			return state, nil
		}
		now := time.Now()
		// A proposal in the log would make all members compete with the invited one.
		polledUsers := slices.DeleteFunc(slices.Clone(state.awaitedUsers), coordinator.Offers.AwaitsEviction)
		due := coordinator.PollSeal(scheduler.SealPoll{
			AwaitedUsers: polledUsers, Waited: earlierWait + now.Sub(start),
			MaxWait: c.config.MaxSealWait, HasBacklog: c.refreshWorkers.measureBacklog() > 0,
		}, now)
		if due != nil {
			c.startPoll(due, coordinator.GetLastHoldEnd())
		}
		if !now.Before(deadline) || c.ctx.Err() != nil {
			return state, nil
		}
		if version == coordinator.GetVersion() {
			coordinator.waitForChange(c.ctx, min(deadline.Sub(now), scheduler.SealPollInterval))
		}
	}
}

// accountPoll is one round of calls to the accounts of a group's awaited users.
type accountPoll struct {
	*call
	*scheduler.AccountPoll
	// lastHoldEnd restarts the timeout of a sibling that makes no progress.
	lastHoldEnd time.Time
}

// startPoll calls each account shard in a goroutine of its own, so that an unavailable one delays no other.
func (c *call) startPoll(due *scheduler.AccountPoll, lastHoldEnd time.Time) {
	ctx := c.replica.LeaderContext() // The calls outlive the request.
	if ctx == nil {
		return
	}
	background, batches := accountPoll{&call{service: c.service, ctx: ctx, id: c.id}, due, lastHoldEnd}, map[shard.ID][]string{}
	for _, user := range due.Users {
		destination := servicepb.LocateAccount(c.router.Layout(), user)
		batches[destination] = append(batches[destination], user)
	}
	for destination, batch := range batches {
		go background.expediteRefreshes(destination, batch)
	}
}

func (c accountPoll) expediteRefreshes(destination shard.ID, users []string) {
	ctx, cancel := context.WithTimeout(c.ctx, pollTimeout)
	defer cancel()
	request := &servicepb.ExpediteRequest{GroupId: c.id[:], Users: users, WaitedMs: c.WaitTime.Milliseconds()}
	if start := c.leadershipStart.Load(); start != nil {
		request.AvailableMs = min(time.Since(*start), time.Since(c.lastHoldEnd)).Milliseconds()
	}
	response, _ := servicepb.Expedite.Call(ctx, c.router, destination, request) // No reply means UNDECIDED.
	for index, user := range users {
		verdict := scheduler.GetVerdict(response, index)
		isOverdue := response != nil && slices.Contains(c.OverdueUsers, user)
		if verdict == servicepb.ExpediteResponse_EVICT || isOverdue || c.chargeSealBudget(user) {
			if err := c.evictStaleLeaf(user); err != nil { // The next poll repeats it.
				c.config.Logger.Debug("early eviction not proposed", "shard", c.replica.ShardID(), "error", err)
			}
		}
	}
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	coordinator.RecordVerdicts(users, response, time.Now())
}

// chargeSealBudget ignores errors of the shard, because the next poll repeats both the read and the write.
func (c *call) chargeSealBudget(user string) (isExhausted bool) {
	var member *grouppb.Member
	_ = c.readSnapshot(func(view *group.View) error { member = view.GetMember(c.id, user); return nil })
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	budget, isExhausted := coordinator.ChargeSealBudget(user, member, time.Now())
	unlock()
	if budget != nil {
		_, _ = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: &grouppb.Command_SealBudget{SealBudget: budget}})
	}
	return isExhausted
}

func (c *call) evictStaleLeaf(user string) error {
	request := &servicepb.EvictRequest{User: user, MayRejoin: true}
	err := c.readSnapshot(func(view *group.View) error {
		request.RevocationCount = view.GetMinimum(user).GetRevocationCount()
		return nil
	})
	if err != nil {
		return err
	}
	return c.evictLeaf(request)
}
