package account

import (
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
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
