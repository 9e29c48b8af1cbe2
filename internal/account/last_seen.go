package account

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/shard"
)

// lastSeenResolution bounds how often a device that reconnects has its row rewritten.
const lastSeenResolution = time.Minute

// AdvancesLastSeen reports whether an authentication is worth recording.
func AdvancesLastSeen(reader shard.Reader, authentication *accountpb.Authentication) bool {
	device := getDevice(reader, authentication.User, authentication.DeviceKey).GetDevice()
	if device == nil {
		return false
	}
	return authentication.HandlesDeposits && !device.HandlesDeposits || authentication.ClientVersion > device.ClientVersion ||
		authentication.UnixMs-max(device.LastSeenUnixMs, device.CreatedUnixMs) >= lastSeenResolution.Milliseconds()
}

func (t *transaction) recordAuthentications(authentications []*accountpb.Authentication) {
	for _, authentication := range authentications {
		if row := getDevice(t.store, authentication.User, authentication.DeviceKey); row != nil {
			row.Device.LastSeenUnixMs = authentication.UnixMs
			row.Device.HandlesDeposits = row.Device.HandlesDeposits || authentication.HandlesDeposits
			row.Device.ClientVersion = max(row.Device.ClientVersion, authentication.ClientVersion)
			t.store.Set(tableDevice.buildUserKey(authentication.User, authentication.DeviceKey), encodeRow(row))
		}
	}
}

// IsUpgradePending reports that an account of format version 1 has active devices, none of which reads
// deposits. Later accounts, which store an organization, cannot use this to escape the sealed-time budget.
func IsUpgradePending(reader shard.Reader, user string, state *accountpb.Account) bool {
	handlesDeposits := func(key []byte) bool { return getDevice(reader, user, key).GetDevice().GetHandlesDeposits() }
	return len(state.GetActiveKeys()) > 0 && state.Organization == "" && !slices.ContainsFunc(state.ActiveKeys, handlesDeposits)
}
