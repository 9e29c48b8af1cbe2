package mls

import (
	"testing"

	"korvel.example/korvel/mls/ciphersuite"
)

func TestVerifyOwnCommitAcceptsOnlyWhatEveryMemberCanFollow(t *testing.T) {
	config, suite := newTestConfig(), ciphersuite.Default()
	config.MinAbridgedRecipients = 1
	g := newTestGroup(t, suite, config, 12)
	g.commit(9, CommitOptions{})
	g.addMembers(2, 2, CommitOptions{OmitPath: true}) // Their leaves are unmerged.
	member := g.members[1]
	secrets := &LeafSecrets{EncryptionKey: suite.GenerateKeyPair(), PathSecret: suite.RandomSecret(), EncryptionSeed: suite.RandomSecret()}
	findPSK := func(*PreSharedKeyID) []byte { return []byte("secret") }
	createCommit := func(seed []byte, proposals ...*Proposal) *Message {
		return reparseMessage(requireValue(member.Commit(CommitOptions{
			Leaf: LeafOptions{EncryptionKey: secrets.EncryptionKey}, PathSecret: secrets.PathSecret, EncryptionSeed: seed,
			Proposals: proposals, PSKs: findPSK,
		})).Message)
	}
	createResync := func(public *PublicGroup) *Message {
		options := newResyncOptions(member)
		options.Leaf.EncryptionKey, options.PathSecret, options.EncryptionSeed = secrets.EncryptionKey, secrets.PathSecret, secrets.EncryptionSeed
		options.LeafExtensions = func(initSecret []byte) (Extensions, error) {
			secrets.InitSecret = initSecret
			return nil, nil
		}
		return requireValue(public.CommitExternally(options)).Message
	}
	for _, test := range []struct {
		name     string
		create   func() *Message
		expected error
	}{
		{"update", func() *Message { return createCommit(secrets.EncryptionSeed) }, nil},
		{"Remove and Add", func() *Message {
			return createCommit(secrets.EncryptionSeed, NewRemoveProposal(4), NewAddProposal(g.newInvitee().keyPackage))
		}, nil},
		{"resync", func() *Message { return createResync(g.fetchPrunedGroup(1)) }, nil},
		{"random ephemeral keys", func() *Message { return createCommit(nil) }, ErrKeyMismatch},
		{"wrong key of one recipient", func() *Message {
			key := requireValue(member.Tree().Leaf(13)).EncryptionKey
			key[0] ^= 1
			defer func() { key[0] ^= 1 }()
			return createCommit(secrets.EncryptionSeed)
		}, ErrKeyMismatch},
		{"wrong membership tag", func() *Message {
			commit := createCommit(secrets.EncryptionSeed).Public
			commit.MembershipTag = invertLastBit(commit.MembershipTag)
			return reparseMessage(&Message{Public: commit})
		}, ErrMembershipTag},
		{"pre-shared key", func() *Message {
			id := &PreSharedKeyID{Type: PSKExternal, ID: []byte("key"), Nonce: suite.RandomSecret()}
			return createCommit(secrets.EncryptionSeed, &Proposal{Type: ProposalPreSharedKey, PSK: id})
		}, ErrMissingSecret},
		{"resync with a wrong external_pub", func() *Message {
			public := g.fetchPrunedGroup(1)
			public.externalPublicKey = suite.GenerateKeyPair().Public
			return createResync(public)
		}, ErrKeyMismatch},
	} {
		t.Run(test.name, func(t *testing.T) {
			secrets.InitSecret = nil
			message := test.create()
			next, summary, err := member.ProcessCommit(message, ProcessOptions{
				OwnLeafSecrets: func(*LeafNode, bool) (*LeafSecrets, error) { return secrets, nil }, PSKs: findPSK,
			})
			requireError(t, err, nil)
			requireError(t, member.VerifyOwnCommit(message, next, summary, secrets), test.expected)
		})
	}
}
