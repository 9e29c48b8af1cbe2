package admin

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/admin/devicelist"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// nextShardDelay is the time after which a request with a list goes to the next account shard too.
	nextShardDelay = 2 * time.Second
	// listJobsTimeout is the time after which the list of jobs omits a shard.
	listJobsTimeout = 3 * time.Second
)

// listClient makes the calls with lists for one administrator, or for an operator if caller is empty.
type listClient struct {
	router shard.Router
	caller *servicepb.Caller
}

// callWithClient admits request and passes it to call.
func callWithClient[Request sizedRequest, Response any](
	ctx context.Context, s *Server, request Request, call func(listClient, context.Context, Request) (*Response, error),
) (*Response, error) {
	administrator, err := s.admitCall(ctx, request)
	if err != nil {
		return nil, err
	}
	return call(listClient{s.config.Router, s.buildCaller(administrator)}, ctx, request)
}

// ResolveDevices implements korvelgrpc.AdminServer.
func (s *Server) ResolveDevices(ctx context.Context, request *korvelv1.ResolveDevicesRequest) (*korvelv1.ResolveDevicesResponse, error) {
	return callWithClient(ctx, s, request, listClient.resolveDevices)
}

// StartRevocationJob implements korvelgrpc.AdminServer.
func (s *Server) StartRevocationJob(ctx context.Context, request *korvelv1.StartRevocationJobRequest) (*korvelv1.RevocationJob, error) {
	return callWithClient(ctx, s, request, listClient.startJob)
}

// GetRevocationJob implements korvelgrpc.AdminServer.
func (s *Server) GetRevocationJob(ctx context.Context, request *korvelv1.GetRevocationJobRequest) (*korvelv1.RevocationJob, error) {
	return callWithClient(ctx, s, request, listClient.getJob)
}

// ListRevocationJobs implements korvelgrpc.AdminServer.
func (s *Server) ListRevocationJobs(
	ctx context.Context, request *korvelv1.ListRevocationJobsRequest,
) (*korvelv1.ListRevocationJobsResponse, error) {
	return callWithClient(ctx, s, request, listClient.listJobs)
}

// ApproveRecoveries implements korvelgrpc.AdminServer.
func (s *Server) ApproveRecoveries(
	ctx context.Context, request *korvelv1.ApproveRecoveriesRequest,
) (*korvelv1.ApproveRecoveriesResponse, error) {
	return callWithClient(ctx, s, request, listClient.approveRecoveries)
}

func (c listClient) resolveDevices(ctx context.Context, request *korvelv1.ResolveDevicesRequest) (*korvelv1.ResolveDevicesResponse, error) {
	if err := account.CheckRowCount(len(request.Rows), korvelv1.MaxListRows); err != nil {
		return nil, convertServiceError(err)
	}
	resolutions := accountservice.ResolveUsers(ctx, c.router, c.caller.Organization, request.Rows)
	response, isListed := &korvelv1.ResolveDevicesResponse{}, map[string]bool{}
	for _, row := range request.Rows {
		resolution, device := resolutions[row.User], &korvelv1.ResolvedDevice{}
		err := resolution.Err
		if err == nil {
			device.DeviceKey, err = devicelist.SelectListedDevice(resolution.Entry.Devices, row.Value, request.SavedUnixMs)
		}
		if device.Error = servicepb.ConvertError(err); err == nil {
			device.User, isListed[string(device.DeviceKey)] = resolution.Entry.User, true
		}
		response.Devices = append(response.Devices, device)
	}
	for index, device := range response.Devices {
		if entry := resolutions[request.Rows[index].User].Entry; device.Error == nil {
			device.NeedsRecovery = !entry.IsDeactivated && !devicelist.HasActiveDevice(entry.Devices, isListed)
		}
	}
	return response, nil
}

// startJob stores the job in one shard. A repetition prefers the same one.
func (c listClient) startJob(ctx context.Context, request *korvelv1.StartRevocationJobRequest) (*korvelv1.RevocationJob, error) {
	save, err := account.AdmitJob(c.caller.Organization, request)
	if err != nil {
		return nil, convertServiceError(err)
	}
	reply, err := c.callAnyShard(ctx, c.orderShards(save.Job.Id), &accountpb.ListCall{StartJob: request})
	return reply.GetJob(), err
}

