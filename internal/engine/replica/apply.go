package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// maxTransactionRecords bounds the time for which a transaction holds a CPU slot.
const maxTransactionRecords = 32

// ApplyQueuedRecords applies up to maxTransactionRecords. The account was synced after the records up to checkedHead
// were written. ErrDepositPending, ErrWrapTableMissing, ErrVoucherPending and failure.ErrAccountBehind ask for
// an input of the next record.
func (t *Transaction) ApplyQueuedRecords(checkedHead uint64) error {
	records := t.replica.GetApplicableRecords()
	for _, record := range records[:min(len(records), maxTransactionRecords)] {
		if err := t.applyRecord(record, record.Sequence <= checkedHead); errors.Is(err, ErrCommitAbridged) {
			return nil
		} else if err != nil || !t.IsActive() {
			return err
		}
	}
	return nil
}

// applyRecord applies the record after the cursor. isAccountCurrent reports that the account was
// synced after the record was written.
func (t *Transaction) applyRecord(record *korvelv1.Record, isAccountCurrent bool) (err error) {
	switch restore := parseRestore(record); {
	case restore != nil:
		t.applyRestore(record, restore)
	case record.Epoch > t.Epoch:
		// A commit was in an expired part of the log.
		t.loseSecrets(0)
		return nil
	case t.replica.IsDepositPending(record):
		return ErrDepositPending
	case record.Kind == korvelv1.Record_MESSAGE:
		err = t.applyMessage(record, isAccountCurrent)
	case record.Kind == korvelv1.Record_COMMIT:
		err = t.applyCommit(record, isAccountCurrent)
	case record.Kind == korvelv1.Record_PROPOSAL:
		err = t.addProposals(record.Body)
	}
	if err == nil {
		t.Sequence = record.Sequence
	}
	return err
}

func (t *Transaction) applyMessage(record *korvelv1.Record, isAccountCurrent bool) error {
	record, err := t.unwrapMessage(record, isAccountCurrent)
	if err != nil {
		return err
	}
	if len(t.sentMessages) > 0 && record.User == t.replica.pool.session.User() {
		digest := wrap.ComputeDigest(record.Body)
		matches := func(sent *storepb.SentMessage) bool { return bytes.Equal(sent.Digest, digest) }
		if index := slices.IndexFunc(t.sentMessages, matches); index >= 0 {
			t.mls = t.mls.ReleaseSendingKey(t.sentMessages[index].Epoch, t.sentMessages[index].Generation)
			t.removeSentMessages(matches)
			return nil
		}
	}
	plaintext, err := t.decryptMessage(record)
	if failure.IsTransient(err) {
		return err
	} else if err != nil {
		t.ReportGap(record.Sequence)
	} else {
		t.ReportMessage(record, plaintext)
	}
	return nil
}

func (t *Transaction) decryptMessage(record *korvelv1.Record) ([]byte, error) {
	message, err := mls.ParseMessage(record.Body)
	if err != nil {
		return nil, err
	}
	var next *mls.Group
	var decrypted *mls.Decrypted
	spentCount := t.skipBudgets.SpendTokens(record, func(tokenCount *uint32) {
		next, decrypted, err = t.mls.DecryptWithBudget(message, tokenCount)
	})
	if err == nil {
		err = CheckSubmitter(record, decrypted.SenderLeaf)
	}
	// The other members' buckets are unknown. Valid skips in the current epoch cannot empty them, because of the next rule.
	mayEmptyBuckets := err != nil && record.Epoch == t.Epoch || failure.IsAny(err, mls.ErrDecrypt, mls.ErrGenerationLimit) ||
		spentCount > skipTokensPerMessage && record.Epoch != t.Epoch
	if mayEmptyBuckets && !failure.IsTransient(err) && record.User == t.replica.pool.session.User() {
		// The other members might refuse this device's next skip too, until a commit gives the user new tokens.
		// Send makes that commit at once. Without the delay, a flood would cause one for each batch.
		t.requireCommit(skipCommitDelay)
	}
	if err != nil {
		return nil, err
	}
	if decrypted.FromOwnLeaf && decrypted.Epoch == t.Epoch && decrypted.RetainedKeyCount == mls.MaxRetainedKeys {
		// No honest sibling skips that many generations. The other members may not have followed, so a commit must
		// start new ratchets before the next message.
		t.requireCommit(0)
	}
	t.mls = next
	return decrypted.Plaintext, nil
}

// CheckSubmitter refuses a message that one member relays for another, whose device could be revoked.
func CheckSubmitter(record *korvelv1.Record, senderLeaf *mls.LeafNode) error {
	if signer := trust.ReadCredential(senderLeaf.Credential).User; signer != record.User {
		return fmt.Errorf("%w: user %q submitted a message of user %q", mls.ErrInvalidSender, record.User, signer)
	}
	return nil
}

