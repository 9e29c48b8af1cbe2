package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Delays per member, which keep the commit rate of a group independent of its size.
const (
	proposalDelayPerMember   = 20 * time.Millisecond
	resyncDelayPerMember     = 250 * time.Millisecond
	lastResortDelayPerMember = time.Second
	updateDelayPerMember     = time.Minute
	maxResyncBackoff         = time.Minute
)

var (
	// errNotActive reports that the device does not hold the group's secrets.
	errNotActive = errors.New("device: no state for the group")
)

// secretState is a group's secret state. With a store, it is loaded on first use.
type secretState struct {
	mls *mls.Group
	// proposals holds the service's proposals of the current epoch.
	proposals [][]byte
	// isCommitOptional means that those proposals are the only reason for RepairTime. It is not stored.
	isCommitOptional bool
	sentMessages     []*storepb.SentMessage
	// pendingCommit saves processing an own commit. It is not stored, because an outer commit can be
	// processed like a sibling's.
	pendingCommit *pendingCommit
	// proposed holds the own Update proposals, which may be committed until the epoch ends.
	proposed []*ownProposal
	// memberHistory is not stored, so a device that has just loaded the state carries only the current epoch's edits.
	memberHistory pendingchange.History
	skipBudgets   skipBudgets
	wrapTable     *wrapTable
	// lastWrapTime is when the device last applied a wrapped message.
	lastWrapTime time.Time
	// hasReportedLeaf is reset when the own leaf changes.
	hasReportedLeaf bool
	tree            *storedTree
	// earlierRecoveryKey is nil unless the published external_pub of the current epoch is wrong.
	earlierRecoveryKey *storepb.RecoveryKey
	// recovery is nil unless the group is lost. With a store, it is there instead.
	recovery *recoveryState
}

type pendingCommit struct {
	body    []byte
	next    *mls.Group
	summary *mls.CommitSummary
	// operation is nil for a commit without a path.
	operation *virtualclient.Operation
}

// transaction changes a group's state, cursor and events together.
type transaction struct {
	group *group
	groupstate.Progress
	secretState
	events     []inbox.Event
	operations []*virtualclient.Operation
	// restore is set if the transaction has applied a RESTORE record.
	restore *korvelv1.Restore
	// isOutsideMembership is set if the transaction only skips records after the user's removal.
	isOutsideMembership bool
	// removalChanges holds the writes of rememberRemoval and discardStoredState.
	removalChanges []store.Change
}

// update runs change on a copy of the state. What change did is kept even if it returns an error.
func (g *group) update(change func(*transaction) error) error {
	g.secrets.mutex.Lock()
	defer g.secrets.mutex.Unlock()
	defer g.device.cacheSecrets(&g.secrets)
	if err := g.ensureLoaded(); err != nil {
		return err
	}
	err := g.runTransaction(change)
	if g.hasDamagedTree() && errors.Is(err, store.ErrCorrupt) {
		return cmp.Or(g.discardDamagedState(), errNotActive)
	}
	return err
}

func (g *group) runTransaction(change func(*transaction) error) error {
	previous := g.getView().Progress
	t := &transaction{group: g, Progress: previous, secretState: g.secrets.secretState}
	err := change(t)
	if groupstate.IsLaterIncarnation(t.Sequence, previous.Sequence) {
		t.enterIncarnation(previous)
	}
	if t.mayAwaitRebuild(previous) {
		g.handleEvent(groupstate.RestoreSurvived{})
	}
	if t.isOutsideMembership {
		t.events = nil
	}
	if t.Progress == previous && t.mls == g.secrets.mls && len(t.sentMessages) == len(g.secrets.sentMessages) {
		g.secrets.secretState = t.secretState
		return err
	}
	if t.Epoch != previous.Epoch {
		g.device.cacheTree(&g.secrets)
	}
	return cmp.Or(t.commit(), err)
}

