package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RequestErasure implements korvelgrpc.AdminServer.
func (s *Server) RequestErasure(ctx context.Context, request *korvelv1.RequestErasureRequest) (*korvelv1.AccountSummary, error) {
	body := &korvelv1.Request_RequestErasure{RequestErasure: request}
	if _, err := s.callSelectedAccount(ctx, buildTarget(request), &korvelv1.Request{Body: body}); err != nil {
		return nil, err
	}
	return s.GetAccount(ctx, &korvelv1.GetAccountRequest{User: request.User})
}

// checkErasureNonce refuses an erasure unless the administrator has signed in for that device. A gateway sees other
// tokens.
func checkErasureNonce(identity *signin.Identity, request sizedRequest) error {
	body, _ := request.(*korvelv1.Request)
	if erasure := body.GetRequestErasure(); erasure != nil && identity.Nonce != erasure.ComputeAdministratorNonce() {
		return status.Errorf(codes.Unauthenticated, "the token's nonce does not bind action ERASE on device %.32x", erasure.DeviceKey)
	}
	return nil
}
