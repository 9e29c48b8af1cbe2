package mls

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// lowOrderPoint is an X25519 public key whose shared secret is always zero.
var lowOrderPoint = make([]byte, 32)

func invertLastBit(data []byte) []byte {
	data = bytes.Clone(data)
	data[len(data)-1] ^= 1
	return data
}

// signModifiedCommit returns a commit that modify has changed and that still has a
// valid leaf signature, message signature and membership tag.
func signModifiedCommit(t *testing.T, member *Group, modify func(*Commit)) *Message {
	commit := reparseMessage(requireValue(member.Commit(CommitOptions{})).Message).Public.Commit
	modify(commit)
	if commit.Path != nil {
		leaf := ownLeaf{LeafNode: commit.Path.Leaf, signatureKeyPair: member.signatureKey}
		requireNoError(t, leaf.sign(member.suite(), member.Context().GroupID, member.OwnIndex()))
	}
	content := requireValue(member.signContent(FramedContent{ContentType: ContentCommit, Commit: commit}, nil))
	content.ConfirmationTag = member.suite().RandomSecret()
	_, message, err := member.wrapHandshake(content, nil)
	requireNoError(t, err)
	return reparseMessage(message)
}

func includeProposals(proposals ...*Proposal) func(*Commit) {
	return func(commit *Commit) {
		for _, proposal := range proposals {
			commit.Proposals = append(commit.Proposals, ProposalOrRef{Proposal: proposal})
		}
	}
}

