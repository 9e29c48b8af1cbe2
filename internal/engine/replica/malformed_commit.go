package replica

import (
	"errors"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RepairDelayPerMember spreads the requests for the lease, and so bounds their rate.
const RepairDelayPerMember = time.Millisecond

// maxSiblingResyncDelay spreads the resyncs of one user's devices, so that usually one commits.
const maxSiblingResyncDelay = 500 * time.Millisecond

// applyMalformedCommit reports a commit that failed with cause, and drops the state.
func (t *Transaction) applyMalformedCommit(record *korvelv1.Record, cause error) {
	t.addEvent(inbox.EventMalformedCommit, record, nil)
	updatedLeaf := t.findOwnUpdate(record)
	if updatedLeaf != nil {
		// The leaf is in the log whatever else is wrong, so a running refresh must not resync.
		count := trust.ReadCredential(updatedLeaf.Credential).RevocationCount
		t.replica.HandleEvent(groupstate.CommitAccepted{RevocationCount: count})
	}
	switch {
	case record.User == t.replica.pool.session.User() || updatedLeaf != nil && !isCommitterDefect(cause):
		// Only siblings derive the keys of the user's leaf, so the other members may have accepted the commit.
		t.loseSecrets(maxSiblingResyncDelay)
		if failure.IsAny(cause, mls.ErrMembershipTag, mls.ErrConfirmationTag) { // Every member makes these checks.
			t.Repair.UnrepairedEpoch = record.Epoch + 1
		}
	case IsSecretDefect(cause):
		earlierKey := t.earlierRecoveryKey
		t.loseSecrets(t.scaleByMembers(RepairDelayPerMember))
		t.Desynchronize(record.Epoch + 1)
		if earlierKey != nil { // The fault is that of the commit which published the first wrong external_pub.
			t.Repair.UnrepairedEpoch = earlierKey.Epoch + 1
		}
	default:
		t.loseSecrets(t.scaleByMembers(resyncDelayPerMember))
	}
}

// findOwnUpdate returns the new own leaf if the commit in record covers an Update of it.
func (t *Transaction) findOwnUpdate(record *korvelv1.Record) *mls.LeafNode {
	for _, body := range record.Proposals {
		message, err := ParseProposal(body, mls.SenderMember, mls.ProposalUpdate)
		if err == nil && mls.LeafIndex(message.Public.Sender.Index) == t.mls.OwnIndex() {
			return message.Public.Proposal.Leaf
		}
	}
	return nil
}

// MalformedWelcomeError is a secret defect in the Welcome of epoch.
type MalformedWelcomeError struct {
	Cause error
	Epoch uint64
}

func (e *MalformedWelcomeError) Error() string { return e.Cause.Error() }

func (e *MalformedWelcomeError) Unwrap() error { return e.Cause }

// recordMalformedWelcome treats a replacement whose Welcome failed with cause like a malformed commit.
func (t *Transaction) recordMalformedWelcome(cause error) {
	if malformed, found := errors.AsType[*MalformedWelcomeError](cause); found && t.replica.GetView().MayRepairAfterWelcome() {
		t.Desynchronize(malformed.Epoch)
	}
}

// IsSecretDefect reports a failed check that needs a secret of the group. The service makes all other
// checks too, so their failure suggests a fault of this device, such as a wrong clock.
func IsSecretDefect(err error) bool {
	return isCommitterDefect(err) || failure.IsAny(err, mls.ErrKeyMismatch, mls.ErrMissingSecret)
}

// isCommitterDefect reports a secret defect that no Update proposal of a sibling can have caused.
func isCommitterDefect(err error) bool {
	return failure.IsAny(err, mls.ErrMembershipTag, mls.ErrConfirmationTag, mls.ErrDecrypt)
}

func (t *Transaction) encodeLastEpochs() string {
	last := &storepb.LastEpochs{
		MessageKeys: map[uint64][]byte{}, GroupContexts: map[uint64][]byte{}, SentMessages: t.sentMessages,
	}
	for epoch := t.Epoch - min(t.Epoch, korvelv1.MessageEpochWindow); epoch <= t.Epoch; epoch++ {
		if keys, err := t.mls.ExportMessageKeys(epoch); err == nil {
			last.MessageKeys[epoch], last.GroupContexts[epoch] = keys, t.mls.FindContext(epoch).Marshal()
		}
	}
	return string(persist.EncodeChange("", last).Value)
}
