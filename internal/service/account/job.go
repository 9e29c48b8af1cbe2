package account

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Any account shard may store a revocation job, whatever its devices. The job is open until each revocation is
// acknowledged. It is not in the ledger, but its revocations are. See journal/revocation-jobs.md.

const (
	// MaxListedJobs bounds a list of jobs.
	MaxListedJobs = 100
	jobIDBytes    = 8
)

// CheckRowCount refuses a list that is empty or too long.
func CheckRowCount(rowCount, maxRowCount int) error {
	if rowCount == 0 || rowCount > maxRowCount {
		return newInvalidError("the list has %d rows, expected 1 to %d", rowCount, maxRowCount)
	}
	return nil
}

// CheckJobID refuses an id that no job can have.
func CheckJobID(id string) error {
	if decoded, err := hex.DecodeString(id); err != nil || len(decoded) != jobIDBytes {
		return newInvalidError("the job ID is %.40q, expected %d hexadecimal digits", id, hex.EncodedLen(jobIDBytes))
	}
	return nil
}

// AdmitJob validates request, and returns its command.
func AdmitJob(organization string, request *korvelv1.StartRevocationJobRequest) (*accountpb.StoredJob, error) {
	if err := CheckRowCount(len(request.Devices), korvelv1.MaxListRows); err != nil {
		return nil, err
	}
	devices := make([]*korvelv1.DeviceReference, len(request.Devices))
	for index, device := range request.Devices {
		_, err := credential.ParseDeviceID(device.DeviceKey)
		if err = cmp.Or(CheckUser(device.User), err); err != nil {
			return nil, newInvalidError("devices[%d]: %v", index, err)
		}
		devices[index] = &korvelv1.DeviceReference{User: device.User, DeviceKey: device.DeviceKey}
	}
	compareDevices := func(a, b *korvelv1.DeviceReference) int {
		return cmp.Or(cmp.Compare(a.User, b.User), bytes.Compare(a.DeviceKey, b.DeviceKey))
	}
	slices.SortFunc(devices, compareDevices)
	devices = slices.CompactFunc(devices, func(a, b *korvelv1.DeviceReference) bool { return compareDevices(a, b) == 0 })
	encoded := encodeRow(&accountpb.DeviceBatch{Devices: devices})
	digest := sha256.Sum256(tableJob.buildUserKey(organization, encoded))
	return &accountpb.StoredJob{Devices: encoded, Job: &korvelv1.RevocationJob{
		Id: hex.EncodeToString(digest[:jobIDBytes]), RejectedRowCount: request.RejectedRowCount,
		DeviceCount: uint32(len(devices)), UserCount: uint32(len(SplitByUser(devices, 1))),
	}}, nil
}

// SplitByUser cuts devices into parts of at least minCount, except for the last. It separates no devices of one user.
func SplitByUser(devices []*korvelv1.DeviceReference, minCount int) (parts [][]*korvelv1.DeviceReference) {
	for len(devices) > 0 {
		end := min(minCount, len(devices))
		for end < len(devices) && devices[end].User == devices[end-1].User {
			end++
		}
		parts, devices = append(parts, devices[:end]), devices[end:]
	}
	return parts
}

func buildJobKey(t table, organization, id string) []byte {
	return t.buildUserKey(organization, []byte(id))
}

// saveJob opens a finished job again, because a recovery without the archive may have lost its revocations.
func (t *transaction) saveJob(command *accountpb.StoredJob) {
	organization, id := t.caller.Organization, command.Job.Id
	job := getRow[korvelv1.RevocationJob](t.store, buildJobKey(tableJob, organization, id))
	if job == nil {
		job = command.Job
		job.Administrator, job.CreatedUnixMs = t.caller.Administrator, t.unixMs
		t.store.Set(buildJobKey(tableJobDevices, organization, id), command.Devices)
	}
	job.RejectedRowCount = command.Job.RejectedRowCount
	t.store.Set(buildJobKey(tableJob, organization, id), encodeRow(job))
	t.store.Set(buildJobKey(tableOpenJob, organization, id), encodeRow(t.caller))
	t.result.Job = job
}

func (t *transaction) closeJob() {
	t.store.Delete(buildJobKey(tableOpenJob, t.caller.Organization, t.caller.JobId))
}

// GetJob returns an empty message unless this shard stores the job.
func GetJob(reader shard.Reader, query *accountpb.JobQuery) (*accountpb.StoredJob, error) {
	job := getRow[korvelv1.RevocationJob](reader, buildJobKey(tableJob, query.Organization, query.Id))
	devices, _ := reader.Get(buildJobKey(tableJobDevices, query.Organization, query.Id))
	return &accountpb.StoredJob{Job: job, Devices: devices}, nil
}

// PartitionDevices returns the devices of job by their account shard, sorted by user.
func PartitionDevices(job *accountpb.StoredJob, layout shard.Layout) map[shard.ID][]*korvelv1.DeviceReference {
	devicesByShard := map[shard.ID][]*korvelv1.DeviceReference{}
	for _, device := range decodeRow[accountpb.DeviceBatch](job.Devices).Devices {
		id := servicepb.LocateAccount(layout, device.User)
		devicesByShard[id] = append(devicesByShard[id], device)
	}
	return devicesByShard
}

// ListOpenJobs returns the caller of each open job's revocations.
func ListOpenJobs(reader shard.Reader) (callers []*servicepb.Caller) {
	scanRows(reader, tableOpenJob.buildKey(nil), nil, func(caller *servicepb.Caller) bool {
		callers = append(callers, caller)
		return true
	})
	return callers
}

// ListJobs returns the newest jobs of the query's organization in this shard.
func ListJobs(reader shard.Reader, query *accountpb.JobQuery) (*korvelv1.ListRevocationJobsResponse, error) {
	var jobs []*korvelv1.RevocationJob
	scanRows(reader, buildJobKey(tableJob, query.Organization, ""), nil, func(job *korvelv1.RevocationJob) bool {
		jobs = append(jobs, job)
		return true
	})
	return &korvelv1.ListRevocationJobsResponse{Jobs: SelectNewestJobs(jobs)}, nil
}

// SelectNewestJobs returns up to MaxListedJobs of jobs, newest first, and one copy of each.
func SelectNewestJobs(jobs []*korvelv1.RevocationJob) []*korvelv1.RevocationJob {
	slices.SortFunc(jobs, func(a, b *korvelv1.RevocationJob) int {
		return cmp.Or(cmp.Compare(b.CreatedUnixMs, a.CreatedUnixMs), cmp.Compare(a.Id, b.Id))
	})
	isListed := map[string]bool{}
	jobs = slices.DeleteFunc(jobs, func(job *korvelv1.RevocationJob) bool {
		isCopy := isListed[job.Id]
		isListed[job.Id] = true
		return isCopy
	})
	return jobs[:min(len(jobs), MaxListedJobs)]
}

// IsRevokedByJob reports whether the pending work of account, which may be nil, is that of a job. A separate report
// takes precedence if it is the latest, or is not acknowledged.
func IsRevokedByJob(account *accountpb.Account) bool {
	statuses := account.GetRevocations()
	if len(statuses) == 0 || account.Deactivated {
		return false
	}
	latest := statuses[len(statuses)-1]
	return latest.JobId != "" && !latest.Done && !slices.ContainsFunc(statuses, func(status *korvelv1.RevocationStatus) bool {
		return status.JobId == "" && !status.Acknowledged
	})
}
