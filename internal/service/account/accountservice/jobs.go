package accountservice

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/admin/devicelist"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// devicesPerBatch bounds the commands of one job that precede any other command in an account shard's log.
	devicesPerBatch = 64
	// jobCheckInterval is the time between two passes over the batches that are not acknowledged.
	jobCheckInterval = time.Second
)

var (
	// ServeList can be sent to any account shard.
	ServeList = servicepb.NewStub[accountpb.ListCall, accountpb.ListReply](servicepb.FirstServiceMethod + 38).
			WithClass(traffic.Revocation)
	// GetJob returns an empty message unless the shard stores the job.
	GetJob = servicepb.NewStub[accountpb.JobQuery, accountpb.StoredJob](servicepb.FirstServiceMethod + 41)
	// ListJobs returns the jobs that one shard stores.
	ListJobs = servicepb.NewStub[accountpb.JobQuery, korvelv1.ListRevocationJobsResponse](servicepb.FirstServiceMethod + 39)
	// revokeBatch returns the progress from before its own revocations.
	revokeBatch = servicepb.NewStub[accountpb.DeviceBatch, korvelv1.RevocationJobProgress](servicepb.FirstServiceMethod + 40).
			WithClass(traffic.Revocation)
)

func (s *service) serveList(request shard.Request) {
	ServeList.ServeInGoroutine(request, func(ctx context.Context, input *accountpb.ListCall) (*accountpb.ListReply, error) {
		reply := &accountpb.ListReply{}
		caller, err := s.identifyListCaller(ctx, request.Sender, input)
		if err == nil && input.StartJob != nil {
			reply.Job, err = s.startJob(ctx, caller, input.StartJob)
		} else if err == nil {
			reply.Approvals, err = s.approveRecoveries(ctx, caller, input.ApproveRecoveries.Rows)
		}
		if refusal, isRefusal := errors.AsType[*korvelv1.Error](err); isRefusal {
			return &accountpb.ListReply{Error: refusal}, nil
		}
		return reply, err
	})
}

// identifyListCaller trusts only a data node to name an administrator. sender is nil for this node.
func (s *service) identifyListCaller(
	ctx context.Context, sender *pki.Principal, input *accountpb.ListCall,
) (*servicepb.Caller, error) {
	caller := &servicepb.Caller{
		Administrator: input.Caller.GetAdministrator(), Organization: input.Caller.GetOrganization(),
		HasOtherOrganizations: input.Caller.GetHasOtherOrganizations(),
	}
	var request ListRequest = input.StartJob
	if input.StartJob == nil {
		request = input.ApproveRecoveries
	}
	switch {
	case input.StartJob == nil && input.ApproveRecoveries == nil:
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "the call has no request")
	case sender != nil && sender.Role == pki.RoleGateway:
		return caller, s.adoptAdministrator(ctx, caller, func() (*signin.Identity, error) {
			return s.config.AuthenticateList(ctx, input.Proof, request)
		})
	case sender != nil && (sender.Role == pki.RoleOperator || caller.Administrator == ""):
		return &servicepb.Caller{Administrator: formatOperatorName(sender)}, nil
	case caller.Administrator == "":
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "the call names no administrator")
	}
	return caller, nil
}

func (s *service) startJob(
	ctx context.Context, caller *servicepb.Caller, request *korvelv1.StartRevocationJobRequest,
) (*korvelv1.RevocationJob, error) {
	save, err := account.AdmitJob(caller.Organization, request)
	if err != nil {
		return nil, err
	}
	err = CheckSelections(ctx, s.router, caller.Organization, request.Devices, devicelist.NewListReselector(request.SavedUnixMs))
	if err != nil {
		return nil, err
	}
	caller.JobId = save.Job.Id
	result, err := s.proposeCommand(ctx, &accountpb.Command{Caller: caller, Body: &accountpb.Command_SaveJob{SaveJob: save}})
	if err != nil {
		return nil, err
	}
	return result.Job, nil
}

