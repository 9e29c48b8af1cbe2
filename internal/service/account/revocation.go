package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxLeaseBacklog is the number of revocations by which a gateway may lag and keep its sessions.
const maxLeaseBacklog = 16384

// NeedsSignIn reports whether caller needs a sign-in token to revoke deviceKey.
func NeedsSignIn(caller *servicepb.Caller, deviceKey []byte) bool {
	return caller.Administrator == "" && !bytes.Equal(caller.DeviceKey, deviceKey)
}

// IsDeviceReported reports whether deviceKey is revoked, and not only by itself or by a restore.
func IsDeviceReported(reader shard.Reader, user string, deviceKey []byte) bool {
	return isReported(getDevice(reader, user, deviceKey).GetDevice())
}

func isReported(device *korvelv1.Device) bool {
	return device.GetState() == korvelv1.Device_REVOKED && !device.IsUnreported
}

// GetCountUnchangedSince returns the revocation count of account, which may be nil, if its latest revocation precedes
// unixMs. Otherwise it returns 0.
func GetCountUnchangedSince(account *accountpb.Account, unixMs int64) uint64 {
	for _, status := range account.GetRevocations() {
		if status.RevocationCount == account.RevocationCount && status.ReportedUnixMs < unixMs {
			return account.RevocationCount
		}
	}
	return 0
}

func (e *editor) revokeDevice(command *accountpb.Revoke) error {
	row := getDevice(e.store, e.user, command.DeviceKey)
	isRevoked, needsSignIn := row.GetDevice().GetState() == korvelv1.Device_REVOKED, NeedsSignIn(e.caller, command.DeviceKey)
	isReport := !bytes.Equal(e.caller.DeviceKey, command.DeviceKey)
	isLateReport := isReport && row.GetDevice().GetIsUnreported()
	if isRevoked && !needsSignIn && !isLateReport {
		return nil
	}
	if err := e.checkCaller(); err != nil {
		return err
	}
	if row == nil {
		return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has no device %x", e.user, command.DeviceKey)
	}
	if !isRevoked {
		if err := e.checkSignInCount(command.SignInRevocationCount); needsSignIn && err != nil {
			return err
		}
		if isReport {
			e.holdRecovery()
			e.setReporter(row.Device)
		}
		row.Device.IsUnreported = !isReport && e.formatVersion >= firstHoldFormatVersion
		e.spendLinkTokens(1)
		e.recordRevocation(row)
	} else if isLateReport {
		e.reportSelfRevokedDevice(row)
	}
	if command.InnerCommit != nil {
		_ = e.commitInner(command.InnerCommit) // The revocation stands even if its commit lost a race.
	}
	return nil
}

// addRevocations returns an account's count after revokedCount more revocations. minCount is that of the ShardState.
func addRevocations(count, minCount uint64, revokedCount int) uint64 {
	if revokedCount == 0 {
		return count
	}
	return max(count, minCount) + uint64(revokedCount)
}

func (t *transaction) getMinRevocationCount() uint64 {
	if t.replayed != nil {
		return t.replayed.MinRevocationCount
	}
	return GetShardState(t.store).MinRevocationCount
}

// recordRevocation is step 1 of a revocation.
func (e *editor) recordRevocation(row *accountpb.DeviceRow) {
	key := row.Device.Key
	if e.formatVersion >= firstHoldFormatVersion {
		e.RecoveryHoldEndClockMs = getHoldEnd(e.Account) // The new status must not count as that of an earlier release.
	}
	e.RevocationCount = addRevocations(e.RevocationCount, e.getMinRevocationCount(), 1)
	if e.awaitsFormerGroups && e.FirstUnnotifiedCount == 0 && (e.MembershipVersion > 0 || len(e.Intents) > 0) {
		e.FirstUnnotifiedCount = e.RevocationCount
	}
	row.Device.State, row.Device.RevocationCount, row.Device.KeyPackage = korvelv1.Device_REVOKED, e.RevocationCount, nil
	e.setRow(tableDevice, key, row)
	e.deleteRow(tableLink, key)
	e.deleteRow(tableGenerations, key)
	e.deleteCatchUpRows(key)
	e.ActiveKeys, e.LinkingKeys = excludeKey(e.ActiveKeys, key), excludeKey(e.LinkingKeys, key)
	e.ApprovedKeys = nil // The revoked device may have approved them (P8).
	e.voidKeyPackages()
	e.voidReplacement()
	e.refillQuotas()
	e.Revocations = append(e.Revocations, &korvelv1.RevocationStatus{
		RevocationCount: e.RevocationCount, DeviceKey: key, ReportedUnixMs: e.unixMs, JobId: e.caller.GetJobId(),
		IsReported: isReported(row.Device) && e.store.GetCommandVersion() >= shard.Version4,
	})

	state := e.editShardState()
	state.LeaseCursor++
	entry := &servicepb.RevokedDevice{
		User: e.user, DeviceKey: key, RevocationCount: e.RevocationCount, AccountDeactivated: e.Deactivated,
	}
	e.store.Set(tableLeaseFeed.buildKey(encodeUint64(state.LeaseCursor)), encodeRow(entry))

	e.appendRecord(&korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_REVOCATION, Body: key})
	e.appendAuditEntry(korvelv1.AuditEntry_REVOKED, key)
	e.change.HasRevocation = true
}

