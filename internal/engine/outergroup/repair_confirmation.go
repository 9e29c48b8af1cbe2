package outergroup

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/platform/backoff"
)

// An external commit needs no secret of the group, so its sender cannot tell whether a malformed commit preceded it.
// A commit of any earlier member shows that none did, and costs less than replacing every leaf. The service invites a
// connected member to make one. See journal/group-repair.md.

const (
	// confirmationInviteInterval is the time after which the service is asked to invite another member.
	confirmationInviteInterval = time.Second
	// After a malformed commit, up to maxResyncedUsers are replaced at once. They have usually resynced during the
	// repair, and can confirm nothing.
	maxResyncedUsers = 8
)

// awaitConfirmation returns when repair is cleared, when no member is connected, or after invitationTimeout.
func (g *Group) awaitConfirmation(ctx context.Context, repair groupstate.PendingRepair, followsMalformedCommit bool) error {
	var inviteTime time.Time
	deadline := time.Now().Add(invitationTimeout)
	for attemptCount := 1; repair.UnconfirmedEpoch != 0 && time.Now().Before(deadline); attemptCount++ {
		request := buildRepairRequest(repair)
		if time.Since(inviteTime) >= confirmationInviteInterval {
			request.InviteConfirmation, inviteTime = true, time.Now()
		}
		reply, err := g.queryUnjoinedUsers(ctx, request)
		if err != nil || len(reply.GetUnjoinedUsers()) == 0 || request.InviteConfirmation && !reply.IsConfirmationInvited {
			return err
		} else if followsMalformedCommit && len(reply.UnjoinedUsers) <= maxResyncedUsers {
			return nil
		} else if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, minRepairPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// commitConfirmation answers an invitation with an ordinary commit, which gets a turn after a conflict. It makes
// none that would confirm nothing.
func (g *Group) commitConfirmation(ctx context.Context, epoch uint64) error {
	if err := g.catchUpForInvitation(ctx, epoch); err != nil {
		return err
	}
	if repair := g.GetView().Repair; repair.IsPending() {
		if _, err := g.queryUnjoinedUsers(ctx, buildRepairRequest(repair)); err != nil {
			return err
		}
	}
	cannotConfirm := func(view groupstate.State) bool { return !view.IsActive() || view.Repair.IsPending() }
	if cannotConfirm(g.GetView()) {
		return nil
	}
	_, err := g.commitInTurn(ctx, handshake.Plan{NeedsPath: true, IsObsolete: cannotConfirm})
	return err
}
