package groupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// FetchTreeHash returns nil if the service refuses. It repeats the request while the voucher is invalid, since the shard's
// leader may get the new issuer key later than the device.
func (c *Client) FetchTreeHash(ctx context.Context, epoch uint64) ([]byte, error) {
	for attemptCount := 1; ; attemptCount++ {
		response, err := c.Call(ctx, &korvelv1.Request{
			Body: &korvelv1.Request_GetVoucher{GetVoucher: &korvelv1.GetVoucherRequest{Epoch: epoch}},
		})
		if failure.IsUnusable(err) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		reply := response.GetVoucher()
		statement := credential.TreeStatement{GroupID: c.id[:], Epoch: epoch, TreeHash: reply.GetTreeHash()}
		if err = c.deps.Trust.GetKeySet().VerifyVoucher(statement, reply.GetVoucher()); err == nil {
			return statement.TreeHash, nil
		}
		if sleepErr := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); sleepErr != nil {
			return nil, errors.Join(sleepErr, err)
		}
	}
}

// VerifyJoinedTree precedes the use of a state that the device has not reached by following the log.
func (c *Client) VerifyJoinedTree(ctx context.Context, state *mls.Group) error {
	keySet := c.deps.Trust.GetKeySet()
	if keySet.CountDistrustedKeys() == 0 {
		return nil
	}
	err := state.Tree().VisitLeaves(func(index mls.LeafIndex, leaf *mls.LeafNode) error {
		if index != state.OwnIndex() && keySet.IsDistrusted(leaf.Credential.Identity) {
			return replica.ErrUnvouchedTree
		}
		return nil
	})
	if !errors.Is(err, replica.ErrUnvouchedTree) {
		return err
	}
	hash, err := c.FetchTreeHash(ctx, state.Epoch())
	if err == nil && !bytes.Equal(hash, state.Context().TreeHash) {
		return fmt.Errorf("%w: %w", failure.ErrUnusableJoin, replica.ErrUnvouchedTree)
	}
	return err
}
