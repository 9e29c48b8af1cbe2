package engine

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

// Anybody can sign with a distrusted issuer key. So a leaf with such a credential enters the device's state only in a
// tree that the service has accepted, and for which a trusted key vouches. That includes the device's own commits,
// whose acceptance a gateway can fake. See journal/issuer-distrust.md.

// fetchTreeHash returns nil if the service refuses. It repeats the request while the voucher is invalid, since the shard's
// leader may get the new issuer key later than the device.
func (g *group) fetchTreeHash(ctx context.Context, epoch uint64) ([]byte, error) {
	for attemptCount := 1; ; attemptCount++ {
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetVoucher{GetVoucher: &korvelv1.GetVoucherRequest{Epoch: epoch}}})
		if failure.IsUnusable(err) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		reply := response.GetVoucher()
		statement := credential.TreeStatement{GroupID: g.ID[:], Epoch: epoch, TreeHash: reply.GetTreeHash()}
		if err = g.device.trust.GetKeySet().VerifyVoucher(statement, reply.GetVoucher()); err == nil {
			return statement.TreeHash, nil
		}
		if sleepErr := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); sleepErr != nil {
			return nil, errors.Join(sleepErr, err)
		}
	}
}

// verifyJoinedTree precedes the use of a state that the device has not reached by following the log.
func (g *group) verifyJoinedTree(ctx context.Context, state *mls.Group) error {
	keySet := g.device.trust.GetKeySet()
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
	hash, err := g.fetchTreeHash(ctx, state.Epoch())
	if err == nil && !bytes.Equal(hash, state.Context().TreeHash) {
		return fmt.Errorf("%w: %w", failure.ErrUnusableJoin, replica.ErrUnvouchedTree)
	}
	return err
}

// fetchPendingVoucher follows ErrVoucherPending.
func (g *group) fetchPendingVoucher(ctx context.Context) error {
	records := g.GetApplicableRecords()
	if len(records) == 0 || records[0].Kind != korvelv1.Record_COMMIT {
		return nil
	}
	hash, err := g.fetchTreeHash(ctx, records[0].Epoch+1)
	if err == nil {
		g.SetVouchedTree(records[0].Sequence, hash)
	}
	return err
}
