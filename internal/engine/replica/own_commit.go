package replica

import (
	"bytes"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

type pendingCommit struct {
	body    []byte
	next    *mls.Group
	summary *mls.CommitSummary
	// operation is nil for a commit without a path.
	operation *virtualclient.Operation
}

// OwnProposal is an Update proposal of this device.
type OwnProposal struct {
	body      []byte
	operation *virtualclient.Operation
	// Position is set when the device applies a commit that covers the proposal.
	Position atomic.Pointer[api.Position]
	// SiblingPosition is set instead if that epoch's commit has a sibling's Update or path for the user's leaf.
	SiblingPosition atomic.Pointer[api.Position]
	// UpdateCallCount is the proposer's number of calls of UpdateLeaf that the proposal's leaf serves.
	UpdateCallCount uint64
}

// markCoveredProposals sets the position of each own proposal that the commit in record covers. ownLeaf is nil
// unless that commit changes the user's leaf.
func (t *Transaction) markCoveredProposals(record *korvelv1.Record, ownLeaf *mls.LeafNode) {
	for _, proposal := range t.proposed {
		position := &api.Position{Sequence: record.Sequence, Epoch: record.Epoch}
		if slices.ContainsFunc(record.Proposals, func(body []byte) bool { return bytes.Equal(body, proposal.body) }) {
			proposal.Position.Store(position)
		} else if ownLeaf != nil && ownLeaf.Source != mls.LeafSourceKeyPackage { // A KeyPackage may be older than the epoch.
			proposal.SiblingPosition.Store(position)
		}
	}
}

// SetPendingCommit keeps the result of the own commit body, which then need not be processed.
func (t *Transaction) SetPendingCommit(body []byte, committed *virtualclient.Committed) {
	t.pendingCommit = &pendingCommit{body, committed.Group, committed.Summary, committed.Operation}
}

// AddOwnProposal keeps the secret of the Update proposal body until the epoch ends.
func (t *Transaction) AddOwnProposal(body []byte, operation *virtualclient.Operation) *OwnProposal {
	proposal := &OwnProposal{body: body, operation: operation}
	t.proposed = append(slices.Clip(t.proposed), proposal)
	return proposal
}

// DiscardPendingCommit lets UnloadSecrets succeed. The own commit is then processed like a sibling's.
func (t *Transaction) DiscardPendingCommit() { t.pendingCommit = nil }