// runJobs drives each open job of the shard, and returns once ctx and all of them have ended. saved follows a save_job.
func (s *service) runJobs(ctx context.Context, saved notifier) {
	var runs sync.WaitGroup
	defer runs.Wait()
	var runningIDs sync.Map
	for ; ctx.Err() == nil; saved.waitWithTimeout(ctx, time.Hour) {
		s.retryUntilSuccess(ctx, "list open jobs", func() error {
			return s.replica.View(func(reader shard.Reader) error {
				for _, caller := range account.ListOpenJobs(reader) {
					if _, isRunning := runningIDs.LoadOrStore(caller.JobId, true); !isRunning {
						runs.Go(func() {
							s.retryUntilSuccess(ctx, "run a job", func() error { return s.runJob(ctx, caller) })
							runningIDs.Delete(caller.JobId)
							saved.notify() // The job may have been opened again.
						})
					}
				}
				return nil
			})
		})
	}
}

func (s *service) runJob(ctx context.Context, caller *servicepb.Caller) error {
	job, err := newSnapshotHandler(s, account.GetJob)(ctx, &accountpb.JobQuery{Organization: caller.Organization, Id: caller.JobId})
	if err != nil {
		return err
	}
	var parts sync.WaitGroup
	for id, devices := range account.PartitionDevices(job, s.router.Layout()) {
		parts.Go(func() { s.revokeUntilAcknowledged(ctx, id, caller, devices) })
	}
	parts.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err = s.proposeCommand(ctx, &accountpb.Command{Caller: caller, Body: &accountpb.Command_CloseJob{CloseJob: &servicepb.Empty{}}})
	return err
}

// revokeUntilAcknowledged repeats each batch until no restore of the shard id can reverse it, or ctx ends.
func (s *service) revokeUntilAcknowledged(
	ctx context.Context, id shard.ID, caller *servicepb.Caller, devices []*korvelv1.DeviceReference,
) {
	batches := account.SplitByUser(devices, devicesPerBatch)
	for {
		batches = slices.DeleteFunc(batches, func(batch []*korvelv1.DeviceReference) bool {
			var progress *korvelv1.RevocationJobProgress
			s.retryUntilSuccess(ctx, "revoke a batch", func() (err error) {
				progress, err = revokeBatch.Call(ctx, s.router, id, &accountpb.DeviceBatch{Caller: caller, Devices: batch})
				return err
			})
			return int(progress.GetAcknowledgedCount()+progress.GetUnknownCount()) == len(batch)
		})
		if len(batches) == 0 || !shard.SleepContext(ctx, jobCheckInterval) {
			return
		}
	}
}

func (s *service) revokeBatch(ctx context.Context, batch *accountpb.DeviceBatch) (*korvelv1.RevocationJobProgress, error) {
	status, err := s.readBatchStatus(ctx, batch)
	if err != nil {
		return nil, err
	}
	var commands []*accountpb.Command
	for _, device := range status.Unreported {
		commands = append(commands, &accountpb.Command{
			Caller: account.BuildUserCaller(batch.Caller, device.User), DefaultQuota: s.config.DefaultQuota,
			Body: &accountpb.Command_Revoke{Revoke: &accountpb.Revoke{DeviceKey: device.DeviceKey}},
		})
	}
	_, err = s.proposeCommands(ctx, commands) // The next pass counts a refused device as unknown.
	if len(commands) > 0 {
		ledger.StartReplication(ctx, s.replica)
	}
	return status.Progress, err
}

// proposeCommands appends commands together, and returns the refusal of each, or nil. It does not wait for the ledger.
func (s *service) proposeCommands(ctx context.Context, commands []*accountpb.Command) ([]error, error) {
	refusals, failures := make([]error, len(commands)), make([]error, len(commands))
	var proposals sync.WaitGroup
	proposals.Add(len(commands))
	for index, command := range commands {
		s.proposeCommandAsync(ctx, command, func(result *account.Result, err error) {
			if result != nil {
				refusals[index] = err
			} else {
				failures[index] = err
			}
			proposals.Done()
		})
	}
	proposals.Wait()
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return nil, fmt.Errorf("propose command %d of %d: %w", index+1, len(commands), failures[index])
	}
	return refusals, nil
}
