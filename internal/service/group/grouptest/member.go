// Package grouptest builds group requests with real MLS, without accounts or the SDK.
// Its functions panic on failure.
package grouptest

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Must returns value, or panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Authority holds the keys of a service.
type Authority struct {
	IssuerKeys *credential.KeySet
	SenderKey  ed25519.PrivateKey
	issuer     *credential.Issuer
}

// NewAuthority returns an Authority with new keys.
func NewAuthority() *Authority {
	suite := ciphersuite.Default()
	issuer := Must(credential.NewIssuer(ed25519.NewKeyFromSeed(suite.RandomSecret())))
	return &Authority{Must(credential.NewKeySet(issuer.PublicKey())), ed25519.NewKeyFromSeed(suite.RandomSecret()), issuer}
}

// Member is one user's state in one group.
type Member struct {
	User            string
	RevocationCount uint64
	// Leaf has the credential that the member's next leaf gets.
	Leaf   mls.LeafOptions
	Group  *mls.Group
	Cursor uint64
	// Proposals are the PROPOSAL records of the current epoch.
	Proposals []*mls.Message

	authority     *Authority
	keyPackage    *mls.KeyPackage
	joinSecrets   *mls.KeyPackageSecrets
	updateSecrets map[string]*mls.LeafSecrets
	stagedGroups  map[string]*mls.Group
}

// NewMember returns a user with a credential of revocation count zero.
func (a *Authority) NewMember(user string) *Member {
	m := &Member{User: user, authority: a, updateSecrets: map[string]*mls.LeafSecrets{}, stagedGroups: map[string]*mls.Group{}}
	m.IssueCredential(0)
	return m
}

// IssueCredential replaces the credential and the signing key for future leaves.
func (m *Member) IssueCredential(revocationCount uint64) {
	key := ciphersuite.Default().GenerateSigningKey()
	issued := Must(m.authority.issuer.Issue(credential.Credential{
		User: m.User, Epoch: revocationCount + 1, RevocationCount: revocationCount, EpochID: key.Public, SigningKey: key.Public,
	}))
	m.RevocationCount, m.Leaf = revocationCount, mls.LeafOptions{Credential: mls.NewBasicCredential(issued.Marshal()), SignatureKey: key}
}

// BuildCreation starts a group.
func (m *Member) BuildCreation(id group.ID) *korvelv1.CreateGroupRequest {
	senders := group.EncodeExternalSenders(m.authority.SenderKey.Public().(ed25519.PublicKey))
	m.Group, m.Cursor = Must(mls.CreateGroup(nil, mls.CreateOptions{
		Suite: ciphersuite.Default(), GroupID: id[:], Leaf: m.Leaf, Extensions: mls.Extensions{{Type: mls.ExtensionExternalSenders, Data: senders}},
	})), 1
	return &korvelv1.CreateGroupRequest{GroupInfo: m.SignGroupInfo(), Tree: Must(m.Group.Tree().Marshal())}
}

// SignGroupInfo returns the encoded GroupInfo of the member's epoch.
func (m *Member) SignGroupInfo() []byte {
	return Must(m.Group.SignGroupInfo(mls.GroupInfoOptions{})).Marshal()
}

// BuildAdd returns a proposal that adds the member with a new KeyPackage.
func (m *Member) BuildAdd() *mls.Proposal {
	var err error
	m.keyPackage, m.joinSecrets, err = mls.NewKeyPackage(ciphersuite.Default(), mls.KeyPackageOptions{Leaf: m.Leaf})
	return mls.NewAddProposal(Must(m.keyPackage, err))
}

// BuildReplacement returns a Replacement with the member's latest credential and no endorsement.
func (m *Member) BuildReplacement() *korvelv1.Replacement {
	var err error
	options := mls.KeyPackageOptions{
		Leaf: m.Leaf, Extensions: mls.Extensions{}.WithComponent(virtualclient.ReplacementComponent, nil),
	}
	m.keyPackage, m.joinSecrets, err = mls.NewKeyPackage(ciphersuite.Default(), options)
	return &korvelv1.Replacement{KeyPackage: Must(m.keyPackage, err).Marshal()}
}

// BuildReplacingCommit stages a commit of the other users' replacements. It checks none of them.
func (m *Member) BuildReplacingCommit(replacements []*korvelv1.Replacement) *korvelv1.CommitRequest {
	var proposals []*mls.Proposal
	var evictions []*mls.Message
	for _, replacement := range replacements {
		if len(replacement.Eviction) > 0 {
			evictions = append(evictions, Must(mls.ParseMessage(replacement.Eviction)))
			continue
		}
		keyPackage := Must(mls.ParseKeyPackage(replacement.KeyPackage))
		user := pendingchange.ReadUser(keyPackage.Leaf)
		_ = m.Group.Tree().VisitLeaves(func(index mls.LeafIndex, leaf *mls.LeafNode) error { // The tree is in memory.
			if user != m.User && pendingchange.ReadUser(leaf) == user {
				proposals = append(proposals, mls.NewRemoveProposal(index), mls.NewAddProposal(keyPackage))
			}
			return nil
		})
	}
	return m.BuildCommit(evictions, proposals...)
}

// BuildRemove returns a proposal that removes the member.
func (m *Member) BuildRemove() *mls.Proposal { return mls.NewRemoveProposal(m.Group.OwnIndex()) }

// AcceptWelcome joins with the KeyPackage of the last BuildAdd.
func (m *Member) AcceptWelcome(join *korvelv1.GetJoinResponse) {
	opened := Must(mls.OpenWelcome(Must(mls.ParseMessage(join.Message)).Welcome, m.keyPackage.Ref(), mls.KeyPair{Private: m.joinSecrets.InitKey}, nil))
	key := mls.KeyPair{Private: m.joinSecrets.EncryptionKey, Public: m.keyPackage.Leaf.EncryptionKey}
	m.Group = Must(opened.Join(nil, Must(mls.ParseTree(nil, &opened.GroupInfo.Context, join.Tree)), key, mls.KeyPair{Private: m.joinSecrets.SignatureKey}))
	m.Cursor, m.Proposals = join.Sequence, nil
}

