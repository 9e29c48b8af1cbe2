package accountservice

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxApprovalRows keeps a list within the timeout of one call.
const maxApprovalRows = 25_000

// approvalsPerProposal bounds the approvals that precede any other command. One costs a fraction of a revocation.
const approvalsPerProposal = 256

var approveBatch = servicepb.NewStub[accountpb.ApprovalBatch, korvelv1.ApproveRecoveriesResponse](servicepb.FirstServiceMethod + 44)

// approveRecoveries checks each row, and sends the valid ones to their accounts. See journal/recovery-approval.md.
func (s *service) approveRecoveries(
	ctx context.Context, caller *servicepb.Caller, rows []*korvelv1.ListRow,
) (*korvelv1.ApproveRecoveriesResponse, error) {
	if caller.Organization == "" {
		return nil, korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "an operator's certificate does not permit a list of approvals")
	} else if err := account.CheckRowCount(len(rows), maxApprovalRows); err != nil {
		return nil, err
	}
	resolutions := ResolveUsers(ctx, s.router, caller.Organization, rows)
	results, candidates := make([]*korvelv1.RecoveryResult, len(rows)), map[string]*recoveryCandidate{}
	for index, row := range rows {
		entry, err := resolutions[row.User].Entry, resolutions[row.User].Err
		var fingerprint []byte
		if err == nil {
			fingerprint, err = korvelv1.ParseRecoveryCode(entry.User, row.Value)
		}
		if err != nil {
			results[index] = &korvelv1.RecoveryResult{Error: servicepb.ConvertError(err)}
			continue
		}
		if candidates[entry.User] == nil {
			candidates[entry.User] = newRecoveryCandidate(entry, fingerprint)
		}
		candidates[entry.User].compareFingerprint(fingerprint)
		results[index] = candidates[entry.User].result
	}
	s.sendApprovals(ctx, caller, candidates)
	return &korvelv1.ApproveRecoveriesResponse{Results: results}, nil
}

// recoveryCandidate is the first code of one user. All rows of that user share result.
type recoveryCandidate struct {
	fingerprint []byte
	result      *korvelv1.RecoveryResult
}

func newRecoveryCandidate(entry *servicepb.DirectoryEntry, fingerprint []byte) *recoveryCandidate {
	isRecovered := slices.ContainsFunc(entry.Devices, func(device *korvelv1.Device) bool {
		return device.State == korvelv1.Device_ACTIVE && bytes.Equal(korvelv1.ComputeKeyFingerprint(entry.User, device.Key), fingerprint)
	})
	return &recoveryCandidate{fingerprint, &korvelv1.RecoveryResult{User: entry.User, IsRecovered: isRecovered}}
}

func (c *recoveryCandidate) compareFingerprint(fingerprint []byte) {
	if !bytes.Equal(fingerprint, c.fingerprint) {
		c.result.IsRecovered, c.result.Error = false, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT,
			"the list has different codes for user %q, and one may be a thief's: verify the user, and approve one code alone", c.result.User)
	}
}

// sendApprovals sets the error of each candidate that its account does not approve.
func (s *service) sendApprovals(ctx context.Context, caller *servicepb.Caller, candidates map[string]*recoveryCandidate) {
	approvalsByShard := map[shard.ID][]*accountpb.ApprovalBatch_Approval{}
	for user, candidate := range candidates {
		if id := servicepb.LocateAccount(s.router.Layout(), user); candidate.result.Error == nil && !candidate.result.IsRecovered {
			approvalsByShard[id] = append(approvalsByShard[id], &accountpb.ApprovalBatch_Approval{User: user, KeyFingerprint: candidate.fingerprint})
		}
	}
	var calls sync.WaitGroup
	for id, approvals := range approvalsByShard {
		calls.Go(func() {
			reply, err := approveBatch.Call(ctx, s.router, id, &accountpb.ApprovalBatch{Caller: caller, Approvals: approvals})
			for index, approval := range approvals {
				if result := candidates[approval.User].result; err != nil {
					result.Error = servicepb.ConvertError(newShardError(id, err))
				} else {
					result.Error = reply.Results[index].Error
				}
			}
		})
	}
	calls.Wait()
}

// approveBatch waits for the ledger once, after all the approvals.
func (s *service) approveBatch(ctx context.Context, batch *accountpb.ApprovalBatch) (*korvelv1.ApproveRecoveriesResponse, error) {
	if err := s.replica.CheckDiskSpace(); err != nil {
		return nil, err
	}
	reply := &korvelv1.ApproveRecoveriesResponse{}
	for approvals := range slices.Chunk(batch.Approvals, approvalsPerProposal) {
		var commands []*accountpb.Command
		for _, approval := range approvals {
			body := &accountpb.ApproveRecovery{KeyFingerprint: approval.KeyFingerprint, IsListed: true}
			commands = append(commands, &accountpb.Command{
				Caller: account.BuildUserCaller(batch.Caller, approval.User), Body: &accountpb.Command_ApproveRecovery{ApproveRecovery: body},
			})
		}
		refusals, err := s.proposeCommands(ctx, commands)
		if err != nil {
			return nil, err
		}
		for _, refusal := range refusals {
			reply.Results = append(reply.Results, &korvelv1.RecoveryResult{Error: servicepb.ConvertError(refusal)})
		}
	}
	return reply, ledger.WaitForReplication(ctx, s.replica)
}
