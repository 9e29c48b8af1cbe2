package mls

import (
	"fmt"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
)

// testGroup is a group with all its members and a delivery service. Messages pass
// through their wire encoding.
type testGroup struct {
	t      testReporter
	suite  *ciphersuite.Suite
	config *Config
	// members is in order of joining, not of leaf index.
	members []*Group
	server  *PublicGroup
	// follower is the tree of a replica that only applies deltas.
	follower          *Tree
	info              *GroupInfo
	externalSenderKey KeyPair
	identityCount     int
}

// testInvitee is a client with a KeyPackage.
type testInvitee struct {
	keyPackage *KeyPackage
	secrets    *KeyPackageSecrets
}

func newTestConfig() *Config {
	return &Config{
		Identity: func(credential Credential) []byte { return credential.Identity }, MaxPastEpochs: 2, MinAbridgedRecipients: 1,
	}
}

// newTestGroup creates a group and adds memberCount-1 members in one commit.
func newTestGroup(t testReporter, suite *ciphersuite.Suite, config *Config, memberCount int) *testGroup {
	g := &testGroup{t: t, suite: suite, config: config, externalSenderKey: suite.GenerateSigningKey()}
	creator := requireValue(CreateGroup(config, CreateOptions{
		Suite: suite, GroupID: []byte("test group"), Leaf: g.newLeafOptions(),
		Extensions: Extensions{
			NewExternalSendersExtension(ExternalSender{g.externalSenderKey.Public, NewBasicCredential([]byte("service"))}),
		},
	}))
	g.info = requireValue(creator.SignGroupInfo(GroupInfoOptions{IncludeTree: true}))
	g.members, g.server = []*Group{creator}, requireValue(NewPublicGroup(config, g.info, nil))
	g.follower = reloadTree(g.server.Tree())
	if memberCount > 1 {
		g.addMembers(0, memberCount-1, CommitOptions{})
	}
	return g
}

func newDefaultTestGroup(t testReporter, memberCount int) *testGroup {
	return newTestGroup(t, ciphersuite.Default(), newTestConfig(), memberCount)
}

func (g *testGroup) newLeafOptions() LeafOptions {
	g.identityCount++
	return LeafOptions{
		Credential: NewBasicCredential(fmt.Appendf(nil, "user %d", g.identityCount)), SignatureKey: g.suite.GenerateSigningKey(),
	}
}

func (g *testGroup) newInvitee() testInvitee { return g.newInviteeWithLeaf(g.newLeafOptions()) }

func (g *testGroup) newInviteeWithLeaf(leaf LeafOptions) testInvitee {
	keyPackage, secrets, err := NewKeyPackage(g.suite, KeyPackageOptions{Leaf: leaf})
	requireNoError(g.t, err)
	return testInvitee{keyPackage, secrets}
}

func (i testInvitee) joinGroup(config *Config, welcome *Welcome, encodedTree []byte) (*Group, error) {
	opened, err := OpenWelcome(welcome, i.keyPackage.Ref(), KeyPair{Private: i.secrets.InitKey}, nil)
	if err != nil {
		return nil, err
	}
	tree, err := ParseTree(config, &opened.GroupInfo.Context, encodedTree)
	if err != nil {
		return nil, err
	}
	return opened.Join(config, tree, KeyPair{Private: i.secrets.EncryptionKey, Public: i.keyPackage.Leaf.EncryptionKey},
		KeyPair{Private: i.secrets.SignatureKey})
}

func reparseMessage(message *Message) *Message { return requireValue(ParseMessage(message.Marshal())) }

func reloadTree(tree *Tree) *Tree {
	return requireValue(LoadTree(tree.config, requireValue(tree.MarshalSnapshot())))
}

func reloadGroup(member *Group) *Group {
	return requireValue(LoadGroup(member.config, member.MarshalState(), reloadTree(member.Tree())))
}

func (g *testGroup) addMembers(committer, count int, options CommitOptions) {
	invitees := make([]testInvitee, count)
	for i := range invitees {
		invitees[i] = g.newInvitee()
		options.Proposals = append(options.Proposals, NewAddProposal(invitees[i].keyPackage))
	}
	welcome := requireValue(ParseWelcome(g.commit(committer, options).Welcome.Marshal()))
	encodedTree := requireValue(g.follower.Marshal())
	for _, invitee := range invitees {
		g.members = append(g.members, requireValue(invitee.joinGroup(g.config, welcome, encodedTree)))
	}
}

func (g *testGroup) commit(committer int, options CommitOptions) *CommitResult {
	result, err := g.members[committer].Commit(options)
	requireNoError(g.t, err)
	g.deliverCommit(committer, result, ProcessOptions{Proposals: options.References, PSKs: options.PSKs})
	return result
}

