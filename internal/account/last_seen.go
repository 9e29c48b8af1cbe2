package account

import (
	"time"

	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
)

// lastSeenResolution bounds how often a device that reconnects has its row rewritten.
const lastSeenResolution = time.Minute

// AdvancesLastSeen reports whether an authentication is worth recording.
func AdvancesLastSeen(reader shard.Reader, authentication *servicepb.Actor) bool {
	device := getDevice(reader, authentication.User, authentication.DeviceKey).GetDevice()
	return device != nil &&
		authentication.UnixMs-max(device.LastSeenUnixMs, device.CreatedUnixMs) >= lastSeenResolution.Milliseconds()
}

func (t *transaction) recordAuthentications(authentications []*servicepb.Actor) {
	for _, authentication := range authentications {
		if row := getDevice(t.store, authentication.User, authentication.DeviceKey); row != nil {
			row.Device.LastSeenUnixMs = authentication.UnixMs
			t.store.Set(tableDevice.buildUserKey(authentication.User, authentication.DeviceKey), encodeRow(row))
		}
	}
}
