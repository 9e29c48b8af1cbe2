package account

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/failure"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A device passes the records of the account's log that have expired, are omitted or are unusable, so that no backlog
// delays a revocation. It fetches their secrets afterwards: the epochs after its inner resync, and the uploads when a
// group needs one (P7).

// refreshUploadTimeout is how long all refreshes together wait for missed uploads. They then resync, and the groups read
// their backlogs later.
const refreshUploadTimeout = 2 * time.Second

// uploadTimeout measures how long the device has been fetching missed uploads. The zero value is ready.
type uploadTimeout struct {
	mutex   sync.Mutex
	expired context.Context
	expire  context.CancelFunc
	// timer is nil until a fetch starts.
	timer *time.Timer
}

// getContextLocked returns a context that ends refreshUploadTimeout after the next or the running fetch has started.
func (u *uploadTimeout) getContextLocked() context.Context {
	if u.expired == nil {
		u.expired, u.expire = context.WithCancel(context.Background())
	}
	return u.expired
}

func (u *uploadTimeout) start() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.getContextLocked(); u.timer == nil {
		u.timer = time.AfterFunc(refreshUploadTimeout, u.expire)
	}
}

// reset follows the last page.
func (u *uploadTimeout) reset() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.timer != nil && !u.timer.Stop() {
		u.expired = nil
	}
	u.timer = nil
}

// RunBoundedByUploads runs a step of a refresh that may wait for missed uploads, or for a lock whose holder does. It
// returns failure.ErrLargeBacklog once refreshUploadTimeout has expired (P3).
func (a *Account) RunBoundedByUploads(ctx context.Context, step func(context.Context) error) error {
	u := &a.uploadTimeout
	u.mutex.Lock()
	expired := u.getContextLocked()
	u.mutex.Unlock()
	if expired.Err() != nil {
		return failure.ErrLargeBacklog
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(expired, cancel)()
	err := step(ctx)
	if err != nil && expired.Err() != nil {
		return failure.ErrLargeBacklog
	}
	return err
}

// lowerSequence sets *cursor, which is zero if unset, to at most sequence.
func lowerSequence(cursor *uint64, sequence uint64) {
	*cursor = min(cmp.Or(*cursor, sequence), sequence)
}

// noteMissedEpoch records that the device has not followed an inner commit at or after sequence. The caller holds the
// mutex, as for all unexported methods in this file that take no context.
func (a *Account) noteMissedEpoch(sequence uint64) {
	lowerSequence(&a.stored.MissedEpochSequence, sequence)
	lowerSequence(&a.stored.LostSequence, sequence)
	a.missCount++
}

func (a *Account) noteMissedUpload(sequence uint64) {
	lowerSequence(&a.stored.MissedUploadSequence, sequence)
	a.missCount++
}

// skipUploads is noteMissedUpload for a record of the current inner epoch, or for expired records.
func (a *Account) skipUploads(sequence uint64) {
	a.noteMissedUpload(sequence)
	a.hasAllUploadsOfEpoch = false
}

// HasMissedSecrets reports that SyncSecrets may supply the true seed of a reference that a sibling has claimed falsely.
func (a *Account) HasMissedSecrets() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.stored.MissedUploadSequence != 0 || a.stored.MissedEpochSequence != 0
}

// holdTransfer keeps the latest transfer of each sibling until the device has opened its sealed epochs. The keyring
// keeps the first version of an epoch, and a transfer lacks the used operation secrets.
func (a *Account) holdTransfer(senderKey []byte, transfer *virtualclient.Transfer) {
	if a.stored.HeldTransfers == nil {
		a.stored.HeldTransfers = map[string][]byte{}
	}
	a.stored.HeldTransfers[hex.EncodeToString(senderKey)] = transfer.MarshalWithoutGroups()
}

func (a *Account) applyHeldTransfers() {
	held := a.stored.HeldTransfers
	for _, sender := range slices.Sorted(maps.Keys(held)) {
		if transfer, err := virtualclient.ParseTransferEpochs(held[sender], a.inner.Group().Epoch()); err == nil {
			a.applyEpochTransfer(transfer)
		}
	}
	a.stored.HeldTransfers = nil
}

