package mls

import (
	"bytes"
	"fmt"
)

// An Update needs no secret of its epoch except for the membership tag, which the proposal's reference
// does not cover. So a member who is behind can sign one, and the committer can add the tag.

// ProposeUpdateAhead is [Group.ProposeUpdate] for the later epoch of context, in which the own leaf must
// be unchanged. The result is not valid until a member of that epoch calls [Group.TagProposal].
func (g *Group) ProposeUpdateAhead(context *GroupContext, leafOptions LeafOptions) (*ProposalResult, error) {
	if context.Suite != g.suite() || !bytes.Equal(context.GroupID, g.Context().GroupID) {
		return nil, fmt.Errorf("%w: context is for group %x, expected %x", ErrWrongGroup, context.GroupID, g.Context().GroupID)
	}
	if context.Epoch <= g.Epoch() {
		return nil, fmt.Errorf("%w: context has epoch %d, expected more than %d", ErrWrongEpoch, context.Epoch, g.Epoch())
	}
	proposal, secrets, err := g.buildUpdate(leafOptions)
	if err != nil {
		return nil, err
	}
	framed := FramedContent{Sender: g.ownSender(), ContentType: ContentProposal, Proposal: proposal}
	content, err := signContent(context, wirePublicMessage, framed, g.signatureKey)
	if err != nil {
		return nil, err
	}
	content.MembershipTag = make([]byte, g.suite().HashSize())
	return &ProposalResult{Group: g, Message: &Message{Public: content.PublicMessage}, Secrets: secrets}, nil
}

// TagProposal returns a member's proposal with the membership tag of the current epoch. The caller thereby
// vouches for a sender who may know no secret of the group. The signature is verified when it is committed.
func (g *Group) TagProposal(message *Message) (*Message, error) {
	content, err := g.public.unwrapHandshake(message, ContentProposal)
	if err != nil {
		return nil, err
	}
	defer content.releaseBuffer()
	if content.Sender.Type != SenderMember {
		return nil, fmt.Errorf("%w: sender type %d has no membership tag", ErrInvalidSender, content.Sender.Type)
	}
	tagged := *message.Public
	tagged.MembershipTag = g.computeMembershipTag(content)
	return &Message{Public: &tagged}, nil
}