func (t *Transaction) applyCommit(record *korvelv1.Record, isAccountCurrent bool) error {
	if record.Epoch < t.Epoch && t.MayReuseGenerations && groupstate.IsLaterIncarnation(t.Sequence, 0) {
		// Release 0.1.0 has skipped a RESTORE record, and kept the secrets of the lost history.
		t.loseSecrets(0)
		t.Epoch, t.RevocationCount = record.Epoch+1, 0
		return nil
	}
	processed, err := t.processCommit(record)
	if err == nil {
		err = t.verifyNewLeaves(record, processed)
	}
	switch {
	case err == nil:
		t.adoptCommit(record, processed)
		return nil
	case failure.IsTransient(err) || errors.Is(err, ErrVoucherPending):
		return err
	case failure.IsAny(err, virtualclient.ErrUnknownEpoch, virtualclient.ErrUnknownKeyPackage, mls.ErrInvalidWelcome) &&
		!isAccountCurrent:
		return failure.ErrAccountBehind
	case record.Abridgement != nil && !isDefectOfBothForms(err):
		t.replica.dequeueRecord(record)
		return ErrCommitAbridged
	}
	var recovery *RecoveryState
	if IsSecretDefect(err) {
		var storageErr error
		if recovery, storageErr = t.buildRecoveryState(record); storageErr != nil {
			return storageErr
		}
	}
	t.FollowPublicCommit(t.mls.Public(), record, t.proposals)
	lastEpochs := t.encodeLastEpochs()
	switch {
	case errors.Is(err, mls.ErrRemoved):
		t.applyOwnRemoval(record)
		return nil
	case failure.IsAny(err, virtualclient.ErrUnknownEpoch, virtualclient.ErrGenerationConsumed, mls.ErrMissingProposal,
		virtualclient.ErrUnknownKeyPackage, mls.ErrInvalidWelcome):
		t.replica.pool.config.Logger.Warn("secrets of a commit are unavailable",
			"group", t.replica.ID, "sequence", record.Sequence, "error", err)
		t.loseSecrets(0)
	default:
		t.replica.pool.config.Logger.Warn("malformed commit", "group", t.replica.ID, "sequence", record.Sequence, "error", err)
		t.applyMalformedCommit(record, err)
		t.keepRecoveryState(recovery, record)
	}
	t.Epoch, t.LastEpochs = max(t.Epoch, record.Epoch+1), lastEpochs
	return nil
}

func (t *Transaction) processCommit(record *korvelv1.Record) (virtualclient.Processed, error) {
	if pending := t.pendingCommit; pending != nil && bytes.Equal(pending.body, record.Body) {
		next, err := pending.next.WithPastEpochsFrom(t.mls)
		return virtualclient.Processed{Group: next, Summary: pending.summary, Operation: pending.operation}, err
	}
	commit, proposals, err := t.replica.pool.commits.ParseCommitRecord(record, t.proposals)
	if err != nil {
		return virtualclient.Processed{}, err
	}
	return t.replica.pool.keyring.ProcessCommitWithWelcome(t.mls, commit, proposals, record.Welcome)
}

// ParseMessages fails at the first invalid body.
func ParseMessages(bodies [][]byte) (messages []*mls.Message, err error) {
	messages = make([]*mls.Message, len(bodies))
	for index, body := range bodies {
		if messages[index], err = mls.ParseMessage(body); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

// ProcessPublicCommit applies the commit in record, which may also refer to proposals.
func ProcessPublicCommit(public *mls.PublicGroup, record *korvelv1.Record, proposals [][]byte) (
	*mls.PublicGroup, *mls.CommitSummary, error,
) {
	messages, err := ParseMessages(slices.Concat([][]byte{record.Body}, proposals, record.Proposals))
	if err != nil {
		return nil, nil, err
	}
	return public.ProcessCommit(attachAbridgement(messages[0], record), messages[1:])
}

func (t *Transaction) adoptCommit(record *korvelv1.Record, processed virtualclient.Processed) {
	next, previousCount := processed.Group, t.RevocationCount
	endsWindow := len(processed.Summary.Removed) > 0
	var ownLeaf *mls.LeafNode
	for _, change := range processed.Summary.Updated {
		if change.Index == next.OwnIndex() {
			ownLeaf = change.New
		}
		if !endsWindow && !bytes.Equal(change.Old.Credential.Identity, change.New.Credential.Identity) {
			endsWindow = trust.ReadCredential(change.New.Credential).Refreshes(trust.ReadCredential(change.Old.Credential))
		}
	}
	for _, change := range processed.Summary.Added {
		if change.Index == next.OwnIndex() {
			ownLeaf = change.New
		}
	}
	if endsWindow {
		// I4: no message of an earlier epoch follows a refresh or a removal.
		next = next.DropPastEpochs()
	}
	var earlierKey *storepb.RecoveryKey
	if isWrongExternalKey(next, record.ExternalPub) {
		earlierKey = t.getRecoveryKey()
	}
	t.verifyUpdatePath(record, processed, earlierKey != nil)
	t.markCoveredProposals(record, ownLeaf)
	t.reportMemberChanges(t.mls.Public(), record, processed.Summary)
	t.enterEpoch(next, ownLeaf, processed.Operation)
	if earlierKey != nil {
		t.recordWrongExternalKey(earlierKey)
	}
	if next.UsedWrongExternalKey() {
		t.Repair.UnconfirmedEpoch = t.Epoch
	}
	isRefresh := t.RevocationCount > previousCount
	if ownLeaf != nil && ownLeaf.Source != mls.LeafSourceCommit && !isRefresh {
		t.startLeafReport()
	}
	t.replica.pool.config.Observe(api.Observation{
		Kind: api.ObservedCommit, Group: t.replica.ID, Sequence: record.Sequence, Epoch: record.Epoch, Sender: record.User,
		Commit: record.Body, EpochAuthenticator: next.EpochAuthenticator(), Refresh: isRefresh, External: processed.Summary.External,
		IsAbridged: record.Abridgement != nil,
	})
}
