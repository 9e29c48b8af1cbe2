package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxUsersPerAuditEntry keeps the largest page of the log below the message limit of a gRPC client.
const maxUsersPerAuditEntry = 10

func (e *editor) appendAuditEntry(action korvelv1.AuditEntry_Action, deviceKey []byte) {
	e.storeAuditEntry(&korvelv1.AuditEntry{Action: action, DeviceKey: deviceKey})
}

func (e *editor) recordUndo(command *accountpb.RecordUndo) {
	removedUsers := e.selectUnrecorded(command.UndoId, korvelv1.AuditEntry_ADDITIONS_UNDONE, command.RemovedUsers)
	reinstatedUsers := e.selectUnrecorded(command.UndoId, korvelv1.AuditEntry_REMOVALS_UNDONE, command.ReinstatedUsers)
	if command.RemovedUserCount > 0 {
		e.storeAuditEntry(&korvelv1.AuditEntry{
			Action: korvelv1.AuditEntry_ADDITIONS_UNDONE, DeviceKey: command.DeviceKey,
			GroupId: command.GroupId, RemovedUserCount: command.RemovedUserCount,
		})
	}
	for users := range slices.Chunk(removedUsers, maxUsersPerAuditEntry) {
		e.storeAuditEntry(&korvelv1.AuditEntry{
			Action: korvelv1.AuditEntry_ADDITIONS_UNDONE, DeviceKey: command.DeviceKey,
			GroupId: command.GroupId, RemovedUserCount: uint32(len(users)), AffectedUsers: users,
		})
	}
	for users := range slices.Chunk(reinstatedUsers, maxUsersPerAuditEntry) {
		e.storeAuditEntry(&korvelv1.AuditEntry{
			Action: korvelv1.AuditEntry_REMOVALS_UNDONE, DeviceKey: command.DeviceKey,
			GroupId: command.GroupId, ReinstatedUserCount: uint32(len(users)), AffectedUsers: users,
		})
	}
}

// selectUnrecorded returns users only the first time, since both the reply and the group's report describe an undo.
// A command of release 0.2.0 has no undoID.
func (e *editor) selectUnrecorded(undoID []byte, action korvelv1.AuditEntry_Action, users []string) []string {
	if len(undoID) == 0 || len(users) == 0 {
		return users
	}
	key := computeDigest(slices.Concat(undoID, encodeRow(&korvelv1.AuditEntry{Action: action, AffectedUsers: users})))
	if e.hasRow(tableRecordedUndo, key) {
		return nil
	}
	e.store.Set(tableRecordedUndo.buildUserKey(e.user, key), nil)
	return users
}

func (e *editor) recordUndoReport(undo *servicepb.UndoReport) {
	reporter := e.caller
	e.caller = &servicepb.Caller{DeviceKey: undo.ActorDeviceKey, Administrator: undo.Administrator}
	if undo.Owner == "" {
		e.recordUndo(&accountpb.RecordUndo{
			UndoId: undo.UndoId, DeviceKey: undo.DeviceKey, GroupId: undo.GroupId,
			RemovedUsers: undo.RemovedUsers, ReinstatedUsers: undo.ReinstatedUsers,
		})
	} else if e.HeadSequence > 0 && undo.Organization != GetOrganization(e.Account) {
		e.recordForeignUndo(undo)
	}
	e.caller = reporter
}

// recordForeignUndo follows the removal or reinstatement of this user by an undo in another organization.
func (e *editor) recordForeignUndo(undo *servicepb.UndoReport) {
	entry := &korvelv1.AuditEntry{
		Action: korvelv1.AuditEntry_ADDITIONS_UNDONE, GroupId: undo.GroupId, ForeignUser: undo.Owner, ForeignOrganization: undo.Organization,
		RemovedUserCount: uint32(len(undo.RemovedUsers)), ReinstatedUserCount: uint32(len(undo.ReinstatedUsers)),
	}
	if entry.RemovedUserCount == 0 {
		entry.Action = korvelv1.AuditEntry_REMOVALS_UNDONE
	}
	if entry.AffectedUsers = e.selectUnrecorded(undo.UndoId, entry.Action, []string{e.user}); entry.AffectedUsers != nil {
		e.storeAuditEntry(entry)
	}
}