func TestServiceAndMembersRejectInvalidCommits(t *testing.T) {
	g := newDefaultTestGroup(t, 5)
	ownLeaf, otherLeaf := requireValue(g.follower.Leaf(0)), requireValue(g.follower.Leaf(3))
	proposeAdd := func(modify func(*LeafOptions)) *Proposal {
		options := g.newLeafOptions()
		modify(&options)
		return NewAddProposal(g.newInviteeWithLeaf(options).keyPackage)
	}
	validAdd := proposeAdd(func(*LeafOptions) {})
	psk := &Proposal{Type: ProposalPreSharedKey, PSK: &PreSharedKeyID{Type: PSKExternal, Nonce: g.suite.RandomSecret()}}
	emptyExtensions := &Proposal{Type: ProposalGroupContextExtensions}
	for name, test := range map[string]struct {
		expected error
		modify   func(*Commit)
	}{
		"empty commit without path": {ErrInvalidCommit, func(c *Commit) { c.Path = nil }},
		"Remove without path":       {ErrInvalidCommit, func(c *Commit) { c.Path = nil; includeProposals(NewRemoveProposal(2))(c) }},
		"short path":                {ErrInvalidCommit, func(c *Commit) { c.Path.Nodes = c.Path.Nodes[1:] }},
		"missing ciphertext":        {ErrInvalidCommit, func(c *Commit) { c.Path.Nodes[1].EncryptedPathSecrets = nil }},
		"truncated ciphertext":      {ErrMalformed, func(c *Commit) { c.Path.Nodes[1].EncryptedPathSecrets = []byte{9} }},
		"wrong parent hash":         {ErrInvalidCommit, func(c *Commit) { c.Path.Leaf.ParentHash = invertLastBit(c.Path.Leaf.ParentHash) }},
		"low-order path key":        {ErrInvalidKey, func(c *Commit) { c.Path.Nodes[0].EncryptionKey = lowOrderPoint }},
		"low-order leaf key":        {ErrInvalidKey, func(c *Commit) { c.Path.Leaf.EncryptionKey = lowOrderPoint }},
		"unchanged leaf key":        {ErrDuplicateKey, func(c *Commit) { c.Path.Leaf.EncryptionKey = ownLeaf.EncryptionKey }},
		"unchanged path key": {
			ErrDuplicateKey, func(c *Commit) { c.Path.Nodes[0].EncryptionKey = requireValue(g.follower.readPathKeys(0))[1] },
		},
		"leaf key of old parent": {
			ErrDuplicateKey, func(c *Commit) { c.Path.Leaf.EncryptionKey = requireValue(g.follower.readPathKeys(0))[1] },
		},
		"key of another leaf":      {ErrDuplicateKey, func(c *Commit) { c.Path.Leaf.EncryptionKey = otherLeaf.EncryptionKey }},
		"leaf key equals path key": {ErrDuplicateKey, func(c *Commit) { c.Path.Leaf.EncryptionKey = c.Path.Nodes[0].EncryptionKey }},
		"wrong leaf signature":     {ErrSignature, func(c *Commit) { c.Path.Leaf.SignatureKey = g.suite.GenerateSigningKey().Public }},
		"wrong leaf source":        {ErrInvalidLeaf, func(c *Commit) { c.Path.Leaf.Source = LeafSourceUpdate }},
		"changed identity":         {ErrCredential, func(c *Commit) { c.Path.Leaf.Credential.Identity = []byte("other") }},
		"unlisted extension":       {ErrInvalidLeaf, func(c *Commit) { c.Path.Leaf.Extensions = Extensions{{Type: 0xff00}} }},
		"unlisted component":       {ErrInvalidLeaf, func(c *Commit) { c.Path.Leaf.Extensions = Extensions{}.WithComponent(0x8000, nil) }},
		"repeated extension":       {ErrInvalidLeaf, func(c *Commit) { c.Path.Leaf.Extensions = Extensions{{Type: 1}, {Type: 1}} }},
		"unknown reference":        {ErrMissingProposal, func(c *Commit) { c.Proposals = []ProposalOrRef{{Reference: []byte{1}}} }},
		"Remove of committer":      {ErrInvalidProposal, includeProposals(NewRemoveProposal(0))},
		"Remove of blank leaf":     {ErrInvalidProposal, includeProposals(NewRemoveProposal(6))},
		"Remove outside tree":      {ErrInvalidProposal, includeProposals(NewRemoveProposal(1<<31 + 1))},
		"repeated Remove":          {ErrInvalidProposal, includeProposals(NewRemoveProposal(2), NewRemoveProposal(2))},
		"Update of committer":      {ErrInvalidProposal, includeProposals(&Proposal{Type: ProposalUpdate, Leaf: ownLeaf})},
		"ExternalInit from member": {ErrInvalidProposal, includeProposals(&Proposal{Type: ProposalExternalInit})},
		"ReInit with Add": {
			ErrInvalidProposal, includeProposals(&Proposal{Type: ProposalReInit, ReInit: &ReInit{Version: 1}}, validAdd),
		},
		"repeated PSK":            {ErrInvalidProposal, includeProposals(psk, psk)},
		"two extension proposals": {ErrInvalidProposal, includeProposals(emptyExtensions, emptyExtensions)},
		"unsupported requirement": {ErrInvalidLeaf, includeProposals(&Proposal{Type: ProposalGroupContextExtensions, Extensions: Extensions{
			NewRequiredCapabilitiesExtension(RequiredCapabilities{Extensions: []ExtensionType{0xff00}}),
		}})},
		"Add of existing identity": {
			ErrDuplicateIdentity, includeProposals(proposeAdd(func(o *LeafOptions) { o.Credential = otherLeaf.Credential })),
		},
		"Add of existing signer": {
			ErrDuplicateKey, includeProposals(proposeAdd(func(o *LeafOptions) { o.SignatureKey = g.members[3].signatureKey })),
		},
		"Add of low-order key": {ErrInvalidKey, includeProposals(proposeAdd(func(o *LeafOptions) { o.EncryptionKey = KeyPair{Private: []byte{1}, Public: lowOrderPoint} }))},
		"Add of unsupported X.509": {
			ErrInvalidLeaf, includeProposals(proposeAdd(func(o *LeafOptions) { o.Credential = Credential{Type: CredentialX509} })),
		},
	} {
		t.Run(name, func(t *testing.T) {
			message := signModifiedCommit(t, g.members[0], func(c *Commit) {
				// An Add changes the copath, so the original path would be the first error.
				test.modify(c)
				if len(c.Proposals) == 1 && c.Proposals[0].Proposal != nil && c.Proposals[0].Proposal.Type == ProposalAdd {
					c.Path = nil
				}
			})
			_, _, err := g.server.ProcessCommit(message, nil)
			requireError(t, err, test.expected)
			_, _, err = reloadGroup(g.members[1]).ProcessCommit(message, ProcessOptions{})
			requireError(t, err, test.expected)
		})
	}
	g.commit(0, CommitOptions{})
	g.checkAgreement()
}

