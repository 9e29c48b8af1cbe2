package accountservice

import (
	"context"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

func (s *service) chargeQuota(ctx context.Context, request *servicepb.ChargeRequest) (*servicepb.ChargeResponse, error) {
	command := &accountpb.Command{DefaultQuota: s.config.DefaultQuota, Body: &accountpb.Command_Charge{Charge: request}}
	result, err := s.proposeCommand(ctx, command)
	if result == nil {
		return nil, err
	} else if err != nil {
		return &servicepb.ChargeResponse{Error: servicepb.ConvertError(err)}, nil
	}
	if inviter := result.Charge.Inviter; inviter != nil {
		inviter.Organizations = s.config.Partners.ListReachable(inviter.Organizations[0])
	}
	return result.Charge, nil
}

func (s *service) setQuota(ctx context.Context, request *servicepb.SetQuotaRequest) (*servicepb.QuotaStatus, error) {
	command := &accountpb.Command{DefaultQuota: s.config.DefaultQuota, Body: &accountpb.Command_SetQuota{SetQuota: request}}
	result, err := s.proposeCommand(ctx, command)
	if result == nil {
		return nil, err
	} else if err != nil {
		return &servicepb.QuotaStatus{Error: servicepb.ConvertError(err)}, nil
	}
	return result.Quota, nil
}
