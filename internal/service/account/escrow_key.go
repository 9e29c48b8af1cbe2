package account

import (
	"bytes"

	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Members encrypt the message keys of an evicted user to the escrow key of the leaf's credential (P7). A thief
// chooses the signing key of a credential that it requests, so the escrow key is the one that all devices have
// named, and no device can change it while it has a sibling. See journal/eviction-escrow.md.

// findCommonEscrowKey returns nil unless the devices of deviceKeys have all named the same escrow key.
func findCommonEscrowKey(deviceKeys [][]byte, getEscrowKey func(deviceKey []byte) []byte) (common []byte) {
	for index, deviceKey := range deviceKeys {
		key := getEscrowKey(deviceKey)
		if index > 0 && !bytes.Equal(key, common) {
			return nil
		}
		common = key
	}
	return common
}

// selectEscrowKey returns the EscrowKey of the credential of transition.
func (s *InnerSnapshot) selectEscrowKey(transition *accountpb.InnerTransition, request *korvelv1.CredentialRequest) []byte {
	common := findCommonEscrowKey(transition.LeafKeys, func(deviceKey []byte) []byte {
		if s.devices[string(deviceKey)].GetAcceptsEscrowKey() { // The committer transfers its private key with the Welcome.
			deviceKey = s.caller.DeviceKey
		}
		return s.devices[string(deviceKey)].GetEscrowKey()
	})
	if len(transition.LeafKeys) == 1 && !bytes.Equal(common, request.GetEscrowKey()) {
		return nil
	}
	return common
}

// recordEscrowKey stores that an active device has the private key of escrowKey, which may be empty.
func (e *editor) recordEscrowKey(deviceKey, escrowKey, endorsement []byte) {
	if len(escrowKey) == 0 || !containsKey(e.ActiveKeys, deviceKey) {
		return
	}
	row := getDevice(e.store, e.user, deviceKey)
	getEscrowKey := func(key []byte) []byte { return getDevice(e.store, e.user, key).GetEscrowKey() }
	if bytes.Equal(row.EscrowKey, escrowKey) || len(e.ActiveKeys) > 1 && len(findCommonEscrowKey(e.ActiveKeys, getEscrowKey)) > 0 {
		return
	}
	row.EscrowKey, row.Device.EscrowKeyEndorsement = escrowKey, endorsement
	e.setRow(tableDevice, deviceKey, row)
}
