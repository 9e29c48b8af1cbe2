package groupclient

import (
	"bytes"
	"context"
	"fmt"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// CommitHistory authenticates past epochs of which the device has no state. The holder of the issuer key can
// forge a valid tree, but no commits that lead from it to a given GroupContext: the transcript hash
// covers each commit's signature, and that covers the previous GroupContext.
type CommitHistory struct {
	client *Client
	// end is the GroupContext of a state of this device.
	end *mls.GroupContext
	// depositEpoch is that of GetCommitHistoryRequest.
	depositEpoch uint64
}

// commitVisitor takes a commit and the GroupContext of the epoch that it ended.
type commitVisitor func(previous *mls.GroupContext, summary *mls.CommitSummary)

// ReplayCommits visits the commits from firstEpoch up to h.end. They are authentic only if it returns nil.
// public is the state of firstEpoch, or nil to download that.
func (h CommitHistory) ReplayCommits(ctx context.Context, firstEpoch uint64, public *mls.PublicGroup, visit commitVisitor) error {
	c := h.client
	for epoch := firstEpoch; epoch < h.end.Epoch; epoch = public.Epoch() {
		body := &korvelv1.Request_GetCommitHistory{GetCommitHistory: &korvelv1.GetCommitHistoryRequest{
			FirstEpoch: epoch, EndEpoch: h.end.Epoch, DepositEpoch: h.depositEpoch, IncludeTree: public == nil,
		}}
		response, err := c.Call(ctx, &korvelv1.Request{Body: body})
		page := response.GetCommitHistory()
		if err == nil && public == nil {
			public, err = c.BuildPublicGroup(ctx, page.GetTree().GetGroupInfo(), page.GetTree().GetTree())
		}
		if err != nil {
			return err
		} else if public.Epoch() != epoch || len(page.GetCommits()) == 0 {
			return fmt.Errorf("%w: the history has no commit of epoch %d", failure.ErrUnusableJoin, epoch)
		}
		for _, commit := range page.Commits {
			err := h.client.deps.Limiter.Run(ctx, func() error {
				next, summary, err := replica.ProcessPublicCommit(public, commit, nil)
				if err == nil {
					visit(public.Context(), summary)
				}
				public = next
				return failure.MarkUnusable(err)
			})
			if err != nil {
				return err
			}
		}
	}
	if public != nil && !bytes.Equal(public.Context().Marshal(), h.end.Marshal()) {
		return fmt.Errorf("%w: the commits from epoch %d do not lead to the device's epoch %d",
			failure.ErrUnusableJoin, firstEpoch, h.end.Epoch)
	}
	return nil
}

// NewCommitHistory returns the history that ends at the GroupContext of a state of this device. depositEpoch is that of
// GetCommitHistoryRequest.
func (c *Client) NewCommitHistory(end *mls.GroupContext, depositEpoch uint64) *CommitHistory {
	return &CommitHistory{c, end, depositEpoch}
}
