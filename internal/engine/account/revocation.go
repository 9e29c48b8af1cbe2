package account

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/refresh"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// statusPollInterval is how long WatchRevocation waits for a push before it asks the service.
	statusPollInterval = 500 * time.Millisecond
	// innerRemoveTimeout is how long a report waits for the disk or another account operation. It
	// then goes without the inner Remove, because the lockout must not wait.
	innerRemoveTimeout = 150 * time.Millisecond
)

// ListDevices returns the user's linking, active and revoked devices.
func (a *Account) ListDevices(ctx context.Context) ([]*korvelv1.Device, error) {
	body := &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}
	response, err := a.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
	return response.GetDevices().GetDevices(), err
}

// FindRevocation returns the known status of the revocation of id, or else the service's. It trusts no known
// status that may precede a late report.
func (a *Account) FindRevocation(ctx context.Context, id credential.DeviceID) (*korvelv1.RevocationStatus, error) {
	if status := a.getRevocationStatus(id); status.GetIsReported() && !status.Acknowledged {
		return status.CloneVT(), nil
	}
	status, err := a.readRevocation(ctx, id, false)
	if status.GetIsReported() { // The service may not push it, and WatchRevocation must notice its loss.
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if needsSave := a.applyRevocationStatus(status.CloneVT()); needsSave {
			a.save(nil)
		}
	}
	return status, err
}

// SubmitRevocation sends request with the inner Remove, so that one round trip yields the new
// credential and the generations for the refresh. If the Remove loses, maintainInnerGroup repeats it.
func (a *Account) SubmitRevocation(ctx context.Context, request *korvelv1.RevokeRequest, beforeSend func()) (err error) {
	removeCtx, cancel := context.WithTimeout(ctx, innerRemoveTimeout)
	defer cancel()
	if a.operationMutex.Lock(removeCtx) == nil {
		defer a.operationMutex.Unlock()
		request.InnerCommit, err = a.prepareInnerCommit(virtualclient.InnerChange{Remove: []ed25519.PublicKey{request.DeviceKey}})
		if err != nil || a.waitForPending(removeCtx) != nil {
			request.InnerCommit = nil
		}
	}
	c := a.session.FindConnection()
	request.Sync = a.buildSyncRequest()
	beforeSend()
	body := &korvelv1.Request_Revoke{Revoke: request}
	response, err := a.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
	if err != nil || errors.Is(a.session.Err(), failure.ErrStorage) {
		return err
	}
	if isComplete, err := a.applySyncResponse(response); err != nil || !isComplete {
		a.RequestSync()
	} else if c != nil {
		c.MarkAccountKnown()
	}
	return nil
}

// applyRevocationStatus keeps the newest status. Replies and pushes can overtake each other.
func (a *Account) applyRevocationStatus(status *korvelv1.RevocationStatus) (needsSave bool) {
	if len(status.DeviceKey) != len(credential.DeviceID{}) {
		return false
	}
	if a.revocations == nil {
		a.revocations = map[credential.DeviceID]*korvelv1.RevocationStatus{}
	}
	known := a.revocations[credential.DeviceID(status.DeviceKey)]
	isNewer := !known.GetDone() && (status.Acknowledged || !known.GetAcknowledged()) && (status.Sealed || !known.GetSealed()) &&
		(status.Enforced || status.Acknowledged || !known.GetEnforced())
	if status.ReopenedIncarnation != known.GetReopenedIncarnation() {
		isNewer = status.ReopenedIncarnation > known.GetReopenedIncarnation()
		if isNewer && !status.Done {
			a.doneCount = min(a.doneCount, status.RevocationCount-1)
		}
	}
	if status.IsReportedLate != known.GetIsReportedLate() {
		isNewer = status.IsReportedLate
	} else if status.IsReported != known.GetIsReported() { // Only a restore explains the difference.
		isNewer = true
	}
	if isNewer {
		a.revocations[credential.DeviceID(status.DeviceKey)] = status
	}
	return a.recordSeenRevocation(status.DeviceKey, status.IsReported)
}

func (a *Account) getRevocationStatus(id credential.DeviceID) *korvelv1.RevocationStatus {
	return readLocked(a, func() *korvelv1.RevocationStatus { return a.revocations[id] })
}

// getWatchedStatus returns the known status of id, or ErrRevocationLost if it lacks a report that an earlier one had.
func (a *Account) getWatchedStatus(id credential.DeviceID) (*korvelv1.RevocationStatus, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status := a.revocations[id]
	if status != nil && !status.IsReported && a.findSeenRevocation(id[:]).GetIsReported() {
		return nil, failure.ErrRevocationLost
	}
	return status, nil
}

// GetRevocation returns the service's status of the revocation of id, with the pending groups and
// the count of the device's membership changes.
func (a *Account) GetRevocation(ctx context.Context, id credential.DeviceID) (*korvelv1.RevocationStatus, error) {
	return a.readRevocation(ctx, id, true)
}