// compute is update in a CPU slot, for an active group.
func (g *group) compute(ctx context.Context, change func(*transaction) error) error {
	return g.device.config.Shared.limiter.Run(ctx, func() error { return g.updateActive(change) })
}

// updateActive is update, but returns errNotActive if the group has no state.
func (g *group) updateActive(change func(*transaction) error) error {
	return g.update(func(t *transaction) error {
		if !t.IsActive() {
			return errNotActive
		}
		return change(t)
	})
}

func (t *transaction) commit() error {
	g, d := t.group, t.group.device
	if err := d.session.Err(); errors.Is(err, failure.ErrClosed) {
		return err
	}
	changes, err := t.encodeChanges()
	if err != nil {
		return fmt.Errorf("%w: encoding group %s: %w", failure.ErrStorage, g.id, err)
	}
	d.inbox.Publish(changes, t.events)
	g.secrets.secretState = t.secretState
	g.handleEvent(groupstate.ProgressStored{Progress: t.Progress})
	// The writer is ordered, so a secret is never deleted from the store before its result is there.
	for _, operation := range t.operations {
		d.account.ConsumeOperation(operation)
	}
	return nil
}

// addEvent returns the new event, which is valid until the next is added.
func (t *transaction) addEvent(kind inbox.EventKind, record *korvelv1.Record, plaintext []byte) *inbox.Event {
	t.events = append(t.events, inbox.Event{
		Kind: kind, Group: t.group.id, Sequence: record.Sequence, Epoch: record.Epoch, Sender: record.User, Plaintext: plaintext,
		Time: inbox.DecodeTime(record.UnixMs),
	})
	return &t.events[len(t.events)-1]
}

// reportGap advances the cursor to lastSequence over records that cannot be read (P7).
func (t *transaction) reportGap(lastSequence uint64) {
	if lastSequence > t.Sequence {
		t.events = append(t.events, inbox.Event{Kind: inbox.EventGap, Group: t.group.id, Sequence: t.Sequence + 1, LastSequence: lastSequence})
		t.Sequence = lastSequence
	}
}

// loseSecrets makes the group resync after a random delay of up to maxDelay.
func (t *transaction) loseSecrets(maxDelay time.Duration) { t.LoseSecrets(t.deleteSecrets(maxDelay)) }

func (t *transaction) endMembership() { t.Remove(t.deleteSecrets(0)) }

// deleteSecrets returns the time of the next resync. It adds a backoff to a delay of up to maxDelay, for the case
// that another holder of the leaf keeps replacing it.
func (t *transaction) deleteSecrets(maxDelay time.Duration) (retryTime int64) {
	lossCount := t.group.handleEvent(groupstate.SecretsDropped{}).LossCount
	t.secretState = secretState{tree: t.tree}
	return t.computeDueTime(backoff.DrawJitter(maxDelay) + backoff.ComputeDelay(2*int(lossCount)-1, maxResyncBackoff))
}

func (t *transaction) scaleByMembers(delay time.Duration) time.Duration {
	return delay * time.Duration(t.mls.Tree().MemberCount())
}

// enterEpoch adopts next. ownLeaf is nil if the own leaf did not change.
func (t *transaction) enterEpoch(next *mls.Group, ownLeaf *mls.LeafNode, operation *virtualclient.Operation) {
	for _, proposal := range t.proposed {
		t.operations = append(t.operations, proposal.operation)
	}
	t.mls, t.proposals, t.pendingCommit, t.proposed, t.wrapTable = next, nil, nil, nil, nil
	t.earlierRecoveryKey, t.recovery, t.isCommitOptional = nil, nil, false
	t.EnterEpoch(next.Epoch(), uint32(next.Tree().MemberCount()))
	t.removeSentMessages(func(sent *storepb.SentMessage) bool { return sent.Epoch+korvelv1.MessageEpochWindow < t.Epoch })
	if operation != nil {
		t.operations = append(t.operations, operation)
	}
	if ownLeaf != nil {
		own, interval := trust.ReadCredential(ownLeaf.Credential), t.group.device.config.SelfUpdateInterval
		t.RevocationCount, t.CredentialEpoch, t.hasReportedLeaf = own.RevocationCount, own.Epoch, false
		if ownLeaf.Source == mls.LeafSourceKeyPackage {
			interval = min(firstUpdateDelay, interval)
		}
		t.scheduleSelfUpdate(interval, updateDelayPerMember)
		t.scheduleEscrowKeyUpdate()
	}
}

