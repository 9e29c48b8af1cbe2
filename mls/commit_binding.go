package mls

import (
	"bytes"
	"fmt"
	"slices"
)

// A receiver of an abridged commit takes the transcript hash from the committer, who could therefore sign other
// content in that form than in the complete one. So the committer's new leaf holds a hash of the FramedContent without
// its update path. The tree hash covers that leaf, and members who agree on an epoch thus agree on the content.

// ExtensionCommitBinding is the leaf extension that holds that hash. The value is from the range for private use.
const ExtensionCommitBinding ExtensionType = 0xf4b1

func (s *commitStage) computeBinding(proposals []ProposalOrRef, authenticatedData []byte) []byte {
	context := s.previous.context
	content := FramedContent{
		GroupID: context.GroupID, Epoch: context.Epoch, Sender: s.sender, ContentType: ContentCommit,
		AuthenticatedData: context.completeAuthenticatedData(authenticatedData), Commit: &Commit{Proposals: proposals},
	}
	return context.Suite.Hash(content.appendTo(nil))
}

// bindLeaf adds the binding to leaf, which is not signed yet, if the planned path is worth abridging.
func (b *commitBuilder) bindLeaf(leaf *LeafNode) {
	minCount := b.committer.config.MinAbridgedRecipients
	if minCount == 0 || b.options.Encrypt != nil || len(b.summary.ListPathRecipients()) < minCount {
		return
	}
	binding := b.computeBinding(b.commit.Proposals, b.options.AuthenticatedData)
	leaf.Extensions, b.summary.IsAbridgeable = leaf.Extensions.With(Extension{ExtensionCommitBinding, binding}), true
	if supported := &leaf.Capabilities.Extensions; !slices.Contains(*supported, ExtensionCommitBinding) {
		*supported = append(slices.Clip(*supported), ExtensionCommitBinding)
	}
}

// verifyBinding takes a commit with an update path. Only the abridged form requires a binding.
func (s *commitStage) verifyBinding(commit *authenticatedContent) error {
	binding, isBound := commit.Commit.Path.Leaf.Extensions.Find(ExtensionCommitBinding)
	if !isBound && commit.abridgement == nil {
		return nil
	} else if !bytes.Equal(binding, s.computeBinding(commit.Commit.Proposals, commit.AuthenticatedData)) {
		return fmt.Errorf("%w: extension %#04x of the committer's leaf is not the hash of the commit's content",
			ErrInvalidCommit, uint16(ExtensionCommitBinding))
	}
	s.summary.IsAbridgeable = true
	return nil
}

// removeBinding returns the extensions that the successor of a leaf inherits.
func removeBinding(extensions Extensions) Extensions {
	return slices.DeleteFunc(slices.Clone(extensions), func(e Extension) bool { return e.Type == ExtensionCommitBinding })
}
