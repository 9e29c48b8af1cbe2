package mls

import (
	"bytes"
	"cmp"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
)

// Group is one member's state in one epoch. It is immutable and safe for
// concurrent use: each operation returns a new value that shares memory with it.
type Group struct {
	config               *Config
	public               *PublicGroup
	ownIndex             LeafIndex
	usedWrongExternalKey bool
	signatureKey         KeyPair
	// privateKeys holds the HPKE keys of the own leaf and of the ancestors whose
	// keys this member knows, from the leaf upwards.
	privateKeys []NodeSecret
	schedule    keySchedule
	// pastEpochs is sorted by epoch.
	pastEpochs []pastEpoch
}

// CreateOptions describes a new group.
type CreateOptions struct {
	Suite      *ciphersuite.Suite
	GroupID    []byte
	Leaf       LeafOptions
	Extensions Extensions
	// EpochSecret is the secret of epoch 0. The default is random.
	EpochSecret []byte
}

// CreateGroup creates a group with one member (RFC 9420 section 11).
func CreateGroup(config *Config, options CreateOptions) (*Group, error) {
	config, suite := config.orDefault(), options.Suite
	options.Leaf.Lifetime = cmp.Or(options.Leaf.Lifetime, NewLifetime(config.readClock(), DefaultLifetime))
	leaf, err := newOwnLeaf(suite, options.Leaf, LeafSourceKeyPackage)
	if err != nil {
		return nil, err
	}
	if err := leaf.sign(suite, nil, 0); err != nil {
		return nil, err
	}
	epochSecret, err := selectSecret(suite, "CreateOptions.EpochSecret", options.EpochSecret)
	if err != nil {
		return nil, err
	}
	tree := &Tree{config: config, suite: suite, root: newLeafTreeNode(nil, leaf.LeafNode, leaf.Marshal())}
	context := GroupContext{
		Suite: suite, GroupID: options.GroupID, TreeHash: tree.newWalker().hashSubtree(tree.root, 0), Extensions: options.Extensions,
	}
	if err := tree.validate(&context); err != nil {
		return nil, err
	}
	g := &Group{
		config:       config,
		public:       &PublicGroup{config: config, context: context.clone(), tree: tree},
		signatureKey: leaf.signatureKeyPair,
		privateKeys:  []NodeSecret{{0, leaf.encryptionKeyPair.Private}},
		schedule:     keySchedule{secrets: bytes.Clone(epochSecret)},
	}
	g.public.confirmationTag = g.schedule.computeConfirmationTag(&context)
	return g, nil
}

// selectSecret returns supplied, or a random secret if it is nil.
func selectSecret(suite *ciphersuite.Suite, optionName string, supplied []byte) ([]byte, error) {
	if supplied == nil {
		return suite.RandomSecret(), nil
	}
	if len(supplied) != suite.HashSize() {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrInvalidKey, optionName, len(supplied), suite.HashSize())
	}
	return supplied, nil
}

// JoinFromCreation returns the creator's state in epoch 0, for a client that did
// not create the group but knows the secrets of its only leaf.
func (p *PublicGroup) JoinFromCreation(secrets LeafSecrets, epochSecret []byte) (*Group, error) {
	if p.Epoch() != 0 || p.tree.LeafCount() != 1 {
		return nil, fmt.Errorf("%w: epoch %d with %d leaves is not a new group", ErrWrongEpoch, p.Epoch(), p.tree.LeafCount())
	}
	leaf, err := p.tree.requireLeaf(0, ErrInvalidTree)
	if err != nil {
		return nil, err
	}
	g := p.newNonMember()
	if err := g.setOwnLeaf(0, leaf, secrets.EncryptionKey, secrets.SignatureKey); err != nil {
		return nil, err
	}
	if epochSecret, err = selectSecret(g.suite(), "epochSecret", epochSecret); err != nil {
		return nil, err
	}
	g.schedule = keySchedule{secrets: bytes.Clone(epochSecret)}
	if err := g.schedule.verifyConfirmationTag(p.context, p.confirmationTag); err != nil {
		return nil, err
	}
	return g, nil
}

