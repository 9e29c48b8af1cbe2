package mls

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

func TestMessageWithDenseListsIsRefusedBeforeItIsExpanded(t *testing.T) {
	const elementCount = 100_000
	buildCommit := func(commit Commit) *Message {
		content := FramedContent{Sender: Sender{Type: SenderMember}, ContentType: ContentCommit, Commit: &commit}
		return &Message{Public: &PublicMessage{FramedContent: content}}
	}
	buildRemovals := func(count int) *Message {
		return buildCommit(Commit{Proposals: slices.Repeat([]ProposalOrRef{{Proposal: &Proposal{Type: ProposalRemove}}}, count)})
	}
	leaf := LeafNode{Credential: NewBasicCredential(nil), Source: LeafSourceCommit}
	paddedLeaf := leaf
	paddedLeaf.Extensions = make(Extensions, elementCount)
	for name, message := range map[string]*Message{
		"path nodes": buildCommit(Commit{Path: &UpdatePath{Leaf: &leaf, Nodes: make([]UpdatePathNode, maxTreeDepth+1)}}),
		"extensions": buildCommit(Commit{Path: &UpdatePath{Leaf: &paddedLeaf}}),
		"proposals":  buildRemovals(elementCount),
		"secrets":    {Welcome: &Welcome{Suite: ciphersuite.Default(), Secrets: make([]EncryptedGroupSecrets, elementCount)}},
	} {
		if _, err := ParseMessage(message.Marshal()); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: the error is %v, expected ErrUnsupported", name, err)
		}
	}
	longestPath := &UpdatePath{Leaf: &leaf, Nodes: make([]UpdatePathNode, maxTreeDepth)}
	for _, message := range []*Message{buildRemovals(1 << 14), buildCommit(Commit{Path: longestPath})} {
		if _, err := ParseMessage(message.Marshal()); err != nil {
			t.Error(err)
		}
	}
}
