package replica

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

// ParseProposal decodes a proposal, which must have the given type and sender type. The service could
// sign any other too, such as an Add, but no member commits that on the service's word.
func ParseProposal(body []byte, sender mls.SenderType, proposalType mls.ProposalType) (*mls.Message, error) {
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

// VerifyServiceRemove returns the proposal in body if it is a valid Remove by the service in the epoch of state.
func VerifyServiceRemove(state *mls.Group, body []byte) (*mls.Message, error) {
	message, err := ParseProposal(body, mls.SenderExternal, mls.ProposalRemove)
	if err == nil {
		_, err = state.VerifyProposal(message)
	}
	return message, err
}

// addProposals keeps those of proposals that are valid Removes by the service (RFC 9420, section
// 12.1), and schedules their commit. Any other would make every commit of this device fail.
func (t *Transaction) addProposals(proposals ...[]byte) error {
	for _, body := range proposals {
		message, err := VerifyServiceRemove(t.mls, body)
		if failure.IsTransient(err) {
			return err
		} else if err != nil {
			t.replica.pool.config.Logger.Warn("ignoring an invalid proposal", "group", t.replica.ID, "error", err)
			continue
		}
		t.proposals = append(slices.Clip(t.proposals), body)
		if message.Public.Proposal.Removed != t.mls.OwnIndex() && t.RepairTime == 0 {
			t.RepairTime = t.computeDueTime(backoff.DrawJitter(t.scaleByMembers(ProposalDelayPerMember)))
			t.isCommitOptional = true
		}
	}
	return nil
}

// requireCommit makes a commit precede the next message, and schedules one within delay.
func (t *Transaction) requireCommit(delay time.Duration) {
	dueTime := t.computeDueTime(delay)
	t.RepairTime, t.isCommitOptional = min(cmp.Or(t.RepairTime, dueTime), dueTime), false
}

// ListProposedRemovals returns the other users whose removal the service proposes in this epoch.
func (t *Transaction) ListProposedRemovals() (users []string, _ error) {
	messages, err := t.SelectProposals(t.proposals, nil)
	for _, message := range messages {
		leaf, err := t.mls.Tree().Leaf(message.Public.Proposal.Removed)
		if err != nil {
			return nil, err
		}
		users = append(users, trust.ReadCredential(leaf.Credential).User)
	}
	return users, err
}

// SelectProposals returns the proposals that this member can commit: one per leaf, and none for the
// own leaf or for one in removed (RFC 9420, section 12.2).
func (t *Transaction) SelectProposals(proposals [][]byte, removed []mls.LeafIndex) ([]*mls.Message, error) {
	messages, err := ParseMessages(proposals)
	covered := append(slices.Clip(removed), t.mls.OwnIndex())
	return slices.DeleteFunc(messages, func(message *mls.Message) bool {
		if message.Public == nil || message.Public.Proposal == nil {
			return true
		}
		target := mls.LeafIndex(message.Public.Sender.Index)
		if proposal := message.Public.Proposal; proposal.Type == mls.ProposalRemove {
			target = proposal.Removed
		}
		isCovered := slices.Contains(covered, target)
		covered = append(covered, target)
		return isCovered
	}), err
}
