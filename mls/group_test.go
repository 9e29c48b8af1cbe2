package mls

import (
	"bytes"
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

func TestExternalCommitTruncatesAndExtendsTree(t *testing.T) {
	g := newDefaultTestGroup(t, 8)
	g.commit(7, CommitOptions{Proposals: []*Proposal{NewRemoveProposal(4), NewRemoveProposal(5), NewRemoveProposal(6)}})
	// Removing leaf 7 truncates the tree to four full leaves, and the join extends it again.
	g.resyncMember(4)
	if index := g.members[4].OwnIndex(); index != 4 || g.follower.LeafCount() != 8 {
		t.Fatalf("member moved to leaf %d of %d", index, g.follower.LeafCount())
	}
	for index := LeafIndex(5); index < 8; index++ {
		if requireValue(g.follower.Leaf(index)) != nil || requireValue(g.members[0].Tree().Leaf(index)) != nil {
			t.Fatalf("removed leaf %d returned", index)
		}
	}
	g.checkAgreement()
}

func TestExternalSenderRemovesMember(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	signProposal := func(senderIndex uint32, key KeyPair, proposal *Proposal) *Message {
		return requireValue(NewExternalProposal(g.suite, g.server.Context().GroupID, g.server.Epoch(), senderIndex, key.Private, proposal))
	}
	for expected, message := range map[error]*Message{
		ErrInvalidSender:   signProposal(1, g.externalSenderKey, NewRemoveProposal(1)),
		ErrSignature:       signProposal(0, g.suite.GenerateSigningKey(), NewRemoveProposal(1)),
		ErrInvalidProposal: signProposal(0, g.externalSenderKey, &Proposal{Type: ProposalUpdate, Leaf: requireValue(g.follower.Leaf(0))}),
	} {
		_, err := g.server.VerifyProposal(message)
		requireError(t, err, expected)
		_, err = g.members[2].Commit(CommitOptions{References: []*Message{message}})
		requireError(t, err, expected)
	}
	proposal := signProposal(0, g.externalSenderKey, NewRemoveProposal(1))
	g.commit(2, CommitOptions{References: []*Message{proposal}})
	g.checkAgreement()
	if len(g.members) != 2 {
		t.Fatalf("%d members remain", len(g.members))
	}
	_, err := g.server.VerifyProposal(proposal)
	requireError(t, err, ErrWrongEpoch)
}

func supplySecrets(secrets LeafSecrets) ProcessOptions {
	return ProcessOptions{OwnLeafSecrets: func(*LeafNode, bool) (*LeafSecrets, error) { return &secrets, nil }}
}

func TestCommitFromOwnLeafNeedsMatchingSecrets(t *testing.T) {
	for _, memberCount := range []int{1, 5} {
		g := newDefaultTestGroup(t, memberCount)
		sibling, signatureKey := g.members[0], g.suite.GenerateSigningKey()
		secrets := LeafSecrets{
			EncryptionKey: g.suite.GenerateKeyPair(), SignatureKey: signatureKey, PathSecret: g.suite.RandomSecret(),
		}
		result := g.commit(0, CommitOptions{
			Leaf: LeafOptions{EncryptionKey: secrets.EncryptionKey, SignatureKey: signatureKey}, PathSecret: secrets.PathSecret,
		})
		next, _, err := sibling.ProcessCommit(result.Message, supplySecrets(secrets))
		requireNoError(t, err)
		requireEqualBytes(t, "state", next.MarshalState(), result.Group.MarshalState())
		_, _, err = sibling.ProcessCommit(result.Message, ProcessOptions{})
		requireError(t, err, ErrMissingSecret)
		for _, wrong := range []LeafSecrets{
			{EncryptionKey: g.suite.GenerateKeyPair(), SignatureKey: secrets.SignatureKey, PathSecret: secrets.PathSecret},
			{EncryptionKey: secrets.EncryptionKey, PathSecret: secrets.PathSecret},
			{EncryptionKey: secrets.EncryptionKey, SignatureKey: secrets.SignatureKey, PathSecret: g.suite.RandomSecret()},
		}[:min(memberCount+1, 3)] {
			_, _, err = sibling.ProcessCommit(result.Message, supplySecrets(wrong))
			requireError(t, err, ErrKeyMismatch)
		}
	}
}

func TestJoinFromExternalCommit(t *testing.T) {
	g := newDefaultTestGroup(t, 4)
	public := requireValue(NewPublicGroup(g.config, g.info, g.follower))
	leaf, secrets := g.newLeafOptions(), LeafSecrets{EncryptionKey: g.suite.GenerateKeyPair(), PathSecret: g.suite.RandomSecret()}
	leaf.EncryptionKey, secrets.SignatureKey = secrets.EncryptionKey, leaf.SignatureKey
	withoutInitSecret := supplySecrets(secrets)
	result := requireValue(public.CommitExternally(ExternalCommitOptions{Leaf: leaf, PathSecret: secrets.PathSecret, LeafExtensions: func(initSecret []byte) (Extensions, error) {
		secrets.InitSecret = initSecret
		return nil, nil
	}}))
	_, _, err := public.JoinFromExternalCommit(result.Message, withoutInitSecret)
	requireError(t, err, ErrMissingSecret)
	sibling, _, err := public.JoinFromExternalCommit(result.Message, supplySecrets(secrets))
	requireNoError(t, err)
	requireEqualBytes(t, "state", sibling.MarshalState(), result.Group.MarshalState())
}

func TestJoinFromCreation(t *testing.T) {
	suite := ciphersuite.Default()
	options := CreateOptions{Suite: suite, EpochSecret: suite.RandomSecret(), Leaf: LeafOptions{
		Credential: NewBasicCredential([]byte("user")), SignatureKey: suite.GenerateSigningKey(), EncryptionKey: suite.GenerateKeyPair(),
	}}
	creator := requireValue(CreateGroup(nil, options))
	public := requireValue(NewPublicGroup(nil, requireValue(creator.SignGroupInfo(GroupInfoOptions{IncludeTree: true})), nil))
	secrets := LeafSecrets{EncryptionKey: options.Leaf.EncryptionKey, SignatureKey: options.Leaf.SignatureKey}
	requireEqualBytes(t, "state", requireValue(public.JoinFromCreation(secrets, options.EpochSecret)).MarshalState(),
		creator.MarshalState())
	_, err := public.JoinFromCreation(secrets, suite.RandomSecret())
	requireError(t, err, ErrConfirmationTag)
}

func TestEncryptedHandshakeWithPreSharedKeys(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	lookup := func(*PreSharedKeyID) []byte { return []byte("shared key") }
	external := &PreSharedKeyID{Type: PSKExternal, ID: []byte("id"), Nonce: g.suite.RandomSecret()}
	proposal := requireValue(g.members[1].Propose(&Proposal{Type: ProposalPreSharedKey, PSK: external}, ProposalOptions{
		Encrypt: &EncryptOptions{},
	}))
	references := []*Message{reparseMessage(proposal.Message)}
	result := requireValue(g.members[0].Commit(CommitOptions{References: references, PSKs: lookup, Encrypt: &EncryptOptions{}}))
	_, _, err := proposal.Group.ProcessCommit(result.Message, ProcessOptions{Proposals: references})
	requireError(t, err, ErrMissingSecret)
	next, _, err := proposal.Group.ProcessCommit(reparseMessage(result.Message), ProcessOptions{Proposals: references, PSKs: lookup})
	requireNoError(t, err)
	requireEqualBytes(t, "epoch authenticator", next.EpochAuthenticator(), result.Group.EpochAuthenticator())
}

func TestReInitClosesGroup(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	g.commit(0, CommitOptions{
		Proposals: []*Proposal{{Type: ProposalReInit, ReInit: &ReInit{GroupID: []byte("new"), Version: 1, Suite: g.suite.ID()}}},
	})
	member := reloadGroup(g.members[1])
	_, err := member.Commit(CommitOptions{})
	requireError(t, err, ErrReinitialized)
	_, _, err = member.Encrypt(nil, nil, EncryptOptions{})
	requireError(t, err, ErrReinitialized)
}

func TestSafeExportSecretIsConsumed(t *testing.T) {
	g := newDefaultTestGroup(t, 2)
	const component = 0x667a
	rootSecret := g.members[1].ExportSecrets().ExporterTree[0].Secret
	expected := rootSecret
	for bit := 15; bit >= 0; bit-- {
		expected = g.suite.ExpandWithLabel(expected, "tree", []byte([]string{"left", "right"}[component>>bit&1]), g.suite.HashSize())
	}
	next, secret, err := g.members[0].SafeExportSecret(component)
	requireNoError(t, err)
	requireEqualBytes(t, "exported secret", secret, expected)
	if state := next.MarshalState(); bytes.Contains(state, secret) || bytes.Contains(state, rootSecret) || bytes.Contains(state, g.members[0].schedule.secrets) {
		t.Fatal("stored state contains a consumed secret")
	}
	_, _, err = reloadGroup(next).SafeExportSecret(component)
	requireError(t, err, ErrKeyConsumed)
	_, _, err = reloadGroup(next).SafeExportSecret(component + 1)
	requireNoError(t, err)
}

func TestGroupThatRequiresSafeAAD(t *testing.T) {
	g := newDefaultTestGroup(t, 1)
	const component = 0x8000
	extensions := Extensions{}.WithListedComponent(ComponentSafeAAD, component).WithListedComponent(ComponentAppComponents, component)
	options := CreateOptions{Suite: g.suite, Leaf: g.newLeafOptions(), Extensions: extensions}
	_, err := CreateGroup(nil, options)
	requireError(t, err, ErrInvalidLeaf)
	options.Leaf.Extensions = extensions
	member := requireValue(CreateGroup(nil, options))
	_, err = member.Commit(CommitOptions{Proposals: []*Proposal{NewAddProposal(g.newInvitee().keyPackage)}})
	requireError(t, err, ErrInvalidLeaf)
	_, err = member.Commit(CommitOptions{AuthenticatedData: Components{{ID: 2}, {ID: 1}}.Marshal()})
	requireError(t, err, ErrMalformed)
	requireEqualBytes(t, "default SafeAAD", requireValue(member.Commit(CommitOptions{})).Summary.AuthenticatedData, []byte{0})
}
