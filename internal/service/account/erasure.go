package account

import (
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Only requestErasure starts an erasure: no revocation, recovery or deactivation implies one. Erasure.State is derived
// at each read. See journal/store-erasure.md.

// computeErasureState lets the revocation of a device cancel what it has requested, because that device may be the stolen one.
func computeErasureState(account *accountpb.Account, erasure *korvelv1.Erasure) korvelv1.Erasure_State {
	switch {
	case erasure == nil:
		return korvelv1.Erasure_UNSPECIFIED
	case erasure.ConfirmedUnixMs != 0:
		return korvelv1.Erasure_CONFIRMED
	case len(erasure.RequestedBy) > 0 && !containsKey(account.ActiveKeys, erasure.RequestedBy):
		return korvelv1.Erasure_CANCELLED
	}
	return korvelv1.Erasure_PENDING
}

func fillErasureStates(reader shard.Reader, user string, devices []*korvelv1.Device) {
	var account *accountpb.Account
	for _, device := range devices {
		if device.Erasure == nil {
			continue
		} else if account == nil {
			account = GetAccount(reader, user)
		}
		device.Erasure.State = computeErasureState(account, device.Erasure)
	}
}

// GetErasureState returns the state of the erasure of deviceKey, which is UNSPECIFIED unless one was requested.
func GetErasureState(reader shard.Reader, user string, deviceKey []byte) korvelv1.Erasure_State {
	return computeErasureState(GetAccount(reader, user), getDevice(reader, user, deviceKey).GetDevice().GetErasure())
}

func (e *editor) requestErasure(command *accountpb.RequestErasure) error {
	if err := e.checkCaller(); err != nil {
		return err
	}
	row := getDevice(e.store, e.user, command.DeviceKey)
	switch {
	case row == nil:
		return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has no device %x", e.user, command.DeviceKey)
	case !isRevoked(row.Device):
		return newInvalidError("device %x is %s: revoke it before requesting its erasure", command.DeviceKey, row.Device.State)
	case command.SignInRevocationCount < row.Device.RevocationCount: // The token precedes the revocation.
		return e.checkSignInCount(command.SignInRevocationCount)
	case e.isCallerRecoveredAfter(row.Device.RevocationCount):
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"this device stems from a recovery that nobody approved, so only the help desk can erase device %x", command.DeviceKey)
	}
	// The help desk takes over a device's pending request, so that no later revocation cancels it.
	erasure := row.Device.Erasure
	state := computeErasureState(e.Account, erasure)
	isTakeover := e.caller.Administrator != "" && len(erasure.GetRequestedBy()) > 0
	if state == korvelv1.Erasure_CONFIRMED || state == korvelv1.Erasure_PENDING && !isTakeover {
		return nil
	}
	row.Device.Erasure = &korvelv1.Erasure{RequestedBy: e.caller.DeviceKey, RequestedUnixMs: e.unixMs}
	e.saveErasure(row, korvelv1.AuditEntry_ERASURE_REQUESTED)
	return nil
}

// isCallerRecoveredAfter reports that the caller is, or was approved by, a device whose unapproved recovery made or
// followed the revocation with revocationCount. Such a recovery needs only the user's sign-in.
func (e *editor) isCallerRecoveredAfter(revocationCount uint64) bool {
	tree := approvalTree{devices: map[string]*korvelv1.Device{}}
	for _, device := range ListDevices(e.store, e.user) {
		tree.devices[string(device.Key)] = device
	}
	caller := tree.devices[string(e.caller.DeviceKey)]
	return caller != nil && slices.ContainsFunc(append(tree.listApprovers(caller), caller), func(device *korvelv1.Device) bool {
		return device.UnapprovedRecoveryCount != nil && *device.UnapprovedRecoveryCount >= revocationCount
	})
}

// confirmErasure also accepts a cancelled erasure, whose notice the device may have received before the cancellation.
func (e *editor) confirmErasure(deviceKey []byte) {
	row := getDevice(e.store, e.user, deviceKey)
	if erasure := row.GetDevice().GetErasure(); erasure != nil && erasure.ConfirmedUnixMs == 0 {
		erasure.ConfirmedUnixMs = e.unixMs
		e.saveErasure(row, korvelv1.AuditEntry_ERASURE_CONFIRMED)
	}
}

func (e *editor) saveErasure(row *accountpb.DeviceRow, action korvelv1.AuditEntry_Action) {
	e.setRow(tableDevice, row.Device.Key, row)
	e.appendAuditEntry(action, row.Device.Key)
	e.isModified = true
}
