package accountservice

import (
	"bytes"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestLastSeenTimeSurvivesALeaderChange(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		advanceClock(time.Hour)
		router, expected := f.cluster.Router(1), time.Now().UnixMilli()
		caller := &servicepb.Caller{User: testUser, DeviceKey: f.phone.key}
		mustSucceed(servicepb.GetDeviceState.Call(f.Context(), router, accountShard, caller))
		advanceClock(2 * sweepInterval)
		f.cluster.ChangeLeader(accountShard)
		summary := mustSucceed(GetAccount.Call(f.Context(), router, accountShard, &korvelv1.GetAccountRequest{User: testUser}))
		requireEqual(f, "the device count", len(summary.Devices), 2)
		for _, device := range summary.Devices {
			isPhone := bytes.Equal(device.Key, f.phone.key)
			requireEqual(f, "whether the last-seen time has advanced", device.LastSeenUnixMs >= expected, isPhone)
			requireEqual(f, "connected", device.Connected, isPhone)
		}
	})
}
