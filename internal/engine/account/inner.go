package account

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func (c *accountChange) applyRecord(record *korvelv1.AccountRecord) error {
	switch record.Kind {
	case korvelv1.AccountRecord_INNER_COMMIT:
		if err := c.applyInnerCommit(record); err != nil {
			return err
		}
		c.recordMissedEpoch(record)
	case korvelv1.AccountRecord_REVOCATION:
		if bytes.Equal(record.Body, c.session.PublicKey()) {
			c.session.Stop(failure.ErrRevoked)
			return failure.ErrRevoked
		} else if c.stored.InnerIsLost || c.hasInnerLeaf(record.Body) {
			c.stored.RevokedKeys = append(c.stored.RevokedKeys, record.Body)
		}
		c.deleteCatchUpKey(record.Body)
		delete(c.stored.HeldTransfers, hex.EncodeToString(record.Body))
	case korvelv1.AccountRecord_RESTORE:
		c.applyRestoreRecord(record)
	case korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD:
		c.applyUpload(record.Body, record.Sequence)
	case korvelv1.AccountRecord_INNER_MESSAGE:
		return c.applyTransferRecord(record)
	}
	return nil
}

func (c *accountChange) applyInnerCommit(record *korvelv1.AccountRecord) error {
	previousCount := c.credential.RevocationCount
	if pending := c.pending[formatPendingKey(record.Body)]; pending != nil {
		isResync := c.stored.InnerIsLost
		err := c.adoptTransition(pending, record)
		if isResync { // An earlier process may have sent it.
			c.restartEpochsDeadline()
		}
		if c.credential.RevocationCount > previousCount {
			c.event.OwnCount = c.credential.RevocationCount
		}
		return err
	} else if c.stored.InnerIsLost {
		c.noteMissedEpoch(record.Sequence)
		return nil
	}
	message, err := mls.ParseMessage(record.Body)
	if err != nil {
		// The service omits the bodies of a revoked device that filled the log.
		c.skipInnerCommit(record, err)
		return nil
	}
	if message.Public == nil || message.Public.Epoch < c.inner.Group().Epoch() {
		// A linked device starts reading before the commit that added it.
		return nil
	} else if !bytes.Equal(message.Public.GroupID, c.inner.Group().Context().GroupID) &&
		groupstate.IsLaterIncarnation(record.Sequence, 0) {
		// A restore repeats the commits of an inner group that a recovery has replaced. Its RESTORE record follows them,
		// and shows whether the device is in the account's inner group.
		return nil
	}
	transition, err := c.inner.ProcessCommit(message)
	switch {
	case errors.Is(err, mls.ErrRemoved):
		c.session.Stop(failure.ErrRevoked)
		return failure.ErrRevoked
	case errors.Is(err, virtualclient.ErrUnauthorizedCommit):
		// A resync would join the forged group, so the device refuses to pass this record.
		return err
	case err != nil:
		c.skipInnerCommit(record, err)
		return nil
	case message.Public.Sender.Type == mls.SenderNewMemberCommit:
		c.stored.OwesEpochs, c.stored.ResyncedDeviceKey = true, record.DeviceKey
	}
	for _, upload := range transition.Uploads {
		// In an earlier epoch, the committer's leaf index may be another device's.
		operation, err := virtualclient.ParseUploadOperation(upload)
		if current := c.keyring.Current(); err == nil && current != nil && bytes.Equal(operation.EpochID, current.ID()) {
			c.applyUpload(upload, record.Sequence)
		}
	}
	return c.adoptTransition(transition, record)
}

