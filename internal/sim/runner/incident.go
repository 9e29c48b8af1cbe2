package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const (
	// The administrator pauses for jobPollPauseFactor times the duration of a poll, which reads every account of the job.
	jobPollPauseFactor  = 2
	minJobPollInterval  = 200 * time.Millisecond
	maxJobPollInterval  = 2 * time.Second
	deviceListsInterval = 10 * time.Second
)

// incident is the help desk's side of the workload's revocation job.
type incident struct {
	worker        *worker
	administrator *administrator
	request       korvelv1.StartRevocationJobRequest
	// maxOfflineLeafCount bounds the job's leaves in groups in which no member is online.
	maxOfflineLeafCount uint64
	record              *history.Incident
	usersByName         map[string]*history.IncidentUser
}

// prepareIncident resolves the names of the lost devices, as the help desk does with a device manager's list.
func (w *worker) prepareIncident(ctx context.Context) error {
	if w.Workload.Incident == nil || w.WorkerIndex != 0 {
		return nil
	}
	i := &incident{
		worker: w, administrator: &administrator{worker: w, timeout: operationTimeout},
		record: &history.Incident{}, usersByName: map[string]*history.IncidentUser{},
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	defer i.administrator.close()
	request := &korvelv1.ResolveDevicesRequest{Rows: i.listDevices()}
	response, err := callAsAdministrator(ctx, i.administrator,
		func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.ResolveDevicesResponse, error) {
			return client.ResolveDevices(ctx, request)
		})
	if err != nil {
		return fmt.Errorf("resolve the incident's devices: %w", err)
	}
	for index, device := range response.Devices {
		if device.Error != nil {
			return fmt.Errorf("resolve device %q: %w", request.Rows[index].Value, device.Error)
		}
		i.request.Devices = append(i.request.Devices, &korvelv1.DeviceReference{User: device.User, DeviceKey: device.DeviceKey})
	}
	w.incident, i.record.DeviceCount = i, uint32(len(request.Rows))
	return nil
}

// listDevices returns the job's list, and initializes the fields that depend on its users.
func (i *incident) listDevices() (rows []*korvelv1.ListRow) {
	p := i.worker.plan
	addRow := func(user, device int) {
		rows = append(rows, &korvelv1.ListRow{User: p.FormatUserName(user), Value: plan.FormatDeviceName(device)})
	}
	for _, index := range p.IncidentUsers {
		user := p.Users[index]
		for offset := user.DeviceCount - user.LostCount; offset < user.DeviceCount; offset++ {
			addRow(int(index), user.FirstDevice+offset)
		}
		entry := &history.IncidentUser{User: uint32(index), KeepsDevice: user.LostCount < user.DeviceCount}
		i.record.Users, i.usersByName[p.FormatUserName(int(index))] = append(i.record.Users, entry), entry
	}
	for _, r := range p.Revocations {
		if r.ReportedBy == workload.ReportedByIncident {
			addRow(r.User, p.Users[r.User].FirstDevice)
			i.maxOfflineLeafCount += uint64(countOfflineGroups(p, r.Groups))
		}
	}
	for _, group := range p.Organizations[0].Groups {
		if p.IsOffline(&group) {
			i.maxOfflineLeafCount += uint64(p.CountIncidentLeaves(&group))
		}
	}
	return rows
}

func countOfflineGroups(p *plan.Plan, groups []int) (count int) {
	for _, group := range groups {
		if p.IsOffline(p.FindGroup(uint64(group))) {
			count++
		}
	}
	return count
}

// runJob starts the job and polls it until it is done. Once healed is closed, doneTimeout without progress is an error.
func (i *incident) runJob(ctx context.Context, start time.Time, healed <-chan struct{}) error {
	defer i.administrator.close()
	sleepUntil(ctx, start.Add(i.worker.Workload.Incident.At.Duration))
	i.record.Reported = history.GetTime()
	job, err := i.callJob(ctx, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.RevocationJob, error) {
		return client.StartRevocationJob(ctx, &i.request)
	})
	if err != nil {
		return fmt.Errorf("start the job: %w", err)
	}
	request := &korvelv1.GetRevocationJobRequest{Id: job.Id}
	for progressTime, listTime := time.Now(), time.Now(); ctx.Err() == nil; {
		pollTime, statusCount := time.Now(), len(i.record.Progress)
		if request.ListsDevices = i.record.Done != 0 || time.Since(listTime) > deviceListsInterval; request.ListsDevices {
			listTime = pollTime
		}
		wasDone := i.record.Done != 0
		if err := i.pollJob(ctx, request); err != nil || wasDone {
			return err
		} else if len(i.record.Progress) > statusCount || !isClosed(healed) {
			progressTime = time.Now()
		} else if time.Since(progressTime) > doneTimeout {
			return fmt.Errorf("job %s made no progress for %v", job.Id, doneTimeout)
		}
		sleepFor(ctx, min(max(jobPollPauseFactor*time.Since(pollTime), minJobPollInterval), maxJobPollInterval))
	}
	return ctx.Err()
}

