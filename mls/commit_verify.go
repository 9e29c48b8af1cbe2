package mls

import (
	"bytes"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
)

// VerifyOwnCommit returns nil only if every member who holds the state of g's epoch can follow a commit that another
// holder of the own leaf has made with CommitOptions.EncryptionSeed. It does not cover the commit's Welcome.
// next and summary are the results of [Group.ProcessCommit] for message, which has used secrets.
//
// It encrypts all path secrets again, and so costs about as much as the commit did.
func (g *Group) VerifyOwnCommit(message *Message, next *Group, summary *CommitSummary, secrets *LeafSecrets) error {
	// ProcessCommit can ignore the membership tag, but other implementations do not.
	commit, err := g.unwrapHandshake(message, ContentCommit)
	if err != nil {
		return err
	}
	defer commit.releaseBuffer()
	isPSK := func(verified VerifiedProposal) bool { return verified.Proposal.Type == ProposalPreSharedKey }
	switch {
	case !summary.HasPath || summary.Committer != next.ownIndex:
		return fmt.Errorf("%w: the commit has no update path of leaf %d", ErrMissingSecret, next.ownIndex)
	case slices.ContainsFunc(summary.Proposals, isPSK):
		return fmt.Errorf("%w: another member may lack a pre-shared key of the commit", ErrMissingSecret)
	case next.usedWrongExternalKey:
		return fmt.Errorf("%w: ExternalInit does not encapsulate LeafSecrets.InitSecret", ErrKeyMismatch)
	}
	var recipients []ciphersuite.Recipient
	walker := next.Tree().newWalker()
	for _, index := range summary.ListPathRecipients() {
		publicKey := next.Tree().findNode(walker, index).encryptionKey()
		recipients = append(recipients, ciphersuite.Recipient{PublicKey: publicKey, Seed: secrets.EncryptionSeed})
	}
	if walker.err != nil {
		return walker.err
	}
	derived, _ := derivePathSecrets(g.suite(), secrets.PathSecret, len(summary.path))
	provisional := buildProvisionalContext(g.Context(), next.Context())
	expected, err := encryptPathSecrets(&provisional, summary.path, derived.secrets, recipients)
	isEqual := func(a, b UpdatePathNode) bool { return bytes.Equal(a.EncryptedPathSecrets, b.EncryptedPathSecrets) }
	if err == nil && !slices.EqualFunc(commit.Commit.Path.Nodes, expected, isEqual) {
		return fmt.Errorf("%w: an encrypted path secret is not the one that EncryptionSeed yields", ErrKeyMismatch)
	}
	return err
}
