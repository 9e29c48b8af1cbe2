package accountservice

import (
	"context"
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func judgeCredentials(reader shard.Reader, query *servicepb.CredentialQuery) (*servicepb.CredentialVerdicts, error) {
	if len(query.Credentials) > servicepb.MaxCredentialsPerQuery {
		return nil, fmt.Errorf("the query has %d credentials, the limit is %d", len(query.Credentials), servicepb.MaxCredentialsPerQuery)
	}
	result := &servicepb.CredentialVerdicts{}
	for _, encoded := range query.Credentials {
		result.Verdicts = append(result.Verdicts, account.JudgeCredential(reader, encoded))
	}
	return result, nil
}

// useFilter runs use on current state, unless no issuer key is distrusted.
func (s *service) useFilter(ctx context.Context, use func(*account.CredentialFilter) error) error {
	if s.config.KeySet.CountDistrustedKeys() == 0 {
		return nil
	} else if err := s.replica.ReadBarrier(ctx); err != nil {
		return err
	}
	return s.replica.ViewSnapshot(func(reader shard.Reader) error {
		return use(&account.CredentialFilter{Reader: reader, KeySet: s.config.KeySet})
	})
}

// checkUploadedCredentials refuses a credential of a distrusted key that the account has no record of.
func (s *service) checkUploadedCredentials(ctx context.Context, upload *accountpb.Upload) error {
	return s.useFilter(ctx, func(filter *account.CredentialFilter) error {
		for _, entry := range upload.Entries {
			switch filter.JudgeKeyPackage(entry.Row.KeyPackage) {
			case servicepb.CredentialVerdicts_FORGED:
				return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "key_package has a forged credential of a distrusted issuer key")
			case servicepb.CredentialVerdicts_UNVERIFIABLE:
				return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "key_package has an unverifiable credential of a distrusted issuer key")
			}
		}
		return nil
	})
}

// claimIssuedKeyPackage deletes the user's forged KeyPackages when it meets one, and then claims again.
func (c deviceCall) claimIssuedKeyPackage(request *korvelv1.ClaimKeyPackageRequest) (*account.Result, error) {
	for {
		result, err := c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_Claim{Claim: request}})
		if err != nil {
			return nil, err
		}
		var refused *accountpb.Expiry
		err = c.useFilter(c.ctx, func(filter *account.CredentialFilter) error {
			if filter.JudgeKeyPackage(result.Claim.KeyPackage) != servicepb.CredentialVerdicts_ISSUED {
				refused = &accountpb.Expiry{User: request.User, KeyPackageRefs: filter.ListRefusedKeyPackages(request.User)}
			}
			return nil
		})
		if err != nil || refused == nil {
			return result, err
		}
		_, err = c.proposeCommand(c.ctx, &accountpb.Command{Body: &accountpb.Command_DeleteKeyPackages{DeleteKeyPackages: refused}})
		if err != nil {
			return nil, err
		}
	}
}
