package deviceengine

import (
	"context"
	"time"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// invitationTimeout ends an attempt for which the service has long since invited another member.
const invitationTimeout = 5 * time.Second

// acceptInvitation makes one attempt, in the background, at the commit for which the service asks.
// invitation may be nil.
func (g *group) acceptInvitation(invitation *korvelv1.CommitInvitation) {
	d := g.device
	c := d.connection.Load()
	if invitation == nil || c == nil || d.config.Hooks.DisableRefresh || d.config.DisableSharedRefresh {
		return
	}
	ctx := c.ctx
	if len(invitation.Proposals) > 0 {
		ctx = withUrgency(ctx)
	} else if d.config.SelfUpdateInterval < 0 { // Without proposals it is a self-update that is brought forward.
		return
	}
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(ctx, invitationTimeout)
		defer cancel()
		if err := g.commitInvited(ctx, invitation); err != nil && !isAnyError(err, errStateChanged, errNotActive) {
			d.config.Logger.Info("invited commit failed", "group", g.id, "epoch", invitation.Epoch, "error", err)
		}
	})
}

func (g *group) commitInvited(ctx context.Context, invitation *korvelv1.CommitInvitation) error {
	defer g.schedule()
	d, a := g.device, g.device.account
	if !a.hasReservedGeneration(virtualclient.OperationLeafNode) {
		d.config.Hooks.delayInvitedRequest(ctx, 0)
	}
	generation, err := a.takeGeneration(ctx, virtualclient.OperationLeafNode)
	if err == nil {
		err = g.catchUpForInvitation(ctx, invitation.Epoch)
	}
	if err != nil {
		return err
	}
	var prepared *submission
	err = g.compute(ctx, func(t *transaction) (err error) {
		if err := t.applyQueuedRecords(0); err != nil || t.status != statusActive || t.epoch != invitation.Epoch {
			return errStateChanged
		}
		prepared, err = t.prepareHandshake(commitPlan{}, &korvelv1.Conflict{Epoch: t.epoch, Proposals: invitation.Proposals}, generation)
		return err
	})
	if err != nil {
		return err
	}
	prepared.request.GetCommit().Invited = true
	d.config.Hooks.delayInvitedRequest(ctx, invitation.SizeVT()+prepared.request.SizeVT())
	_, err = g.submit(ctx, prepared)
	return err
}

// catchUpForInvitation applies the log up to epoch. An invitation can overtake the push of a commit.
func (g *group) catchUpForInvitation(ctx context.Context, epoch uint64) error {
	if g.getView().epoch >= epoch {
		return nil
	} else if err := g.catchUp(ctx); err != nil || g.getView().epoch >= epoch {
		return err
	}
	g.device.config.Hooks.delayInvitedRequest(ctx, 0)
	return g.sync(ctx)
}

func (a *account) hasReservedGeneration(operationType virtualclient.OperationType) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, count := a.findRanges(operationType)
	return count > 0
}

// tagHeldProposals returns the members' Updates among records, each with a valid membership tag. A
// proposer that is behind cannot compute one.
func (t *transaction) tagHeldProposals(records []*korvelv1.Record) (held [][]byte) {
	for _, record := range records {
		message, err := parseProposal(record.Body, mls.SenderMember, mls.ProposalUpdate)
		if err == nil {
			message, err = t.mls.TagProposal(message)
		}
		if err == nil {
			held = append(held, message.Marshal())
		}
	}
	return held
}

// listMembershipTags returns CommitRequest.membership_tags for a commit that covers references.
func listMembershipTags(references []*mls.Message) (tags [][]byte) {
	for _, message := range references {
		if message.Public.Sender.Type == mls.SenderMember {
			tags = append(tags, message.Public.MembershipTag)
		}
	}
	return tags
}
