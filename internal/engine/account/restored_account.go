package account

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// rollbackSecretRetention is how long a device keeps its used operation secrets after it has resynced a
// rolled-back inner group. Its siblings cannot follow that resync, so they need the secrets in a transfer.
const rollbackSecretRetention = 24 * time.Hour

// isNextRecord reports whether the log has no record between the cursor, which may be a lost one, and record.
func (a *Account) isNextRecord(record *korvelv1.AccountRecord) bool {
	return cmp.Or(record.PreviousSequence, record.Sequence-1) <= a.stored.Sequence && a.stored.Sequence < record.Sequence
}

// applyRestoreRecord follows the copies of the lost inner commits, so the inner groups differ only if
// the ledger lacked one.
func (a *Account) applyRestoreRecord(record *korvelv1.AccountRecord) {
	a.ranges, a.stored.CatchUpKeyEndEpoch = nil, 0 // The ledger has no catch-up keys.
	if !bytes.Equal(record.Body, a.inner.Group().Context().ConfirmedTranscriptHash) {
		a.stored.InnerIsLost = true
	}
}

// mayRollBackInnerGroup reports that the device must resync, and has no credential from after the
// account's latest rollback or has never been in the account's inner group. It uses no derivation epoch until the
// issuer has certified it (I1).
func (a *Account) mayRollBackInnerGroup() bool {
	return a.stored.InnerIsLost && (len(a.stored.ExpectedInnerGroupId) > 0 ||
		korvelv1.GetIncarnation(a.stored.Sequence) > korvelv1.GetIncarnation(a.credential.Epoch))
}

// applyInnerRollback deletes the derivation epochs whose numbers the inner group will use again, and
// starts rollbackSecretRetention.
func (a *Account) applyInnerRollback(next *virtualclient.InnerGroup) {
	if !a.mayRollBackInnerGroup() {
		return
	}
	a.retentionEndUnixMs.Store(time.Now().Add(rollbackSecretRetention).UnixMilli())
	var ids [][]byte
	for _, epoch := range a.keyring.Epochs() {
		if epoch.Number() >= next.Group().Epoch() {
			ids = append(ids, epoch.ID())
		}
	}
	a.dropEpochs(ids)
}

// VerifyIncarnation requires a credential from the incarnation of sequence. Only the issuer can
// therefore make the device return to an earlier epoch of a group.
func (a *Account) VerifyIncarnation(ctx context.Context, sequence uint64) error {
	isCertified := func() bool {
		return korvelv1.GetIncarnation(sequence) == 0 ||
			korvelv1.GetIncarnation(a.credential.Epoch) >= korvelv1.GetIncarnation(sequence) && !a.trust.IsDistrusted(a.stored.Credential)
	}
	if readLocked(a, isCertified) {
		return nil
	} else if err := a.operationMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.operationMutex.Unlock()
	for isAccepted := false; !readLocked(a, isCertified); {
		if isAccepted {
			return fmt.Errorf("%w: sequence %d is from a restore that the issuer has not certified",
				failure.ErrInvalidResponse, sequence)
		}
		err := a.ensureCredential(ctx)
		if err == nil && !readLocked(a, isCertified) {
			isAccepted, err = a.attemptInnerCommit(ctx, virtualclient.InnerChange{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// endLostMemberships runs when the device has the whole index at version. A rollback gives each entry a
// new version, so the index no longer has an entry that the device knows only from an earlier incarnation.
func (c *accountChange) endLostMemberships(version uint64) {
	incarnation := korvelv1.GetIncarnation(version)
	if incarnation <= c.indexIncarnation {
		return
	}
	c.indexIncarnation = incarnation
	a := c
	for id, view := range c.groups.ListViews() {
		switch {
		case view.Membership == nil && view.IsActive():
			c.session.ScheduleTask(&session.Task{}, func(ctx context.Context) error { return a.verifyUnindexedMembership(ctx, id) })
		case view.Membership != nil && view.Membership.Incarnation < incarnation &&
			view.Membership.State != korvelv1.Membership_REMOVED:
			c.applyMembership(c.buildLostMembership(id))
		}
	}
}

func (a *Account) buildLostMembership(id api.GroupID) *korvelv1.Membership {
	return &korvelv1.Membership{GroupId: id[:], State: korvelv1.Membership_REMOVED, Sequence: a.groups.GetView(id).Head + 1}
}

// verifyUnindexedMembership tells a join that the index has yet to list from one that a restore has lost.
func (a *Account) verifyUnindexedMembership(ctx context.Context, id api.GroupID) error {
	request := &korvelv1.FetchRequest{AfterSequence: a.groups.GetView(id).Head, MaxBytes: 1}
	_, err := a.session.CallGroup(ctx, id[:], &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	defer a.groups.ScheduleGroups([]api.GroupID{id}, nil)
	change := accountChange{Account: a}
	change.mutex.Lock()
	defer change.mutex.Unlock()
	if a.groups.GetView(id).Membership == nil {
		change.applyMembership(a.buildLostMembership(id))
		change.save(change.changes)
	}
	return nil
}
