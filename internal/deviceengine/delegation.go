package deviceengine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// errLeafReplaced reports that a record which the device has not applied changes the own leaf.
var errLeafReplaced = errors.New("device: the own leaf has been replaced")

// allowsDelegation reports whether the attempt after r may delegate without a replay. view is the group's.
func (r attemptResult) allowsDelegation(view groupView) bool {
	if r.needsOwnCommit || len(r.conflict.GetProposals()) > 0 && r.conflict.GroupContext == nil {
		return false
	}
	return r.conflict == nil || r.conflict.GroupContext != nil || r.conflict.Epoch == view.epoch
}

// attemptDelegation submits a refresh as an Update proposal, for which the service finds a committer.
// conflict is the previous attempt's. The proposal's generation stays unconsumed, so the device follows
// the commit as it would follow a sibling's, whenever it reads the log. See journal/delegation.md.
func (g *group) attemptDelegation(ctx context.Context, conflict *korvelv1.Conflict) (result attemptResult, err error) {
	err = g.device.account.useGeneration(ctx, virtualclient.OperationLeafNode, func(generation generation) error {
		request, epoch := &korvelv1.ProposeUpdateRequest{Delegate: true}, uint64(0)
		err := g.compute(ctx, func(t *transaction) error {
			proposed, err := t.signDelegatedUpdate(generation, conflict)
			if err == nil {
				request.Proposal, request.AfterSequence, epoch = proposed.Message.Marshal(), t.sequence, proposed.Message.Public.Epoch
			}
			return err
		})
		if err == nil {
			result, err = g.submitDelegation(ctx, request, epoch, generation.revocationCount)
		}
		return err
	})
	if isAnyError(err, errLeafReplaced, errNotActive) {
		return attemptResult{needsOwnCommit: true}, nil
	}
	result.needsOwnCommit = result.needsOwnCommit || err != nil
	return result, err
}

func (t *transaction) signDelegatedUpdate(generation generation, conflict *korvelv1.Conflict) (*virtualclient.Proposed, error) {
	keyring := t.group.device.keyring
	if generation.credentialEpoch < t.credentialEpoch {
		return nil, errAccountBehind
	}
	if conflict.GetGroupContext() == nil || conflict.Epoch <= t.epoch {
		return keyring.ProposeUpdate(generation.Generation, t.mls)
	}
	leaf, err := t.mls.OwnLeaf()
	if err != nil {
		return nil, err
	}
	// The replay could fail at a commit by the revoked device, which would cost the messages after this refresh.
	if !bytes.Equal(leaf.EncryptionKey, conflict.LeafKey) {
		return nil, errLeafReplaced
	}
	groupContext, err := mls.ParseGroupContext(conflict.GroupContext)
	if err != nil {
		return nil, fmt.Errorf("%w: group_context: %w", errInvalidResponse, err)
	}
	return keyring.ProposeUpdateAhead(generation.Generation, t.mls, groupContext)
}

func (g *group) submitDelegation(
	ctx context.Context, request *korvelv1.ProposeUpdateRequest, epoch, revocationCount uint64,
) (attemptResult, error) {
	d := g.device
	d.observe(Observation{Kind: ObservedCommitAttempt, Group: g.id, Epoch: epoch, Sender: d.User(), Commit: request.Proposal, Refresh: true})
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_ProposeUpdate{ProposeUpdate: request}})
	if err != nil {
		return attemptResult{}, err
	}
	sequence, conflict := response.GetCommit().GetSequence(), response.GetCommit().GetConflict()
	g.enqueue(max(sequence, conflict.GetHeadSequence()), conflict.GetRecords(), math.MaxInt)
	if sequence == 0 {
		return attemptResult{conflict: conflict, needsOwnCommit: conflict.GetEpoch() <= epoch && !conflict.GetSubmitProposal()}, nil
	}
	g.updateView(func(view *groupView) { view.acceptedCount = max(view.acceptedCount, revocationCount) })
	return attemptResult{accepted: Position{Sequence: sequence, Epoch: epoch}}, nil
}
