package handshake

import (
	"fmt"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// PrepareResync builds an external commit that replaces the user's leaf in the group id, or adds it. It refuses a
// GroupInfo before seenEpoch.
func (a *Author) PrepareResync(
	id api.GroupID, response *korvelv1.GetGroupInfoResponse, base replica.ResyncBase, seenEpoch uint64, generation account.Generation,
) (*Submission, error) {
	info, err := mls.ParseGroupInfo(response.GetGroupInfo())
	if err != nil {
		return nil, err
	} else if err := api.CheckContext(id, &info.Context); err != nil {
		return nil, err
	} else if info.Context.Epoch < seenEpoch {
		return nil, fmt.Errorf("%w: GroupInfo has epoch %d, but epoch %d exists", failure.ErrInvalidResponse, info.Context.Epoch, seenEpoch)
	}
	parseTree := mls.ParseTree
	if response.Pruned {
		parseTree = mls.ParsePrunedTree
	}
	encodedTree, err := base.DecodeTree(response)
	if err != nil {
		return nil, fmt.Errorf("%w: tree: %w", failure.ErrInvalidResponse, err)
	}
	// The signatures would cost as much as the commit, and the service can prune the leaves anyway.
	config := *a.MLSConfig
	config.SkipsTreeSignatures, config.Cache = true, nil
	tree, err := parseTree(&config, &info.Context, encodedTree)
	if err != nil {
		return nil, err
	}
	public, err := mls.NewPublicGroup(&config, info, tree)
	if err != nil {
		return nil, err
	}
	committed, err := a.Keyring.Resync(generation.Generation, public, findLeafInPrunedTree(tree, a.Session.User()))
	if err != nil {
		return nil, err
	}
	// This cursor asks for no records, and lets the service refuse a copy that arrives after a restore.
	cursor := korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(response.HeadSequence)+1) - 1
	prepared := newCommitSubmission(committed, cursor, generation)
	if committed.Summary.IsAbridgeable {
		if prepared.Request.GetCommit().AbridgedSignature, err = public.SignAbridgedCommit(committed.CommitResult); err != nil {
			return nil, err
		}
	}
	prepared.BaseSequence = response.HeadSequence
	prepared.Request.GetCommit().RoundTripMs = 2 * a.Session.GetRoundTripMs() // The next attempt reads the GroupInfo first.
	return prepared, nil
}

// findLeafInPrunedTree returns the leaf of user, or mls.NoLeaf. It skips pruned subtrees.
func findLeafInPrunedTree(tree *mls.Tree, user string) mls.LeafIndex {
	for index := range mls.LeafIndex(tree.LeafCount()) {
		if leaf, _ := tree.Leaf(index); leaf != nil && trust.ReadCredential(leaf.Credential).User == user {
			return index
		}
	}
	return mls.NoLeaf
}
