package account

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// missedEpochsTimeout is how long, after an inner resync, records of unknown derivation epochs wait
// for a sibling to send those epochs. Afterwards their groups resync and report a gap.
const missedEpochsTimeout = 5 * time.Second

const (
	// maxEpochTransferBytes leaves 1 KiB of the limit of an inner message for its encryption.
	maxEpochTransferBytes = 8<<20 - 1<<10
	// maxUrgentTransferBytes bounds a transfer that shares the priority of a revocation.
	maxUrgentTransferBytes = 256 << 10
)

// skipInnerCommit passes an inner commit that the device cannot process.
func (a *Account) skipInnerCommit(record *korvelv1.AccountRecord, cause error) {
	a.config.Logger.Warn("inner commit is unusable", "sequence", record.Sequence, "error", cause)
	a.stored.InnerIsLost = true
	a.noteMissedEpoch(record.Sequence)
}

// sendOwedEpochs sends the derivation epochs to a sibling, or a copy of this device, that resynced.
func (a *Account) sendOwedEpochs(ctx context.Context) (err error) {
	// The first transfer ends the resynced device's wait, so a sibling that has the escrow key should precede this device.
	if readLocked(a, func() bool { return a.stored.OwesEpochs && a.lacksEscrowKey() }) {
		err = backoff.Sleep(ctx, missedEpochsTimeout/2)
		if err != nil {
			return err
		}
	}
	request := &korvelv1.InnerMessageRequest{}
	a.mutex.Lock()
	revocationCount := a.stored.RevocationCount
	if a.stored.OwesEpochs && a.hasCurrentCredential() {
		request.Message, err = a.sealOwedEpochs()
	}
	a.mutex.Unlock()
	if request.Message != nil {
		call := a.session.CallWithPriority
		if len(request.Message) > maxUrgentTransferBytes {
			call = a.session.Call
		}
		callCtx, cancel := a.withCancelOnRevocation(ctx, revocationCount)
		defer cancel(nil)
		_, err = call(callCtx, &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: request}})
	}
	if err != nil {
		return err
	}
	return a.Sync(ctx)
}

// sealOwedEpochs returns a transfer that the service accepts, or nil. A stolen sibling's uploads can fill the keyring, and
// the recipient can fetch their seeds itself. The caller holds the mutex.
func (a *Account) sealOwedEpochs() ([]byte, error) {
	transfer := a.buildEpochTransfer()
	if transfer.CountBytes() > maxEpochTransferBytes {
		transfer.DeleteKeyPackages()
	}
	if byteCount := transfer.CountBytes(); byteCount > maxEpochTransferBytes {
		a.config.Logger.Warn("the transfer for a resynced sibling is too large", "bytes", byteCount)
		a.stored.OwesEpochs = false
		return nil, nil
	}
	return a.inner.SealTransfer(transfer)
}

