package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxDetailedTargets is the longest list for which each device's groups, review and membership changes are read.
	maxDetailedTargets = 100
	// maxResolveAttempts bounds the repetitions of a list with rows whose shard is unavailable.
	maxResolveAttempts = 3
	// pollDelayPerDevice keeps the polls of a job's progress below a fifth of one core.
	pollDelayPerDevice = 25 * time.Microsecond
	// reasonsInterval is the time between two polls that read every pending leaf.
	reasonsInterval = 5 * time.Second
)

// jobGoal returns the number of a job's devices that have reached the stage that a command waits for.
type jobGoal func(*korvelv1.RevocationJobProgress) uint32

// revokeList revokes the devices of list as one job, and prints a result for each row.
func (s *adminSession) revokeList(ctx context.Context, list *listFile, watch bool, timeout time.Duration) error {
	targets, job, err := s.startJob(ctx, list)
	if err != nil {
		return err
	}
	goal, countFinished := (*korvelv1.RevocationStatus).GetAcknowledged, (*korvelv1.RevocationJobProgress).GetAcknowledgedCount
	if watch {
		goal, countFinished = (*korvelv1.RevocationStatus).GetDone, (*korvelv1.RevocationJobProgress).GetDoneCount
	}
	if job == nil {
		return cmp.Or(s.printTargets(targets), checkTargets(targets, goal))
	}
	jobID := job.Id
	if job, err = s.followJob(ctx, job, countFinished, timeout, true); getAdminExitCode(err) == adminExitNotFound {
		return newAdminError(adminExitIncomplete, "a restore has lost job %s, so its devices may have access again; repeat the command", jobID)
	} else if errors.Is(err, errClusterReplaced) {
		return fmt.Errorf("job %s: %w", jobID, err)
	} else if err != nil {
		return errors.Join(fmt.Errorf("job %s continues, but its progress is unknown: %w", jobID, err), checkTargets(targets, goal))
	}
	assignStatuses(targets, job)
	if len(targets) <= maxDetailedTargets {
		err = s.followTargets(ctx, targets, goal, 0)
	} else {
		err = cmp.Or(s.printTargets(targets), checkTargets(targets, goal))
	}
	for _, line := range describeJob(job) {
		fmt.Fprintln(s.errorOutput, line)
	}
	return err
}

// startJob returns a nil job if no row names a device. While a shard is unavailable, it starts a job without that shard's
// rows, so that the others do not wait. A later job includes the earlier one.
func (s *adminSession) startJob(ctx context.Context, list *listFile) (targets []*revocationTarget, job *korvelv1.RevocationJob, _ error) {
	for range maxResolveAttempts {
		resolved, err := s.client.ResolveDevices(ctx, &korvelv1.ResolveDevicesRequest{Rows: list.Rows, SavedUnixMs: list.savedUnixMs})
		if err != nil && job == nil {
			return nil, nil, err
		} else if err != nil {
			break
		}
		targets = mergeTargets(targets, list, resolved.Devices)
		request := &korvelv1.StartRevocationJobRequest{SavedUnixMs: list.savedUnixMs}
		for _, target := range targets {
			if target.err == nil {
				request.Devices = append(request.Devices, target.listed)
			}
		}
		request.RejectedRowCount = uint32(len(targets) - len(request.Devices))
		if len(request.Devices) > 0 && (job == nil || request.RejectedRowCount < job.RejectedRowCount) {
			if job, err = s.client.StartRevocationJob(ctx, request); err != nil {
				return nil, nil, fmt.Errorf("start the job: %w", err)
			}
			fmt.Fprintf(s.errorOutput, "Job %s revokes %d devices of %d users. Rejected rows: %d. If this command ends, the job continues: see \"korvel admin job %[1]s\".\n",
				job.Id, job.DeviceCount, job.UserCount, job.RejectedRowCount)
		}
		if !slices.ContainsFunc(targets, func(target *revocationTarget) bool { return getAdminExitCode(target.err) == adminExitUnavailable }) {
			break
		}
	}
	return targets, job, nil
}

