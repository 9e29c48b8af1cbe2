package mls

import (
	"bytes"
	"testing"
)

// newFuzzGroup returns a group with blank, unmerged and paged nodes.
func newFuzzGroup(f *testing.F) *testGroup {
	g := newDefaultTestGroup(f, 10)
	g.commit(9, CommitOptions{Proposals: []*Proposal{NewRemoveProposal(4), NewRemoveProposal(5)}})
	g.addMembers(0, 1, CommitOptions{OmitPath: true})
	return g
}

// FuzzParseMessage checks that decoding is injective, which signature
// verification over a re-encoded message relies on.
func FuzzParseMessage(f *testing.F) {
	g := newFuzzGroup(f)
	invitee := g.newInvitee()
	result := requireValue(g.members[0].Commit(CommitOptions{
		Proposals: []*Proposal{NewAddProposal(invitee.keyPackage), NewRemoveProposal(1)},
	}))
	for _, message := range []*Message{
		result.Message, {Welcome: result.Welcome}, {GroupInfo: result.GroupInfo}, {KeyPackage: invitee.keyPackage},
		g.encryptMessage(0, "text"), requireValue(g.members[0].ProposeUpdate(LeafOptions{}, ProposalOptions{})).Message,
	} {
		f.Add(message.Marshal())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := ParseMessage(data); err == nil {
			requireEqualBytes(t, "re-encoded message", message.Marshal(), data)
		}
	})
}

// FuzzProcessCommit signs arbitrary commits as a member and checks that each
// accepted one results in a tree that a joiner accepts. The input is a mask over a
// valid commit, because the group's keys differ between fuzzing processes.
func FuzzProcessCommit(f *testing.F) {
	g := newFuzzGroup(f)
	add := NewAddProposal(g.newInvitee().keyPackage)
	templates := [][]byte{nil}
	for _, options := range []CommitOptions{{}, {Proposals: []*Proposal{NewRemoveProposal(2), add}}, {Proposals: []*Proposal{add}, OmitPath: true}} {
		f.Add(uint8(len(templates)), uint16(0), []byte{0})
		templates = append(templates, requireValue(g.members[0].Commit(options)).Message.Public.Commit.Marshal())
		f.Add(uint8(0), uint16(0), templates[len(templates)-1])
	}
	f.Fuzz(func(t *testing.T, templateIndex uint8, offset uint16, mask []byte) {
		commit, err := ParseCommit(applyMask(templates[int(templateIndex)%len(templates)], offset, mask))
		if err != nil {
			return
		}
		message := signModifiedCommit(t, g.members[0], func(c *Commit) { *c = *commit })
		next, _, err := g.server.ProcessCommit(message, nil)
		if _, summary, _ := g.members[1].ProcessCommit(message, ProcessOptions{}); (summary == nil) != (err != nil) {
			t.Fatalf("service returned %v, member returned summary %v", err, summary)
		}
		if err == nil {
			_, err = ParseTree(g.config, next.Context(), requireValue(next.Tree().Marshal()))
			requireNoError(t, err)
		}
	})
}

// applyMask returns template XOR mask, with mask starting at offset.
func applyMask(template []byte, offset uint16, mask []byte) []byte {
	start := int(offset) % (len(template) + 1)
	data := append(bytes.Clone(template), make([]byte, max(start+len(mask)-len(template), 0))...)
	for i, bits := range mask {
		data[start+i] ^= bits
	}
	return data
}

// FuzzParseTree validates arbitrary trees against their own hash.
func FuzzParseTree(f *testing.F) {
	g := newFuzzGroup(f)
	f.Add(requireValue(g.follower.Marshal()))
	f.Fuzz(func(t *testing.T, data []byte) {
		tree, err := decodeTree(g.config, g.suite, data)
		if err != nil {
			return
		}
		requireEqualBytes(t, "re-encoded tree", requireValue(tree.Marshal()), data)
		context := *g.server.Context()
		if context.TreeHash = tree.Hash(); tree.validate(&context) == nil {
			requireEqualBytes(t, "reloaded tree", requireValue(reloadTree(tree).Marshal()), data)
		}
	})
}

// FuzzPrunedTree checks that no accepted pruned tree, whose member counts are not
// authenticated, makes an external commit panic.
func FuzzPrunedTree(f *testing.F) {
	g := newFuzzGroup(f)
	template := requireValue(g.follower.MarshalPruned(g.members[7].OwnIndex(), g.info.Signer))
	f.Add(uint16(0), []byte{0})
	f.Fuzz(func(t *testing.T, offset uint16, mask []byte) {
		tree, err := ParsePrunedTree(g.config, &g.info.Context, applyMask(template, offset, mask))
		if err != nil {
			return
		}
		requireEqualBytes(t, "tree hash", tree.Hash(), g.follower.Hash())
		if public, err := NewPublicGroup(g.config, g.info, tree); err == nil {
			_, _ = public.CommitExternally(newResyncOptions(g.members[7]))
		}
	})
}

// FuzzStoredState checks that a corrupt snapshot, delta or state causes no panic.
func FuzzStoredState(f *testing.F) {
	g := newFuzzGroup(f)
	base := g.follower
	g.commit(2, CommitOptions{})
	g.decryptMessage(1, g.encryptMessage(0, "text"), "text")
	templates := [...][]byte{
		requireValue(base.MarshalSnapshot()), requireValue(g.follower.MarshalDelta(base)), g.members[1].MarshalState(),
	}
	messages := [][]byte{
		g.encryptMessage(0, "text").Marshal(), requireValue(g.members[0].Commit(CommitOptions{})).Message.Marshal(),
	}
	for index := range templates {
		f.Add(uint8(index), uint16(0), []byte{0})
	}
	f.Fuzz(func(_ *testing.T, templateIndex uint8, offset uint16, mask []byte) {
		stored, index := templates, int(templateIndex)%len(templates)
		stored[index] = applyMask(stored[index], offset, mask)
		tree, err := LoadTree(g.config, stored[0])
		if err == nil {
			tree, _ = tree.ApplyDelta(stored[1])
		}
		if member, err := LoadGroup(g.config, stored[2], tree); err == nil {
			for _, message := range messages {
				_ = receiveMessage(member, message)
			}
			_, _ = member.Commit(CommitOptions{})
			_, _ = tree.MarshalSnapshot()
		}
	})
}
