package account

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// ErrEvictable reports that a revocation or a restore has followed the preparation of a link, which must be repeated.
var ErrEvictable = errors.New("device: a group may evict the user")

// PrepareJoinRequest returns a new request for a link, or the one that an interrupted attempt may have sent.
func (a *Account) PrepareJoinRequest() (request *virtualclient.JoinRequest, err error) {
	err = a.update(func() (err error) {
		if len(a.stored.JoinRequest) > 0 {
			request, err = virtualclient.ParseJoinRequest(a.stored.JoinRequest)
		} else if request, err = virtualclient.CreateJoinRequestAt(a.session.Key(), a.session.Clock().ReadTime()); err == nil {
			a.stored.JoinRequest = request.Marshal()
		}
		return err
	})
	return request, err
}

// detectForkedWelcome makes a new device resync if its inner epoch is not the one that the commit in record started.
// The service refuses the device's first commit after any other difference. The caller holds the mutex.
func (a *Account) detectForkedWelcome(record *korvelv1.AccountRecord) {
	message, err := mls.ParseMessage(record.Body)
	if err != nil || message.Public == nil {
		return
	}
	if joined := a.inner.Group().Context(); !bytes.Equal(joined.GroupID, message.Public.GroupID) ||
		joined.Epoch != message.Public.Epoch+1 {
		a.skipInnerCommit(record, fmt.Errorf("%w: it leads to epoch %d of group %x", mls.ErrInvalidWelcome, joined.Epoch, joined.GroupID))
		a.stored.ExpectedInnerGroupId = message.Public.GroupID
	}
}

// BeginApproval makes IsApproving true until the call of endApproval.
func (a *Account) BeginApproval() (endApproval func()) {
	a.approvalCount.Add(1)
	return func() { a.approvalCount.Add(-1) }
}

// IsApproving reports that the device is linking a sibling. It takes no lock.
func (a *Account) IsApproving() bool { return a.approvalCount.Load() > 0 }

// AddGroupsFunc adds the state of every group to the transfer for a new sibling.
type AddGroupsFunc func(context.Context, *virtualclient.Transfer) error

// AddDevice commits the Add of keyPackage, with a transfer that addGroups completes. It returns ErrEvictable once
// the account's count exceeds revocationCount.
func (a *Account) AddDevice(
	ctx context.Context, keyPackage *mls.KeyPackage, revocationCount uint64, addGroups AddGroupsFunc,
) error {
	key := keyPackage.Leaf.SignatureKey
	ctx, cancel := a.withCancelOnRevocation(ctx, revocationCount)
	defer cancel(nil)
	if err := a.operationMutex.Lock(ctx); err != nil {
		return err
	}
	defer a.operationMutex.Unlock()
	for attemptCount := 0; !readLocked(a, func() bool { return a.hasInnerLeaf(key) }); attemptCount++ {
		if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); err != nil {
			return err
		}
		if err := a.attemptLink(ctx, keyPackage, revocationCount, addGroups); err != nil {
			return err
		}
	}
	return nil
}

func (a *Account) attemptLink(
	ctx context.Context, keyPackage *mls.KeyPackage, revocationCount uint64, addGroups AddGroupsFunc,
) error {
	if err := a.ensureCredential(ctx); err != nil {
		return err
	} else if err := a.completeKeyring(ctx); err != nil {
		return err
	} else if err := a.writer.Flush(ctx); err != nil { // addGroups reads from the store.
		return err
	}
	a.mutex.Lock()
	inner, transfer := a.inner, a.buildEpochTransfer()
	transfer.ApplicationData = append(binary.AppendUvarint(nil, a.stored.Sequence), transfer.ApplicationData...)
	a.mutex.Unlock()
	if a.GetRevocationCount() > revocationCount {
		return ErrEvictable
	}
	if err := addGroups(ctx, transfer); err != nil {
		return err
	}
	change := virtualclient.InnerChange{Add: keyPackage, Now: a.session.Clock().ReadTime(), Transfer: transfer}
	request, err := a.prepareInnerCommit(change)
	// The transfer lacks the derivation epoch of an inner commit that arrived meanwhile.
	if request != nil && err == nil && readLocked(a, func() bool { return a.inner == inner }) {
		_, err = a.submitInnerCommit(ctx, request)
	}
	return err
}

// withCancelOnRevocation returns a context that ends with ErrEvictable at the first revocation after initialCount, whose
// refresh needs operationMutex and the uplink (P3).
func (a *Account) withCancelOnRevocation(parent context.Context, initialCount uint64) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		if a.changed.WaitUntil(ctx, func() bool { return a.GetRevocationCount() > initialCount }) == nil {
			cancel(ErrEvictable)
		}
	}()
	return ctx, cancel
}
