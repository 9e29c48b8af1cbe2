package outergroup

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// invitationTimeout ends an attempt for which the service has long since invited another member.
const invitationTimeout = 5 * time.Second

// acceptInvitation makes, in the background, the commit for which the service asks.
// invitation may be nil.
func (g *Group) acceptInvitation(invitation *korvelv1.CommitInvitation) {
	c := g.pool.session.FindConnection()
	if invitation == nil || c == nil || g.pool.config.DisableRefresh || g.pool.config.DisableSharedRefresh {
		return
	}
	ctx := c.Context()
	if len(invitation.Replacements) > 0 {
		// The scheduler bounds the use of the link, and resyncs instead of replaying a long backlog.
		if g.pool.refresher.TakeInvitation(g.ID, invitation.Replacements) {
			return
		}
		ctx = session.WithUrgency(ctx)
	} else if g.pool.config.SelfUpdateInterval < 0 && !invitation.IsConfirmation && !invitation.IsRepair {
		// It is a self-update, brought forward.
		return
	}
	c.Spawn(func() { g.answerInvitation(ctx, invitation) })
}

// answerInvitation only logs a failure, after which the service invites another member.
func (g *Group) answerInvitation(ctx context.Context, invitation *korvelv1.CommitInvitation) {
	ctx, cancel := context.WithTimeout(ctx, invitationTimeout)
	defer cancel()
	if err := g.commitInvited(ctx, invitation); err != nil && !failure.IsAny(err, handshake.ErrStateChanged, replica.ErrNotActive) {
		g.pool.config.Logger.Info("invited commit failed", "group", g.ID, "epoch", invitation.Epoch, "error", err)
	}
}

func (g *Group) commitInvited(ctx context.Context, invitation *korvelv1.CommitInvitation) error {
	if invitation.IsConfirmation {
		return g.commitConfirmation(ctx, invitation.Epoch)
	} else if invitation.IsRepair {
		return g.repairAfterRevokedCommit(ctx)
	}
	defer g.Schedule()
	a := g.pool.account
	if !a.HasReservedGeneration(virtualclient.OperationLeafNode) {
		g.pool.delayInvitedRequest(ctx, 0)
	}
	generation, err := a.TakeGeneration(ctx, virtualclient.OperationLeafNode)
	if err == nil {
		err = g.catchUpForInvitation(ctx, invitation.Epoch)
	}
	if err != nil {
		return err
	}
	var prepared *handshake.Submission
	err = g.Compute(ctx, func(t *replica.Transaction) (err error) {
		if err := t.ApplyQueuedRecords(0); err != nil || !t.IsActive() || t.Epoch != invitation.Epoch {
			return handshake.ErrStateChanged
		}
		if len(invitation.Replacements) > 0 {
			prepared, err = g.newBuilder(t).PrepareReplacements(invitation.Replacements, generation)
		} else {
			prepared, err = g.newBuilder(t).Prepare(handshake.Plan{}, nil, generation)
		}
		return err
	})
	if err != nil {
		return err
	}
	prepared.Request.GetCommit().Invited = true
	g.pool.delayInvitedRequest(ctx, invitation.SizeVT()+prepared.Request.SizeVT())
	_, err = g.submit(ctx, prepared)
	return err
}

// catchUpForInvitation applies the log up to epoch. An invitation can overtake the push of a commit.
func (g *Group) catchUpForInvitation(ctx context.Context, epoch uint64) error {
	if g.GetView().Epoch >= epoch {
		return nil
	} else if err := g.Follower.CatchUp(ctx); err != nil || g.GetView().Epoch >= epoch {
		return err
	}
	g.pool.delayInvitedRequest(ctx, 0)
	return g.syncLog(ctx)
}
