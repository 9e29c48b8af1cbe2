// Package devicelist finds the links and revocations that a device has not reported to its application. It compares
// states instead of reading the account's log, because a thief can push records out of that. It does no I/O.
// See journal/device-events.md.
package devicelist

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"korvel.example/korvel/internal/engine/storepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxRevokedKeys bounds ReportedDevices.revoked_keys.
const maxRevokedKeys = 32

// View is what the device knows without asking for the list.
type View struct {
	// RevocationCount is the account's.
	RevocationCount uint64
	// LeafKeys are the devices of the inner group at LeafRevocationCount, or nil while the device does not follow it.
	LeafKeys            []ed25519.PublicKey
	LeafRevocationCount uint64
}

// Change is one link or revocation.
type Change struct {
	IsRevocation bool
	Device       *korvelv1.Device
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(element []byte) bool { return bytes.Equal(element, key) })
}

// listUnreportedLeaves ignores leaves from before a reported revocation, which may include its device.
func (v View) listUnreportedLeaves(reported *storepb.ReportedDevices) (keys [][]byte) {
	for _, key := range v.LeafKeys {
		if v.LeafRevocationCount >= reported.GetRevocationCount() && !containsKey(reported.GetActiveKeys(), key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// BuildBaseline returns the state in which nothing of v is left to report.
func (v View) BuildBaseline() *storepb.ReportedDevices {
	return &storepb.ReportedDevices{ActiveKeys: v.listUnreportedLeaves(nil), RevocationCount: v.RevocationCount}
}

// HasChanges reports whether v proves a change since reported.
func (v View) HasChanges(reported *storepb.ReportedDevices) bool {
	return v.RevocationCount > reported.GetRevocationCount() || len(v.listUnreportedLeaves(reported)) > 0
}

// ListChanges returns the changes since reported, links first, and the state after them. list was requested after v was read.
func (v View) ListChanges(
	reported *storepb.ReportedDevices, list *korvelv1.ListDevicesResponse,
) ([]Change, *storepb.ReportedDevices) {
	if list.GetRevocationCount() < reported.RevocationCount { // A later reply has overtaken list.
		return nil, reported
	}
	var links, revocations []Change
	keys := slices.Clone(reported.ActiveKeys)
	addLink := func(device *korvelv1.Device) {
		if !containsKey(keys, device.Key) {
			links, keys = append(links, Change{Device: device}), append(keys, device.Key)
		}
	}
	for _, device := range list.GetDevices() {
		isNewlyRevoked := device.State == korvelv1.Device_REVOKED && device.RevocationCount > reported.RevocationCount &&
			!containsKey(reported.RevokedKeys, device.Key)
		if device.State == korvelv1.Device_ACTIVE || isNewlyRevoked && device.ApprovedUnixMs != 0 {
			addLink(device)
		}
		if isNewlyRevoked {
			revocations = append(revocations, Change{IsRevocation: true, Device: device})
		}
	}
	// The service cannot hide a device that has the user's secrets.
	for _, key := range v.listUnreportedLeaves(reported) {
		addLink(&korvelv1.Device{Key: key})
	}
	slices.SortStableFunc(links, func(a, b Change) int { return cmp.Compare(a.Device.ApprovedUnixMs, b.Device.ApprovedUnixMs) })
	slices.SortFunc(revocations, func(a, b Change) int { return cmp.Compare(a.Device.RevocationCount, b.Device.RevocationCount) })
	revokedKeys := slices.Clone(reported.RevokedKeys)
	for _, revocation := range revocations {
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return bytes.Equal(key, revocation.Device.Key) })
		revokedKeys = append(revokedKeys, revocation.Device.Key)
	}
	return append(links, revocations...), &storepb.ReportedDevices{
		ActiveKeys: keys, RevocationCount: list.GetRevocationCount(), RevokedKeys: revokedKeys[max(0, len(revokedKeys)-maxRevokedKeys):],
	}
}
