package account

import (
	"slices"

	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (e *editor) appendAuditEntry(action korvelv1.AuditEntry_Action, deviceKey []byte) {
	e.storeAuditEntry(&korvelv1.AuditEntry{Action: action, DeviceKey: deviceKey})
}

func (e *editor) recordUndo(command *accountpb.RecordUndo) {
	e.storeAuditEntry(&korvelv1.AuditEntry{
		Action: korvelv1.AuditEntry_ADDITIONS_UNDONE, DeviceKey: command.DeviceKey,
		GroupId: command.GroupId, RemovedUserCount: command.RemovedUserCount,
	})
}

// storeAuditEntry completes entry and stores it for good. Its cursor is the time, the shard's entry count
// and a digest of the user, which tells shards apart.
func (e *editor) storeAuditEntry(entry *korvelv1.AuditEntry) {
	state := e.editShardState()
	state.AuditCount++
	entry.UnixMs, entry.User = e.unixMs, e.user
	entry.ActorDeviceKey, entry.Administrator = e.caller.GetDeviceKey(), e.caller.GetAdministrator()
	userDigest := computeDigest([]byte(e.user))[:8]
	entry.Cursor = slices.Concat(encodeUint64(uint64(e.unixMs)), encodeUint64(state.AuditCount), userDigest)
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
	return entries
}
