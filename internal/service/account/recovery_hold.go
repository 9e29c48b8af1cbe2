package account

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A stolen device may hold its user's password, so a sign-in alone must not reverse its revocation.
// See journal/recovery-approval.md.
const (
	recoveryHoldDuration     = 7 * 24 * time.Hour
	recoveryApprovalLifetime = time.Hour
	// maxApprovalLead bounds how long an approval from a fast clock prevents its replacement.
	maxApprovalLead = 30 * time.Second
	// firstHoldFormatVersion keeps the result of a command that an earlier release has logged.
	firstHoldFormatVersion = 3
	// noHoldClockMs is the end of the hold in an account whose revocations include no report.
	noHoldClockMs = 1
)

// AdmitRecoveryApproval validates the fields of request other than its sign-in.
func AdmitRecoveryApproval(request *korvelv1.ApproveRecoveryRequest) (*accountpb.ApproveRecovery, error) {
	if size := len(request.KeyFingerprint); size != korvelv1.KeyFingerprintBytes {
		return nil, newInvalidError("key_fingerprint has %d bytes, expected %d", size, korvelv1.KeyFingerprintBytes)
	}
	return &accountpb.ApproveRecovery{
		SignInRevocationCount: request.SignIn.GetRevocationCount(), KeyFingerprint: request.KeyFingerprint,
		AcceptsUnknownOrganization: true, RecordsOrganization: true, RequestedUnixMs: request.RequestedUnixMs,
	}, nil
}

// holdRecovery follows a report of theft. The retention clock times the hold, so no wall clock can shorten it.
func (e *editor) holdRecovery() {
	if e.formatVersion >= firstHoldFormatVersion {
		e.RecoveryHoldEndClockMs, e.isModified = e.getRetentionClock()+recoveryHoldDuration.Milliseconds(), true
	}
}

func (e *editor) isRecoveryHeld() bool {
	return e.formatVersion >= firstHoldFormatVersion && estimateHoldEnd(e.store, e.Account, e.unixMs) != 0
}

// estimateHoldEnd returns the end of the account's hold by the wall clock that reads unixMs, or zero if it has none.
func estimateHoldEnd(reader shard.Reader, account *accountpb.Account, unixMs int64) int64 {
	if endClockMs := getHoldEnd(account); endClockMs == noHoldClockMs {
		return 0
	} else if remainingMs := endClockMs - cmp.Or(GetShardState(reader).RetentionClockMs, unixMs); remainingMs > 0 {
		return unixMs + remainingMs
	}
	return 0
}

// getHoldEnd returns the end of the latest hold by the retention clock. Earlier releases stored none, so their latest
// revocation counts as a report.
func getHoldEnd(account *accountpb.Account) int64 {
	if count := len(account.Revocations); account.RecoveryHoldEndClockMs == 0 && count > 0 {
		return account.Revocations[count-1].ReportedUnixMs + recoveryHoldDuration.Milliseconds()
	}
	return max(account.RecoveryHoldEndClockMs, noHoldClockMs)
}

// markUnreported lets the devices be reported after a revocation that is no report.
func (e *editor) markUnreported(keys [][]byte) {
	for _, key := range keys {
		if row := getDevice(e.store, e.user, key); row != nil {
			row.Device.IsUnreported = true
			e.setRow(tableDevice, key, row)
		}
	}
}

// reportSelfRevokedDevice keeps a thief from avoiding the hold by revoking the stolen device first.
func (e *editor) reportSelfRevokedDevice(row *accountpb.DeviceRow) {
	row.Device.IsUnreported = false
	e.setReporter(row.Device)
	e.recordLateReport(row)
	e.setRow(tableDevice, row.Device.Key, row)
	e.appendAuditEntry(korvelv1.AuditEntry_THEFT_REPORTED, row.Device.Key)
	e.holdRecovery()
}

// approveRecovery replaces only the caller's own approval, so no device can cancel that of the help desk.
func (e *editor) approveRecovery(command *accountpb.ApproveRecovery) error {
	err, organization := e.checkCaller(), ""
	if e.Deactivated {
		err = cmp.Or[error](err, newDeactivatedError(e.user))
	} else if e.caller.Administrator == "" {
		err = cmp.Or(err, e.checkSignInCount(command.SignInRevocationCount))
	} else if command.IsByOperator && hasKnownOrganization(e.Account) {
		err = korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED,
			"an operator's certificate does not permit an approval for user %q, whose help desk gives it", e.user)
	} else if command.AcceptsUnknownOrganization && !hasKnownOrganization(e.Account) {
		err = cmp.Or(checkAccountExists(e.Account, e.user), checkKnownOrganization(e.Account, e.caller))
		if command.RecordsOrganization {
			organization = e.caller.Organization
		}
	}
	if err == nil && command.IsListed && e.replayed == nil {
		err = e.checkListedApproval(command.KeyFingerprint)
	}
	if err != nil {
		return err
	} else if lead := time.Duration(command.RequestedUnixMs-e.unixMs) * time.Millisecond; command.RequestedUnixMs > e.unixMs+maxApprovalLead.Milliseconds() {
		return newInvalidError("requested_unix_ms is %s ahead of the service, the limit is %s: correct this computer's clock", lead, maxApprovalLead)
	}
	isOwn := func(approval *accountpb.RecoveryApproval) bool {
		return bytes.Equal(approval.ApproverKey, e.caller.DeviceKey) && approval.Organization == organization
	}
	isRepeated, requestedUnixMs := false, command.RequestedUnixMs
	for _, approval := range e.RecoveryApprovals {
		if !isOwn(approval) || !isApprovalValid(e.Account, approval, e.unixMs) {
			continue
		}
		isRepeated = bytes.Equal(approval.KeyFingerprint, command.KeyFingerprint)
		previousUnixMs := cmp.Or(approval.RequestedUnixMs, approval.ExpiryUnixMs-recoveryApprovalLifetime.Milliseconds())
		if requestedUnixMs == 0 || requestedUnixMs >= previousUnixMs || e.replayed != nil {
			continue
		} else if !isRepeated {
			return newInvalidError("another code of user %q was approved %d ms after this request: check this computer's clock, and approve again",
				e.user, previousUnixMs-requestedUnixMs)
		}
		requestedUnixMs = previousUnixMs
	}
	e.RecoveryApprovals = slices.DeleteFunc(e.RecoveryApprovals, func(approval *accountpb.RecoveryApproval) bool {
		return isOwn(approval) || !isApprovalValid(e.Account, approval, e.unixMs)
	})
	e.RecoveryApprovals = append(e.RecoveryApprovals, &accountpb.RecoveryApproval{
		KeyFingerprint: command.KeyFingerprint, ApproverKey: e.caller.DeviceKey, Organization: organization,
		ExpiryUnixMs: e.unixMs + recoveryApprovalLifetime.Milliseconds(), RequestedUnixMs: requestedUnixMs,
	})
	e.isModified = true
	if !isRepeated {
		e.appendAuditEntry(korvelv1.AuditEntry_RECOVERY_APPROVED, nil)
	}
	return nil
}

