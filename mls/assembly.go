package mls

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/platform/assembly"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// NewAssembler is for Korvel's simulator. Other modules cannot call it.
func NewAssembler(token assembly.Token) assembler {
	token.Require()
	return assembler{}
}

// assembler builds groups without handshakes or validation. See package assembly.
type assembler struct{}

// SignLeaf returns a leaf whose source is key_package.
func (assembler) SignLeaf(suite *ciphersuite.Suite, options LeafOptions) (*LeafNode, error) {
	leaf, err := newOwnLeaf(suite, options, LeafSourceKeyPackage)
	if err != nil {
		return nil, err
	}
	return leaf.LeafNode, leaf.sign(suite, nil, 0)
}

// groupAssembly is epoch 0 of a group with any number of members.
type groupAssembly struct {
	options    CreateOptions
	editor     *treeEditor
	parentKeys map[NodeIndex]KeyPair
	public     *PublicGroup
}

// StartGroup returns a group with blank parents. The tree retains the encodings that getLeaf returns.
func (assembler) StartGroup(
	config *Config, options CreateOptions, leafCount int, getLeaf func(index int) (*LeafNode, []byte),
) *groupAssembly {
	nodes := make([]*treeNode, 2*leafCount-1)
	for index := range leafCount {
		leaf, encoding := getLeaf(index)
		nodes[2*index] = &treeNode{content: encoding, subtreeSummary: summarizeLeaf(leaf)}
	}
	editor := linkTree(config, options.Suite, nodes).newEditor()
	return &groupAssembly{options: options, editor: editor, parentKeys: map[NodeIndex]KeyPair{}}
}

// FillPath changes the tree as a commit by the member at index would. A parent's key depends only on seed
// and its index, so each is derived once however many paths pass through it.
func (a *groupAssembly) FillPath(index LeafIndex, options LeafOptions, seed []byte) error {
	suite := a.options.Suite
	stage := &commitStage{commitOutcome: &commitOutcome{summary: CommitSummary{Committer: index}}, editor: a.editor}
	leaf, err := newOwnLeaf(suite, options, LeafSourceCommit)
	if err != nil {
		return err
	}
	if err := stage.planPath(nil); err != nil {
		return err
	}
	var blankNodes []NodeIndex
	var nodeSecrets [][]byte
	for _, step := range stage.path {
		if node := index.ancestor(step.level); a.parentKeys[node].Public == nil {
			blankNodes, nodeSecrets = append(blankNodes, node), append(nodeSecrets, wire.AppendUint32(slices.Clip(seed), node))
		}
	}
	for position, key := range suite.DeriveKeyPairs(nodeSecrets) {
		a.parentKeys[blankNodes[position]] = key
	}
	for position, step := range stage.path {
		stage.path[position].publicKey = a.parentKeys[index.ancestor(step.level)].Public
	}
	var parents *pathContents
	parents, leaf.ParentHash = stage.mergePath()
	if err := leaf.sign(suite, a.options.GroupID, index); err != nil {
		return err
	}
	a.editor.replacePath(index, leaf.LeafNode, parents)
	return nil
}

// Finish follows the last FillPath.
func (a *groupAssembly) Finish() error {
	tree, err := a.editor.finish(false)
	if err != nil {
		return err
	}
	o, schedule := a.options, keySchedule{secrets: a.options.EpochSecret}
	context := &GroupContext{Suite: o.Suite, GroupID: o.GroupID, TreeHash: tree.Hash(), Extensions: o.Extensions}
	a.public = &PublicGroup{
		config: tree.config, context: context, tree: tree, confirmationTag: schedule.computeConfirmationTag(context),
	}
	return nil
}

// BuildMember returns the state of the member at index, whose leaf has the given keys. It follows Finish.
func (a *groupAssembly) BuildMember(config *Config, index LeafIndex, keys LeafSecrets) *Group {
	var buffer [maxTreeDepth + 1]NodeSecret
	privateKeys := append(buffer[:0], NodeSecret{index.ancestor(0), keys.EncryptionKey.Private})
	for level := 1; level <= a.editor.depth && len(a.parentKeys) > 0; level++ {
		if key, found := a.parentKeys[index.ancestor(level)]; found {
			privateKeys = append(privateKeys, NodeSecret{index.ancestor(level), key.Private})
		}
	}
	return &Group{
		config: config, public: a.public.withConfig(config), ownIndex: index, signatureKey: keys.SignatureKey,
		privateKeys: append([]NodeSecret(nil), privateKeys...),
		schedule:    keySchedule{secrets: bytes.Clone(a.options.EpochSecret)},
	}
}
