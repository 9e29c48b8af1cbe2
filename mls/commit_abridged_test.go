package mls

import (
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

type abridgedSigner interface {
	SignAbridgedCommit(*CommitResult) ([]byte, error)
}

func abridgeCommit(committer abridgedSigner, result *CommitResult) (*Message, Abridgement) {
	signature := requireValue(committer.SignAbridgedCommit(result))
	message, leafCiphertexts, err := AbridgeCommit(result.Message, result.Summary.ListPathRecipients(), signature)
	return reparseMessage(requireValue(message, err)), Abridgement{result.Group.Context().ConfirmedTranscriptHash, leafCiphertexts}
}

func TestAbridgedCommitIsAuthenticated(t *testing.T) {
	config := newTestConfig()
	config.Cache, config.MinAbridgedRecipients = NewCache(1024), 1
	g := newTestGroup(t, ciphersuite.Default(), config, 64)
	result := requireValue(g.members[1].Commit(CommitOptions{Proposals: []*Proposal{NewRemoveProposal(9)}}))
	for _, test := range []struct {
		name     string
		modify   func(*PublicMessage, *Abridgement)
		expected error
	}{
		{"unmodified, which fills the cache", func(*PublicMessage, *Abridgement) {}, nil},
		{"transcript hash", func(_ *PublicMessage, a *Abridgement) {
			a.ConfirmedTranscriptHash = invertLastBit(a.ConfirmedTranscriptHash)
		}, ErrSignature},
		{"proposal", func(m *PublicMessage, _ *Abridgement) { m.Commit.Proposals[0].Proposal.Removed = 8 }, ErrSignature},
		{"authenticated data", func(m *PublicMessage, _ *Abridgement) { m.AuthenticatedData = []byte{1} }, ErrSignature},
		{"sender", func(m *PublicMessage, _ *Abridgement) { m.Sender.Index = 2 }, ErrSignature},
		{"complete signature", func(m *PublicMessage, _ *Abridgement) { m.Signature = result.Message.Public.Signature }, ErrSignature},
		{"no path", func(m *PublicMessage, _ *Abridgement) { m.Commit.Path = nil }, ErrInvalidCommit},
		{"external sender", func(m *PublicMessage, _ *Abridgement) { m.Sender.Type = SenderNewMemberCommit }, ErrSignature},
		{"confirmation tag", func(m *PublicMessage, _ *Abridgement) {
			m.ConfirmationTag = invertLastBit(m.ConfirmationTag)
		}, ErrConfirmationTag},
		{"no ciphertext", func(_ *PublicMessage, a *Abridgement) { a.LeafCiphertexts = nil }, ErrDecrypt},
		{"truncated ciphertext", func(_ *PublicMessage, a *Abridgement) { a.LeafCiphertexts = [][]byte{{0}, {0, 0, 0, 40, 32}} }, ErrDecrypt},
	} {
		t.Run(test.name, func(t *testing.T) {
			message, abridgement := abridgeCommit(g.members[1], result)
			if size, limit := len(message.Marshal()), len(result.Message.Marshal())/5; size > limit {
				t.Errorf("the abridged commit has %d bytes, expected at most %d", size, limit)
			}
			test.modify(message.Public, &abridgement)
			_, _, err := g.members[40].ProcessCommit(message.WithAbridgement(abridgement), ProcessOptions{})
			requireError(t, err, test.expected)
		})
	}
	message, _ := abridgeCommit(g.members[1], result)
	_, _, err := g.server.ProcessCommit(message, nil)
	requireError(t, err, ErrSignature)
}

func TestBothFormsAgreeOnAWrongMembershipTag(t *testing.T) {
	config := newTestConfig()
	config.MinAbridgedRecipients = 1
	g := newTestGroup(t, ciphersuite.Default(), config, 8)
	result := requireValue(g.members[1].Commit(CommitOptions{}))
	abridged, abridgement := abridgeCommit(g.members[1], result)
	complete := reparseMessage(result.Message).Public
	complete.MembershipTag = invertLastBit(complete.MembershipTag)
	_, _, abridgedErr := g.members[4].ProcessCommit(abridged.WithAbridgement(abridgement), ProcessOptions{})
	_, _, completeErr := g.members[4].ProcessCommit(reparseMessage(&Message{Public: complete}), ProcessOptions{})
	if abridgedErr != nil || completeErr != nil {
		t.Errorf("the abridged commit returned %v and the complete one %v, expected no error", abridgedErr, completeErr)
	}
}

func TestWrongMembershipTagIsRefused(t *testing.T) {
	for name, test := range map[string]struct{ minAbridgedRecipients, receiver int }{
		"by the target of an abridgeable Remove":     {1, 4},
		"by any member, in a commit with no binding": {100, 5},
	} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig()
			config.MinAbridgedRecipients = test.minAbridgedRecipients
			g := newTestGroup(t, ciphersuite.Default(), config, 8)
			commit := requireValue(g.members[1].Commit(CommitOptions{Proposals: []*Proposal{NewRemoveProposal(4)}})).Message.Public
			commit.MembershipTag = invertLastBit(commit.MembershipTag)
			_, _, err := g.members[test.receiver].ProcessCommit(reparseMessage(&Message{Public: commit}), ProcessOptions{})
			requireError(t, err, ErrMembershipTag)
		})
	}
}

func TestCommitterCannotSignOtherContentInTheAbridgedForm(t *testing.T) {
	for _, minAbridgedRecipients := range []int{1, 100} { // With the second, the leaf has no binding.
		config := newTestConfig()
		config.MinAbridgedRecipients = minAbridgedRecipients
		g := newTestGroup(t, ciphersuite.Default(), config, 8)
		proposals := []*Message{requireValue(g.members[2].Propose(NewRemoveProposal(6), ProposalOptions{})).Message}
		result := requireValue(g.members[1].Commit(CommitOptions{References: proposals}))
		for _, modify := range []func(*PublicMessage){
			func(m *PublicMessage) { m.AuthenticatedData = []byte{1} },
			func(m *PublicMessage) { m.Commit.Proposals = []ProposalOrRef{{Proposal: NewRemoveProposal(6)}} },
		} {
			other := *result
			other.Message = &Message{Public: reparseMessage(result.Message).Public}
			modify(other.Message.Public)
			abridged := (*Message).WithAbridgement(abridgeCommit(g.members[1], &other))
			_, _, err := g.members[4].ProcessCommit(abridged, ProcessOptions{Proposals: proposals})
			requireError(t, err, ErrInvalidCommit)
		}
	}
}

func TestCompleteCommitMustMatchItsBinding(t *testing.T) {
	config := newTestConfig()
	config.MinAbridgedRecipients = 1
	g := newTestGroup(t, ciphersuite.Default(), config, 4)
	commit := requireValue(g.members[1].Commit(CommitOptions{})).Message.Public
	commit.AuthenticatedData = []byte{1}
	commit.Signature = requireValue(g.members[1].signContent(commit.FramedContent, nil)).Signature
	_, _, err := g.server.ProcessCommit(reparseMessage(&Message{Public: commit}), nil)
	requireError(t, err, ErrInvalidCommit)
}
