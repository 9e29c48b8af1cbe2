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

	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// staleSignInPrefix starts the message of the refusal. It is part of the API, and the console matches it too.
	staleSignInPrefix = "a recent sign-in is required"
	jobMetadataKey    = "korvel-job"
	maxJobDuration    = time.Hour
)

// JobSigner lets every node verify a job that one node has begun.
type JobSigner interface {
	SignJob(subject string, lifetime time.Duration) (grant string, _ error)
	VerifyJob(grant, subject string) error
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
		return request.GetRevoke() != nil || request.GetDecideReview() != nil || request.GetUndoMembershipChanges() != nil
	}
	return false
}

// checkRecentSignIn applies the limit on auth_time of a user's sign-in, unless request is a revocation of a job.
func (s *Server) checkRecentSignIn(ctx context.Context, idToken string, request sizedRequest) error {
	if !needsRecentSignIn(request) {
		return nil
	}
	_, err := s.config.SignIn.VerifyToken(ctx, idToken)
	if !errors.Is(err, signin.ErrStaleSignIn) {
		return convertSignInError(err)
	}
	grants := metadata.ValueFromIncomingContext(ctx, jobMetadataKey)
	if body, _ := request.(*korvelv1.Request); body.GetRevoke() != nil && len(grants) == 1 {
		jobErr := s.config.Jobs.VerifyJob(grants[0], buildJobSubject(idToken))
		if jobErr == nil {
			return nil
		}
		err = fmt.Errorf("metadata %s: %w", jobMetadataKey, jobErr)
	}
	return status.Errorf(codes.Unauthenticated, "%s: %v", staleSignInPrefix, err)
}

func buildJobSubject(idToken string) string {
	return fmt.Sprintf("revocation job %x", sha256.Sum256([]byte(idToken)))
}

// BeginRevocationJob implements korvelgrpc.AdminServer.
func (s *Server) BeginRevocationJob(ctx context.Context, request *korvelv1.BeginRevocationJobRequest) (*korvelv1.RevocationJob, error) {
	if _, err := s.admitCall(ctx, request); err != nil {
		return nil, err
	}
	idToken, _ := readToken(ctx) // admitCall has checked it.
	grant, err := s.config.Jobs.SignJob(buildJobSubject(idToken), maxJobDuration)
	return &korvelv1.RevocationJob{Grant: grant}, err
}
