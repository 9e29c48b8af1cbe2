package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// runEnrolments runs this worker's share of the recoveries and enrolments that follow the incident. It returns the
// devices that have recovered an account.
func (w *worker) runEnrolments(ctx context.Context, start time.Time) []*simulatedDevice {
	incident := w.Workload.Incident
	if incident == nil {
		return nil
	}
	var tasks sync.WaitGroup
	scheduleCall := func(index, count int, call func(context.Context, time.Time)) {
		period := w.Workload.Duration.Duration - incident.RecoveriesAt.Duration
		scheduled := start.Add(incident.RecoveriesAt.Duration + period*time.Duration(index)/time.Duration(count))
		tasks.Go(func() {
			if sleepUntil(ctx, scheduled) {
				ctx, cancel := context.WithTimeout(ctx, operationTimeout)
				defer cancel()
				call(ctx, scheduled)
			}
		})
	}
	var devices []*simulatedDevice
	for index, user := range w.plan.IncidentUsers[:incident.RecoveryCount] {
		if w.isLocal(int(user)) {
			d := &simulatedDevice{worker: w, index: w.plan.DeviceCount + index, user: int(user), isOnline: true}
			devices = append(devices, d)
			scheduleCall(index, incident.RecoveryCount, d.recoverAccount)
		}
	}
	for index := w.WorkerIndex; index < incident.EnrolmentCount; index += w.Workers.Count {
		scheduleCall(index, incident.EnrolmentCount, func(ctx context.Context, scheduled time.Time) { w.enrolNewUser(ctx, index, scheduled) })
	}
	tasks.Wait()
	return slices.DeleteFunc(devices, func(d *simulatedDevice) bool { return d.Device == nil })
}

// recoverAccount leaves d.Device nil after a failure.
func (d *simulatedDevice) recoverAccount(ctx context.Context, scheduled time.Time) {
	w, config := d.worker, d.buildConfig()
	config.Client = w.sharedClients[d.index%len(w.sharedClients)]
	config.ShowRecoveryCode = func(code string) {
		a := &administrator{worker: w, nodeIndex: d.user}
		defer a.close()
		_, err := callAsAdministrator(ctx, a, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.AccountSummary, error) {
			return client.ApproveRecovery(ctx, &korvelv1.ApproveAccountRecoveryRequest{User: config.User, RecoveryCode: code})
		})
		w.reportError("approve recovery", err)
	}
	recovered, err := engine.Recover(ctx, config)
	if err == nil {
		d.recoveryTime = history.GetTime()
		d.setDevice(recovered)
	}
	w.metrics.addEnrolment("recover", w.metrics.summary.Recoveries, time.Since(scheduled), err)
}

// enrolNewUser enrols a user of the first organization, who joins no group.
func (w *worker) enrolNewUser(ctx context.Context, index int, scheduled time.Time) {
	name := fmt.Sprintf("newcomer%d@%s-%d", index, w.Workload.Name, w.Workload.Seed)
	enrolled, err := engine.Enrol(ctx, engine.Config{
		User: name, Name: "laptop", Client: w.sharedClients[index%len(w.sharedClients)], SignIn: w.buildSignIn("", name),
	})
	w.metrics.addEnrolment("enrol", w.metrics.summary.Enrolments, time.Since(scheduled), err)
	if err == nil {
		w.reportError("close an enrolled device", enrolled.Close())
	}
}
