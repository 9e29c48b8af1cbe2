package accountservice

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/protocol/username"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ServeOperator revokes a device without the sign-in provider. Its request is Revoke, or ListDevices or GetRevocation,
// which select the device and follow the revocation. It also takes ApproveRecovery for an account of unknown organization.
// Of the Caller, only User counts.
var ServeOperator = servicepb.NewStub[servicepb.DeviceRequest, korvelv1.Response](servicepb.FirstServiceMethod + 10).
	WithClass(traffic.Revocation)

// serveOperator names the sender's certificate as the administrator, so that the audit log has it.
func (s *service) serveOperator(request shard.Request) {
	ServeOperator.ServeInGoroutine(request, func(ctx context.Context, input *servicepb.DeviceRequest) (*korvelv1.Response, error) {
		body, sender := input.GetRequest(), request.Sender
		isRevocation := body.GetRevoke() != nil || body.GetListDevices() != nil || body.GetGetRevocation() != nil
		if sender == nil || !isRevocation && body.GetApproveRecovery() == nil {
			return nil, fmt.Errorf("an operator's certificate does not permit the request %T", body.GetBody())
		}
		if revoke := body.GetRevoke(); revoke != nil {
			body.Body = &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: revoke.DeviceKey}}
		}
		caller := &servicepb.Caller{User: input.GetCaller().GetUser(), Administrator: formatOperatorName(sender)}
		response, err := deviceCall{s, ctx, caller, request.Deadline, false}.dispatchRequest(body)
		if refusal, isRefusal := errors.AsType[*korvelv1.Error](err); isRefusal {
			return servicepb.NewErrorResponse(refusal), nil
		}
		return response, err
	})
}

func formatOperatorName(sender *pki.Principal) string {
	return fmt.Sprintf("%s (certificate %s)", sender, sender.SerialNumber)
}

// ResolveInAnyOrganization is ResolveUser for an operator. It refuses a name that several organizations have, even if
// it is also a user ID. A numbered ID, such as "kofi#1", needs only the shard of its account.
func ResolveInAnyOrganization(ctx context.Context, router shard.Router, name string) (string, error) {
	if err := account.CheckUser(name); err != nil {
		return "", err
	}
	return resolveInAnyOrganization(newDirectory(ctx, router), name)
}

func resolveInAnyOrganization(lookUpEntries directory, name string) (string, error) {
	if username.TrimNumber(name) != name {
		for _, user := range []string{name, strings.TrimSuffix(name, "#1")} {
			exact, err := lookUpEntries(lookupKey{user: user})
			if err != nil || len(exact) > 0 {
				return user, err
			}
		}
	}
	entries, err := lookUpEntries(lookupKey{name: name})
	if errors.Is(err, errNotFetched) {
		return "", err
	} else if err != nil {
		return "", korvelv1.Errorf(korvelv1.Error_UNAVAILABLE,
			"a name needs every account shard, and an exact numbered ID such as %q only its own: %v", username.AppendNumber(name, 1), err)
	} else if len(entries) == 0 {
		return name, nil
	} else if err := account.CheckOneOrganization(entries, name); err != nil {
		return "", err
	}
	return resolveUser(lookUpEntries, entries[0].Organization, name, false)
}