func TestMemberIdentifiesSenderOfUnusableCommit(t *testing.T) {
	config := newTestConfig()
	config.MinAbridgedRecipients = 0
	g := newTestGroup(t, ciphersuite.Default(), config, 4)
	wrongMembershipTag := requireValue(g.members[1].Commit(CommitOptions{})).Message
	wrongMembershipTag.Public.MembershipTag = invertLastBit(wrongMembershipTag.Public.MembershipTag)
	for expected, message := range map[error]*Message{
		ErrMembershipTag:   wrongMembershipTag,
		ErrConfirmationTag: signModifiedCommit(t, g.members[1], func(*Commit) {}),
		ErrDecrypt: signModifiedCommit(t, g.members[1], func(c *Commit) {
			c.Path.Nodes[0].EncryptedPathSecrets = invertLastBit(c.Path.Nodes[0].EncryptedPathSecrets)
		}),
	} {
		_, _, err := g.server.ProcessCommit(message, nil)
		requireNoError(t, err)
		next, summary, err := g.members[0].ProcessCommit(message, ProcessOptions{})
		requireError(t, err, expected)
		if next != nil || summary.Committer != 1 {
			t.Fatalf("%v: group %v, committer %d", expected, next, summary.Committer)
		}
	}
}

func TestEveryModifiedByteIsRejected(t *testing.T) {
	config := newTestConfig()
	config.Cache, config.MinAbridgedRecipients = NewCache(4096), 0
	g := newTestGroup(t, ciphersuite.Default(), config, 3)
	for _, original := range []*Message{requireValue(g.members[0].Commit(CommitOptions{})).Message, g.encryptMessage(0, "text")} {
		// The valid message comes first, so that a cached result could hide a modification.
		requireNoError(t, receiveMessage(g.members[1], original.Marshal()))
		for offset := range original.Marshal() {
			encoded := original.Marshal()
			encoded[offset] ^= 1
			if receiveMessage(g.members[1], encoded) == nil || receiveMessage(g.members[1], original.Marshal()[:offset]) == nil {
				t.Fatalf("message modified or truncated at offset %d was accepted", offset)
			}
		}
	}
}

func receiveMessage(member *Group, encoded []byte) error {
	message, err := ParseMessage(encoded)
	switch {
	case err != nil:
	case message.Private != nil:
		_, _, err = member.Decrypt(message)
	default:
		_, _, err = member.ProcessCommit(message, ProcessOptions{})
	}
	return err
}

func TestCredentialCallbackSeesPreviousLeaf(t *testing.T) {
	errRejected, config := errors.New("rejected"), newTestConfig()
	g := newDefaultTestGroup(t, 3)
	config.ValidateCredential = func(_, previous *LeafNode) error {
		requireEqualBytes(t, "previous leaf", previous.Marshal(), requireValue(g.members[1].OwnLeaf()).Marshal())
		return errRejected
	}
	server := requireValue(LoadPublicGroup(config, g.server.MarshalState(), g.follower))
	for _, result := range []*CommitResult{
		requireValue(g.members[1].Commit(CommitOptions{})),
		requireValue(g.fetchPrunedGroup(1).CommitExternally(newResyncOptions(g.members[1]))),
	} {
		_, _, err := server.ProcessCommit(result.Message, nil)
		requireError(t, err, ErrCredential)
		requireError(t, err, errRejected)
	}
	_, err := server.VerifyProposal(requireValue(g.members[1].ProposeUpdate(LeafOptions{}, ProposalOptions{})).Message)
	requireError(t, err, errRejected)
}

func TestExternalCommitCannotRemoveAnotherIdentity(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	unchecked := requireValue(NewPublicGroup(nil, g.info, g.follower))
	result := requireValue(unchecked.CommitExternally(ExternalCommitOptions{
		Leaf: g.newLeafOptions(), Proposals: []*Proposal{NewRemoveProposal(1)},
	}))
	_, _, err := g.server.ProcessCommit(result.Message, nil)
	requireError(t, err, ErrCredential)
}

