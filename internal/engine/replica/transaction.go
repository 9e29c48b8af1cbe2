package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/safety"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Delays per member, which keep the commit rate of a group independent of its size.
const (
	ProposalDelayPerMember   = 20 * time.Millisecond
	resyncDelayPerMember     = 250 * time.Millisecond
	lastResortDelayPerMember = time.Second
	updateDelayPerMember     = time.Minute
	maxResyncBackoff         = time.Minute
)

var (
	// ErrNotActive reports that the device does not hold the group's secrets.
	ErrNotActive = errors.New("device: no state for the group")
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
	proposed []*OwnProposal
	// memberHistory is not stored, so a device that has just loaded the state carries only the current epoch's edits.
	memberHistory pendingchange.History
	skipBudgets   SkipBudgets
	wrapTable     *WrapTable
	// lastWrapTime is when the device last applied a wrapped message.
	lastWrapTime time.Time
	// hasReportedLeaf is reset when the own leaf changes.
	hasReportedLeaf bool
	tree            *storedTree
	// earlierRecoveryKey is nil unless the published external_pub of the current epoch is wrong.
	earlierRecoveryKey *storepb.RecoveryKey
	// recovery is nil unless the group is lost. With a store, it is there instead.
	recovery *RecoveryState
}

// Transaction changes a group's state, cursor and events together.
type Transaction struct {
	replica *Replica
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
	// numberCandidates has one element for each EventSafetyNumberChanged in events.
	numberCandidates []safety.Change
}

// MLS returns the group's secrets, or nil unless it is active.
func (t *Transaction) MLS() *mls.Group { return t.mls }

// ServiceProposals returns the service's proposals of the current epoch.
func (t *Transaction) ServiceProposals() [][]byte { return t.proposals }

// IsCommitOptional reports that ServiceProposals are the only reason for RepairTime.
func (t *Transaction) IsCommitOptional() bool { return t.isCommitOptional }

// MemberHistory returns the changes of members since the state was loaded.
func (t *Transaction) MemberHistory() pendingchange.History { return t.memberHistory }

// Update runs change on a copy of the state. What change did is kept even if it returns an error.
func (r *Replica) Update(change func(*Transaction) error) error {
	r.secrets.mutex.Lock()
	defer r.secrets.mutex.Unlock()
	defer r.pool.cacheSecrets(&r.secrets)
	if err := r.ensureLoaded(); err != nil {
		return err
	}
	err := r.runTransaction(change)
	if r.hasDamagedTree() && errors.Is(err, store.ErrCorrupt) {
		return cmp.Or(r.discardDamagedState(), ErrNotActive)
	}
	return err
}

func (r *Replica) runTransaction(change func(*Transaction) error) error {
	previous := r.GetView().Progress
	t := &Transaction{replica: r, Progress: previous, secretState: r.secrets.secretState}
	err := change(t)
	if groupstate.IsLaterIncarnation(t.Sequence, previous.Sequence) {
		t.enterIncarnation(previous)
	}
	if t.mayAwaitRebuild(previous) {
		r.HandleEvent(groupstate.RestoreSurvived{})
	}
	if t.isOutsideMembership {
		t.events, t.numberCandidates = nil, nil
	}
	t.updateSomeMembers(previous)
	if t.Progress == previous && t.mls == r.secrets.mls && len(t.sentMessages) == len(r.secrets.sentMessages) {
		r.secrets.secretState = t.secretState
		return err
	}
	if t.Epoch != previous.Epoch {
		r.pool.cacheTree(&r.secrets)
	}
	return cmp.Or(t.commit(), err)
}

// Compute is update in a CPU slot, for an active group.
func (r *Replica) Compute(ctx context.Context, change func(*Transaction) error) error {
	return r.pool.limiter.Run(ctx, func() error { return r.UpdateActive(change) })
}

// UpdateActive is update, but returns ErrNotActive if the group has no state.
func (r *Replica) UpdateActive(change func(*Transaction) error) error {
	return r.Update(func(t *Transaction) error {
		if !t.IsActive() {
			return ErrNotActive
		}
		return change(t)
	})
}

func (t *Transaction) commit() error {
	r := t.replica
	if err := t.replica.pool.session.Err(); errors.Is(err, failure.ErrClosed) {
		return err
	}
	changes, err := t.encodeChanges()
	if err != nil {
		return fmt.Errorf("%w: encoding group %s: %w", failure.ErrStorage, r.ID, err)
	}
	t.publishEvents(changes)
	r.secrets.secretState = t.secretState
	r.HandleEvent(groupstate.ProgressStored{Progress: t.Progress})
	// The writer is ordered, so a secret is never deleted from the store before its result is there.
	for _, operation := range t.operations {
		t.replica.pool.account.ConsumeOperation(operation)
	}
	return nil
}

