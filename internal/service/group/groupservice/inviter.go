package groupservice

import (
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// invitationPlan asks for one commit of a group's usable offers.
type invitationPlan struct {
	invitation  *korvelv1.CommitInvitation
	offers      []*group.Offer
	evictions   group.HeldProposals
	memberCount int
	// neighbors are the users whose commit would refill the nodes that the first Remove blanks.
	neighbors []string
}

// runInviter invites members until the group has no offer left, or none of them commits. Like all functions of this
// file, it is called with the group's lock held.
func (c *call) runInviter(coordinator *coordinator) {
	defer coordinator.Offers.StopInviter()
	c.invitationLoad.AddAwaitedCount(1)
	defer c.invitationLoad.AddAwaitedCount(-1)
	for failureCount := 0; coordinator.Offers.HasOffers() && c.ctx.Err() == nil; {
		if delay := coordinator.GetRefreshDelay(time.Now()); delay > 0 {
			coordinator.waitForChange(c.ctx, delay)
			continue
		}
		plan := c.planInvitation(coordinator, c.refreshWorkers)
		if plan == nil {
			if !coordinator.Offers.HasNewOffer() {
				return
			}
			continue
		}
		epoch := plan.invitation.Epoch
		// A waiting sender may have the invitation.
		isInvited := coordinator.Offers.GetRemainingTerm(epoch, time.Now()) > 0 || c.inviteMember(coordinator, plan)
		if c.awaitAnswer(coordinator, epoch) {
			failureCount = 0
			continue
		} else if coordinator.GetRefreshDelay(time.Now()) > 0 { // The hold has cancelled the invitation.
			continue
		}
		failureCount++
		isLast := !isInvited || failureCount >= scheduler.MaxInvitations
		// The commits of several users' siblings would conflict, so they are the last resort.
		if isLast || !coordinator.Offers.HasOtherOffer(plan.offers[0].User) {
			c.reportUnattended(plan.offers)
		}
		if isLast && !coordinator.Offers.HasNewOffer() {
			return
		}
	}
}

// maxUnattendedJobOffers bounds the commits that compete for one epoch after a report. The accounts repeat the other
// offers, which starts another invitation.
const maxUnattendedJobOffers = 8

func (c *call) reportUnattended(offers []*group.Offer) {
	jobOfferCount := 0
	for _, index := range rand.Perm(len(offers)) { // The same siblings might fail again.
		offer := offers[index]
		if offer.IsJob {
			jobOfferCount++
		}
		if !offer.IsJob || jobOfferCount <= maxUnattendedJobOffers {
			offer.ReportUnattended(c.id)
		}
	}
}

// awaitAnswer waits for the term of the current invitation, and reports whether epoch has ended.
func (c *call) awaitAnswer(coordinator *coordinator, epoch uint64) bool {
	for coordinator.GetEpoch() == epoch && c.ctx.Err() == nil {
		coordinator.Offers.SetQueueTime(c.invitationLoad.EstimateQueueTime(time.Now()))
		remaining := coordinator.Offers.GetRemainingTerm(epoch, time.Now())
		if remaining == 0 {
			break
		}
		coordinator.waitForChange(c.ctx, min(remaining, scheduler.SealPollInterval)) // The term shrinks with the count.
	}
	return coordinator.GetEpoch() > epoch
}

// planInvitation returns nil if no offer is usable, or after an error, which the offers' repetition retries.
func (c *call) planInvitation(coordinator *coordinator, workers *workerPool) (plan *invitationPlan) {
	for plan == nil || plan.invitation.Epoch < coordinator.GetEpoch() {
		// Offers that arrive during the wait for a worker share the next commit.
		listed := coordinator.Offers.ListOffers()
		err := coordinator.runUnlocked(func() error {
			return workers.runTask(c.wrapWorkerTask(func() (err error) { plan, err = c.readInvitationPlan(listed); return err }))
		})
		if err != nil {
			c.config.Logger.Debug("no invitation", "shard", c.replica.ShardID(), "error", err)
			return nil
		} else if coordinator.Offers.RemoveOffers(listed, plan.offers); len(plan.offers) == 0 {
			return nil
		}
	}
	coordinator.ObserveEpoch(plan.invitation.Epoch)
	coordinator.Offers.HoldEvictions(plan.evictions)
	return plan
}

func (c *call) readInvitationPlan(offers []*group.Offer) (*invitationPlan, error) {
	plan, number := &invitationPlan{}, uint64(0)
	err := c.readSnapshot(func(view *group.View) error {
		row := view.GetGroup(c.id)
		// A restored group takes no Replacement, because the devices may have deleted the secrets.
		if row == nil || row.Rebuild != nil {
			c.reportUnattended(offers)
			return nil
		}
		number, plan.memberCount, plan.offers = row.Epoch, int(row.MemberCount), view.ListUsableOffers(c.id, offers)
		return nil
	})
	if err != nil || len(plan.offers) == 0 {
		return plan, err
	}
	epoch, err := c.loadEpoch(number)
	if err != nil {
		return nil, err
	}
	plan.neighbors = epoch.ListNeighbors(plan.offers[0].User)
	plan.invitation, plan.evictions, err = c.admitter.BuildInvitation(epoch, plan.offers)
	return plan, err
}

// inviteMember pushes the invitation of plan to one connected member, and returns false if there is none.
func (c *call) inviteMember(coordinator *coordinator, plan *invitationPlan) bool {
	epoch := plan.invitation.Epoch
	requests := c.buildPushRequests(plan, coordinator.Offers.ListInvitees(epoch))
	coordinator.Offers.StartInvitation(epoch, plan.offers, plan.memberCount, time.Now())
	var user string
	for ; user == "" && len(requests) > 0; requests = requests[1:] {
		queueTime := c.invitationLoad.EstimateQueueTime(time.Now())
		_ = coordinator.runUnlocked(func() error {
			user = c.config.PushToOneMember(c.ctx, c.replica.ShardID(), requests[0], queueTime)
			return nil
		})
	}
	if coordinator.GetEpoch() == epoch {
		coordinator.Offers.RecordInvitee(user)
	}
	return user != ""
}

// buildPushRequests returns the sets of members to try, in order. invitees have had an invitation in this epoch.
func (c *call) buildPushRequests(plan *invitationPlan, invitees []string) []*servicepb.MemberPushRequest {
	update := &korvelv1.GroupUpdate{GroupId: c.id[:], CommitInvitation: plan.invitation}
	var revokedUsers, replacedUsers []string
	for _, offer := range plan.offers {
		if revokedUsers = append(revokedUsers, offer.User); !offer.IsEviction() {
			replacedUsers = append(replacedUsers, offer.User)
		}
	}
	colleagues := &servicepb.MemberPushRequest{Update: update, ExcludedUsers: slices.Concat(invitees, revokedUsers)}
	// Only the first invitation prefers a neighbor, so that two unresponsive ones cannot fail all.
	if len(invitees) == 0 {
		colleagues.PreferredUsers = plan.neighbors
	}
	// One sibling's refresh can carry the other users' Replacements. If each made its own, all but one would lose.
	siblings := &servicepb.MemberPushRequest{Update: update, ExcludedUsers: invitees, IncludedUsers: replacedUsers}
	switch {
	case len(revokedUsers) == 1 || len(replacedUsers) == 0:
		return []*servicepb.MemberPushRequest{colleagues}
	case len(invitees) == 0:
		return []*servicepb.MemberPushRequest{colleagues, siblings}
	}
	return []*servicepb.MemberPushRequest{siblings, colleagues}
}

// inviteSender returns an invitation for the caller, who waits to send, unless another member has one.
func (c *call) inviteSender(coordinator *coordinator) *korvelv1.CommitInvitation {
	isDue := func() bool {
		offers, epoch := &coordinator.Offers, coordinator.GetEpoch()
		return offers.HasOffers() && offers.GetRemainingTerm(epoch, time.Now()) == 0 &&
			!slices.Contains(offers.ListInvitees(epoch), c.caller.User) && coordinator.GetRefreshDelay(time.Now()) == 0
	}
	if !c.caller.HandlesDeposits || !isDue() { // Only this SDK knows the invitation.
		return nil
	}
	plan := c.planInvitation(coordinator, c.awaitedWorkers)
	if plan == nil || !isDue() {
		return nil
	}
	coordinator.Offers.StartInvitation(plan.invitation.Epoch, plan.offers, plan.memberCount, time.Now())
	coordinator.Offers.RecordInvitee(c.caller.User)
	return plan.invitation
}

// yieldToInvitation waits for the invited member, or a refresh for a hold. The handshake then usually has
// lost its epoch.
func (c *handshakeCall) yieldToInvitation() {
	for c.coordinator.GetEpoch() == c.epoch && c.ctx.Err() == nil {
		delay := min(c.getCommitDelay(), time.Until(c.waitEnd))
		if delay <= 0 {
			return
		}
		c.coordinator.waitForChange(c.ctx, delay)
	}
}

func (c *handshakeCall) getCommitDelay() time.Duration {
	if c.isRefreshCommit() {
		return max(c.getInvitationDelay(), c.coordinator.GetRefreshDelay(time.Now()))
	}
	return c.getInvitationDelay()
}

// getInvitationDelay returns for how long the handshake would make an invited member lose its epoch.
func (c *handshakeCall) getInvitationDelay() time.Duration {
	offers, refreshedUser := &c.coordinator.Offers, ""
	if len(c.replacedUsers) > 0 || !offers.HasOffers() {
		return 0
	} else if c.isRefresh() {
		refreshedUser = c.caller.User
	}
	return c.coordinator.GetInvitationDelay(refreshedUser, time.Now())
}

// listReplacements returns the offers for the refresh of a sender that has the turn.
func (c *handshakeCall) listReplacements() []*korvelv1.Replacement {
	if !c.coordinator.Offers.HasOtherOffer(c.caller.User) {
		return nil
	}
	plan := c.planInvitation(c.coordinator, c.awaitedWorkers)
	if plan == nil {
		return nil
	}
	return plan.invitation.Replacements
}