func (a *Account) readRevocation(ctx context.Context, id credential.DeviceID, isDetailed bool) (*korvelv1.RevocationStatus, error) {
	request := &korvelv1.GetRevocationRequest{DeviceKey: id[:], ListPending: isDetailed, CountChanges: isDetailed}
	body := &korvelv1.Request_GetRevocation{GetRevocation: request}
	response, err := a.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
	if err == nil && response.GetRevocation() == nil {
		err = fmt.Errorf("%w: no RevocationStatus", failure.ErrInvalidResponse)
	}
	return response.GetRevocation(), err
}

// WatchRevocation waits until id is revoked and the service reports that as done (I6). It passes
// each status, without the pending groups, to report, which may be nil. It returns ErrRevocationLost if a
// restore has lost the revocation or its report.
func (a *Account) WatchRevocation(
	ctx context.Context, id credential.DeviceID, report func(*korvelv1.RevocationStatus),
) (*korvelv1.RevocationStatus, error) {
	// The service does not push a revocation that is done, so an unknown status is read at once.
	pollTimer := time.NewTimer(0)
	if a.getRevocationStatus(id).GetDone() { // A restore or a late report may have reopened it.
		if err := a.pollRevocation(ctx, id); err != nil {
			return nil, err
		}
	}
	var reported *korvelv1.RevocationStatus
	for isOvertaken := false; ; {
		changed := a.changed.GetChannel()
		if status, err := a.getWatchedStatus(id); err != nil {
			return reported.CloneVT(), err
		} else if status != reported {
			if reported = status; report != nil {
				report(status.CloneVT())
			}
			pollTimer.Reset(statusPollInterval)
		}
		if reported.GetDone() {
			return reported.CloneVT(), nil
		}
		// Of several revocations that are done together, the service pushes only the latest.
		if !isOvertaken && reported != nil && readLocked(a, func() bool { return a.doneCount > reported.RevocationCount }) {
			isOvertaken = true
			pollTimer.Reset(0)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return reported.CloneVT(), context.Cause(ctx)
		case <-pollTimer.C:
			if err := a.pollRevocation(ctx, id); err != nil {
				return reported.CloneVT(), err
			}
			pollTimer.Reset(statusPollInterval)
		}
	}
}

func (a *Account) pollRevocation(ctx context.Context, id credential.DeviceID) error {
	earlier := a.getRevocationStatus(id)
	wasSeen := earlier != nil || readLocked(a, func() bool { return a.findSeenRevocation(id[:]) != nil })
	status, err := a.readRevocation(ctx, id, false)
	if isAbsent := failure.HasCode(err, korvelv1.Error_NOT_FOUND); isAbsent && wasSeen {
		return failure.ErrRevocationLost
	} else if isAbsent {
		return nil
	} else if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if earlier.GetIsReported() && !status.IsReported {
		a.revocations[id] = status
		return failure.ErrRevocationLost
	}
	// The read is linearizable, so a lower incarnation means that another restore has lost the reopening.
	incarnation := earlier.GetReopenedIncarnation()
	if status.ReopenedIncarnation < incarnation && a.revocations[id].GetReopenedIncarnation() == incarnation {
		delete(a.revocations, id)
	}
	if needsSave := a.applyRevocationStatus(status); needsSave {
		a.save(nil)
	}
	return nil
}

// HasPendingRevocation reports a revocation that is not done, unless it only awaits the archive after a late report.
func (a *Account) HasPendingRevocation() bool {
	return readLocked(a, func() bool {
		for _, status := range a.revocations {
			if !status.Done && (!status.IsReportedLate || status.PendingCount > 0) {
				return true
			}
		}
		return false
	})
}

// WaitForSeal returns once no group accepts a message that only the revoked devices can decrypt (P8).
func (a *Account) WaitForSeal(ctx context.Context) error {
	if a.GetRevocationCount() == 0 {
		return nil
	}
	pollTicker := time.NewTicker(statusPollInterval)
	defer pollTicker.Stop()
	for err := a.Sync(ctx); ; {
		changed := a.changed.GetChannel()
		if err != nil {
			return fmt.Errorf("the account is recovered, but not all of its groups are known to be sealed; "+
				"keep the store, and either repeat the recovery or open the device: %w", err)
		} else if readLocked(a, a.isLatestRevocationSealed) {
			return nil
		}
		select {
		case <-changed:
		case <-pollTicker.C:
			err = a.Sync(ctx)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
}

// isLatestRevocationSealed ignores earlier statuses, which the seal includes and the service may not update.
func (a *Account) isLatestRevocationSealed() bool {
	var latest *korvelv1.RevocationStatus
	for _, status := range a.revocations {
		if status.RevocationCount >= latest.GetRevocationCount() {
			latest = status
		}
	}
	return latest == nil || latest.Sealed || latest.Done
}

// TakeResponsibility makes this device refresh every group for the revocations that it knows.
func (a *Account) TakeResponsibility() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reportChange(refresh.AccountChanged{OwnCount: a.stored.RevocationCount}, nil)
}
