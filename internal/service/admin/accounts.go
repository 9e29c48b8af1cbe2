package admin

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/admin/devicelist"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	defaultPageSize = 100
	// MaxPageSize bounds the limit field of a request.
	MaxPageSize = 1000

	maxConcurrentShardCalls = 32
)

// authorizeCaller returns the identity under which the call's administrator acts on the user whom name
// means. Its User replaces name. An account refuses the administrators of other organizations.
func (s *Server) authorizeCaller(ctx context.Context, name string, request sizedRequest) (*servicepb.Caller, error) {
	administrator, err := s.admitCall(ctx, request)
	if err != nil {
		return nil, err
	}
	caller := s.buildCaller(administrator)
	caller.User, err = s.resolveUser(ctx, caller.Organization, name)
	return caller, err
}

func (s *Server) buildCaller(administrator *signin.Identity) *servicepb.Caller {
	return &servicepb.Caller{
		Administrator: administrator.User, Organization: administrator.Organization,
		HasOtherOrganizations: s.config.SignIn.HasSeveralOrganizations(),
	}
}

type prefersIDKey struct{}

// preferUserIDs returns a context in which an exact user ID means its own account, whoever has that name now.
func preferUserIDs(ctx context.Context) context.Context {
	return context.WithValue(ctx, prefersIDKey{}, true)
}

func (s *Server) resolveUser(ctx context.Context, organization, name string) (string, error) {
	if err := account.CheckUser(name); err != nil {
		return "", convertServiceError(err)
	}
	user, err := accountservice.ResolveUser(ctx, s.config.Router, organization, name, ctx.Value(prefersIDKey{}) != nil)
	return user, convertServiceError(err)
}

func (s *Server) locateAccount(user string) shard.ID {
	return servicepb.LocateAccount(s.config.Router.Layout(), user)
}

// checkResponse converts the failure of a call, or the refusal in its response.
func checkResponse(response *korvelv1.Response, err error) error {
	if refusal := response.GetError(); refusal != nil {
		err = refusal
	}
	return convertServiceError(err)
}

func (s *Server) callAccount(ctx context.Context, user string, request *korvelv1.Request) (*korvelv1.Response, error) {
	return s.callSelectedAccount(ctx, &korvelv1.DeviceReference{Name: user}, request)
}

// callSelectedAccount takes a target without a user ID, and checks its selector.
func (s *Server) callSelectedAccount(
	ctx context.Context, target *korvelv1.DeviceReference, request *korvelv1.Request,
) (*korvelv1.Response, error) {
	caller, err := s.authorizeCaller(ctx, target.Name, request)
	if err != nil {
		return nil, err
	}
	target.User = caller.User
	err = accountservice.CheckSelections(ctx, s.config.Router, caller.Organization, []*korvelv1.DeviceReference{target},
		devicelist.NewReselector(request))
	if err != nil {
		return nil, convertServiceError(err)
	}
	response, err := servicepb.ServeDevice.Call(ctx, s.config.Router, s.locateAccount(caller.User),
		&servicepb.DeviceRequest{Caller: caller, Request: request, AdministratorProof: readProof(ctx)})
	return response, checkResponse(response, err)
}

// selectingRequest names a device both as the administrator has typed it, and by its key.
type selectingRequest interface {
	GetUser() string
	GetSelector() string
	GetDeviceKey() []byte
}

func buildTarget(request selectingRequest) *korvelv1.DeviceReference {
	return &korvelv1.DeviceReference{Name: request.GetUser(), Selector: request.GetSelector(), DeviceKey: request.GetDeviceKey()}
}

// RevokeDevice implements korvelgrpc.AdminServer.
func (s *Server) RevokeDevice(ctx context.Context, request *korvelv1.RevokeDeviceRequest) (*korvelv1.RevocationStatus, error) {
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	body := &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: request.DeviceKey}}
	if _, err := s.callSelectedAccount(ctx, buildTarget(request), &korvelv1.Request{Body: body}); err != nil {
		return nil, err
	}
	return s.GetRevocation(ctx, &korvelv1.GetDeviceRevocationRequest{User: request.User, DeviceKey: request.DeviceKey})
}

// ApproveRecovery implements korvelgrpc.AdminServer.
func (s *Server) ApproveRecovery(
	ctx context.Context, request *korvelv1.ApproveAccountRecoveryRequest,
) (*korvelv1.AccountSummary, error) {
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	administrator, err := s.admitCall(ctx, request)
	if err != nil {
		return nil, err
	}
	summary, readErr := s.GetAccount(ctx, &korvelv1.GetAccountRequest{User: request.User})
	// The account decides: a restore may have lost its organization. Only a user of the first provider can then recover it.
	if status.Code(readErr) == codes.NotFound && administrator.IsFromFirstProvider {
		summary = &korvelv1.AccountSummary{User: request.User}
	} else if readErr != nil {
		return nil, readErr
	}
	fingerprint, err := korvelv1.ParseRecoveryCode(summary.User, request.RecoveryCode)
	if err != nil {
		return nil, cmp.Or(readErr, convertServiceError(err))
	}
	body := &korvelv1.Request_ApproveRecovery{ApproveRecovery: &korvelv1.ApproveRecoveryRequest{
		KeyFingerprint: fingerprint, RequestedUnixMs: request.RequestedUnixMs,
	}}
	_, err = s.callAccount(preferUserIDs(ctx), summary.User, &korvelv1.Request{Body: body})
	return summary, err
}

// GetRevocation implements korvelgrpc.AdminServer.
func (s *Server) GetRevocation(
	ctx context.Context, request *korvelv1.GetDeviceRevocationRequest,
) (*korvelv1.RevocationStatus, error) {
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	response, err := s.callAccount(ctx, request.User, buildRevocationQuery(request))
	return response.GetRevocation(), err
}