// mergeTargets returns a target for each row of list. It keeps those of previous, which may be nil, that have no error.
func mergeTargets(previous []*revocationTarget, list *listFile, devices []*korvelv1.ResolvedDevice) (targets []*revocationTarget) {
	for index, device := range devices {
		target := &revocationTarget{
			user: list.Rows[index].User, selector: list.Rows[index].Value, line: list.Lines[index], err: convertRowError(device.Error),
			listed: &korvelv1.DeviceReference{User: device.User, DeviceKey: device.DeviceKey, Selector: list.Rows[index].Value},
		}
		if target.user != device.User {
			target.listed.Name = target.user
		}
		if previous != nil && previous[index].err == nil {
			target = previous[index]
		}
		targets = append(targets, target)
	}
	return targets
}

func assignStatuses(targets []*revocationTarget, job *korvelv1.RevocationJob) {
	type deviceKey struct{ user, key string }
	devices := map[deviceKey]*korvelv1.JobDevice{}
	for _, device := range job.Progress.Devices {
		devices[deviceKey{device.User, string(device.Status.DeviceKey)}] = device
	}
	for _, target := range targets {
		if target.err != nil {
			continue
		}
		device := devices[deviceKey{target.listed.User, string(target.listed.DeviceKey)}]
		if target.status, target.needsRecovery = device.GetStatus(), device.GetNeedsRecovery(); device == nil {
			target.err = newAdminError(adminExitIncomplete, "job %s shows no revocation of it yet", job.Id)
		}
	}
}

// followJob polls until countFinished covers the job or timeout elapses, and returns the state with reasons.
func (s *adminSession) followJob(
	ctx context.Context, job *korvelv1.RevocationJob, countFinished jobGoal, timeout time.Duration, listsDevices bool,
) (*korvelv1.RevocationJob, error) {
	previousLine, reasonsTime := "", time.Now()
	for deadline := time.Now().Add(timeout); ctx.Err() == nil && time.Now().Before(deadline); {
		request := &korvelv1.GetRevocationJobRequest{Id: job.Id, CountsReasons: time.Since(reasonsTime) >= reasonsInterval}
		current, err := s.client.GetRevocationJob(ctx, request)
		if err != nil && getAdminExitCode(err) != adminExitUnavailable && ctx.Err() == nil {
			return nil, err
		} else if err == nil && countFinished(current.Progress)+current.Progress.UnknownCount >= current.DeviceCount {
			break
		} else if err == nil {
			job = current
			if line := summarizeJob(job); line != previousLine {
				previousLine = line
				fmt.Fprintln(s.errorOutput, line)
			}
			if request.CountsReasons {
				reasonsTime = time.Now()
				fmt.Fprintln(s.errorOutput, describePendingLeaves(job.Progress))
			}
		}
		time.Sleep(adminPollInterval + time.Duration(job.DeviceCount)*pollDelayPerDevice)
	}
	// After an interrupt, the command still prints the current state.
	request := &korvelv1.GetRevocationJobRequest{Id: job.Id, CountsReasons: true, ListsDevices: listsDevices}
	return s.client.GetRevocationJob(context.WithoutCancel(ctx), request)
}

func summarizeJob(job *korvelv1.RevocationJob) string {
	p := job.Progress
	return fmt.Sprintf("%d devices: %d recorded, %d sealed, %d locked out, %d acknowledged, %d done; leaves: %d refreshed, %d evicted, %d pending",
		job.DeviceCount, p.RecordedCount, p.SealedCount, p.EnforcedCount, p.AcknowledgedCount, p.DoneCount,
		p.RefreshedLeafCount, p.EvictedLeafCount, p.PendingLeafCount)
}

func describePendingLeaves(progress *korvelv1.RevocationJobProgress) string {
	var parts []string
	for _, pending := range progress.Pending {
		reason := formatEnumValue(pending.Reason)
		if pending.Reason == korvelv1.PendingGroup_UNSPECIFIED {
			reason = "too many to examine now"
		}
		parts = append(parts, fmt.Sprintf("%d %s", pending.LeafCount, reason))
	}
	if progress.OfflineLeafCount > 0 {
		parts = append(parts, fmt.Sprintf("%d in %d sealed groups with no member online", progress.OfflineLeafCount, progress.OfflineGroupCount))
	}
	return "Pending leaves: " + cmp.Or(strings.Join(parts, ", "), "none")
}