// resyncInnerGroup makes one attempt to replace the device's inner leaf by external commit.
func (a *Account) resyncInnerGroup(ctx context.Context) error {
	response, err := a.session.CallWithPriority(ctx, &korvelv1.Request{
		Body: &korvelv1.Request_GetInnerGroup{GetInnerGroup: &korvelv1.GetInnerGroupRequest{}},
	})
	if err != nil {
		return err
	}
	info, err := mls.ParseGroupInfo(response.GetGroupInfo().GetGroupInfo())
	if err != nil {
		return err
	}
	// The revocations may have been in an expired part of the log.
	devices, err := a.ListDevices(ctx)
	if err != nil {
		return err
	}
	tree, err := mls.ParseTree(virtualclient.InnerConfig(), &info.Context, response.GetGroupInfo().GetTree())
	if err != nil {
		return err
	}
	transition, err := readLocked(a, func() *virtualclient.InnerGroup { return a.inner }).Resync(info, tree, a.session.Key())
	if err != nil {
		return err
	}
	var request *korvelv1.InnerCommitRequest
	err = a.update(func() error {
		known := a.inner.Group().Context()
		groupID := known.GroupID
		if len(a.stored.ExpectedInnerGroupId) > 0 {
			groupID = a.stored.ExpectedInnerGroupId
		}
		if !bytes.Equal(groupID, info.Context.GroupID) || info.Context.Epoch < known.Epoch && !a.mayRollBackInnerGroup() {
			return fmt.Errorf("%w: GroupInfo at epoch %d does not continue inner epoch %d", failure.ErrInvalidResponse,
				info.Context.Epoch, known.Epoch)
		}
		for _, device := range devices {
			a.adoptEscrowKeyEndorsement(device)
			mayHaveLeaf := device.RevocationCount > a.credential.RevocationCount || a.mayRollBackInnerGroup()
			if device.State == korvelv1.Device_REVOKED && mayHaveLeaf {
				a.stored.RevokedKeys = append(a.stored.RevokedKeys, device.Key)
			} else if device.State == korvelv1.Device_ACTIVE && !bytes.Equal(device.Key, a.session.PublicKey()) {
				a.epochsDeadline = time.Now().Add(missedEpochsTimeout)
			}
		}
		a.stored.OwesEpochs, a.stored.MayLackPoolSeeds = false, true
		if request, err = a.buildInnerCommitRequest(transition); err != nil {
			return err
		}
		return a.addPending(transition)
	})
	if err != nil {
		return err
	}
	isAccepted, err := a.submitInnerCommit(ctx, request)
	if !isAccepted {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.epochsDeadline = time.Time{}
	}
	return err
}

// SyncEpochs obtains every derivation epoch that the device can still get.
func (a *Account) SyncEpochs(ctx context.Context) error {
	if err := errors.Join(a.Sync(ctx), a.waitForEpochs(ctx)); err != nil {
		return err
	}
	needsResync := func() bool { return a.stored.InnerIsLost }
	if readLocked(a, needsResync) && !a.config.DisableRefresh {
		if err := a.operationMutex.Lock(ctx); err != nil {
			return err
		}
		var err error
		if readLocked(a, needsResync) {
			err = a.ensureCredential(ctx)
		}
		a.operationMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return a.waitForEpochs(ctx)
}

// restartEpochsDeadline gives siblings time again if none has answered the latest inner resync. The caller holds the mutex.
func (a *Account) restartEpochsDeadline() {
	if a.stored.LostPrivateKey != nil && a.hasActiveSibling() {
		a.epochsDeadline = time.Now().Add(missedEpochsTimeout)
	}
}

// hasActiveSibling reports whether the inner tree has another device that is not revoked. The caller holds the mutex.
func (a *Account) hasActiveSibling() bool {
	keys, _ := a.inner.Devices() // The inner tree is wholly in memory.
	return slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool {
		isRevoked := slices.ContainsFunc(a.stored.RevokedKeys, func(revoked []byte) bool { return bytes.Equal(revoked, key) })
		return !isRevoked && !key.Equal(a.session.PublicKey())
	})
}

// getEpochsDeadline returns the zero time if no sibling can send a transfer: that of a revoked one precedes its
// revocation in the log. A lost inner tree may omit siblings. The caller holds the mutex.
func (a *Account) getEpochsDeadline() time.Time {
	if a.epochsDeadline.IsZero() || !a.stored.InnerIsLost && !a.hasActiveSibling() {
		return time.Time{}
	}
	return a.epochsDeadline
}

func (a *Account) applyDeferredTransfers() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.stored.DeferredTransfers) > 0 && !time.Now().Before(a.getEpochsDeadline()) {
		a.finishEpochTransfer()
		a.save(nil)
	}
}

// waitForEpochs obtains the epochs that the device has missed before its latest inner resync.
func (a *Account) waitForEpochs(ctx context.Context) error {
	if err := a.fetchMissedEpochs(ctx); err != nil {
		return err
	}
	return a.waitForTransfer(ctx)
}

// waitForTransfer waits for a sibling's transfer, if one is expected.
func (a *Account) waitForTransfer(ctx context.Context) error {
	for {
		changed := a.changed.GetChannel()
		select {
		case <-changed:
		case <-time.After(time.Until(readLocked(a, a.getEpochsDeadline))):
			a.applyDeferredTransfers()
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
