package account

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// rowsPerAccount is the weight of an account without memberships in a RESTORE_ACCOUNTS step.
const rowsPerAccount = 32

// ReadRestoreStep answers a step that only reads, and returns nil for any other.
func ReadRestoreStep(reader shard.Reader, step *servicepb.RestoreStep) *servicepb.RestoreResult {
	switch step.Kind {
	case servicepb.RestoreStep_GET_INCARNATION:
		return &servicepb.RestoreResult{Incarnation: GetShardState(reader).Incarnation}
	case servicepb.RestoreStep_LIST_REMOVALS:
		return listRemovals(reader, step.Cursor)
	}
	return nil
}

func listRemovals(reader shard.Reader, cursor []byte) *servicepb.RestoreResult {
	result, rowCount := &servicepb.RestoreResult{}, 0
	reader.Scan(tableMembership.buildKey(cursor), (tableMembership + 1).buildKey(nil), func(key, value []byte) bool {
		if rowCount++; rowCount > servicepb.MaxRestoreRows {
			result.NextCursor = bytes.Clone(key[1:])
			return false
		}
		if membership := decodeRow[accountpb.MembershipRow](value).Membership; membership.State == korvelv1.Membership_REMOVED {
			user := string(key[2 : len(key)-len(membership.GroupId)])
			result.Reports = append(result.Reports, &servicepb.MembershipReport{User: user, Membership: membership})
		}
		return true
	})
	return result
}

func (t *transaction) applyRestoreStep(step *servicepb.RestoreStep) {
	t.result.Restore = &servicepb.RestoreResult{}
	switch step.Kind {
	case servicepb.RestoreStep_BEGIN:
		t.beginIncarnation(step)
	case servicepb.RestoreStep_APPLY_MEMBERS:
		for _, report := range step.Reports {
			t.editAccount(report.User).restoreMembership(report)
		}
	case servicepb.RestoreStep_RESTORE_ACCOUNTS:
		t.restoreAccounts(step)
	}
}

func (t *transaction) beginIncarnation(step *servicepb.RestoreStep) {
	state := t.editShardState()
	if state.Incarnation >= step.Incarnation {
		return
	}
	state.Incarnation, t.result.IsNewIncarnation = step.Incarnation, true
	if t.store.GetCommandVersion() >= shard.Version4 {
		state.MinRevocationCount = korvelv1.ComputeIncarnationStart(step.Incarnation)
	}
	if step.IsRolledBack {
		// A gateway may have a cursor of the lost history. The jump makes it end its sessions.
		t.confirmLeases(&accountpb.ConfirmLeases{Cursor: state.LeaseCursor})
		start := korvelv1.ComputeIncarnationStart(step.Incarnation)
		state.RollbackIncarnation, state.LeaseCursor, state.ConfirmedCursor = step.Incarnation, start, start
		deletePrefix(t.store, tableLeaseFeed.buildKey(nil))
	}
}

// newLostDeviceError refuses an enrolled device that the shard does not list as one. Only the operator's resume makes
// that final. Without one, the nodes may be on the wrong volumes.
func newLostDeviceError(state *accountpb.ShardState, caller *servicepb.Caller) *korvelv1.Error {
	if state.RollbackIncarnation > korvelv1.GetIncarnation(caller.AccountSequence) {
		return korvelv1.Errorf(korvelv1.Error_DEVICE_REVOKED, "a restore has lost the enrolment or link of device %x",
			caller.DeviceKey)
	}
	return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE,
		"the service has no record of device %x: its nodes may be on old or empty volumes", caller.DeviceKey)
}

// getRollbackStart returns a sequence and membership version above all that the shard has lost.
func (t *transaction) getRollbackStart() uint64 {
	if t.rollbackStart == nil {
		t.rollbackStart = new(korvelv1.ComputeIncarnationStart(GetShardState(t.store).RollbackIncarnation))
	}
	return *t.rollbackStart
}