// deliverCommit passes a commit to the service and to every other member.
func (g *testGroup) deliverCommit(committer int, result *CommitResult, options ProcessOptions) {
	message := reparseMessage(result.Message)
	server, summary, err := g.server.ProcessCommit(message, options.Proposals)
	requireNoError(g.t, err)
	g.info = requireValue(server.ExpandGroupInfo(result.GroupInfo.MarshalCompact(), summary.Committer))
	requireNoError(g.t, server.VerifyGroupInfo(g.info))
	g.follower = requireValue(g.follower.ApplyDelta(requireValue(server.Tree().MarshalDelta(g.server.Tree()))))
	var abridged *Message
	if summary.IsAbridgeable && summary.External {
		abridged = (*Message).WithAbridgement(abridgeCommit(g.server, result))
	} else if summary.IsAbridgeable && g.members[committer].OwnIndex() == summary.Committer {
		abridged = (*Message).WithAbridgement(abridgeCommit(g.members[committer], result))
	}
	g.server = server
	for i, member := range g.members {
		if i == committer {
			g.members[i] = result.Group
			continue
		}
		var expectedErr error
		if slices.ContainsFunc(summary.Removed, func(change LeafChange) bool { return change.Index == member.OwnIndex() }) {
			expectedErr = ErrRemoved
		}
		g.members[i], _, err = member.ProcessCommit(message, options)
		requireError(g.t, err, expectedErr)
		if abridged != nil && err == nil {
			next, _, err := member.ProcessCommit(abridged, options)
			requireNoError(g.t, err)
			requireEqualBytes(g.t, "state after the abridged commit", next.MarshalState(), g.members[i].MarshalState())
		}
	}
	g.members = slices.DeleteFunc(g.members, func(member *Group) bool { return member == nil })
}

// fetchPrunedGroup returns the public state with a tree pruned for leaf.
func (g *testGroup) fetchPrunedGroup(leaf LeafIndex) *PublicGroup {
	tree := requireValue(ParsePrunedTree(g.config, &g.info.Context, requireValue(g.follower.MarshalPruned(leaf, g.info.Signer))))
	return requireValue(NewPublicGroup(g.config, g.info, reloadTree(tree)))
}

func newResyncOptions(member *Group) ExternalCommitOptions {
	return ExternalCommitOptions{
		Leaf:      LeafOptions{Credential: requireValue(member.OwnLeaf()).Credential, SignatureKey: member.signatureKey},
		Proposals: []*Proposal{NewRemoveProposal(member.OwnIndex())},
	}
}

// deliverPrunedCommit is deliverCommit for a committer that has a pruned tree.
func (g *testGroup) deliverPrunedCommit(committer int, result *CommitResult) {
	g.deliverCommit(committer, result, ProcessOptions{})
	tree := requireValue(ParseTree(g.config, result.Group.Context(), requireValue(g.follower.Marshal())))
	g.members[committer] = requireValue(reloadGroup(result.Group).WithTree(tree))
}

func (g *testGroup) resyncMember(position int) {
	member := g.members[position]
	g.deliverPrunedCommit(position, requireValue(g.fetchPrunedGroup(member.OwnIndex()).CommitExternally(newResyncOptions(member))))
}

func (g *testGroup) joinExternally() {
	result := requireValue(g.fetchPrunedGroup(NoLeaf).CommitExternally(ExternalCommitOptions{Leaf: g.newLeafOptions()}))
	g.members = append(g.members, nil)
	g.deliverPrunedCommit(len(g.members)-1, result)
}

func (g *testGroup) encryptMessage(sender int, text string) *Message {
	next, encrypted, err := g.members[sender].Encrypt([]byte(text), nil, EncryptOptions{})
	requireNoError(g.t, err)
	g.members[sender] = next
	return reparseMessage(encrypted.Message)
}

// decryptMessage also checks that message decrypts only once.
func (g *testGroup) decryptMessage(receiver int, message *Message, expectedText string) *Decrypted {
	next, decrypted, err := g.members[receiver].Decrypt(message)
	requireNoError(g.t, err)
	requireEqualBytes(g.t, "plaintext", decrypted.Plaintext, []byte(expectedText))
	_, _, err = next.Decrypt(message)
	requireError(g.t, err, ErrKeyConsumed)
	g.members[receiver] = next
	return decrypted
}

// checkAgreement checks that all parties have the same valid tree and secrets.
func (g *testGroup) checkAgreement() {
	tree, err := ParseTree(newTestConfig(), g.server.Context(), requireValue(g.follower.Marshal()))
	requireNoError(g.t, err)
	if tree.MemberCount() != len(g.members) || g.follower.MemberCount() != len(g.members) {
		g.t.Fatalf("tree has %d members, expected %d", tree.MemberCount(), len(g.members))
	}
	for _, incremental := range []*Tree{g.follower, g.server.Tree()} {
		requireEqualBytes(g.t, "incremental index", requireValue(incremental.loadIndex()).appendEntries(nil),
			requireValue(tree.loadIndex()).appendEntries(nil))
	}
	for _, member := range g.members {
		requireEqualBytes(g.t, "context", member.Context().Marshal(), g.server.Context().Marshal())
		requireEqualBytes(g.t, "epoch authenticator", member.EpochAuthenticator(), g.members[0].EpochAuthenticator())
		index, _, err := g.follower.FindLeaf(requireValue(member.OwnLeaf()).Credential.Identity)
		if err != nil || index != member.OwnIndex() {
			g.t.Fatalf("FindLeaf returned %d, %v; expected %d", index, err, member.OwnIndex())
		}
	}
}