// revokeAllDevices raises the revocation count by the number of active devices.
func (e *editor) revokeAllDevices() {
	for _, key := range e.LinkingKeys {
		e.cancelLinkRequest(key)
	}
	for _, key := range e.ActiveKeys {
		if row := getDevice(e.store, e.user, key); row != nil {
			e.recordRevocation(row)
		}
	}
}

func (e *editor) deactivateAccount() error {
	if err := e.checkCaller(); err != nil || e.Deactivated {
		return err
	}
	e.Deactivated, e.isModified = true, true
	e.EvictionCount = 0 // Earlier eviction requests left the right to rejoin.
	e.appendAuditEntry(korvelv1.AuditEntry_DEACTIVATED, nil)
	e.revokeAllDevices()
	return nil
}

func (t *transaction) confirmLeases(command *accountpb.ConfirmLeases) {
	state := t.editShardState()
	for state.ConfirmedCursor < min(command.Cursor, state.LeaseCursor) {
		state.ConfirmedCursor++
		if entry := getRow[servicepb.RevokedDevice](t.store, tableLeaseFeed.buildKey(encodeUint64(state.ConfirmedCursor))); entry != nil {
			e := t.editAccount(entry.User)
			e.EnforcedCount = entry.RevocationCount
			if state.ConfirmedCursor <= command.UnresolvedCursor {
				e.VoidingCount = max(e.VoidingCount, entry.RevocationCount)
			}
			e.markVisibleChange()
		}
		if state.ConfirmedCursor > maxLeaseBacklog {
			t.store.Delete(tableLeaseFeed.buildKey(encodeUint64(state.ConfirmedCursor - maxLeaseBacklog)))
		}
	}
}

// BuildLeaseGrant returns the revocations that the requesting gateway lacks. The caller sets the term.
func BuildLeaseGrant(reader shard.Reader, request *servicepb.LeaseRequest) *servicepb.LeaseGrant {
	grant := &servicepb.LeaseGrant{Cursor: GetShardState(reader).LeaseCursor}
	switch {
	case request.IsInitial || request.Cursor == grant.Cursor:
	case request.Cursor > grant.Cursor || grant.Cursor-request.Cursor > maxLeaseBacklog:
		grant.ResetSessions = true
	default:
		scanRows(reader, tableLeaseFeed.buildKey(nil), encodeUint64(request.Cursor+1), func(entry *servicepb.RevokedDevice) bool {
			grant.Revoked = append(grant.Revoked, entry)
			return true
		})
	}
	return grant
}

func (e *editor) recordEviction(command *accountpb.RecordEviction) {
	if command.Deactivated != e.Deactivated {
		return
	}
	for _, status := range e.Revocations {
		if !status.Done && e.EvictionCount < status.RevocationCount && status.RevocationCount <= command.RevocationCount {
			e.EvictionCount, e.isModified = status.RevocationCount, true
			if status.EvictedCount == 0 || e.store.GetCommandVersion() < shard.Version3 { // Otherwise countProgress has appended it.
				e.appendAuditEntry(korvelv1.AuditEntry_EVICTION_PROPOSED, status.DeviceKey)
			}
		}
	}
}

// countProgress credits the replacement of a leaf to each revocation that was waiting for it.
func (e *editor) countProgress(previous, next *korvelv1.Membership) {
	for _, status := range e.Revocations {
		switch {
		case status.Done || !isStale(previous, status.RevocationCount) || isStale(next, status.RevocationCount):
		case isMember(next):
			status.RefreshedCount++
			if next.Delegated {
				status.DelegatedCount++
			}
		case next.State == korvelv1.Membership_EVICTED || e.Deactivated:
			// A group evicts for a waiting sender without a request of the account.
			if status.EvictedCount == 0 && e.EvictionCount < status.RevocationCount && e.store.GetCommandVersion() >= shard.Version3 {
				e.appendAuditEntry(korvelv1.AuditEntry_EVICTION_PROPOSED, status.DeviceKey)
			}
			status.EvictedCount++
		}
	}
}

// settleRevocations enforces I6, from the histograms alone. An intent has the account's count when
// it is recorded, so the intents below a revocation's count are those that were open at its step 1.
func (e *editor) settleRevocations() {
	for _, status := range e.Revocations {
		if status.Done {
			continue
		}
		intentCount := CountBelow(e.Intents, status.RevocationCount)
		status.PendingCount = intentCount + CountBelow(e.Leaves, status.RevocationCount)
		e.settleSeal(status)
		isVoided := status.Sealed || status.RevocationCount > e.VoidingCount
		e.settleAcknowledgement(status, intentCount == 0 && isVoided && e.EnforcedCount >= status.RevocationCount)
		isNotified := e.FirstUnnotifiedCount == 0 || status.RevocationCount < e.FirstUnnotifiedCount
		if status.Acknowledged && status.PendingCount == 0 && isNotified {
			status.Done = true
			if status.RevocationCount == e.ReplacementCount {
				e.deleteRow(tableReplacement, nil)
			}
			e.setRow(tableDevice, status.DeviceKey, &accountpb.DeviceRow{
				Device: getDevice(e.store, e.user, status.DeviceKey).GetDevice(), FinalStatus: status,
			})
			e.appendAuditEntry(korvelv1.AuditEntry_REVOCATION_DONE, status.DeviceKey)
		}
	}
	e.Revocations = slices.DeleteFunc(e.Revocations, func(status *korvelv1.RevocationStatus) bool {
		return status.Done && status.RevocationCount < e.RevocationCount
	})
}