// addEvent returns the new event, which is valid until the next is added.
func (t *Transaction) addEvent(kind inbox.EventKind, record *korvelv1.Record, plaintext []byte) *inbox.Event {
	t.events = append(t.events, inbox.Event{
		Kind: kind, Group: t.replica.ID, Sequence: record.Sequence, Epoch: record.Epoch, Sender: record.User, Plaintext: plaintext,
		Time: inbox.DecodeTime(record.UnixMs),
	})
	return &t.events[len(t.events)-1]
}

// ReportMessage delivers plaintext as the message in record.
func (t *Transaction) ReportMessage(record *korvelv1.Record, plaintext []byte) {
	t.addEvent(inbox.EventMessage, record, plaintext)
}

// ReportGap advances the cursor to lastSequence over records that cannot be read (P7).
func (t *Transaction) ReportGap(lastSequence uint64) {
	if lastSequence > t.Sequence {
		t.events = append(t.events, inbox.Event{Kind: inbox.EventGap, Group: t.replica.ID, Sequence: t.Sequence + 1, LastSequence: lastSequence})
		t.Sequence = lastSequence
	}
}

// SkipMissingRecords is ReportGap for records that the service no longer has.
func (t *Transaction) SkipMissingRecords(lastSequence uint64, includesCommit bool) {
	t.ReportGap(lastSequence)
	if includesCommit {
		t.loseSecrets(0)
	} else {
		// Siblings may have used message keys in the gap, so a commit must start new ratchets (P7).
		t.requireCommit(backoff.DrawJitter(t.scaleByMembers(resyncDelayPerMember)))
	}
}

// loseSecrets makes the group resync after a random delay of up to maxDelay.
func (t *Transaction) loseSecrets(maxDelay time.Duration) { t.LoseSecrets(t.deleteSecrets(maxDelay)) }

func (t *Transaction) endMembership() { t.Remove(t.deleteSecrets(0)) }

// deleteSecrets returns the time of the next resync. It adds a backoff to a delay of up to maxDelay, for the case
// that another holder of the leaf keeps replacing it.
func (t *Transaction) deleteSecrets(maxDelay time.Duration) (retryTime int64) {
	lossCount := t.replica.HandleEvent(groupstate.SecretsDropped{}).LossCount
	t.secretState = secretState{tree: t.tree}
	return t.computeDueTime(backoff.DrawJitter(maxDelay) + backoff.ComputeDelay(2*int(lossCount)-1, maxResyncBackoff))
}

func (t *Transaction) scaleByMembers(delay time.Duration) time.Duration {
	return delay * time.Duration(t.mls.Tree().MemberCount())
}

// enterEpoch adopts next. ownLeaf is nil if the own leaf did not change.
func (t *Transaction) enterEpoch(next *mls.Group, ownLeaf *mls.LeafNode, operation *virtualclient.Operation) {
	for _, proposal := range t.proposed {
		t.operations = append(t.operations, proposal.operation)
	}
	t.reportSafetyNumbers(next)
	t.mls, t.proposals, t.pendingCommit, t.proposed, t.wrapTable = next, nil, nil, nil, nil
	t.earlierRecoveryKey, t.recovery, t.isCommitOptional = nil, nil, false
	t.EnterEpoch(next.Epoch(), uint32(next.Tree().MemberCount()))
	t.removeSentMessages(func(sent *storepb.SentMessage) bool { return sent.Epoch+korvelv1.MessageEpochWindow < t.Epoch })
	if operation != nil {
		t.operations = append(t.operations, operation)
	}
	if ownLeaf != nil {
		own, interval := trust.ReadCredential(ownLeaf.Credential), t.replica.pool.config.SelfUpdateInterval
		t.RevocationCount, t.CredentialEpoch, t.hasReportedLeaf = own.RevocationCount, own.Epoch, false
		if ownLeaf.Source == mls.LeafSourceKeyPackage {
			interval = min(firstUpdateDelay, interval)
		}
		t.scheduleSelfUpdate(interval, updateDelayPerMember)
		t.ScheduleEscrowKeyUpdate()
	}
}

func (t *Transaction) scheduleSelfUpdate(minDelay, delayPerMember time.Duration) {
	t.UpdateTime = 0
	if interval := t.replica.pool.config.SelfUpdateInterval; interval > 0 {
		t.UpdateTime = t.computeDueTime(minDelay + backoff.DrawJitter(min(minDelay/4+t.scaleByMembers(delayPerMember), interval)))
	}
}

// computeDueTime returns the service's time after delay, in Unix milliseconds.
func (t *Transaction) computeDueTime(delay time.Duration) int64 {
	return t.replica.pool.session.Clock().ReadTime().Add(delay).UnixMilli()
}

// ScheduleEscrowKeyUpdate also follows each change of the own leaf, which may come from an earlier KeyPackage.
func (t *Transaction) ScheduleEscrowKeyUpdate() {
	if t.replica.pool.account.NeedsEscrowKeyUpdate(t.CredentialEpoch) {
		t.UpdateTime = t.computeDueTime(0)
	}
}