// newNonMember returns a Group without leaf or secrets: the state before a join.
func (p *PublicGroup) newNonMember() *Group {
	return &Group{config: p.config, public: p, ownIndex: NoLeaf}
}

func (g *Group) isMember() bool { return g.ownIndex != NoLeaf }

// newSuccessor starts the state of the next epoch, which lacks its key schedule.
func (g *Group) newSuccessor(outcome *commitOutcome) *Group {
	return &Group{
		config: g.config, public: outcome.next, ownIndex: g.ownIndex, signatureKey: g.signatureKey,
		privateKeys: g.privateKeys, pastEpochs: g.archiveEpoch(outcome.replacedLeaves),
	}
}

// setOwnLeaf checks that the keys belong to leaf and makes it the leaf of g, which
// is under construction. A zero signatureKey keeps the current one.
func (g *Group) setOwnLeaf(index LeafIndex, leaf *LeafNode, encryptionKey, signatureKey KeyPair) (err error) {
	suite := g.suite()
	if encryptionKey, err = completeKeyPair(encryptionKey, suite.DerivePublicKey); err != nil {
		return err
	}
	if !bytes.Equal(encryptionKey.Public, leaf.EncryptionKey) {
		return fmt.Errorf("%w: encryption_key of leaf %d", ErrKeyMismatch, index)
	}
	if signatureKey.Private != nil && !bytes.Equal(signatureKey.Private, g.signatureKey.Private) {
		if g.signatureKey, err = completeKeyPair(signatureKey, suite.DeriveSigningPublicKey); err != nil {
			return err
		}
	}
	if !bytes.Equal(g.signatureKey.Public, leaf.SignatureKey) {
		return fmt.Errorf("%w: signature_key of leaf %d", ErrKeyMismatch, index)
	}
	g.ownIndex, g.privateKeys = index, []NodeSecret{{index.ancestor(0), encryptionKey.Private}}
	return nil
}

// advanceKeySchedule sets the key schedule of g, which is under construction.
func (g *Group) advanceKeySchedule(
	initSecret, commitSecret []byte, psks []*PreSharedKeyID, lookup PSKLookup,
) (joinerSecret, memberSecret []byte, _ error) {
	pskSecret, err := derivePSKSecret(g.suite(), psks, lookup)
	if err != nil {
		return nil, nil, err
	}
	joinerSecret = deriveJoinerSecret(g.Context(), initSecret, commitSecret)
	memberSecret = g.suite().Extract(joinerSecret, pskSecret)
	g.schedule = deriveKeySchedule(g.Context(), memberSecret)
	return joinerSecret, memberSecret, nil
}

func (g *Group) suite() *ciphersuite.Suite { return g.public.context.Suite }

// Public returns the public state of the epoch.
func (g *Group) Public() *PublicGroup { return g.public }

// Context returns the GroupContext.
func (g *Group) Context() *GroupContext { return g.public.context }

// Tree returns the ratchet tree.
func (g *Group) Tree() *Tree { return g.public.tree }

// Epoch returns the epoch number.
func (g *Group) Epoch() uint64 { return g.public.context.Epoch }

// OwnIndex returns the index of this member's leaf.
func (g *Group) OwnIndex() LeafIndex { return g.ownIndex }

// OwnLeaf returns this member's leaf.
func (g *Group) OwnLeaf() (*LeafNode, error) { return g.Tree().requireLeaf(g.ownIndex, ErrInvalidTree) }

// WithTree returns g with another representation of its tree, typically the
// complete tree in place of a pruned one.
func (g *Group) WithTree(tree *Tree) (*Group, error) {
	if err := tree.checkContext(g.Context()); err != nil {
		return nil, err
	}
	next, public := *g, *g.public
	next.public, public.tree = &public, tree
	return &next, nil
}