// applyUpload takes an empty upload for one that the service has omitted.
func (a *Account) applyUpload(upload []byte, sequence uint64) {
	// An epoch keeps the first claim of a reference, so no upload may overtake a missed one of its epoch.
	if len(upload) == 0 || a.stored.MissedUploadSequence != 0 && !a.hasAllUploadsOfEpoch {
		a.skipUploads(sequence)
		return
	}
	// A Welcome for a KeyPackage that cannot be derived leads to a resync.
	err := a.keyring.ProcessKeyPackageUpload(upload)
	if errors.Is(err, virtualclient.ErrUnknownEpoch) && a.stored.LostSequence != 0 {
		a.skipUploads(sequence)
	} else if err != nil {
		a.config.Logger.Warn("KeyPackage upload is unusable", "sequence", sequence, "error", err)
	}
}

// adoptTransition enters the inner epoch that record started.
func (a *Account) adoptTransition(transition *virtualclient.Transition, record *korvelv1.AccountRecord) (err error) {
	epoch := transition.Epoch
	// The service certifies what the committer claims. A false claim must not stop the log, or a
	// thief could block its own revocation.
	issued, err := a.verifyEpochCredential(epoch, record.Credential)
	isOwn := a.credential == nil || bytes.Equal(record.DeviceKey, a.session.PublicKey())
	if failure.IsTransient(err) || err != nil && isOwn && len(record.Credential) > 0 {
		return err
	} else if a.credential == nil && record.Kind != korvelv1.AccountRecord_INNER_CREATION && a.trust.IsDistrusted(record.Credential) {
		// Only this credential proves that the approver is a sibling.
		return fmt.Errorf("%w: the link's credential has a distrusted issuer key; link the device again", failure.ErrInvalidResponse)
	} else if issued != nil && !a.acceptsEscrowKey(issued) {
		a.config.Logger.Warn("the credential has an unknown escrow key", "credential_epoch", issued.Epoch)
		if a.credential == nil {
			return fmt.Errorf("%w: the first credential has the unknown escrow key %x", failure.ErrInvalidResponse, issued.EscrowKey)
		}
		issued = nil
	}
	if err := a.encodeInnerGroup(transition.Inner); err != nil {
		return err
	}
	a.sealEpochForBackups(transition, record.Credential, issued)
	a.applyInnerRollback(transition.Inner)
	if a.inner == nil { // Every backup of the store then has the ratchet, although its first key is announced later.
		a.stored.CatchUpSecret = virtualclient.GenerateCatchUpSecret()
	}
	a.inner, a.transferOpener, a.hasAllUploadsOfEpoch = transition.Inner, nil, true
	a.stored.PendingTransition, a.stored.InnerIsLost, a.stored.ExpectedInnerGroupId = nil, false, nil
	a.trimRevokedKeys()
	if epoch != nil {
		a.keyring.AddEpoch(epoch)
	}
	if a.stored.LacksCredential = issued == nil; issued == nil {
		return nil
	}
	a.credential, a.stored.Credential = issued, record.Credential
	if len(issued.EscrowKey) > 0 || record.Kind == korvelv1.AccountRecord_INNER_CREATION {
		a.copyEscrowSeed()
	}
	return a.keyring.SetCredential(epoch.ID(), record.Credential)
}

// encodeInnerGroup puts inner into the stored account, if the device has a store.
func (a *Account) encodeInnerGroup(inner *virtualclient.InnerGroup) error {
	if a.writer == nil {
		return nil
	}
	encoded, err := inner.Marshal()
	if err == nil {
		a.stored.InnerGroup = encoded
	}
	return err
}

// verifyEpochCredential returns the credential in encoded if it certifies epoch for this user.
func (a *Account) verifyEpochCredential(epoch *virtualclient.Epoch, encoded []byte) (*credential.Credential, error) {
	if epoch == nil || len(encoded) == 0 {
		return nil, fmt.Errorf("%w: inner commit has no derivation epoch or no credential", failure.ErrInvalidResponse)
	}
	issued, err := a.trust.VerifyCredential(encoded, epoch.SigningPublicKey())
	if err != nil {
		return nil, err
	} else if issued.User != a.session.User() || !bytes.Equal(issued.EpochID, epoch.ID()) {
		return nil, fmt.Errorf("%w: credential is for user %q and epoch_id %x", failure.ErrInvalidResponse, issued.User, issued.EpochID)
	}
	return issued, nil
}

