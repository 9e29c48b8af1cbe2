package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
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
	case len(erasure.RequestedBy) > 0 && len(listActiveRequesters(account, erasure)) == 0:
		return korvelv1.Erasure_CANCELLED
	}
	return korvelv1.Erasure_PENDING
}

func listActiveRequesters(account *accountpb.Account, erasure *korvelv1.Erasure) [][]byte {
	keys := append(slices.Clone(erasure.GetEarlierRequesters()), erasure.GetRequestedBy())
	return slices.DeleteFunc(keys, func(key []byte) bool { return !containsKey(account.ActiveKeys, key) })
}

// HasRequestedErasure reports whether a request of caller for deviceKey would add nothing: the erasure is confirmed, or
// is pending for as long as caller is active. The help desk's is never cancelled.
func HasRequestedErasure(reader shard.Reader, caller *servicepb.Caller, deviceKey []byte) bool {
	erasure := getDevice(reader, caller.User, deviceKey).GetDevice().GetErasure()
	return erasure != nil && (erasure.ConfirmedUnixMs != 0 || len(erasure.RequestedBy) == 0 ||
		bytes.Equal(erasure.RequestedBy, caller.DeviceKey) || containsKey(erasure.EarlierRequesters, caller.DeviceKey))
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
	if HasRequestedErasure(e.store, e.caller, command.DeviceKey) {
		return nil
	}
	row.Device.Erasure = &korvelv1.Erasure{
		RequestedBy: e.caller.DeviceKey, RequestedUnixMs: e.unixMs, EarlierRequesters: listActiveRequesters(e.Account, row.Device.Erasure),
	}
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
