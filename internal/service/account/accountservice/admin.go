package accountservice

import (
	"context"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The shard methods behind the help desk API. The caller has authenticated the administrator and
// checked the user name.
var (
	FindUsers = servicepb.NewStub[servicepb.UserQuery, korvelv1.FindUsersResponse](servicepb.FirstServiceMethod)
	// GetAccount returns an empty summary for an unknown user.
	GetAccount        = servicepb.NewStub[korvelv1.GetAccountRequest, korvelv1.AccountSummary](servicepb.FirstServiceMethod + 1)
	ReadAuditLog      = servicepb.NewStub[servicepb.AuditQuery, korvelv1.ReadAuditLogResponse](servicepb.FirstServiceMethod + 2)
	DeactivateAccount = servicepb.NewStub[servicepb.Caller, korvelv1.Response](servicepb.FirstServiceMethod + 3)
)

func (s *service) findUsers(ctx context.Context, query *servicepb.UserQuery) (*korvelv1.FindUsersResponse, error) {
	if err := s.completeIndex(ctx); err != nil {
		return nil, err
	}
	return newSnapshotHandler(s, func(reader shard.Reader, query *servicepb.UserQuery) (*korvelv1.FindUsersResponse, error) {
		return &korvelv1.FindUsersResponse{Matches: account.FindUsers(reader, query)}, nil
	})(ctx, query)
}

func (s *service) getAccount(ctx context.Context, request *korvelv1.GetAccountRequest) (*korvelv1.AccountSummary, error) {
	summary, err := newSnapshotHandler(s, s.readAccount)(ctx, request)
	if summary.GetDeactivated() {
		summary.RecoveryHoldEndUnixMs = 0
	}
	if len(summary.GetDevices()) > 0 {
		s.addPresence(ctx, summary)
	}
	return summary, err
}

func (s *service) readAccount(reader shard.Reader, request *korvelv1.GetAccountRequest) (*korvelv1.AccountSummary, error) {
	summary, err := account.SummarizeAccount(reader, request.User, s.readUnixMs())
	if korvelv1.GetErrorCode(err) == korvelv1.Error_NOT_FOUND {
		return &korvelv1.AccountSummary{}, nil
	}
	return summary, err
}

func readAuditLog(reader shard.Reader, query *servicepb.AuditQuery) (*korvelv1.ReadAuditLogResponse, error) {
	return &korvelv1.ReadAuditLogResponse{Entries: account.ReadAuditLog(reader, query)}, nil
}

func (s *service) deactivateAccount(ctx context.Context, caller *servicepb.Caller) (*korvelv1.Response, error) {
	result, err := s.proposeCommand(ctx, &accountpb.Command{
		Caller: caller, Body: &accountpb.Command_Deactivate{Deactivate: &accountpb.Deactivate{}},
	})
	if result != nil && err != nil {
		return servicepb.NewErrorResponse(err), nil
	}
	return &korvelv1.Response{}, err
}
