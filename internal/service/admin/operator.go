package admin

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// OperatorConnection is a grpc.ClientConnInterface for the Admin calls of a revocation, and for the recovery of an
// account whose organization is lost. It makes them on the peer port with an operator's certificate,
// and so without the sign-in provider.
type OperatorConnection struct {
	Router shard.Router
	// users maps each name to the user ID that it meant at its first use.
	users sync.Map
}

var errNeedsAdministrator = status.Error(codes.PermissionDenied, "an operator's certificate does not permit this call")

// NewStream implements grpc.ClientConnInterface.
func (*OperatorConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errNeedsAdministrator
}

// Invoke implements grpc.ClientConnInterface.
func (c *OperatorConnection) Invoke(ctx context.Context, _ string, request, reply any, _ ...grpc.CallOption) (err error) {
	var result proto.Message
	lists := listClient{c.Router, &servicepb.Caller{}}
	switch request := request.(type) {
	case *korvelv1.ResolveDevicesRequest:
		result, err = lists.resolveDevices(ctx, request)
	case *korvelv1.StartRevocationJobRequest:
		result, err = lists.startJob(ctx, request)
	case *korvelv1.GetRevocationJobRequest:
		result, err = lists.getJob(ctx, request)
	case *korvelv1.ListRevocationJobsRequest:
		result, err = lists.listJobs(ctx, request)
	case *korvelv1.GetAccountRequest:
		result, err = c.listDevices(ctx, request.User)
	case *korvelv1.RevokeDeviceRequest:
		result, err = c.revokeDevice(ctx, request)
	case *korvelv1.GetDeviceRevocationRequest:
		result, err = c.getRevocation(ctx, request)
	case *korvelv1.ApproveAccountRecoveryRequest:
		result, err = c.approveRecovery(ctx, request)
	default:
		err = errNeedsAdministrator
	}
	if err == nil {
		proto.Merge(reply.(proto.Message), result)
	}
	return err
}

func (c *OperatorConnection) resolveUser(ctx context.Context, name string) (string, error) {
	if user, found := c.users.Load(name); found {
		return user.(string), nil
	}
	user, err := accountservice.ResolveInAnyOrganization(ctx, c.Router, name)
	if err == nil {
		c.users.Store(name, user)
	}
	return user, err
}

func (c *OperatorConnection) callAccount(ctx context.Context, name string, request *korvelv1.Request) (*korvelv1.Response, error) {
	user, err := c.resolveUser(ctx, name)
	if err != nil {
		return nil, convertServiceError(err)
	}
	response, err := accountservice.ServeOperator.Call(ctx, c.Router, servicepb.LocateAccount(c.Router.Layout(), user),
		&servicepb.DeviceRequest{Caller: &servicepb.Caller{User: user}, Request: request})
	return response, checkResponse(response, err)
}

func (c *OperatorConnection) listDevices(ctx context.Context, user string) (*korvelv1.AccountSummary, error) {
	body := &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}
	response, err := c.callAccount(ctx, user, &korvelv1.Request{Body: body})
	list := response.GetDevices()
	return &korvelv1.AccountSummary{User: user, Devices: list.GetDevices(), Deactivated: list.GetDeactivated()}, err
}

func (c *OperatorConnection) revokeDevice(ctx context.Context, request *korvelv1.RevokeDeviceRequest) (*korvelv1.RevocationStatus, error) {
	body := &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: request.DeviceKey}}
	if _, err := c.callAccount(ctx, request.User, &korvelv1.Request{Body: body}); err != nil {
		return nil, err
	}
	return c.getRevocation(ctx, &korvelv1.GetDeviceRevocationRequest{User: request.User, DeviceKey: request.DeviceKey})
}

func (c *OperatorConnection) getRevocation(
	ctx context.Context, request *korvelv1.GetDeviceRevocationRequest,
) (*korvelv1.RevocationStatus, error) {
	response, err := c.callAccount(ctx, request.User, buildRevocationQuery(request))
	return response.GetRevocation(), err
}

func (c *OperatorConnection) approveRecovery(
	ctx context.Context, request *korvelv1.ApproveAccountRecoveryRequest,
) (*korvelv1.AccountSummary, error) {
	user, err := c.resolveUser(ctx, request.User)
	if err != nil {
		return nil, convertServiceError(err)
	}
	fingerprint, err := korvelv1.ParseRecoveryCode(user, request.RecoveryCode)
	if err != nil {
		return nil, convertServiceError(err)
	}
	body := &korvelv1.Request_ApproveRecovery{ApproveRecovery: &korvelv1.ApproveRecoveryRequest{KeyFingerprint: fingerprint}}
	_, err = c.callAccount(ctx, request.User, &korvelv1.Request{Body: body})
	return &korvelv1.AccountSummary{User: user}, err
}
