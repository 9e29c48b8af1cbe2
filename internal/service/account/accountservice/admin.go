package accountservice

import (
	"cmp"
	"context"
	"errors"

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
	GetAccount   = servicepb.NewStub[korvelv1.GetAccountRequest, korvelv1.AccountSummary](servicepb.FirstServiceMethod + 1)
	ReadAuditLog = servicepb.NewStub[servicepb.AuditQuery, korvelv1.ReadAuditLogResponse](servicepb.FirstServiceMethod + 2)
	// DeactivateAccount takes no Request, and returns once every account shard has stored the deactivation.
	DeactivateAccount = servicepb.NewStub[servicepb.DeviceRequest, korvelv1.Response](servicepb.FirstServiceMethod + 3)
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

func (s *service) serveDeactivation(request shard.Request) {
	DeactivateAccount.ServeInGoroutine(request, func(ctx context.Context, input *servicepb.DeviceRequest) (*korvelv1.Response, error) {
		input.Request = nil
		err := deviceCall{s, ctx, input.Caller, request.Deadline, isFromGateway(request)}.deactivateAccount(input)
		if refusal, isRefusal := errors.AsType[*korvelv1.Error](err); isRefusal {
			return servicepb.NewErrorResponse(refusal), nil
		}
		return &korvelv1.Response{}, err
	})
}

func (c deviceCall) deactivateAccount(input *servicepb.DeviceRequest) error {
	if c.caller.GetAdministrator() == "" {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "only an administrator deactivates an account")
	}
	if err := cmp.Or(account.CheckUser(c.caller.User), c.verifyAdministrator(input)); err != nil {
		return err
	}
	body := &accountpb.Command_Deactivate{Deactivate: &accountpb.Deactivate{}}
	if _, err := c.proposeCommand(c.ctx, &accountpb.Command{Caller: c.caller, Body: body}); err != nil {
		return err
	}
	if err := c.copyDeactivation(c.ctx, c.caller.User); err != nil {
		return korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN,
			"user %q is deactivated, but not every account shard has stored that: %v", c.caller.User, err)
	}
	return nil
}
