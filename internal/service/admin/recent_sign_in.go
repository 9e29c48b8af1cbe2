package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// staleSignInPrefix starts the message of the refusal. It is part of the API, and the console matches it too.
	staleSignInPrefix = "a recent sign-in is required"
	jobMetadataKey    = "korvel-job"
	maxJobDuration    = time.Hour
)

// JobSigner lets every node verify a job that a data node has begun.
type JobSigner interface {
	SignJob(subject string, lifetime time.Duration) (grant string, _ error)
	VerifyJob(grant, subject string) error
}

// Authenticator verifies administrators. The node that receives a call uses it, and after a gateway the account's shard too.
type Authenticator struct {
	SignIn signin.Providers
	Jobs   JobSigner
}

// IsStaleSignIn reports whether err refuses a call, without any effect, until the administrator signs in again.
func IsStaleSignIn(err error) bool {
	return status.Code(err) == codes.Unauthenticated && strings.HasPrefix(status.Convert(err).Message(), staleSignInPrefix)
}

// AttachJob returns a context whose RevokeDevice calls belong to job.
func AttachJob(ctx context.Context, job *korvelv1.RevocationJob) context.Context {
	return metadata.AppendToOutgoingContext(ctx, jobMetadataKey, job.Grant)
}

// needsRecentSignIn reports whether request takes access away for good, or grants it. A stolen token may then only read.
func needsRecentSignIn(request sizedRequest) bool {
	switch request := request.(type) {
	case *korvelv1.ApproveAccountRecoveryRequest, *korvelv1.DeactivateAccountRequest, *korvelv1.BeginRevocationJobRequest:
		return true
	case *korvelv1.Request:
		return request.GetRevoke() != nil || request.GetDecideReview() != nil || request.GetUndoMembershipChanges() != nil ||
			request.GetApproveRecovery() != nil || request.GetRequestErasure() != nil
	}
	return false
}

// authenticate returns the administrator whose proof permits request, or a gRPC status error. It applies the limit on
// auth_time of a user's sign-in, unless request only reads or is a revocation of a job.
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
	if body, _ := request.(*korvelv1.Request); body.GetRevoke() != nil && proof.JobGrant != "" {
		jobErr := a.Jobs.VerifyJob(proof.JobGrant, buildJobSubject(proof.IdToken))
		if jobErr == nil {
			return identity, nil
		}
		err = fmt.Errorf("metadata %s: %w", jobMetadataKey, jobErr)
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
	if status.Code(err) == codes.Unavailable {
		return nil, korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "%s", status.Convert(err).Message())
	} else if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "%s", status.Convert(err).Message())
	} else if request == nil {
		err = checkDeactivatedUser(ctx, router, identity, input)
	}
	return identity, err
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

// BeginJob returns the grant of a job for a recent sign-in. Only a data node's grant is valid.
func (a Authenticator) BeginJob(ctx context.Context, idToken string) (grant string, _ error) {
	_, err := a.authenticate(ctx, &servicepb.AdministratorProof{IdToken: idToken}, &korvelv1.BeginRevocationJobRequest{})
	if err != nil {
		return "", err
	}
	return a.Jobs.SignJob(buildJobSubject(idToken), maxJobDuration)
}

func buildJobSubject(idToken string) string {
	return fmt.Sprintf("revocation job %x", sha256.Sum256([]byte(idToken)))
}

// BeginRevocationJob implements korvelgrpc.AdminServer.
func (s *Server) BeginRevocationJob(ctx context.Context, request *korvelv1.BeginRevocationJobRequest) (*korvelv1.RevocationJob, error) {
	if _, err := s.admitCall(ctx, request); err != nil {
		return nil, err
	}
	grant, err := s.config.BeginJob(ctx, readProof(ctx).IdToken)
	if err != nil {
		if _, refusal := s.admitCall(ctx, request); refusal != nil { // The sign-in has become too old meanwhile.
			return nil, refusal
		}
		return nil, status.Errorf(codes.Unavailable, "no data node has begun the job: %v", err)
	}
	return &korvelv1.RevocationJob{Grant: grant}, nil
}