func (i *incident) callJob(ctx context.Context, call administratorCall[korvelv1.RevocationJob]) (*korvelv1.RevocationJob, error) {
	ctx, cancel := context.WithTimeout(ctx, i.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	return callAsAdministrator(ctx, i.administrator, call)
}

// pollJob records one answer. It sets request.CountsReasons, which is costly, once only offline groups may remain.
func (i *incident) pollJob(ctx context.Context, request *korvelv1.GetRevocationJobRequest) error {
	startTime := history.GetTime()
	job, err := i.callJob(ctx, func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.RevocationJob, error) {
		return client.GetRevocationJob(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("read job %s: %w", request.Id, err)
	}
	progress, now := job.GetProgress(), history.GetTime()
	i.recordProgress(progress, now)
	i.recordUsers(progress, startTime, now)
	request.CountsReasons = i.record.Sealed != 0 && progress.GetPendingLeafCount() <= i.maxOfflineLeafCount
	return nil
}

func (i *incident) recordProgress(progress *korvelv1.RevocationJobProgress, now int64) {
	record := i.record
	recordPhase := func(name string, firstTime *int64, isReached bool) {
		if *firstTime == 0 && isReached {
			*firstTime = now
			i.worker.printProgress("incident: %s after %.1f s, %d leaves pending", name, float64(now-record.Reported)/1e6,
				progress.GetPendingLeafCount())
		}
	}
	recordPhase("recorded", &record.Recorded, progress.GetRecordedCount() == record.DeviceCount)
	recordPhase("sealed", &record.Sealed, progress.GetSealedCount() == record.DeviceCount)
	recordPhase("enforced", &record.Enforced, progress.GetEnforcedCount() == record.DeviceCount)
	isAcknowledged := progress.GetAcknowledgedCount() == record.DeviceCount
	recordPhase("acknowledged", &record.Acknowledged, isAcknowledged)
	if record.Done != 0 {
		return
	}
	record.OfflineGroupCount, record.OfflineLeafCount = progress.GetOfflineGroupCount(), progress.GetOfflineLeafCount()
	recordPhase("done", &record.Done, isAcknowledged && progress.GetPendingLeafCount() <= record.OfflineLeafCount)
	finishedCount := uint32(progress.GetRefreshedLeafCount() + progress.GetEvictedLeafCount())
	if count := len(record.Progress); count == 0 || finishedCount > record.Progress[count-1].FinishedCount {
		status := &history.Progress{Time: now, FinishedCount: finishedCount, PendingCount: uint32(progress.GetPendingLeafCount())}
		record.Progress = append(record.Progress, status)
	}
}

// recordUsers takes the answer to a request that lasted from startTime until endTime.
func (i *incident) recordUsers(progress *korvelv1.RevocationJobProgress, startTime, endTime int64) {
	doneCounts := map[*history.IncidentUser]int{}
	for _, device := range progress.GetDevices() {
		user := i.usersByName[device.User]
		if user == nil || user.Done != 0 {
			continue
		} else if !device.Status.GetDone() {
			user.LastPending = startTime
		} else if doneCounts[user]++; doneCounts[user] == i.worker.plan.Users[user.User].LostCount {
			user.Done = endTime
		}
	}
}

// isInIncident reports whether the incident's job revokes the device.
func (t *theft) isInIncident() bool {
	return t.ReportedBy == workload.ReportedByIncident && t.index == 0
}

// expectsEviction reports whether the incident's job has yet to evict the user from a group with an online member.
func (t *theft) expectsEviction() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	offlineCount := countOfflineGroups(t.worker.plan, t.Groups)
	return t.isInIncident() && len(t.siblings) == 0 &&
		!slices.ContainsFunc(t.record.Progress, func(p *history.Progress) bool {
			return offlineCount > 0 && int(p.PendingCount) <= offlineCount
		})
}

// waitForEvictions follows the probes, whose senders evict a user of the incident from the remaining groups.
func waitForEvictions(ctx context.Context, r *revocation) error {
	for t := r.thefts[0]; t.isInIncident() && len(r.siblings) == 0 && !t.record.FinallyDone; sleepFor(ctx, minListInterval) {
		if err := t.readFinalStatus(ctx); err != nil {
			return fmt.Errorf("user %d: %w", r.User, err)
		}
	}
	return nil
}
