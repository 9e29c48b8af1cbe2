package accountservice

import (
	"cmp"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c deviceCall) readInnerSnapshot() (*account.InnerSnapshot, error) {
	return readThrough(c.replica.View, func(reader shard.Reader) (*account.InnerSnapshot, error) {
		return account.ReadInnerSnapshot(reader, c.caller), nil
	})
}

// appendRecord proposes command and replies with its record.
func (c deviceCall) appendRecord(command *accountpb.Command) (*korvelv1.Response, error) {
	result, err := c.proposeAsCaller(command)
	if err != nil {
		return nil, err
	}
	return c.readReceipt(result)
}

func (c deviceCall) readReceipt(result *account.Result) (*korvelv1.Response, error) {
	response, err := readThrough(c.replica.View, func(reader shard.Reader) (*korvelv1.Response, error) {
		receipt := account.BuildReceipt(reader, c.caller.User, result.Sequence, c.readUnixMs())
		response := c.buildUpdateResponse(receipt, account.GetAccount(reader, c.caller.User))
		response.Generations = result.Generations
		return response, nil
	})
	if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "read the result of an applied request: %v", err)
	}
	return response, nil
}

// ignoreIfApplied returns signInErr unless an earlier copy of the request was applied, since when its token may have expired.
func (c deviceCall) ignoreIfApplied(signInErr error, isApplied func(shard.Reader) bool) error {
	found, err := readLinearizably(c.ctx, c.service, func(reader shard.Reader) (bool, error) { return isApplied(reader), nil })
	if err != nil || !found {
		return cmp.Or(err, signInErr)
	}
	return ledger.WaitForReplication(c.ctx, c.replica)
}

func (c deviceCall) enrolDevice(request *korvelv1.EnrolRequest) (*korvelv1.Response, error) {
	action := korvelv1.SignIn_ENROL
	if request.Recover {
		action = korvelv1.SignIn_RECOVER
	}
	if c.isFromGateway && !account.IsCredentialRequestSigned(request.GroupInfo) {
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"group_info does not sign credential, so a gateway could replace it: use the SDK of 0.4.0, or the address of a data node")
	}
	signIn, err := c.verifySignIn(request.SignIn, action, c.caller.DeviceKey)
	if err != nil {
		result := &account.Result{}
		err = c.ignoreIfApplied(err, func(reader shard.Reader) bool {
			result.Sequence = account.FindEnrolment(reader, c.caller, request.GroupInfo)
			return result.Sequence != 0
		})
		if err != nil {
			return nil, err
		}
		return c.readReceipt(result)
	}
	snapshot, err := c.readInnerSnapshot()
	if err != nil {
		return nil, err
	}
	if err := snapshot.CheckOrganization(signIn.Organization); err != nil {
		return nil, err
	}
	command, err := c.admitter.AdmitEnrol(snapshot, request)
	if err != nil {
		return nil, err
	}
	command.Organization = signIn.Organization
	return c.appendRecord(&accountpb.Command{
		SignIn: signIn, DefaultQuota: c.config.DefaultQuota, Body: &accountpb.Command_Enrol{Enrol: command},
	})
}

func (c deviceCall) approveRecovery(request *korvelv1.ApproveRecoveryRequest) (*korvelv1.Response, error) {
	approval, err := account.AdmitRecoveryApproval(request)
	command := &accountpb.Command{Body: &accountpb.Command_ApproveRecovery{ApproveRecovery: approval}}
	if err == nil && c.caller.Administrator == "" {
		approval.RequestedUnixMs = 0
		command.SignIn, err = c.verifySignIn(request.SignIn, korvelv1.SignIn_APPROVE_RECOVERY, request.KeyFingerprint)
		if err != nil {
			return &korvelv1.Response{}, c.ignoreIfApplied(err, func(reader shard.Reader) bool {
				return account.HasApproved(reader, c.caller, request.KeyFingerprint, c.readUnixMs())
			})
		}
	}
	if err == nil {
		approval.IsByOperator = c.caller.Administrator != "" && c.caller.Organization == ""
		_, err = c.proposeAsCaller(command)
	}
	return &korvelv1.Response{}, err
}

func (c deviceCall) requestLink(request *korvelv1.RequestLinkRequest) (*korvelv1.Response, error) {
	signIn, err := c.verifySignIn(request.SignIn, korvelv1.SignIn_LINK, c.caller.DeviceKey)
	if err != nil {
		return &korvelv1.Response{}, c.ignoreIfApplied(err, func(reader shard.Reader) bool {
			return account.IsLinkRequested(reader, c.caller, request.KeyPackage)
		})
	}
	command, err := account.AdmitLinkRequest(c.caller.DeviceKey, request, c.config.ObtainTime())
	if err == nil {
		_, err = c.proposeAsCaller(&accountpb.Command{
			SignIn: signIn, DefaultQuota: c.config.DefaultQuota, Body: &accountpb.Command_RequestLink{RequestLink: command},
		})
	}
	return &korvelv1.Response{}, err
}

