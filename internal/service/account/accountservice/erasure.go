package accountservice

import (
	"context"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requestErasure verifies a device's sign-in. The authentication of an administrator has checked that token's nonce.
func (c deviceCall) requestErasure(request *korvelv1.RequestErasureRequest) (*korvelv1.Response, error) {
	_, err := credential.ParseDeviceID(request.DeviceKey)
	if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "device_key: %v", err)
	}
	command := &accountpb.Command{Body: &accountpb.Command_RequestErasure{RequestErasure: &accountpb.RequestErasure{
		SignInRevocationCount: request.SignIn.GetRevocationCount(), DeviceKey: request.DeviceKey,
	}}}
	if c.caller.Administrator == "" {
		command.SignIn, err = c.verifySignIn(request.SignIn, korvelv1.SignIn_ERASE, slices.Concat(request.DeviceKey, c.caller.DeviceKey))
		if err != nil {
			return &korvelv1.Response{}, c.ignoreIfApplied(err, func(reader shard.Reader) bool {
				_, err := account.AuthorizeCaller(reader, c.caller)
				return err == nil && account.HasRequestedErasure(reader, c.caller, request.DeviceKey)
			})
		}
	}
	_, err = c.proposeAsCaller(command)
	return &korvelv1.Response{}, err
}

// isErasureOrdered includes a confirmed erasure, because the store may have copies.
func isErasureOrdered(state korvelv1.Erasure_State) bool {
	return state == korvelv1.Erasure_PENDING || state == korvelv1.Erasure_CONFIRMED
}

// attachErasureNotice completes the refusal of a revoked device's authentication. No other reply has a notice (P6).
func (s *service) attachErasureNotice(reader shard.Reader, caller *servicepb.Caller, refusal *korvelv1.Error) (err error) {
	if isErasureOrdered(account.GetErasureState(reader, caller.User, caller.DeviceKey)) {
		refusal.ErasureNotice, err = s.config.Issuer.SignErasureNotice(caller.User, credential.DeviceID(caller.DeviceKey))
	}
	return err
}

// confirmErasure verifies the signature itself, so that no gateway can confirm. It writes at most once for each device.
func (s *service) confirmErasure(ctx context.Context, caller *servicepb.Caller) error {
	if len(caller.ErasureConfirmation) == 0 {
		return nil
	}
	state, err := readLinearizably(ctx, s, func(reader shard.Reader) (korvelv1.Erasure_State, error) {
		return account.GetErasureState(reader, caller.User, caller.DeviceKey), nil
	})
	if err != nil || state == korvelv1.Erasure_UNSPECIFIED || state == korvelv1.Erasure_CONFIRMED ||
		!ciphersuite.VerifyEd25519(caller.DeviceKey, korvelv1.BuildErasureConfirmation(caller.User), caller.ErasureConfirmation) {
		return err
	}
	_, err = s.proposeCommand(ctx, &accountpb.Command{
		Caller: &servicepb.Caller{User: caller.User, DeviceKey: caller.DeviceKey},
		Body:   &accountpb.Command_ConfirmErasure{ConfirmErasure: caller.DeviceKey},
	})
	return err
}