// BuildCommit stages a commit with a path. It takes effect when ProcessRecords meets it.
func (m *Member) BuildCommit(references []*mls.Message, proposals ...*mls.Proposal) *korvelv1.CommitRequest {
	return m.stageCommit(Must(m.Group.Commit(mls.CommitOptions{Proposals: proposals, References: references, Leaf: m.Leaf})))
}

// BuildCarryingCommit is BuildCommit with authenticatedData.
func (m *Member) BuildCarryingCommit(authenticatedData []byte, proposals ...*mls.Proposal) *korvelv1.CommitRequest {
	options := mls.CommitOptions{Proposals: proposals, AuthenticatedData: authenticatedData, Leaf: m.Leaf}
	return m.stageCommit(Must(m.Group.Commit(options)))
}

// BuildExternalCommit stages an external commit.
func (m *Member) BuildExternalCommit(state *korvelv1.GetGroupInfoResponse, proposals ...*mls.Proposal) *korvelv1.CommitRequest {
	info, parseTree := Must(mls.ParseGroupInfo(state.GroupInfo)), mls.ParseTree
	if state.Pruned {
		parseTree = mls.ParsePrunedTree
	}
	public := Must(mls.NewPublicGroup(nil, info, Must(parseTree(nil, &info.Context, state.Tree))))
	m.Cursor = state.HeadSequence
	return m.stageCommit(Must(public.CommitExternally(mls.ExternalCommitOptions{Leaf: m.Leaf, Proposals: proposals})))
}

func (m *Member) stageCommit(result *mls.CommitResult) *korvelv1.CommitRequest {
	request := &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), CompactGroupInfo: result.GroupInfo.MarshalCompact(), AfterSequence: m.Cursor,
	}
	if result.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: result.Welcome}).Marshal()
	}
	m.stagedGroups[string(request.Commit)] = result.Group
	return request
}

// BuildUpdate returns an Update proposal.
func (m *Member) BuildUpdate() *korvelv1.ProposeUpdateRequest {
	result := Must(m.Group.ProposeUpdate(m.Leaf, mls.ProposalOptions{}))
	m.updateSecrets[string(result.Secrets.EncryptionKey.Public)] = result.Secrets
	return &korvelv1.ProposeUpdateRequest{Proposal: result.Message.Marshal(), AfterSequence: m.Cursor}
}

// BuildMessage encrypts plaintext.
func (m *Member) BuildMessage(plaintext string) *korvelv1.SendRequest {
	next, encrypted, err := m.Group.Encrypt([]byte(plaintext), nil, mls.EncryptOptions{})
	m.Group = Must(next, err)
	generationID := fmt.Appendf(nil, "%d/%d", encrypted.Epoch, encrypted.Generation)
	return &korvelv1.SendRequest{Message: encrypted.Message.Marshal(), GenerationId: generationID, AfterSequence: m.Cursor}
}

// ProcessRecords follows the handshakes among consecutive records.
func (m *Member) ProcessRecords(records []*korvelv1.Record) {
	for _, record := range records {
		m.Cursor++
		if record.Kind == korvelv1.Record_RESTORE {
			m.Cursor = record.Sequence
		} else if record.Sequence != m.Cursor {
			panic(fmt.Sprintf("record has sequence %d, expected %d", record.Sequence, m.Cursor))
		}
		switch record.Kind {
		case korvelv1.Record_PROPOSAL:
			m.Proposals = append(m.Proposals, Must(mls.ParseMessage(record.Body)))
		case korvelv1.Record_COMMIT:
			m.Group, m.Proposals = m.processCommit(record), nil
		}
	}
}

func (m *Member) processCommit(record *korvelv1.Record) *mls.Group {
	if staged := m.stagedGroups[string(record.Body)]; staged != nil {
		return staged
	}
	options := mls.ProcessOptions{Proposals: m.Proposals, OwnLeafSecrets: func(leaf *mls.LeafNode, _ bool) (*mls.LeafSecrets, error) {
		return m.updateSecrets[string(leaf.EncryptionKey)], nil
	}}
	options.Readmit = func(summary *mls.CommitSummary) (*mls.Readmission, error) {
		return m.readmit(summary, record.Welcome), nil
	}
	for _, proposal := range record.Proposals {
		options.Proposals = append(options.Proposals, Must(mls.ParseMessage(proposal)))
	}
	next, _, err := m.Group.ProcessCommit(Must(mls.ParseMessage(record.Body)), options)
	return Must(next, err)
}

// readmit returns nil unless the commit adds the member's last KeyPackage, and its record has the Welcome.
func (m *Member) readmit(summary *mls.CommitSummary, welcome []byte) *mls.Readmission {
	for _, added := range summary.Added {
		if len(welcome) > 0 && m.keyPackage != nil && bytes.Equal(added.New.EncryptionKey, m.keyPackage.Leaf.EncryptionKey) {
			initKey := mls.KeyPair{Private: m.joinSecrets.InitKey}
			return &mls.Readmission{
				Welcome: Must(mls.OpenWelcome(Must(mls.ParseMessage(welcome)).Welcome, m.keyPackage.Ref(), initKey, nil)), Added: added,
				EncryptionKey: mls.KeyPair{Private: m.joinSecrets.EncryptionKey}, SignatureKey: mls.KeyPair{Private: m.joinSecrets.SignatureKey},
			}
		}
	}
	return nil
}