// restoreMembership is applyReport without I5, because the intent may be lost.
func (e *editor) restoreMembership(report *servicepb.MembershipReport) {
	next := report.Membership
	row := e.getMembership(next.GroupId)
	// A revocation must reach a group that its device has joined and left since the backup, even if the account's creation is lost.
	keepsRemoval := e.store.GetCommandVersion() >= shard.Version4 &&
		e.getRollbackStart() == korvelv1.ComputeIncarnationStart(e.editShardState().Incarnation)
	if row != nil && isNewer(next, row.Membership) || row == nil && (next.State != korvelv1.Membership_REMOVED || keepsRemoval) {
		e.replaceMembership(row, next, nil)
	}
	if !hasKnownOrganization(e.Account) && report.Organization != "" && e.HeadSequence+e.MembershipVersion > 0 {
		e.Organization, e.isModified = report.Organization, true
	}
	// The group proves that the ledger lacks a revocation or the account's creation.
	if report.KnownRevocationCount > e.RevocationCount || e.HeadSequence == 0 && e.MembershipVersion > 0 {
		e.revokeUnverifiedDevices()
		e.appendToLedger(nil)
	}
}

// revokeUnverifiedDevices is for an account that may lack a revocation. It raises the revocation count
// above any that is lost, so every leaf is stale until the user recovers the account.
func (e *editor) revokeUnverifiedDevices() {
	start := korvelv1.ComputeIncarnationStart(e.editShardState().Incarnation)
	if e.RevocationCount >= start && len(e.ActiveKeys) == 0 {
		return
	}
	e.RevocationCount = max(e.RevocationCount, start)
	if len(e.ActiveKeys) == 0 {
		// The status of a revocation drives seals and evictions, and it needs a device.
		key := computeDigest(encodeUint64(start))[:ed25519.PublicKeySize]
		e.activateDevice(&korvelv1.Device{Key: key, Name: "devices lost in a restore", CreatedUnixMs: e.unixMs}, nil)
	}
	if e.store.GetCommandVersion() >= shard.Version3 {
		e.markUnreported(e.ActiveKeys)
	}
	e.revokeAllDevices()
}

func (t *transaction) restoreAccounts(step *servicepb.RestoreStep) {
	var users []string
	result, rowCount := t.result.Restore, 0
	t.store.Scan(tableAccount.buildKey(step.Cursor), (tableAccount + 1).buildKey(nil), func(key, value []byte) bool {
		if rowCount >= servicepb.MaxRestoreRows {
			result.NextCursor = bytes.Clone(key[1:])
			return false
		}
		users = append(users, string(key[1:]))
		rowCount += rowsPerAccount + int(CountAll(decodeRow[accountpb.Account](value).Leaves))
		return true
	})
	start := korvelv1.ComputeIncarnationStart(step.Incarnation)
	// The shard stays fenced until the seals are applied, and grants no lease before then. So a replayed revocation
	// never reads as unsealed or unacknowledged.
	isFenced := t.getRollbackStart() == start && t.store.GetCommandVersion() >= shard.Version3
	if isFenced {
		t.confirmLeases(&accountpb.ConfirmLeases{Cursor: t.editShardState().LeaseCursor})
	}
	for _, user := range users {
		e := t.editAccount(user)
		if step.RevokesAllDevices {
			e.revokeUnverifiedDevices()
		}
		e.restoreIndex(step)
		if e.MinCredentialEpoch < start && e.getRollbackStart() == start {
			e.discardLostSecrets(start)
		}
		if e.RevocationCount > 0 {
			e.reopenRevocations()
		}
		if isFenced && IsPending(e.Account) {
			e.recordSeal(&accountpb.SealProgress{RevocationCount: e.RevocationCount})
			e.confirmDurability(e.RevocationCount, e.UnacknowledgedReportKeys)
		}
		if e.RevocationCount >= start {
			result.RevokedAccountCount++
		}
	}
	result.RestoredCount = uint32(len(users))
}