func TestVerifyGroupInfoRejectsMismatch(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	for name, modify := range map[string]func(*GroupInfo){
		"epoch":            func(i *GroupInfo) { i.Context.Epoch++ },
		"confirmation tag": func(i *GroupInfo) { i.ConfirmationTag = invertLastBit(i.ConfirmationTag) },
		"other signer":     func(i *GroupInfo) { i.Signer = 1 },
		"blank signer":     func(i *GroupInfo) { i.Signer = 3 },
		"no external_pub":  func(i *GroupInfo) { i.Extensions = nil },
		"low-order key":    func(i *GroupInfo) { i.Extensions[0].Data = wire.AppendVector(nil, lowOrderPoint) },
	} {
		t.Run(name, func(t *testing.T) {
			info := requireValue(ParseGroupInfo(g.info.Marshal()))
			modify(info)
			info.Signature = requireValue(g.suite.SignWithLabel(g.members[0].signatureKey, "GroupInfoTBS", info.marshalTBS()))
			requireError(t, g.server.VerifyGroupInfo(info), ErrInvalidGroupInfo)
		})
	}
}

func TestVerifyKeyPackage(t *testing.T) {
	g := newDefaultTestGroup(t, 1)
	sharedKey := g.suite.GenerateKeyPair()
	for name, test := range map[string]struct {
		expected error
		modify   func(*KeyPackageOptions)
	}{
		"last resort": {nil, func(o *KeyPackageOptions) { o.LastResort = true }},
		"expired": {
			ErrInvalidKeyPackage, func(o *KeyPackageOptions) { o.Leaf.Lifetime = Lifetime{1, uint64(time.Now().Unix() - 60)} },
		},
		"equal keys": {ErrInvalidKeyPackage, func(o *KeyPackageOptions) { o.InitKey, o.Leaf.EncryptionKey = sharedKey, sharedKey }},
		"low-order init key": {
			ErrInvalidKey, func(o *KeyPackageOptions) { o.InitKey = KeyPair{Private: []byte{1}, Public: lowOrderPoint} },
		},
		"unlisted extension": {nil, func(o *KeyPackageOptions) { o.Extensions = Extensions{{Type: 0xf001}} }},
		"GREASE extension":   {nil, func(o *KeyPackageOptions) { o.Extensions = Extensions{{Type: 0x0a0a, Data: []byte{1}}} }},
		// RFC 9420 sections 7.3 and 13.5.
		"unlisted leaf extension": {ErrUnsupported, func(o *KeyPackageOptions) { o.Leaf.Extensions = Extensions{{Type: 0x0a0a}} }},
		"listed unknown extension": {nil, func(o *KeyPackageOptions) {
			o.Extensions, o.Leaf.Capabilities = Extensions{{Type: 0xf001}}, new(NewCapabilities(g.suite, o.Leaf.Credential.Type))
			o.Leaf.Capabilities.Extensions = append(o.Leaf.Capabilities.Extensions, 0xf001)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := KeyPackageOptions{Leaf: g.newLeafOptions()}
			test.modify(&options)
			created, _, err := NewKeyPackage(g.suite, options)
			requireNoError(t, err)
			keyPackage := requireValue(ParseKeyPackage(created.Marshal()))
			requireError(t, VerifyKeyPackage(nil, keyPackage), test.expected)
			if keyPackage.IsLastResort() != options.LastResort {
				t.Fatalf("IsLastResort is %t", keyPackage.IsLastResort())
			}
			keyPackage.Signature = invertLastBit(keyPackage.Signature)
			requireError(t, VerifyKeyPackage(nil, keyPackage), ErrInvalidKeyPackage)
		})
	}
}