func buildRevocationQuery(request *korvelv1.GetDeviceRevocationRequest) *korvelv1.Request {
	body := &korvelv1.Request_GetRevocation{GetRevocation: &korvelv1.GetRevocationRequest{
		DeviceKey: request.DeviceKey, ListPending: request.ListPending, CountChanges: request.CountChanges,
	}}
	return &korvelv1.Request{Body: body}
}

// GetAccount implements korvelgrpc.AdminServer.
func (s *Server) GetAccount(ctx context.Context, request *korvelv1.GetAccountRequest) (*korvelv1.AccountSummary, error) {
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	caller, err := s.authorizeCaller(ctx, request.User, request)
	if err != nil {
		return nil, err
	}
	return s.readAccount(ctx, caller, request)
}

func (s *Server) readAccount(
	ctx context.Context, caller *servicepb.Caller, request *korvelv1.GetAccountRequest,
) (*korvelv1.AccountSummary, error) {
	request.User = caller.User
	summary, err := accountservice.GetAccount.Call(ctx, s.config.Router, s.locateAccount(request.User), request)
	if err == nil && summary.Organization != caller.Organization {
		return nil, status.Errorf(codes.NotFound, "user %q has no account", request.User)
	}
	return summary, convertServiceError(err)
}

// DeactivateAccount implements korvelgrpc.AdminServer.
func (s *Server) DeactivateAccount(
	ctx context.Context, request *korvelv1.DeactivateAccountRequest,
) (*korvelv1.AccountSummary, error) {
	ctx = traffic.WithClass(ctx, traffic.Revocation)
	caller, err := s.authorizeCaller(ctx, request.User, request)
	if err != nil {
		return nil, err
	}
	response, err := accountservice.DeactivateAccount.Call(ctx, s.config.Router, s.locateAccount(caller.User),
		&servicepb.DeviceRequest{Caller: caller, AdministratorProof: readProof(ctx)})
	if err := checkResponse(response, err); err != nil {
		return nil, err
	}
	return s.readAccount(ctx, caller, &korvelv1.GetAccountRequest{}) // The account may be the administrator's own.
}

// FindUsers implements korvelgrpc.AdminServer.
func (s *Server) FindUsers(ctx context.Context, request *korvelv1.FindUsersRequest) (*korvelv1.FindUsersResponse, error) {
	organization, err := s.checkListRequest(ctx, request, &request.Limit)
	if err != nil {
		return nil, err
	}
	ids := s.config.Router.Layout().ListShards(shard.KindAccount)
	matches, err := mergePages(ctx, s.listSlots, ids, request.Limit, account.CompareMatches,
		func(id shard.ID) ([]*korvelv1.UserMatch, error) {
			response, err := accountservice.FindUsers.Call(ctx, s.config.Router,
				id, &servicepb.UserQuery{Organization: organization, Request: request})
			return response.GetMatches(), err
		})
	response := &korvelv1.FindUsersResponse{Matches: matches}
	for _, match := range matches {
		response.Users = append(response.Users, match.User)
	}
	return response, err
}

// ReadAuditLog implements korvelgrpc.AdminServer.
func (s *Server) ReadAuditLog(ctx context.Context, request *korvelv1.ReadAuditLogRequest) (*korvelv1.ReadAuditLogResponse, error) {
	organization, err := s.checkListRequest(ctx, request, &request.Limit)
	if err != nil {
		return nil, err
	}
	ids := s.config.Router.Layout().ListShards(shard.KindAccount)
	if request.User != "" {
		if request.User, err = s.resolveUser(ctx, organization, request.User); err != nil {
			return nil, err
		}
		ids = []shard.ID{s.locateAccount(request.User)}
	}
	compareDescending := func(a, b *korvelv1.AuditEntry) int { return bytes.Compare(b.Cursor, a.Cursor) }
	entries, err := mergePages(ctx, s.listSlots, ids, request.Limit, compareDescending, func(id shard.ID) ([]*korvelv1.AuditEntry, error) {
		response, err := accountservice.ReadAuditLog.Call(ctx, s.config.Router,
			id, &servicepb.AuditQuery{Organization: organization, Request: request})
		return response.GetEntries(), err
	})
	return &korvelv1.ReadAuditLogResponse{Entries: entries}, err
}

// checkListRequest authenticates a call that goes to every shard, and sets its default limit. It returns
// the administrator's organization.
func (s *Server) checkListRequest(ctx context.Context, request sizedRequest, limit *uint32) (string, error) {
	administrator, err := s.admitCall(ctx, request)
	if err != nil {
		return "", err
	}
	if *limit = cmp.Or(*limit, defaultPageSize); *limit > MaxPageSize {
		return "", status.Errorf(codes.InvalidArgument, "limit is %d, the maximum is %d", *limit, MaxPageSize)
	}
	return administrator.Organization, nil
}

// mergePages returns the first limit elements of the shards' pages. It fails if any shard does,
// because a partial list would read as complete.
func mergePages[T any](
	ctx context.Context, slots *semaphore.Weighted, ids []shard.ID, limit uint32,
	compare func(a, b T) int, readPage func(shard.ID) ([]T, error),
) ([]T, error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	pages := make([][]T, len(ids))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentShardCalls)
	for index, id := range ids {
		calls.Go(func() (err error) {
			pages[index], err = readPage(id)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, convertServiceError(err)
	}
	merged := slices.Concat(pages...)
	slices.SortFunc(merged, compare)
	return merged[:min(len(merged), int(limit))], nil
}
