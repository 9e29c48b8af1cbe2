package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
)

// parseProposal decodes a proposal, which must have the given type and sender type. The service could
// sign any other too, such as an Add, but no member commits that on the service's word.
func parseProposal(body []byte, sender mls.SenderType, proposalType mls.ProposalType) (*mls.Message, error) {
	message, err := mls.ParseMessage(body)
	if err != nil {
		return nil, err
	}
	public := message.Public
	if public == nil || public.Proposal == nil || public.Sender.Type != sender || public.Proposal.Type != proposalType {
		return nil, fmt.Errorf("%w: expected type %d from sender type %d", mls.ErrInvalidProposal, proposalType, sender)
	}
	return message, nil
}

func verifyServiceRemove(state *mls.Group, body []byte) (*mls.Message, error) {
	message, err := parseProposal(body, mls.SenderExternal, mls.ProposalRemove)
	if err == nil {
		_, err = state.VerifyProposal(message)
	}
	return message, err
}

// addProposals keeps those of proposals that are valid Removes by the service (RFC 9420, section
// 12.1), and schedules their commit. Any other would make every commit of this device fail.
func (t *transaction) addProposals(proposals ...[]byte) error {
	for _, body := range proposals {
		message, err := verifyServiceRemove(t.mls, body)
		if failure.IsTransient(err) {
			return err
		} else if err != nil {
			t.group.device.config.Logger.Warn("ignoring an invalid proposal", "group", t.group.id, "error", err)
			continue
		}
		t.proposals = append(slices.Clip(t.proposals), body)
		if message.Public.Proposal.Removed != t.mls.OwnIndex() && t.RepairTime == 0 {
			t.RepairTime = t.computeDueTime(backoff.DrawJitter(t.scaleByMembers(proposalDelayPerMember)))
			t.isCommitOptional = true
		}
	}
	return nil
}

// requireCommit makes a commit precede the next message, and schedules one within delay.
func (t *transaction) requireCommit(delay time.Duration) {
	dueTime := t.computeDueTime(delay)
	t.RepairTime, t.isCommitOptional = min(cmp.Or(t.RepairTime, dueTime), dueTime), false
}

// listProposedRemovals returns the other users whose removal the service proposes in this epoch.
func (t *transaction) listProposedRemovals() (users []string, _ error) {
	messages, err := t.selectProposals(t.proposals, nil)
	for _, message := range messages {
		leaf, err := t.mls.Tree().Leaf(message.Public.Proposal.Removed)
		if err != nil {
			return nil, err
		}
		users = append(users, trust.ReadCredential(leaf.Credential).User)
	}
	return users, err
}
