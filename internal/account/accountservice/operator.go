package accountservice

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/account"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
	"korvel.example/korvel/internal/username"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ServeOperator revokes a device without the sign-in provider. Its request is Revoke, or ListDevices or GetRevocation,
// which select the device and follow the revocation. Of the Caller, only User counts.
var ServeOperator = servicepb.NewStub[servicepb.DeviceRequest, korvelv1.Response](servicepb.FirstServiceMethod + 10).
	WithClass(traffic.Revocation)

// serveOperator names the sender's certificate as the administrator, so that the audit log has it.
func (s *service) serveOperator(request shard.Request) {
	ServeOperator.ServeInGoroutine(request, func(ctx context.Context, input *servicepb.DeviceRequest) (*korvelv1.Response, error) {
		body, sender := input.GetRequest(), request.Sender
		if sender == nil || body.GetRevoke() == nil && body.GetListDevices() == nil && body.GetGetRevocation() == nil {
			return nil, fmt.Errorf("an operator's certificate does not permit the request %T", body.GetBody())
		}
		if revoke := body.GetRevoke(); revoke != nil {
			body.Body = &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: revoke.DeviceKey}}
		}
		caller := &servicepb.Caller{
			User: input.GetCaller().GetUser(), Administrator: fmt.Sprintf("%s (certificate %s)", sender, sender.SerialNumber),
		}
		response, err := deviceCall{s, ctx, caller, request.Deadline}.dispatchRequest(body)
		if refusal, isRefusal := errors.AsType[*korvelv1.Error](err); isRefusal {
			return servicepb.NewErrorResponse(refusal), nil
		}
		return response, err
	})
}

// ResolveInAnyOrganization is ResolveUserID, and also accepts a name that only one organization has.
func ResolveInAnyOrganization(ctx context.Context, router shard.Router, name string) (string, error) {
	if err := account.CheckUser(name); err != nil {
		return "", err
	}
	exact, err := lookUp.Call(ctx, router, servicepb.LocateAccount(router.Layout(), name), &servicepb.LookupRequest{User: name})
	if err != nil {
		return "", err
	} else if len(exact.Entries) > 0 || username.TrimNumber(name) != name {
		return ResolveUserID(ctx, router, name)
	}
	entries, err := lookUpInAllShards(ctx, router, &servicepb.LookupRequest{Name: name})
	if err != nil || len(entries) == 0 {
		return name, err
	}
	for _, entry := range entries {
		if entry.Organization != entries[0].Organization {
			return "", korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
				"%q names users of several organizations: give a user ID, such as %q or %q", name, entries[0].User, entry.User)
		}
	}
	return ResolveUser(ctx, router, entries[0].Organization, name, false)
}
