package admin

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// staleSignInPrefix starts the message of the refusal. It is part of the API, and the console matches it too.
const staleSignInPrefix = "a recent sign-in is required"

// Authenticator verifies administrators. The node that receives a call uses it, and after a gateway the account's shard too.
type Authenticator struct {
	SignIn signin.Providers
}

// IsStaleSignIn reports whether err refuses a call, without any effect, until the administrator signs in again.
func IsStaleSignIn(err error) bool {
	return status.Code(err) == codes.Unauthenticated && strings.HasPrefix(status.Convert(err).Message(), staleSignInPrefix)
}

// needsRecentSignIn reports whether request takes access away for good, or grants it. A stolen token may then only read.
func needsRecentSignIn(request sizedRequest) bool {
	switch request := request.(type) {
	case *korvelv1.ApproveAccountRecoveryRequest, *korvelv1.DeactivateAccountRequest, *korvelv1.StartRevocationJobRequest,
		*korvelv1.ApproveRecoveriesRequest:
		return true
	case *korvelv1.Request:
		return request.GetRevoke() != nil || request.GetDecideReview() != nil || request.GetUndoMembershipChanges() != nil ||
			request.GetApproveRecovery() != nil || request.GetRequestErasure() != nil
	}
	return false
}

// authenticate returns the administrator whose proof permits request, or a gRPC status error. It applies the limit on
// auth_time of a user's sign-in, unless request only reads.
func (a Authenticator) authenticate(ctx context.Context, proof *servicepb.AdministratorProof, request sizedRequest) (*signin.Identity, error) {
	idToken, _, _ := strings.Cut(proof.GetIdToken(), seedSeparator)
	identity, err := a.SignIn.VerifyAdministrator(ctx, idToken)
	if err != nil || !needsRecentSignIn(request) {
		return identity, convertSignInError(err)
	}
	if err := checkTokenBinding(identity, proof, request); err != nil {
		return nil, err
	}
	_, err = a.SignIn.VerifyToken(ctx, idToken)
	if !errors.Is(err, signin.ErrStaleSignIn) {
		return identity, convertSignInError(err)
	}
	return nil, status.Errorf(codes.Unauthenticated, "%s: %v", staleSignInPrefix, err)
}

// AuthenticateForAccount is accountservice.Config.AuthenticateAdministrator.
func (a Authenticator) AuthenticateForAccount(
	ctx context.Context, router shard.Router, input *servicepb.DeviceRequest,
) (*signin.Identity, error) {
	request := input.Request
	var checked sizedRequest = request
	if request == nil {
		checked = (*korvelv1.DeactivateAccountRequest)(nil)
	} else if !isHelpDeskRequest(request) {
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "an administrator cannot make the request %T", request.Body)
	}
	identity, err := a.authenticate(ctx, input.AdministratorProof, checked)
	if err != nil {
		return nil, convertRefusal(err)
	} else if needsRecentSignIn(checked) {
		err = checkSignedTarget(ctx, router, identity, input)
	}
	return identity, err
}

// AuthenticateList is accountservice.Config.AuthenticateList.
func (a Authenticator) AuthenticateList(
	ctx context.Context, proof *servicepb.AdministratorProof, request accountservice.ListRequest,
) (*signin.Identity, error) {
	identity, err := a.authenticate(ctx, cmp.Or(proof, &servicepb.AdministratorProof{}), request)
	if err != nil {
		return nil, convertRefusal(err)
	}
	return identity, nil
}

// convertRefusal turns an error of authenticate into that of a shard.
func convertRefusal(err error) error {
	code := korvelv1.Error_PERMISSION_DENIED
	if status.Code(err) == codes.Unavailable {
		code = korvelv1.Error_UNAVAILABLE
	}
	return korvelv1.Errorf(code, "%s", status.Convert(err).Message())
}

// isHelpDeskRequest reports whether Server sends request. An account would also accept a device's requests from it.
func isHelpDeskRequest(request *korvelv1.Request) bool {
	switch body := request.Body.(type) {
	case *korvelv1.Request_Revoke:
		return body.Revoke.GetInnerCommit() == nil
	case *korvelv1.Request_GetRevocation, *korvelv1.Request_GetReview, *korvelv1.Request_ListMembershipChanges,
		*korvelv1.Request_ListSentMessages:
		return true
	}
	return needsRecentSignIn(request)
}
