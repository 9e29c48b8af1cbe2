package engine

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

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
func (d *Device) ListDevices(ctx context.Context) ([]*korvelv1.Device, error) {
	body := &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}
	response, err := d.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
	return response.GetDevices().GetDevices(), err
}

// Revoke revokes one of the user's devices, which needs a sign-in unless it is this one. It returns
// once the revocation is recorded. The refresh runs in the background: see WatchRevocation.
func (d *Device) Revoke(ctx context.Context, id ID) (*korvelv1.RevocationStatus, error) {
	if id == d.ID() {
		return d.revokeSelf(ctx)
	}
	d.refresher.handleEvent(refresh.ReportStarted{})
	defer d.refresher.handleEvent(refresh.ReportEnded{})
	d.prefetchHeads()
	err := d.useSignIn(ctx, korvelv1.SignIn_REVOKE, id[:], func(signIn *korvelv1.SignIn) error {
		return d.account.submitRevocation(ctx, &korvelv1.RevokeRequest{SignIn: signIn, DeviceKey: id[:]})
	})
	if err != nil {
		return nil, err
	}
	d.refresher.takeResponsibility()
	if status := d.account.getRevocationStatus(id); status != nil {
		return status.CloneVT(), nil
	}
	return d.readRevocation(ctx, id, false)
}

// submitRevocation sends request with the inner Remove, so that one round trip yields the new
// credential and the generations for the refresh. If the Remove loses, maintainInnerGroup repeats it.
func (a *account) submitRevocation(ctx context.Context, request *korvelv1.RevokeRequest) (err error) {
	removeCtx, cancel := context.WithTimeout(ctx, innerRemoveTimeout)
	defer cancel()
	if a.operationMutex.Lock(removeCtx) == nil {
		defer a.operationMutex.Unlock()
		request.InnerCommit, err = a.prepareInnerCommit(virtualclient.InnerChange{Remove: []ed25519.PublicKey{request.DeviceKey}})
		if err != nil || a.waitForPending(removeCtx) != nil {
			request.InnerCommit = nil
		}
	}
	c := a.device.session.FindConnection()
	request.Sync = a.buildSyncRequest()
	a.device.preloadStates()
	body := &korvelv1.Request_Revoke{Revoke: request}
	response, err := a.device.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
	if err != nil || errors.Is(a.device.session.Err(), failure.ErrStorage) {
		return err
	}
	if isComplete, err := a.applySyncResponse(response); err != nil || !isComplete {
		a.requestSync()
	} else if c != nil {
		c.MarkAccountKnown()
	}
	return nil
}

// applyRevocationStatus keeps the newest status. Replies and pushes can overtake each other.
func (a *account) applyRevocationStatus(status *korvelv1.RevocationStatus) {
	if len(status.DeviceKey) != len(ID{}) {
		return
	}
	if a.revocations == nil {
		a.revocations = map[ID]*korvelv1.RevocationStatus{}
	}
	known := a.revocations[ID(status.DeviceKey)]
	isNewer := !known.GetDone() && (status.Acknowledged || !known.GetAcknowledged()) && (status.Sealed || !known.GetSealed()) &&
		(status.Enforced || status.Acknowledged || !known.GetEnforced())
	if status.ReopenedIncarnation != known.GetReopenedIncarnation() {
		isNewer = status.ReopenedIncarnation > known.GetReopenedIncarnation()
		if isNewer && !status.Done {
			a.doneCount = min(a.doneCount, status.RevocationCount-1)
		}
	}
	if isNewer {
		a.revocations[ID(status.DeviceKey)] = status
	}
}

func (a *account) getRevocationStatus(id ID) *korvelv1.RevocationStatus {
	return readLocked(a, func() *korvelv1.RevocationStatus { return a.revocations[id] })
}

// GetRevocation returns the service's status of the revocation of id, with the pending groups and
// the count of the device's membership changes.
func (d *Device) GetRevocation(ctx context.Context, id ID) (*korvelv1.RevocationStatus, error) {
	return d.readRevocation(ctx, id, true)
}

func (d *Device) readRevocation(ctx context.Context, id ID, isDetailed bool) (*korvelv1.RevocationStatus, error) {
	request := &korvelv1.GetRevocationRequest{DeviceKey: id[:], ListPending: isDetailed, CountChanges: isDetailed}
	body := &korvelv1.Request_GetRevocation{GetRevocation: request}
	response, err := d.session.CallDespiteStorageFailure(ctx, &korvelv1.Request{Body: body})
	if err == nil && response.GetRevocation() == nil {
		err = fmt.Errorf("%w: no RevocationStatus", failure.ErrInvalidResponse)
	}
	return response.GetRevocation(), err
}

// WatchRevocation waits until id is revoked and the service reports that as done (I6). It passes
// each status, without the pending groups, to report, which may be nil. It returns ErrRevocationLost if a
// restore has lost the revocation.
func (d *Device) WatchRevocation(
	ctx context.Context, id ID, report func(*korvelv1.RevocationStatus),
) (*korvelv1.RevocationStatus, error) {
	// The service does not push a revocation that is done, so an unknown status is read at once.
	a, pollTimer := d.account, time.NewTimer(0)
	if a.getRevocationStatus(id).GetDone() { // A restore may have reopened it.
		if err := d.pollRevocation(ctx, id); err != nil {
			return nil, err
		}
	}
	var reported *korvelv1.RevocationStatus
	for isOvertaken := false; ; {
		changed := a.changed.GetChannel()
		if status := a.getRevocationStatus(id); status != reported {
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
			if err := d.pollRevocation(ctx, id); err != nil {
				return reported.CloneVT(), err
			}
			pollTimer.Reset(statusPollInterval)
		}
	}
}

func (d *Device) pollRevocation(ctx context.Context, id ID) error {
	earlier := d.account.getRevocationStatus(id)
	status, err := d.readRevocation(ctx, id, false)
	if isAbsent := failure.HasCode(err, korvelv1.Error_NOT_FOUND); isAbsent && earlier != nil {
		return failure.ErrRevocationLost
	} else if isAbsent {
		return nil
	} else if err != nil {
		return err
	}
	d.account.mutex.Lock()
	defer d.account.mutex.Unlock()
	// The read is linearizable, so a lower incarnation means that another restore has lost the reopening.
	incarnation := earlier.GetReopenedIncarnation()
	if status.ReopenedIncarnation < incarnation && d.account.revocations[id].GetReopenedIncarnation() == incarnation {
		delete(d.account.revocations, id)
	}
	d.account.applyRevocationStatus(status)
	return nil
}
