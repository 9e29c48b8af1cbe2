package deviceengine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

var (
	// errLeafReplaced reports that a record which the device has not applied changes the own leaf.
	errLeafReplaced = errors.New("device: the own leaf has been replaced")
	errNoCommitter  = errors.New("device: no member has committed the proposal")
)

// prepareDelegation builds a refresh as an Update proposal, for which the service finds a committer.
// conflict is the previous attempt's. The proposal's generation stays unconsumed, so the device follows
// the commit as it would follow a sibling's, whenever it reads the log. See journal/delegation.md.
func (t *transaction) prepareDelegation(generation generation, conflict *korvelv1.Conflict) (*submission, error) {
	proposed, err := t.signDelegatedUpdate(generation, conflict)
	if err != nil {
		return nil, err
	}
	request := &korvelv1.ProposeUpdateRequest{Delegate: true, Proposal: proposed.Message.Marshal(), AfterSequence: t.sequence}
	return &submission{
		request:         &korvelv1.Request{Body: &korvelv1.Request_ProposeUpdate{ProposeUpdate: request}},
		observation:     Observation{Epoch: proposed.Message.Public.Epoch, Commit: request.Proposal},
		revocationCount: generation.revocationCount,
	}, nil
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

func (g *group) submitDelegation(ctx context.Context, prepared *submission) (attemptResult, error) {
	epoch := g.observeAttempt(prepared).Epoch
	response, err := g.call(ctx, prepared.request)
	if err != nil {
		return attemptResult{}, err
	}
	sequence, conflict := response.GetCommit().GetSequence(), response.GetCommit().GetConflict()
	g.enqueue(max(sequence, conflict.GetHeadSequence()), conflict.GetRecords()...)
	if sequence == 0 && conflict.GetEpoch() <= epoch && !conflict.GetSubmitProposal() {
		return attemptResult{conflict: conflict}, errNoCommitter
	} else if sequence == 0 {
		return attemptResult{conflict: conflict}, nil
	}
	g.updateView(func(view *groupView) { view.acceptedCount = max(view.acceptedCount, prepared.revocationCount) })
	return attemptResult{accepted: Position{Sequence: sequence, Epoch: epoch}}, nil
}
