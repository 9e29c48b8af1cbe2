package groupservice

import (
	"context"
	"slices"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// inquiryTimeout bounds the time for which an unavailable account delays the group's ordinary commits.
const inquiryTimeout = time.Second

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
	_, err := s.proposeCommand(ctx, &grouppb.Command{Body: &grouppb.Command_Seal{Seal: request}})
	return &servicepb.Empty{}, err
}

func newStaleLeafError(user string) error {
	return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "the leaf of user %q is stale: refresh it", user)
}

// sealState is what a member who wants to send must wait for.
type sealState struct {
	isSealed bool
	// awaitedUsers have a stale leaf whose removal the service does not propose.
	awaitedUsers []string
	epoch        uint64
}

// readSealState reuses the users of previous if it can. Within an epoch, leaves only become stale.
func (c *call) readSealState(previous sealState) (state sealState, err error) {
	err = c.readSnapshot(func(view *group.View) error {
		row := view.GetGroup(c.id)
		if view.GetMember(c.id, c.caller.User).GetState() != korvelv1.Membership_MEMBER {
			return group.NewNotMemberError(c.id, c.caller.User)
		}
		if view.HasStaleLeaf(c.id, row, c.caller.User) {
			return newStaleLeafError(c.caller.User)
		}
		state.isSealed, state.epoch = group.IsSealed(row), row.GetEpoch()
		if state.epoch == previous.epoch && !row.GetHasRemovals() && int(row.GetStaleLeafCount()) == len(previous.awaitedUsers) {
			state.awaitedUsers = previous.awaitedUsers
		} else if state.isSealed {
			state.awaitedUsers = slices.DeleteFunc(view.ListStaleUsers(c.id), func(user string) bool {
				return row.HasRemovals && view.GetRemoval(c.id, user) != nil
			})
		}
		return nil
	})
	return state, err
}

func (c *call) awaitUnseal(request *korvelv1.AwaitUnsealRequest) (*korvelv1.AwaitUnsealResponse, error) {
	state, err := c.waitAsSender(maxWaitTime)
	if err != nil {
		return nil, err
	}
	response := &korvelv1.AwaitUnsealResponse{Sealed: state.isSealed}
	response.CommitRequired = state.isSealed && len(state.awaitedUsers) == 0
	response.Missed, err = c.fetchReplay(&korvelv1.FetchRequest{AfterSequence: request.AfterSequence, UseReplayLimit: true})
	return response, err
}

// waitAsSender waits until no user is awaited, or for timeout.
func (c *call) waitAsSender(timeout time.Duration) (sealState, error) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	return c.waitForRefreshes(coordinator, timeout, true)
}

// waitForRefreshes keeps the accounts of the awaited users informed that a member waits. A committer,
// unlike a sender, waits only while a refresh is expected, and causes no eviction.
func (c *call) waitForRefreshes(coordinator *coordinator, timeout time.Duration, isSender bool) (state sealState, err error) {
	for deadline := time.Now().Add(timeout); ; {
		version := coordinator.getVersion()
		err = coordinator.runUnlocked(func() (err error) { state, err = c.readSealState(state); return err })
		if err != nil || len(state.awaitedUsers) == 0 {
			return state, err
		}
		now := time.Now()
		if coordinator.sealWait.StartInquiry(isSender, now) {
			users := coordinator.sealWait.SelectInquiredUsers(state.awaitedUsers, c.refreshWorkers.measureBacklog() > 0)
			c.startInquiry(users, isSender, coordinator.sealWait.GetWaitTime())
		}
		if !now.Before(deadline) || c.ctx.Err() != nil || !isSender && !coordinator.sealWait.ExpectsRefresh(state.awaitedUsers) {
			return state, nil
		}
		if version == coordinator.getVersion() {
			coordinator.waitForChange(c.ctx, min(deadline.Sub(now), group.InquiryInterval))
		}
	}
}

// startInquiry calls each account shard in a goroutine of its own, so that an unavailable one delays no other.
func (c *call) startInquiry(users []string, mayEvict bool, waitTime time.Duration) {
	ctx := c.replica.LeaderContext() // The calls outlive the request.
	if ctx == nil {
		return
	}
	background, batches := &call{service: c.service, ctx: ctx, id: c.id}, map[shard.ID][]string{}
	for _, user := range users {
		destination := servicepb.LocateAccount(c.router.Layout(), user)
		batches[destination] = append(batches[destination], user)
	}
	for destination, batch := range batches {
		go background.expediteRefreshes(destination, batch, mayEvict, waitTime)
	}
}

func (c *call) expediteRefreshes(destination shard.ID, users []string, mayEvict bool, waitTime time.Duration) {
	ctx, cancel := context.WithTimeout(c.ctx, inquiryTimeout)
	defer cancel()
	request := &servicepb.ExpediteRequest{GroupId: c.id[:], Users: users, WaitedMs: waitTime.Milliseconds()}
	if start := c.leadershipStart.Load(); start != nil {
		request.AvailableMs = time.Since(*start).Milliseconds()
	}
	response, _ := servicepb.Expedite.Call(ctx, c.router, destination, request) // No reply means UNDECIDED.
	verdicts := make([]servicepb.ExpediteResponse_Verdict, len(users))
	copy(verdicts, response.GetVerdicts())
	for index, user := range users {
		if !mayEvict || verdicts[index] == servicepb.ExpediteResponse_UPGRADE_PENDING {
			continue
		}
		if verdicts[index] == servicepb.ExpediteResponse_EVICT || c.chargeSealBudget(user) {
			if err := c.evictStaleLeaf(user); err != nil { // The next inquiry repeats it.
				c.config.Logger.Debug("early eviction not proposed", "shard", c.replica.ShardID(), "error", err)
			}
		}
	}
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	for index, user := range users {
		coordinator.sealWait.RecordVerdict(user, verdicts[index])
	}
}

// chargeSealBudget ignores errors of the shard, because the next inquiry repeats both the read and the write.
func (c *call) chargeSealBudget(user string) (isExhausted bool) {
	var member *grouppb.Member
	_ = c.readSnapshot(func(view *group.View) error { member = view.GetMember(c.id, user); return nil })
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	budget, isExhausted := coordinator.sealWait.ChargeBudget(user, member, time.Now())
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

// yieldToRefreshes holds back a commit that leaves the stale leaves as they are, while a sibling is working
// on one of them. The refresh then wins its epoch at the first attempt.
func (c *handshakeCall) yieldToRefreshes() error {
	if c.staleLeafCount == 0 || c.handshake.MayReplaceLeaves() {
		return nil
	}
	state, err := c.waitForRefreshes(c.coordinator, maxWaitTime/2, false)
	if turnErr := c.checkTurn(); turnErr != nil {
		return turnErr
	}
	if err == nil && c.coordinator.sealWait.ExpectsRefresh(state.awaitedUsers) {
		c.ordinaryTurn = &group.Turn{} // The request has waited enough.
		return group.ErrConflict
	}
	return err
}