func TestParseTreeRejectsInvalidTrees(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	g.addMembers(0, 1, CommitOptions{OmitPath: true})
	g.addMembers(0, 2, CommitOptions{OmitPath: true})
	// Node 3 has leaf 3 as its only unmerged leaf. Leaves 4 and 5 are under no parent.
	modifyParent := func(modify func(*parentNode)) func([]*treeNode) {
		return func(nodes []*treeNode) {
			parent := new(treeWalker).decodeParent(nodes[3])
			modify(&parent)
			nodes[3].content = parent.marshal()
		}
	}
	for name, test := range map[string]struct {
		expected []error
		modify   func([]*treeNode)
	}{
		"unmodified":     {[]error{nil}, func([]*treeNode) {}},
		"leaf signature": {[]error{ErrSignature}, func(nodes []*treeNode) { nodes[8].content = invertLastBit(nodes[8].content) }},
		"repeated leaf": {
			[]error{ErrDuplicateKey, ErrDuplicateIdentity}, func(nodes []*treeNode) { nodes[8].content = nodes[10].content },
		},
		"blank unmerged leaf":  {[]error{ErrInvalidTree}, func(nodes []*treeNode) { nodes[6] = nil }},
		"parent without chain": {[]error{ErrInvalidTree}, func(nodes []*treeNode) { nodes[1] = nil }},
		"parent key": {
			[]error{ErrInvalidTree}, modifyParent(func(p *parentNode) { p.encryptionKey = g.suite.GenerateKeyPair().Public }),
		},
		"missing unmerged leaf":  {[]error{ErrInvalidTree}, modifyParent(func(p *parentNode) { p.unmergedLeaves = nil })},
		"repeated unmerged leaf": {[]error{ErrInvalidTree}, modifyParent(func(p *parentNode) { p.unmergedLeaves = []LeafIndex{3, 3} })},
		"foreign unmerged leaf":  {[]error{ErrInvalidTree}, modifyParent(func(p *parentNode) { p.unmergedLeaves = []LeafIndex{3, 4} })},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := requireValue(wire.Parse("ratchet_tree", requireValue(g.follower.Marshal()), func(d *wire.Decoder) []*treeNode { return readNodeArray(d, nil) }))
			test.modify(nodes)
			tree, context := &Tree{suite: g.suite, root: linkNodes(nodes, 7), depth: 3}, *g.server.Context()
			context.TreeHash = tree.newWalker().hashSubtree(tree.root, 7)
			_, err := ParseTree(g.config, &context, requireValue(tree.Marshal()))
			if !slices.ContainsFunc(test.expected, func(expected error) bool { return errors.Is(err, expected) }) {
				t.Fatalf("error is %v, expected one of %v", err, test.expected)
			}
			config := Config{Identity: g.config.Identity, SkipsTreeSignatures: true}
			_, err = ParseTree(&config, &context, requireValue(tree.Marshal()))
			if isAccepted := name == "unmodified" || name == "leaf signature"; (err == nil) != isAccepted {
				t.Fatalf("error with SkipsTreeSignatures is %v, expected acceptance to be %t", err, isAccepted)
			}
		})
	}
}

// The key is on the direct path of the committer's new leaf, but not of its old one.
func TestResyncCannotKeepKeyAboveItsNewLeaf(t *testing.T) {
	g := newDefaultTestGroup(t, 8)
	pathSecret := g.suite.RandomSecret()
	g.commit(1, CommitOptions{Proposals: []*Proposal{NewRemoveProposal(0)}, PathSecret: g.suite.DeriveSecret(pathSecret, "path")})
	g.commit(5, CommitOptions{})
	member := g.members[5]
	public := requireValue(NewPublicGroup(member.config, requireValue(member.SignGroupInfo(GroupInfoOptions{})), member.Tree()))
	result := requireValue(public.CommitExternally(ExternalCommitOptions{
		Leaf:       LeafOptions{Credential: requireValue(member.OwnLeaf()).Credential, SignatureKey: member.signatureKey},
		PathSecret: pathSecret, Proposals: []*Proposal{NewRemoveProposal(member.OwnIndex())},
	}))
	_, _, err := g.server.ProcessCommit(result.Message, nil)
	requireError(t, err, ErrDuplicateKey)
}

func TestVerifyProposalIgnoresSkipsProposalSignatures(t *testing.T) {
	g := newDefaultTestGroup(t, 3)
	server := requireValue(LoadPublicGroup(&Config{SkipsProposalSignatures: true}, g.server.MarshalState(), g.follower))
	valid := requireValue(g.members[1].ProposeUpdate(LeafOptions{}, ProposalOptions{})).Message
	requireValue(server.VerifyProposal(valid))

	modified := reparseMessage(valid).Public
	modified.Signature = invertLastBit(modified.Signature)
	_, err := server.VerifyProposal(reparseMessage(&Message{Public: modified}))
	requireError(t, err, ErrSignature)

	update, _, err := g.members[1].buildUpdate(LeafOptions{})
	requireNoError(t, err)
	update.Leaf.Signature = invertLastBit(update.Leaf.Signature)
	_, err = server.VerifyProposal(reparseMessage(signProposal(t, g.members[1], update)))
	requireError(t, err, ErrSignature)
}

func signProposal(t *testing.T, member *Group, proposal *Proposal) *Message {
	content := requireValue(member.signContent(FramedContent{ContentType: ContentProposal, Proposal: proposal}, nil))
	_, message, err := member.wrapHandshake(content, nil)
	requireNoError(t, err)
	return message
}