// trimRevokedKeys forgets the revoked devices that have no inner leaf.
func (a *Account) trimRevokedKeys() {
	a.stored.RevokedKeys = slices.DeleteFunc(a.stored.RevokedKeys, func(key []byte) bool { return !a.hasInnerLeaf(key) })
}

func (a *Account) hasInnerLeaf(key ed25519.PublicKey) bool {
	// The inner tree is wholly in memory, so reading it cannot fail.
	devices, _ := a.inner.Devices()
	return slices.ContainsFunc(devices, func(device ed25519.PublicKey) bool { return device.Equal(key) })
}

// hasCurrentCredential reports that no revoked device knows the newest derivation epoch (I1, I2).
func (a *Account) hasCurrentCredential() bool {
	return !a.credential.IsStale(a.stored.RevocationCount) && len(a.stored.RevokedKeys) == 0 && !a.stored.LacksCredential
}

func (a *Account) needsInnerWork() bool {
	isNeeded := !a.hasCurrentCredential() || a.stored.InnerIsLost || a.stored.OwesEpochs
	return isNeeded && !a.config.DisableRefresh
}

// readLocked returns the result of read under the account's mutex.
func readLocked[T any](a *Account, read func() T) T {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return read()
}

// maintainInnerGroup is the background work that removes revoked devices, resyncs, and sends a
// resynced sibling the derivation epochs that it missed.
func (a *Account) maintainInnerGroup(ctx context.Context) error {
	if err := a.operationMutex.Lock(ctx); err != nil {
		return err
	}
	var err error
	isNeeded := readLocked(a, a.needsInnerWork)
	if isNeeded {
		err = a.ensureCredential(ctx)
	}
	a.operationMutex.Unlock() // A transfer can be large, and must not delay an inner Remove (P3).
	if !isNeeded || err != nil {
		return err
	}
	return a.sendOwedEpochs(ctx)
}

// ensureCredential makes the device a current member of an inner group with no revoked leaf. The
// caller holds operationMutex.
func (a *Account) ensureCredential(ctx context.Context) (err error) {
	for attemptCount := 0; err == nil; attemptCount++ {
		a.mutex.Lock()
		isLost, isCurrent := a.stored.InnerIsLost, a.hasCurrentCredential()
		a.mutex.Unlock()
		if !isLost && isCurrent {
			return nil
		} else if err = backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount-1, session.MaxConflictDelay)); err != nil {
			return err
		} else if isLost && isCurrent {
			// A transfer that is on its way is sealed in the inner epoch that a resync leaves.
			err = errors.Join(a.waitForTransfer(ctx), a.resyncInnerGroup(ctx))
		} else if isLost {
			err = a.resyncInnerGroup(ctx)
		} else {
			_, err = a.attemptInnerCommit(ctx, virtualclient.InnerChange{})
		}
	}
	return err
}