// describeJob takes a job whose progress has reasons.
func describeJob(job *korvelv1.RevocationJob) []string {
	lines := []string{fmt.Sprintf("Job %s: %s", job.Id, summarizeJob(job)), describePendingLeaves(job.Progress)}
	for _, note := range []struct {
		count uint32
		text  string
	}{
		{job.RejectedRowCount, "Rows of the file that were rejected, and are NOT revoked by this job"},
		{job.Progress.UnknownCount, "Devices that the organization does not have"},
		{job.Progress.UnavailableCount, "Devices of unknown state, because their shard is unavailable"},
		{job.Progress.AwaitingRecoveryCount, `Users with no active device left, who need "korvel admin approve-recovery"`},
	} {
		if note.count > 0 {
			lines = append(lines, fmt.Sprintf("%s: %d", note.text, note.count))
		}
	}
	return lines
}

func (s *adminSession) newJobCommand() *cobra.Command {
	var watch, listsDevices bool
	var timeout time.Duration
	command := s.newSubcommand("job [ID]", `Show the progress of one "revoke --file", or list the latest jobs`, cobra.MaximumNArgs(1),
		func(ctx context.Context, arguments []string) error {
			if len(arguments) == 0 {
				return s.listJobs(ctx)
			} else if !watch {
				timeout = 0
			}
			job, err := s.followJob(ctx, &korvelv1.RevocationJob{Id: arguments[0]},
				(*korvelv1.RevocationJobProgress).GetDoneCount, timeout, listsDevices)
			if err != nil {
				return err
			}
			return s.printJob(job)
		})
	command.Flags().BoolVar(&listsDevices, "devices", false, "also list each revoked device")
	command.Flags().StringVar(&s.operatorConfigPath, "operator-config", "", "show the jobs of operators, with this operator.toml `file`")
	addWatchFlags(command, &watch, &timeout)
	return command
}

func (s *adminSession) printJob(job *korvelv1.RevocationJob) error {
	var rows [][]any
	devices := job.Progress.Devices
	slices.SortStableFunc(devices, func(a, b *korvelv1.JobDevice) int { return cmp.Compare(a.User, b.User) })
	for index, device := range devices {
		if index == 0 {
			rows = append(rows, []any{"USER", "ID", "STATE", "PENDING", "NEEDS RECOVERY"})
		}
		rows = append(rows, []any{
			device.User, abbreviateDeviceKey(device.Status.DeviceKey), describeState(device.Status), device.Status.PendingCount, device.NeedsRecovery,
		})
	}
	for _, line := range describeJob(job) {
		rows = append(rows, []any{line})
	}
	if err := s.printResult(job, rows); err != nil || job.Progress.DoneCount == job.DeviceCount {
		return err
	}
	return newAdminError(adminExitIncomplete, "%d of %d revocations are not done", job.DeviceCount-job.Progress.DoneCount, job.DeviceCount)
}

func (s *adminSession) listJobs(ctx context.Context) error {
	response, err := s.client.ListRevocationJobs(ctx, &korvelv1.ListRevocationJobsRequest{})
	if err != nil {
		return err
	}
	rows := [][]any{{"ID", "STARTED", "BY", "DEVICES", "USERS", "REJECTED ROWS"}}
	for _, job := range response.Jobs {
		rows = append(rows, []any{
			job.Id, formatUnixMilliseconds(job.CreatedUnixMs), job.Administrator, job.DeviceCount, job.UserCount, job.RejectedRowCount,
		})
	}
	if err := s.printResult(response, rows); err != nil || response.UnavailableShardCount == 0 {
		return err
	}
	return newAdminError(adminExitUnavailable, "the list may be incomplete: %d account shards are unavailable", response.UnavailableShardCount)
}