func (c deviceCall) prepareLink(request *korvelv1.PrepareLinkRequest) (*korvelv1.Response, error) {
	_, err := credential.ParseDeviceID(request.DeviceKey)
	if err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "device_key: %v", err)
	}
	body := &accountpb.Command_PrepareLink{PrepareLink: &korvelv1.PrepareLinkRequest{DeviceKey: request.DeviceKey}}
	_, err = c.proposeAsCaller(&accountpb.Command{Body: body})
	return &korvelv1.Response{}, err
}

// admitInnerCommit certifies no key that a gateway may have chosen. The retry of an applied commit gets no credential.
func (c deviceCall) admitInnerCommit(
	snapshot *account.InnerSnapshot, request *korvelv1.InnerCommitRequest, revokedKey []byte,
) (*accountpb.InnerTransition, error) {
	transition, err := c.admitter.AdmitInnerCommit(snapshot, request, revokedKey)
	if err != nil || !c.isFromGateway || len(transition.Credential) == 0 || account.IsCredentialRequestSigned(request.GroupInfo) {
		return transition, err
	}
	return readThrough(c.replica.ViewSnapshot, func(reader shard.Reader) (*accountpb.InnerTransition, error) {
		if account.GetAccount(reader, c.caller.User).GetCredentialEpoch() >= transition.CredentialEpoch {
			return &accountpb.InnerTransition{Body: request.Commit}, nil // A copy or another commit has ended the epoch.
		}
		return transition, account.CheckEndorsedRequest(reader, c.caller.User, c.caller.DeviceKey, request.Credential)
	})
}

func (c deviceCall) commitInner(request *korvelv1.InnerCommitRequest) (*korvelv1.Response, error) {
	// The barrier keeps a deposed leader from refusing a valid commit for good.
	snapshot, err := readAuthorized(c, func(reader shard.Reader, _ *accountpb.Account) (*account.InnerSnapshot, error) {
		return account.ReadInnerSnapshot(reader, c.caller), nil
	})
	if err != nil {
		return nil, err
	}
	transition, err := c.admitInnerCommit(snapshot, request, nil)
	if err != nil {
		return nil, err
	}
	return c.appendRecord(&accountpb.Command{Body: &accountpb.Command_InnerCommit{InnerCommit: transition}})
}

func (c deviceCall) appendInnerMessage(request *korvelv1.InnerMessageRequest) (*korvelv1.Response, error) {
	err := account.CheckInnerMessage(request)
	if err == nil {
		_, err = c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_InnerMessage{InnerMessage: request}})
	}
	return &korvelv1.Response{}, err
}

// answerIfReported returns signInErr unless the device of request has been reported. A retry's token may have expired
// since an earlier copy was applied.
func (c deviceCall) answerIfReported(request *korvelv1.RevokeRequest, signInErr error) (*korvelv1.Response, error) {
	isReported, err := readAuthorized(c, func(reader shard.Reader, _ *accountpb.Account) (bool, error) {
		return account.IsDeviceReported(reader, c.caller.User, request.DeviceKey), nil
	})
	if err != nil || !isReported {
		return nil, cmp.Or(err, signInErr)
	} else if request.Sync != nil {
		return c.readUpdate(request.Sync)
	}
	return c.readReceipt(&account.Result{})
}

func (c deviceCall) revokeDevice(request *korvelv1.RevokeRequest) (*korvelv1.Response, error) {
	if _, err := credential.ParseDeviceID(request.DeviceKey); err != nil {
		return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "device_key: %v", err)
	}
	var signIn *servicepb.VerifiedSignIn
	if account.NeedsSignIn(c.caller, request.DeviceKey) {
		var err error
		if signIn, err = c.verifySignIn(request.SignIn, korvelv1.SignIn_REVOKE, request.DeviceKey); err != nil {
			return c.answerIfReported(request, err)
		}
	} else if c.isFromGateway && c.caller.Administrator == "" && !request.IsSigned() {
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"signature is not that of device %x, so a gateway could have made the request: use the SDK of 0.4.0, or the address of a data node",
			request.DeviceKey)
	}
	command := &accountpb.Revoke{SignInRevocationCount: request.SignIn.GetRevocationCount(), DeviceKey: request.DeviceKey}
	if request.InnerCommit != nil {
		snapshot, err := c.readInnerSnapshot()
		if err != nil {
			return nil, err
		}
		// A refused commit must not delay the revocation. Submitted alone, it reports the cause.
		if transition, err := c.admitInnerCommit(snapshot, request.InnerCommit, request.DeviceKey); err == nil {
			command.InnerCommit = transition
		}
	}
	result, err := c.proposeAsCaller(&accountpb.Command{
		SignIn: signIn, DefaultQuota: c.config.DefaultQuota, Body: &accountpb.Command_Revoke{Revoke: command},
	})
	if err != nil {
		return nil, err
	}
	if request.Sync != nil {
		// This fails if the caller itself is now revoked, which then gets only the receipt.
		if response, err := c.readUpdate(request.Sync); err == nil {
			response.Generations = result.Generations
			return response, nil
		}
	}
	return c.readReceipt(result)
}
