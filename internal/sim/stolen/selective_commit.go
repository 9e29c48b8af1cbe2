package stolen

import (
	"context"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// CommitWithWrongLeafKey calls commit with a copy of group that encrypts to a wrong key for the leaf at index. The
// tree's hashes are those of the right key, so the commit is valid for every other member.
func CommitWithWrongLeafKey(config *mls.Config, group *mls.Group, index mls.LeafIndex, commit func(*mls.Group) error) error {
	encoded, err := group.Tree().Marshal()
	if err != nil {
		return err
	}
	uncached := removeValidation(config)
	tree, err := mls.ParseTree(uncached, group.Context(), encoded)
	if err != nil {
		return err
	}
	private, err := mls.LoadGroup(uncached, group.MarshalState(), tree)
	if err != nil {
		return err
	}
	leaf, err := tree.Leaf(index)
	if err != nil {
		return err
	}
	leaf.EncryptionKey[0] ^= 1
	defer func() { leaf.EncryptionKey[0] ^= 1 }()
	return commit(private)
}

// commitWrongPathSecret sends a commit that the siblings can follow, and all other members but at most one.
func (r *actionRun) commitWrongPathSecret(ctx context.Context, group *heldGroup) error {
	var indexes []mls.LeafIndex
	err := group.current.Tree().VisitLeaves(func(index mls.LeafIndex, _ *mls.LeafNode) error {
		if index != group.current.OwnIndex() {
			indexes = append(indexes, index)
		}
		return nil
	})
	if err != nil || len(indexes) == 0 {
		return err
	}
	target := indexes[rand.New(rand.NewPCG(r.config.Seed, xxhash.Sum64(group.id[:]))).IntN(len(indexes))]
	generation := r.takeGeneration(ctx, virtualclient.OperationLeafNode)
	var committed *virtualclient.Committed
	err = CommitWithWrongLeafKey(r.config.Secrets.Config, group.current, target, func(state *mls.Group) (err error) {
		committed, err = r.keyrings[0].Commit(generation, state, mls.CommitOptions{})
		return err
	})
	if err != nil {
		return err
	}
	return r.submitCommit(ctx, group, group.current, committed.CommitResult)
}