// storeAuditEntry completes entry and stores it for good. Its cursor is the time, the shard's entry count
// and a digest of the user, which tells shards apart.
func (e *editor) storeAuditEntry(entry *korvelv1.AuditEntry) {
	state := e.editShardState()
	state.AuditCount++
	entry.UnixMs, entry.User = e.unixMs, e.user
	entry.ActorDeviceKey, entry.Administrator = e.caller.GetDeviceKey(), e.caller.GetAdministrator()
	entry.JobId = e.caller.GetJobId()
	userDigest := computeDigest([]byte(e.user))[:8]
	entry.Cursor = slices.Concat(encodeUint64(uint64(e.unixMs)), encodeUint64(state.AuditCount), userDigest)
	e.auditEntries = append(e.auditEntries, entry)
	e.writeAuditEntry(entry)
}

// replayAuditEntry stores an entry from the ledger with its original time and cursor.
func (e *editor) replayAuditEntry(entry *korvelv1.AuditEntry) {
	if entry.Action == korvelv1.AuditEntry_REVOCATION_ACKNOWLEDGED {
		if repeated := e.findAcknowledgement(entry.DeviceKey); repeated != nil { // beginIncarnation has appended it.
			e.store.Delete(buildAuditKey(GetOrganization(e.Account), repeated.Cursor))
			e.deleteRow(tableUserAudit, repeated.Cursor)
		}
	}
	e.editShardState().AuditCount++
	e.writeAuditEntry(entry)
}

// recordAcknowledgement appends no second entry when a restore makes the gateways confirm a revocation again.
func (e *editor) recordAcknowledgement(deviceKey []byte) {
	if e.store.GetCommandVersion() < shard.Version3 || e.getRollbackStart() == 0 || e.findAcknowledgement(deviceKey) == nil {
		e.appendAuditEntry(korvelv1.AuditEntry_REVOCATION_ACKNOWLEDGED, deviceKey)
	}
}

func (e *editor) findAcknowledgement(deviceKey []byte) (found *korvelv1.AuditEntry) {
	scanRows(e.store, tableUserAudit.buildUserKey(e.user, nil), nil, func(entry *korvelv1.AuditEntry) bool {
		if entry.Action == korvelv1.AuditEntry_REVOCATION_ACKNOWLEDGED && bytes.Equal(entry.DeviceKey, deviceKey) {
			found = entry
		}
		return found == nil
	})
	return found
}

func (e *editor) writeAuditEntry(entry *korvelv1.AuditEntry) {
	e.store.Set(buildAuditKey(GetOrganization(e.Account), entry.Cursor), encodeRow(entry))
	e.setRow(tableUserAudit, entry.Cursor, entry)
}

func buildAuditKey(organization string, cursor []byte) []byte {
	if organization == korvelv1.DefaultOrganization { // It has the entries of format version 1.
		return tableShardAudit.buildKey(cursor)
	}
	return tableOrganizationAudit.buildUserKey(organization, cursor)
}

// ReadAuditLog returns the matching entries, newest first. A zero limit means no limit.
func ReadAuditLog(reader shard.Reader, query *servicepb.AuditQuery) (entries []*korvelv1.AuditEntry) {
	request, prefix := query.Request, buildAuditKey(query.Organization, nil)
	if request.User != "" {
		if GetOrganization(GetAccount(reader, request.User)) != query.Organization {
			return nil
		}
		prefix = tableUserAudit.buildUserKey(request.User, nil)
	}
	end := shard.ComputePrefixEnd(prefix)
	if len(request.BeforeCursor) > 0 {
		end = slices.Concat(prefix, request.BeforeCursor)
	}
	reader.ScanReverse(prefix, end, func(_, value []byte) bool {
		entries = append(entries, decodeRow[korvelv1.AuditEntry](value))
		return len(entries) != int(request.Limit)
	})
	fillAuditNames(reader, entries)
	return entries
}

func fillAuditNames(reader shard.Reader, entries []*korvelv1.AuditEntry) {
	holders := map[string]*servicepb.DirectoryEntry{}
	for _, entry := range entries {
		if holders[entry.User] == nil {
			holders[entry.User] = GetDirectoryEntry(reader, entry.User)
		}
		holder := holders[entry.User]
		entry.UserName, entry.IsNameReassigned = holder.GetBinding().GetName(), holder.GetIsNameReassigned()
		entry.DeviceName = getDevice(reader, entry.User, entry.DeviceKey).GetDevice().GetName()
		entry.ActorDeviceName = getDevice(reader, entry.User, entry.ActorDeviceKey).GetDevice().GetName()
	}
}