// checkListedApproval refuses what needs an administrator's attention to the one user.
func (e *editor) checkListedApproval(fingerprint []byte) error {
	if len(e.ActiveKeys) > 0 {
		return newInvalidError("user %q has an active device, which a recovery would revoke: link the new one, or approve this code alone", e.user)
	}
	for _, approval := range e.RecoveryApprovals {
		if isApprovalValid(e.Account, approval, e.unixMs) && !bytes.Equal(approval.KeyFingerprint, fingerprint) {
			return newInvalidError("another code of user %q is approved: verify the user, and approve this code alone", e.user)
		}
	}
	return nil
}

func isByHelpDesk(approval *accountpb.RecoveryApproval) bool { return len(approval.ApproverKey) == 0 }

func isApprovalValid(account *accountpb.Account, approval *accountpb.RecoveryApproval, unixMs int64) bool {
	return unixMs < approval.ExpiryUnixMs && (isByHelpDesk(approval) || containsKey(account.ActiveKeys, approval.ApproverKey))
}

// listRecoveryApprovals returns the approvals of caller's key that are valid at unixMs. account may be nil.
func listRecoveryApprovals(
	account *accountpb.Account, caller *servicepb.Caller, unixMs int64,
) (approvals []*accountpb.RecoveryApproval) {
	fingerprint := korvelv1.ComputeKeyFingerprint(caller.User, caller.DeviceKey)
	for _, approval := range account.GetRecoveryApprovals() {
		if bytes.Equal(approval.KeyFingerprint, fingerprint) && isApprovalValid(account, approval, unixMs) {
			approvals = append(approvals, approval)
		}
	}
	return approvals
}

// IsRecoveryApproved reports whether caller's key has an approval that is valid at unixMs.
func IsRecoveryApproved(reader shard.Reader, caller *servicepb.Caller, unixMs int64) bool {
	return len(listRecoveryApprovals(GetAccount(reader, caller.User), caller, unixMs)) > 0
}

// HasApproved reports whether caller's approval of fingerprint is valid at unixMs.
func HasApproved(reader shard.Reader, caller *servicepb.Caller, fingerprint []byte, unixMs int64) bool {
	account := GetAccount(reader, caller.User)
	return slices.ContainsFunc(account.GetRecoveryApprovals(), func(approval *accountpb.RecoveryApproval) bool {
		return bytes.Equal(approval.ApproverKey, caller.DeviceKey) && bytes.Equal(approval.KeyFingerprint, fingerprint) &&
			isApprovalValid(account, approval, unixMs)
	})
}

// isFromOtherOrganization reports that the help desk of approval is not responsible for the recovering user (S14). An
// account of unknown organization takes that of the sign-in that recovers it.
func (e *editor) isFromOtherOrganization(approval *accountpb.RecoveryApproval) bool {
	organization := e.signInOrganization
	if hasKnownOrganization(e.Account) {
		organization = GetOrganization(e.Account)
	}
	return approval.Organization != "" && approval.Organization != organization
}

// authorizeEnrolment decides whether the caller, whose token binds signInCount, may create or recover the account.
// An approval replaces that count, and the help desk's also the quota: a thief with an active device controls both.
func (e *editor) authorizeEnrolment(signInCount uint64) error {
	approvals := slices.DeleteFunc(listRecoveryApprovals(e.Account, e.caller, e.unixMs), e.isFromOtherOrganization)
	switch {
	case slices.ContainsFunc(approvals, isByHelpDesk):
		return nil
	case len(approvals) > 0:
		return e.checkLinkQuota(len(e.ActiveKeys))
	case e.unboundSignIn != nil && e.replayed == nil:
		return korvelv1.Errorf(korvelv1.Error_APPROVAL_REQUIRED,
			"the account %q is not bound to this sign-in, so a recovery needs the approval of an active device or the help desk",
			e.user)
	case e.isRecoveryHeld() && e.replayed == nil: // The ledger has only accepted recoveries, and not the retention clock.
		return korvelv1.Errorf(korvelv1.Error_APPROVAL_REQUIRED,
			"a device of user %q was reported as lost, so until %s a recovery needs the approval of an active device or the help desk",
			e.user, time.UnixMilli(estimateHoldEnd(e.store, e.Account, e.unixMs)).UTC().Format(time.RFC3339))
	}
	return cmp.Or(e.checkSignInCount(signInCount), e.checkLinkQuota(len(e.ActiveKeys)))
}