func (t *transaction) scheduleSelfUpdate(minDelay, delayPerMember time.Duration) {
	t.UpdateTime = 0
	if interval := t.group.device.config.SelfUpdateInterval; interval > 0 {
		t.UpdateTime = t.computeDueTime(minDelay + backoff.DrawJitter(min(minDelay/4+t.scaleByMembers(delayPerMember), interval)))
	}
}

func (t *transaction) removeSentMessages(matches func(*storepb.SentMessage) bool) {
	if t.sentMessages = slices.DeleteFunc(slices.Clone(t.sentMessages), matches); len(t.sentMessages) == 0 {
		t.sentMessages = nil
	}
}

// applyRecord applies the record after the cursor. isAccountCurrent reports that the account was
// synced after the record was written.
func (t *transaction) applyRecord(record *korvelv1.Record, isAccountCurrent bool) (err error) {
	switch restore := parseRestore(record); {
	case restore != nil:
		t.applyRestore(record, restore)
	case record.Epoch > t.Epoch:
		// A commit was in an expired part of the log.
		t.loseSecrets(0)
		return nil
	case t.group.isDepositPending(record):
		return errDepositPending
	case record.Kind == korvelv1.Record_MESSAGE:
		err = t.applyMessage(record)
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

func (t *transaction) applyMessage(record *korvelv1.Record) error {
	record, err := t.unwrapMessage(record)
	if err != nil {
		return err
	}
	if d := t.group.device; len(t.sentMessages) > 0 && record.User == d.User() {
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
		t.reportGap(record.Sequence)
	} else {
		t.addEvent(inbox.EventMessage, record, plaintext)
	}
	return nil
}

func (t *transaction) decryptMessage(record *korvelv1.Record) ([]byte, error) {
	message, err := mls.ParseMessage(record.Body)
	if err != nil {
		return nil, err
	}
	var next *mls.Group
	var decrypted *mls.Decrypted
	spentCount := t.skipBudgets.spendTokens(record, func(tokenCount *uint32) {
		next, decrypted, err = t.mls.DecryptWithBudget(message, tokenCount)
	})
	if err == nil {
		err = checkSubmitter(record, decrypted.SenderLeaf)
	}
	// The other members' buckets are unknown. Valid skips in the current epoch cannot empty them, because of the next rule.
	mayEmptyBuckets := err != nil && record.Epoch == t.Epoch || failure.IsAny(err, mls.ErrDecrypt, mls.ErrGenerationLimit) ||
		spentCount > skipTokensPerMessage && record.Epoch != t.Epoch
	if mayEmptyBuckets && !failure.IsTransient(err) && record.User == t.group.device.User() {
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

// checkSubmitter refuses a message that one member relays for another, whose device could be revoked.
func checkSubmitter(record *korvelv1.Record, senderLeaf *mls.LeafNode) error {
	if signer := trust.ReadCredential(senderLeaf.Credential).User; signer != record.User {
		return fmt.Errorf("%w: user %q submitted a message of user %q", mls.ErrInvalidSender, record.User, signer)
	}
	return nil
}

func (t *transaction) applyCommit(record *korvelv1.Record, isAccountCurrent bool) error {
	d := t.group.device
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
	case failure.IsTransient(err) || errors.Is(err, errVoucherPending):
		return err
	case failure.IsAny(err, virtualclient.ErrUnknownEpoch, virtualclient.ErrUnknownKeyPackage, mls.ErrInvalidWelcome) && !isAccountCurrent:
		return failure.ErrAccountBehind
	case record.Abridgement != nil && !isDefectOfBothForms(err):
		t.group.dequeueRecord(record)
		return errCommitAbridged
	}
	var recovery *recoveryState
	if isSecretDefect(err) {
		var storageErr error
		if recovery, storageErr = t.buildRecoveryState(record); storageErr != nil {
			return storageErr
		}
	}
	t.followPublicCommit(t.mls.Public(), record, t.proposals)
	lastEpochs := t.encodeLastEpochs()
	switch {
	case errors.Is(err, mls.ErrRemoved):
		t.applyOwnRemoval(record)
		return nil
	case failure.IsAny(err, virtualclient.ErrUnknownEpoch, virtualclient.ErrGenerationConsumed, mls.ErrMissingProposal,
		virtualclient.ErrUnknownKeyPackage, mls.ErrInvalidWelcome):
		d.config.Logger.Warn("secrets of a commit are unavailable", "group", t.group.id, "sequence", record.Sequence, "error", err)
		t.loseSecrets(0)
	default:
		d.config.Logger.Warn("malformed commit", "group", t.group.id, "sequence", record.Sequence, "error", err)
		t.applyMalformedCommit(record, err)
		t.keepRecoveryState(recovery, record)
	}
	t.Epoch, t.LastEpochs = max(t.Epoch, record.Epoch+1), lastEpochs
	return nil
}

func (t *transaction) processCommit(record *korvelv1.Record) (virtualclient.Processed, error) {
	if pending := t.pendingCommit; pending != nil && bytes.Equal(pending.body, record.Body) {
		next, err := pending.next.WithPastEpochsFrom(t.mls)
		return virtualclient.Processed{Group: next, Summary: pending.summary, Operation: pending.operation}, err
	}
	d := t.group.device
	commit, proposals, err := d.config.Shared.parseCommitRecord(record, t.proposals)
	if err != nil {
		return virtualclient.Processed{}, err
	}
	return d.keyring.ProcessCommitWithWelcome(t.mls, commit, proposals, record.Welcome)
}

// parseCommitRecord returns the commit in record, and the proposals of record and serviceProposals.
func (s *Shared) parseCommitRecord(record *korvelv1.Record, serviceProposals [][]byte) (*mls.Message, []*mls.Message, error) {
	commit, err := s.parseCommit(record.Body)
	if err != nil {
		return nil, nil, err
	}
	proposals, err := parseMessages(slices.Concat(serviceProposals, record.Proposals))
	return attachAbridgement(commit, record), proposals, err
}

func parseMessages(bodies [][]byte) (messages []*mls.Message, err error) {
	messages = make([]*mls.Message, len(bodies))
	for index, body := range bodies {
		if messages[index], err = mls.ParseMessage(body); err != nil {
			return nil, err
		}
	}
	return messages, nil
}

func (t *transaction) adoptCommit(record *korvelv1.Record, processed virtualclient.Processed) {
	d, next, previousCount := t.group.device, processed.Group, t.RevocationCount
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
	t.markCoveredProposals(record)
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
	d.observe(api.Observation{
		Kind: api.ObservedCommit, Group: t.group.id, Sequence: record.Sequence, Epoch: record.Epoch, Sender: record.User,
		Commit: record.Body, EpochAuthenticator: next.EpochAuthenticator(), Refresh: isRefresh, External: processed.Summary.External,
		IsAbridged: record.Abridgement != nil,
	})
}

// computeDueTime returns the service's time after delay, in Unix milliseconds.
func (t *transaction) computeDueTime(delay time.Duration) int64 {
	return t.group.device.session.Clock().ReadTime().Add(delay).UnixMilli()
}

// scheduleEscrowKeyUpdate also follows each change of the own leaf, which may come from an earlier KeyPackage.
func (t *transaction) scheduleEscrowKeyUpdate() {
	if t.group.device.account.NeedsEscrowKeyUpdate(t.CredentialEpoch) {
		t.UpdateTime = t.computeDueTime(0)
	}
}