// approveRecoveries asks only one shard, because the approvals need every shard anyway.
func (c listClient) approveRecoveries(
	ctx context.Context, request *korvelv1.ApproveRecoveriesRequest,
) (*korvelv1.ApproveRecoveriesResponse, error) {
	reply, err := c.callAnyShard(ctx, c.orderShards("")[:1], &accountpb.ListCall{ApproveRecoveries: request})
	return reply.GetApprovals(), err
}

// callAnyShard returns the first reply of the shards ids, which it asks in order.
func (c listClient) callAnyShard(ctx context.Context, ids []shard.ID, call *accountpb.ListCall) (_ *accountpb.ListReply, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply *accountpb.ListReply
		err   error
	}
	call.Caller, call.Proof = c.caller, readProof(ctx)
	outcomes := make(chan outcome, len(ids))
	for index, id := range ids {
		go func() {
			result := outcome{err: shard.ErrOutcomeUnknown}
			if shard.SleepContext(ctx, time.Duration(index)*nextShardDelay) {
				result.reply, result.err = accountservice.ServeList.Call(ctx, c.router, id, call)
			}
			outcomes <- result
		}()
	}
	for range ids {
		result := <-outcomes
		if err = result.err; result.reply.GetError() != nil {
			return nil, convertServiceError(result.reply.Error)
		} else if err == nil {
			return result.reply, nil
		}
	}
	return nil, convertServiceError(err)
}

// orderShards returns the account shards, starting with the one that jobID selects.
func (c listClient) orderShards(jobID string) []shard.ID {
	ids := c.router.Layout().ListShards(shard.KindAccount)
	first := servicepb.LocateAccount(c.router.Layout(), jobID).Index()
	return append(ids[first:], ids[:first]...)
}

func (c listClient) getJob(ctx context.Context, request *korvelv1.GetRevocationJobRequest) (*korvelv1.RevocationJob, error) {
	if err := account.CheckJobID(request.Id); err != nil {
		return nil, convertServiceError(err)
	}
	stored, err := c.findJob(ctx, strings.ToLower(request.Id))
	if err != nil {
		return nil, err
	}
	stored.Job.Progress = accountservice.FetchJobProgress(ctx, c.router, c.caller, stored, request)
	return stored.Job, nil
}

// findJob asks every shard, and returns the first copy of the job.
func (c listClient) findJob(ctx context.Context, jobID string) (*accountpb.StoredJob, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ids, query := c.orderShards(jobID), &accountpb.JobQuery{Organization: c.caller.Organization, Id: jobID}
	replies, errs := make(chan *accountpb.StoredJob, len(ids)), make([]error, len(ids))
	for index, id := range ids {
		accountservice.GetJob.CallAsync(ctx, c.router, id, query, func(reply *accountpb.StoredJob, err error) {
			errs[index] = err
			replies <- reply
		})
	}
	for range ids {
		if reply := <-replies; reply.GetJob() != nil {
			return reply, nil
		}
	}
	if err := cmp.Or(errs...); err != nil {
		return nil, status.Errorf(codes.Unavailable, "no available account shard has job %s: %v", jobID, err)
	}
	return nil, status.Errorf(codes.NotFound, "there is no job %s", jobID)
}

func (c listClient) listJobs(ctx context.Context, _ *korvelv1.ListRevocationJobsRequest) (*korvelv1.ListRevocationJobsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, listJobsTimeout)
	defer cancel()
	ids := c.router.Layout().ListShards(shard.KindAccount)
	pages := make([]*korvelv1.ListRevocationJobsResponse, len(ids))
	var calls sync.WaitGroup
	for index, id := range ids {
		calls.Go(func() { // A failure leaves the page nil.
			pages[index], _ = accountservice.ListJobs.Call(ctx, c.router, id, &accountpb.JobQuery{Organization: c.caller.Organization})
		})
	}
	calls.Wait()
	response := &korvelv1.ListRevocationJobsResponse{}
	for _, page := range pages {
		if page == nil {
			response.UnavailableShardCount++
		}
		response.Jobs = append(response.Jobs, page.GetJobs()...)
	}
	response.Jobs = account.SelectNewestJobs(response.Jobs)
	return response, nil
}