// prepareInnerCommit builds the commit of change, which also removes every revoked device (I1). It
// returns nil if the device must resync first.
func (a *Account) prepareInnerCommit(change virtualclient.InnerChange) (request *korvelv1.InnerCommitRequest, err error) {
	err = a.update(func() error {
		if a.stored.InnerIsLost {
			return nil
		}
		for _, key := range a.stored.RevokedKeys {
			change.Remove = append(change.Remove, key)
		}
		slices.SortFunc(change.Remove, func(a, b ed25519.PublicKey) int { return bytes.Compare(a, b) })
		change.Remove = slices.CompactFunc(change.Remove, func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
		change.Remove = slices.DeleteFunc(change.Remove, func(key ed25519.PublicKey) bool { return !a.hasInnerLeaf(key) })
		transition, err := a.inner.Commit(change)
		if err != nil {
			return err
		}
		if request, err = a.buildInnerCommitRequest(transition); err != nil {
			return err
		}
		return a.addPending(transition)
	})
	return request, err
}

// BuildCredentialRequest asks the issuer to certify epoch with escrowKey.
func BuildCredentialRequest(epoch *virtualclient.Epoch, escrowKey []byte) *korvelv1.CredentialRequest {
	return &korvelv1.CredentialRequest{EpochId: epoch.ID(), SigningKey: epoch.SigningPublicKey(), EscrowKey: escrowKey}
}

// signCredentialRequest replaces the GroupInfo of transition by one that covers request, so that no gateway can have
// its own key certified instead.
func signCredentialRequest(transition *virtualclient.Transition, request *korvelv1.CredentialRequest) (err error) {
	digest := mls.Extension{Type: korvelv1.CredentialRequestExtension, Data: request.ComputeDigest()}
	options := mls.GroupInfoOptions{Extensions: transition.GroupInfo.Extensions.With(digest)}
	transition.GroupInfo, err = transition.Inner.Group().SignGroupInfo(options)
	return err
}

// buildInnerCommitRequest precedes the use of the epoch of transition. The caller holds the mutex.
func (a *Account) buildInnerCommitRequest(transition *virtualclient.Transition) (*korvelv1.InnerCommitRequest, error) {
	credentialRequest := BuildCredentialRequest(transition.Epoch, a.credential.GetEscrowKey())
	if err := signCredentialRequest(transition, credentialRequest); err != nil {
		return nil, err
	}
	request := &korvelv1.InnerCommitRequest{
		Commit: transition.Commit.Marshal(), GroupInfo: transition.GroupInfo.Marshal(),
		Credential:   credentialRequest,
		SealedEpochs: a.sealEpochForSiblings(transition),
	}
	// If the devices have no common escrow key yet, the service records the new signing key as this device's.
	request.Credential.EscrowKeyEndorsement = a.endorseEscrowKey(transition.Epoch.SigningPublicKey())
	if transition.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: transition.Welcome}).Marshal()
	}
	return request, nil
}

// attemptInnerCommit submits change once. The caller holds operationMutex.
func (a *Account) attemptInnerCommit(ctx context.Context, change virtualclient.InnerChange) (isAccepted bool, err error) {
	request, err := a.prepareInnerCommit(change)
	if request == nil || err != nil {
		return false, err
	}
	isAccepted, err = a.submitInnerCommit(ctx, request)
	if change.Add == nil && failure.HasCode(err, korvelv1.Error_INVALID_ARGUMENT) {
		// The device's inner group is not the account's: its Welcome was for a fork.
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.stored.InnerIsLost = true
	}
	return isAccepted, err
}

// submitInnerCommit sends the pending commit and applies the account's log past the outcome.
func (a *Account) submitInnerCommit(ctx context.Context, request *korvelv1.InnerCommitRequest) (isAccepted bool, err error) {
	if err := a.waitForPending(ctx); err != nil {
		return false, err
	}
	call := a.session.CallWithPriority
	if len(request.Welcome) > 0 { // A link's transfer must not share the priority of a revocation (P3).
		call = a.session.Call
	}
	response, err := call(ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: request}})
	if failure.HasCode(err, korvelv1.Error_WRONG_EPOCH, korvelv1.Error_STALE_CREDENTIAL) {
		return false, a.Sync(ctx)
	} else if err != nil {
		return false, err
	}
	if update := response.GetAccount(); update != nil {
		if _, err := a.applyUpdate(update, response.Generations); err != nil {
			return true, err
		}
	}
	if readLocked(a, func() bool { return a.pending[formatPendingKey(request.Commit)] != nil }) {
		return true, a.Sync(ctx)
	}
	return true, nil
}

// renewDistrustedCredential follows a refusal of the credential as stale. The account may have lost its record of it.
func (a *Account) renewDistrustedCredential() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.trust.IsDistrusted(a.stored.Credential) {
		a.stored.LacksCredential = true
	}
}