// restoreIndex ends each membership that its rolled-back group has not reported, and gives the others a
// version that no device has seen.
func (e *editor) restoreIndex(step *servicepb.RestoreStep) {
	var rows []*accountpb.MembershipRow
	scanRows(e.store, tableMembership.buildUserKey(e.user, nil), nil, func(row *accountpb.MembershipRow) bool {
		rows = append(rows, row)
		return true
	})
	layout := shard.Layout{GroupShardCount: len(step.IsGroupShardRolledBack)}
	start := korvelv1.ComputeIncarnationStart(step.Incarnation)
	for _, row := range rows {
		entry := row.Membership
		isUnreported := step.IsGroupShardRolledBack[servicepb.LocateGroup(layout, entry.GroupId).Index()] &&
			entry.Sequence < start
		if isUnreported && entry.State != korvelv1.Membership_REMOVED {
			e.replaceMembership(row, &korvelv1.Membership{
				GroupId: entry.GroupId, State: korvelv1.Membership_REMOVED, Sequence: start,
			}, nil)
		} else if row.Version < e.getRollbackStart() {
			e.replaceMembership(row, entry.CloneVT(), nil)
		}
	}
}

// discardLostSecrets ensures that no generation or single-use KeyPackage of the lost history is issued
// again, and tells the devices.
func (e *editor) discardLostSecrets(start uint64) {
	e.MinCredentialEpoch, e.MembershipVersion = start, max(e.MembershipVersion, start)
	ref, expiryUnixMs, lastResort := e.LastResortRef, e.LastResortExpiryUnixMs, e.getKeyPackage(e.LastResortRef)
	e.voidKeyPackages()
	if lastResort != nil {
		e.setRow(tableKeyPackage, ref, lastResort)
		e.LastResortRef, e.LastResortExpiryUnixMs = ref, expiryUnixMs
	}
	record := &korvelv1.AccountRecord{Kind: korvelv1.AccountRecord_RESTORE}
	// Only an account whose creation is lost has no GroupInfo, and it has no device either.
	if info, err := mls.ParseGroupInfo(GetInnerGroup(e.store, e.user).GetGroupInfo()); err == nil {
		record.Body = info.Context.ConfirmedTranscriptHash
	}
	e.appendRecord(record)
}

// reopenRevocations restores I6 and P8: a rolled-back group may have a stale leaf again, and has lost
// its seal and its eviction request.
func (e *editor) reopenRevocations() {
	if CountBelow(e.Leaves, e.RevocationCount)+e.EvictedGroupCount == 0 {
		return
	}
	for _, device := range ListDevices(e.store, e.user) {
		status := getDevice(e.store, e.user, device.Key).GetFinalStatus()
		if status == nil || CountBelow(e.Leaves, status.RevocationCount) == 0 {
			continue
		}
		// ListDevices adds fields that the row may lack.
		e.setRow(tableDevice, device.Key, &accountpb.DeviceRow{Device: getDevice(e.store, e.user, device.Key).Device})
		e.Revocations = slices.DeleteFunc(e.Revocations, func(kept *korvelv1.RevocationStatus) bool {
			return kept.RevocationCount == status.RevocationCount
		})
		status.Done, status.RefreshedCount, status.DelegatedCount, status.EvictedCount = false, 0, 0, 0
		e.Revocations = append(e.Revocations, status)
	}
	for _, status := range e.Revocations {
		if !status.Done { // A device may have heard that it is done.
			status.ReopenedIncarnation = e.editShardState().Incarnation
		}
	}
	slices.SortFunc(e.Revocations, func(a, b *korvelv1.RevocationStatus) int {
		return cmp.Compare(a.RevocationCount, b.RevocationCount)
	})
	e.EvictionCount, e.ReopenedUnixMs, e.change.HasRevocation = 0, e.unixMs, true
	e.markVisibleChange()
}

// ListSeals returns the seals that the accounts in changes need. They cover the groups without a stale leaf too, because
// a replayed revocation does not show which of those have been told (P7).
func ListSeals(reader shard.Reader, changes []*Change, layout shard.Layout) (seals []*servicepb.SealRequest) {
	for _, change := range changes {
		if change.Account.RevocationCount > 0 {
			seals = slices.AppendSeq(seals, maps.Values(buildSealRequests(reader, change.User, layout, true)))
		}
	}
	return seals
}
