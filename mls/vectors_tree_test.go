package mls

import (
	"math/bits"
	"slices"
	"testing"

	"korvel.example/korvel/mls/wire"
)

func TestVectorsTreeMath(t *testing.T) {
	runVectors(t, "tree-math.json", func(t *testing.T, v vectorCase) {
		root := rootIndex(bits.Len32(v.getUint32("n_leaves") - 1))
		if uint32(root) != v.getUint32("root") || uint32(2*root+1) != v.getUint32("n_nodes") {
			t.Fatalf("root is %d, expected %d", root, v.getUint32("root"))
		}
		for _, relation := range []string{"left", "right", "parent", "sibling"} {
			for index, expected := range decodeField[[]*NodeIndex](v, relation) {
				node, relatives := NodeIndex(index), map[string]NodeIndex{}
				if node.level() > 0 {
					relatives["left"], relatives["right"] = node.child(leftSide), node.child(rightSide)
				}
				if leaf, level := node.firstLeaf(), node.level()+1; node != root {
					relatives["parent"], relatives["sibling"] = leaf.ancestor(level), leaf.ancestor(level).child(1-leaf.side(level))
				}
				if actual, exists := relatives[relation]; exists != (expected != nil) || exists && actual != *expected {
					t.Fatalf("%s of node %d is %d (exists: %t)", relation, node, actual, exists)
				}
			}
		}
	})
}

func TestVectorsTreeOperations(t *testing.T) {
	runVectors(t, "tree-operations.json", func(t *testing.T, v vectorCase) {
		before := v.getTree("tree_before")
		v.requireField(t, "tree_hash_before", before.Hash())
		editor := before.newEditor()
		switch proposal := requireValue(ParseProposal(v.getBytes("proposal"))); proposal.Type {
		case ProposalAdd:
			requireValue(editor.addLeaves([]*LeafNode{proposal.KeyPackage.Leaf}))
		case ProposalUpdate:
			editor.updateLeaf(LeafIndex(v.getUint32("proposal_sender")), proposal.Leaf)
		default:
			editor.removeLeaf(proposal.Removed)
		}
		after := requireValue(editor.finish(false))
		v.requireField(t, "tree_after", requireValue(after.Marshal()))
		v.requireField(t, "tree_hash_after", after.Hash())
		v.requireField(t, "tree_before", requireValue(before.Marshal()))
	})
}

func TestVectorsTreeValidation(t *testing.T) {
	runVectors(t, "tree-validation.json", func(t *testing.T, v vectorCase) {
		hashes := decodeField[[]hexBytes](v, "tree_hashes")
		context := &GroupContext{Suite: v.getSuite(), GroupID: v.getBytes("group_id"), TreeHash: hashes[len(hashes)/2]}
		tree, err := ParseTree(nil, context, v.getBytes("tree"))
		requireNoError(t, err)
		w := tree.newWalker()
		for index, expected := range decodeField[[][]NodeIndex](v, "resolutions") {
			node := tree.findNode(w, NodeIndex(index))
			if node == blankNode {
				node = nil
			}
			var actual []NodeIndex
			w.visitResolution(node, NodeIndex(index), func(index NodeIndex, _ *treeNode) { actual = append(actual, index) })
			if !slices.Equal(actual, expected) {
				t.Fatalf("resolution of node %d is %v, expected %v", index, actual, expected)
			}
			requireEqualBytes(t, "tree hash", w.hashSubtree(node, NodeIndex(index)), hashes[index])
		}
	})
}

// newTreeKEMMembers returns members in the epoch before that of the vector.
func newTreeKEMMembers(t *testing.T, v vectorCase) map[LeafIndex]*Group {
	suite, tree := v.getSuite(), v.getTree("ratchet_tree")
	public := &PublicGroup{config: &defaultConfig, tree: tree, context: &GroupContext{
		suite, v.getBytes("group_id"), decodeField[uint64](v, "epoch") - 1, tree.Hash(), v.getBytes("confirmed_transcript_hash"), nil,
	}}
	members := map[LeafIndex]*Group{}
	for _, leaf := range v.getList("leaves_private") {
		secrets := &MemberSecrets{
			OwnIndex: LeafIndex(leaf.getUint32("index")), SignatureKey: leaf.getBytes("signature_priv"),
			EncryptionKey: leaf.getBytes("encryption_priv"),
		}
		for _, entry := range leaf.getList("path_secrets") {
			_, nodeSecrets := derivePathSecrets(suite, entry.getBytes("path_secret"), 1)
			key := suite.DeriveKeyPair(nodeSecrets[0])
			secrets.PathKeys = append(secrets.PathKeys, NodeSecret{NodeIndex(entry.getUint32("node")), key.Private})
		}
		members[secrets.OwnIndex] = public.newNonMember()
		requireNoError(t, members[secrets.OwnIndex].importPrivateKeys(secrets))
	}
	return members
}

func TestVectorsTreeKEM(t *testing.T) {
	runVectors(t, "treekem.json", func(t *testing.T, v vectorCase) {
		members := newTreeKEMMembers(t, v)
		for _, update := range v.getList("update_paths") {
			sender := members[LeafIndex(update.getUint32("sender"))]
			path := requireValue(wire.Parse("UpdatePath", update.getBytes("update_path"), readUpdatePath))
			pathSecrets := decodeField[[]hexBytes](update, "path_secrets")
			tree := checkUpdatePath(t, members, sender, path, update.getBytes("commit_secret"),
				func(leaf LeafIndex) []byte { return pathSecrets[leaf] })
			update.requireField(t, "tree_hash_after", tree.Hash())

			stage := requireValue(sender.public.stageProposals(sender.config, sender.ownSender(), nil))
			leaf := requireValue(sender.newReplacementLeaf(stage.committerChange.Old, LeafOptions{}, LeafSourceCommit))
			path, secrets, err := stage.createUpdatePath(leaf, sender.suite().RandomSecret(), nil, true, func(*LeafNode) {})
			requireNoError(t, err)
			checkUpdatePath(t, members, sender, path, secrets.commitSecret, func(leaf LeafIndex) []byte {
				return secrets.secrets[stage.findCommonStep(leaf)]
			})
		}
	})
}

func checkUpdatePath(
	t *testing.T, members map[LeafIndex]*Group, sender *Group, path *UpdatePath, commitSecret []byte,
	getPathSecret func(LeafIndex) []byte,
) *Tree {
	stage := requireValue(sender.public.stageProposals(sender.config, sender.ownSender(), nil))
	requireNoError(t, stage.applyUpdatePath(path, false))
	requireNoError(t, stage.finishTree(true))
	for index, member := range members {
		if member == sender {
			continue
		}
		publicKeys := requireValue(member.Tree().readPathKeys(index))
		pathSecret := requireValue(stage.decryptPathSecret(path, stage.findCommonStep(index), stage.next.context, member.privateKeys, &publicKeys))
		requireEqualBytes(t, "path secret", pathSecret, getPathSecret(index))
		actual := requireValue(member.newSuccessor(stage.commitOutcome).decryptUpdatePath(member.public, path, stage.commitOutcome, nil))
		requireEqualBytes(t, "commit secret", actual, commitSecret)
	}
	return stage.next.tree
}
