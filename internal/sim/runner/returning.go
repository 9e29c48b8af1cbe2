package runner

import (
	"context"
)

// returningUserCount is the number of users, of all workers, that are drawn to have an offline device
// return. Such a device replays every log of its user, so the sample is small.
const returningUserCount = 24

// selectReturningDevices draws every second user from the first organization, which has the revocations.
func (w *worker) selectReturningDevices() {
	random := w.plan.NewRandom("returning devices", 0)
	userCounts := []int{min(w.Workload.Population.OrganizationSize, len(w.plan.Users)), len(w.plan.Users)}
	for draw := range returningUserCount {
		index := len(w.plan.Revocations) + random.IntN(userCounts[draw%2]-len(w.plan.Revocations))
		if user := w.plan.Users[index]; user.OnlineCount < user.DeviceCount-user.LostCount {
			offset := user.OnlineCount + random.IntN(user.DeviceCount-user.LostCount-user.OnlineCount)
			if d := w.devices[user.FirstDevice+offset]; d != nil {
				d.isReturning = true
			}
		}
	}
}

// drainReturningDevices connects the sampled offline devices, and records them like the online ones.
func (w *worker) drainReturningDevices(ctx context.Context) error {
	devices := w.listDevices(func(d *simulatedDevice) bool { return d.isReturning && d.Device != nil })
	return runStep(ctx, w, "return offline devices", 1, devices, func(ctx context.Context, d *simulatedDevice) error {
		d.Connect()
		w.reportError("sync returning device", drainDevice(ctx, d))
		return nil
	})
}