// fetchMissedPage passes the page of kind at *cursor, a field of the stored account, to prepare. It runs the result
// under the mutex, and advances the cursor. isDone reports that the device can fetch nothing more at present.
func (a *Account) fetchMissedPage(
	ctx context.Context, kind korvelv1.GetMissedSecretsRequest_Kind, cursor *uint64,
	prepare func(*korvelv1.GetMissedSecretsResponse) (apply func(), _ error),
) (isDone bool, err error) {
	request := &korvelv1.GetMissedSecretsRequest{Kind: kind}
	isPending := func() bool { return *cursor != 0 && !a.stored.InnerIsLost }
	if !readLocked(a, isPending) {
		return true, nil
	}
	mutex := &a.missedEpochMutex
	if kind == korvelv1.GetMissedSecretsRequest_UPLOADS {
		mutex = &a.missedUploadMutex
	}
	if err := mutex.Lock(ctx); err != nil {
		return false, err
	}
	defer mutex.Unlock()
	a.mutex.Lock()
	missCount, isDone := a.missCount, !isPending()
	request.FirstSequence = *cursor
	a.mutex.Unlock()
	if isDone {
		return true, nil
	}
	response, err := a.session.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetMissedSecrets{GetMissedSecrets: request}})
	if err != nil {
		return false, err
	}
	page := response.GetMissedSecrets()
	if page == nil || page.NextSequence != 0 && page.NextSequence <= request.FirstSequence {
		return false, fmt.Errorf("%w: no page of missed secrets after sequence %d", failure.ErrInvalidResponse, request.FirstSequence)
	}
	apply, err := prepare(page)
	if err != nil {
		return false, err
	}
	defer a.changed.Broadcast()
	return false, a.update(func() error {
		// The page may end before a record that the device has missed meanwhile.
		if *cursor == request.FirstSequence && (page.NextSequence != 0 || a.missCount == missCount) {
			*cursor = page.NextSequence
		}
		apply()
		return nil
	})
}

// fetchMissedEpochs opens the epochs that siblings, or later copies of this store, have sealed for the device.
func (a *Account) fetchMissedEpochs(ctx context.Context) (err error) {
	for isDone := false; !isDone && err == nil; {
		isDone, err = a.fetchMissedPage(ctx, korvelv1.GetMissedSecretsRequest_SEALED_EPOCHS, &a.stored.MissedEpochSequence,
			a.openSealedEpochs)
	}
	return err
}

func (a *Account) openSealedEpochs(page *korvelv1.GetMissedSecretsResponse) (apply func(), _ error) {
	findKey := readLocked(a, a.buildCatchUpKeyLookup)
	opened := &virtualclient.Transfer{}
	for _, sealed := range page.SealedEpochs {
		issued, err := credential.Parse(sealed.Credential)
		key, hasKey := findKey(sealed.KeyIndex)
		if err != nil || !hasKey || a.keyring.FindEpoch(issued.EpochID) != nil {
			continue
		}
		epoch, err := virtualclient.OpenSealedEpoch(key, sealed.Ciphertext, sealed.Credential, sealed.InnerEpoch)
		if err == nil {
			_, err = a.verifyEpochCredential(epoch, sealed.Credential)
		}
		if failure.IsTransient(err) {
			return nil, err
		} else if err != nil {
			a.config.Logger.Warn("sealed epoch is unusable", "credential_epoch", issued.Epoch, "error", err)
			continue
		}
		opened.AddEpoch(epoch)
	}
	return func() {
		// A rollback has made the inner group use the later numbers again.
		opened.DeleteEpochs(func(epoch *virtualclient.Epoch) bool { return epoch.Number() >= a.inner.Group().Epoch() })
		a.keyring.ApplyTransfer(opened)
		a.hasCheckedEscrowKey = false
		if a.stored.MissedEpochSequence == 0 {
			a.applyHeldTransfers()
		}
	}, nil
}

// fetchMissedUploads follows waitForEpochs.
func (a *Account) fetchMissedUploads(ctx context.Context) (err error) {
	processUploads := func(page *korvelv1.GetMissedSecretsResponse) (func(), error) {
		for _, upload := range page.Uploads {
			_ = a.keyring.ProcessKeyPackageUpload(upload) // A Welcome that needs an unusable one leads to a resync.
		}
		return func() {}, nil
	}
	a.uploadTimeout.start()
	for isDone := false; !isDone; {
		isDone, err = a.fetchMissedPage(ctx, korvelv1.GetMissedSecretsRequest_UPLOADS, &a.stored.MissedUploadSequence, processUploads)
		if err != nil {
			return err
		}
	}
	a.uploadTimeout.reset()
	return nil
}

// SyncSecrets obtains every derivation epoch and KeyPackage that the device can still get.
func (a *Account) SyncSecrets(ctx context.Context) error {
	if err := a.SyncEpochs(ctx); err != nil {
		return err
	}
	return a.fetchMissedUploads(ctx)
}

// completeKeyring precedes a link's transfer.
func (a *Account) completeKeyring(ctx context.Context) error {
	if err := a.waitForEpochs(ctx); err != nil {
		return err
	}
	return a.fetchMissedUploads(ctx)
}
