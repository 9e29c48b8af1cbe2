package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A revocation is enforced once its device is locked out and its groups are sealed, which needs no ledger. It is
// acknowledged once no rollback can reverse either (P9). See journal/enforced.md.

// settleAcknowledgement takes whether the device of status is locked out, and all its groups are sealed.
func (e *editor) settleAcknowledgement(status *korvelv1.RevocationStatus, isEnforced bool) {
	isDurable := true // Before version 4, ConfirmLeases followed the ledger.
	if e.store.GetCommandVersion() >= shard.Version4 {
		status.Enforced = status.Enforced || status.Acknowledged || isEnforced
		isEnforced, isDurable = status.Enforced, status.RevocationCount <= e.DurableCount
	}
	if !status.Acknowledged && isEnforced && isDurable {
		status.Acknowledged = true
		e.recordAcknowledgement(status.DeviceKey)
	}
}

// recordLateReport follows the report of a device that is already revoked. The stored status keeps its stages, so no
// step of the revocation is repeated. The caller stores row.
func (e *editor) recordLateReport(row *accountpb.DeviceRow) {
	if e.store.GetCommandVersion() < shard.Version4 {
		return
	}
	for _, status := range e.Revocations {
		if bytes.Equal(status.DeviceKey, row.Device.Key) {
			status.IsReported, status.IsReportedLate = true, true
		}
	}
	if row.FinalStatus != nil {
		row.FinalStatus.IsReported, row.FinalStatus.IsReportedLate = true, true
	}
	e.UnacknowledgedReportKeys, e.change.HasLateReport = append(e.UnacknowledgedReportKeys, row.Device.Key), true
	e.markVisibleChange()
}

// confirmDurability takes Command.confirm_durability and Command.durable_report_keys.
func (e *editor) confirmDurability(revocationCount uint64, reportKeys [][]byte) {
	for _, key := range reportKeys {
		e.UnacknowledgedReportKeys = excludeKey(e.UnacknowledgedReportKeys, key)
		e.markVisibleChange()
	}
	if revocationCount > e.DurableCount && e.store.GetCommandVersion() >= shard.Version4 {
		e.DurableCount = revocationCount
		e.markVisibleChange()
	}
}

// completeStatus returns status, or a copy if a release without the field enforced has written it.
func completeStatus(status *korvelv1.RevocationStatus) *korvelv1.RevocationStatus {
	if status.Acknowledged && !status.Enforced {
		status = status.CloneVT()
		status.Enforced = true
	}
	return status
}

// buildVisibleStatus returns status as clients see it: neither acknowledged nor done while a rollback can lose its report.
func buildVisibleStatus(account *accountpb.Account, status *korvelv1.RevocationStatus) *korvelv1.RevocationStatus {
	status = completeStatus(status)
	if containsKey(account.GetUnacknowledgedReportKeys(), status.DeviceKey) {
		status = status.CloneVT()
		status.Acknowledged, status.Done = false, false
	}
	return status
}

func listStatuses(account *accountpb.Account) (statuses []*korvelv1.RevocationStatus) {
	for _, status := range account.GetRevocations() {
		statuses = append(statuses, buildVisibleStatus(account, status))
	}
	return statuses
}

// isAcknowledged takes the key of a revoked device. The account lists every revocation that is not done.
func isAcknowledged(account *accountpb.Account, deviceKey []byte) bool {
	return !slices.ContainsFunc(account.GetRevocations(), func(status *korvelv1.RevocationStatus) bool {
		return !status.Acknowledged && bytes.Equal(status.DeviceKey, deviceKey)
	})
}

// AwaitsDurability reports whether account has a revocation or a late report that needs a Command.confirm_durability.
func AwaitsDurability(account *accountpb.Account) bool {
	for _, status := range account.GetRevocations() {
		if !status.Acknowledged && status.RevocationCount > account.DurableCount {
			return true
		}
	}
	return len(account.GetUnacknowledgedReportKeys()) > 0
}

// ListMemberShards returns the group shards in which the user has a leaf, an intent or the right to rejoin. Unlike
// BuildSealRequests it includes the refreshed groups, whose rollback would bring a stale leaf back.
func ListMemberShards(reader shard.Reader, user string, layout shard.Layout) map[shard.ID]bool {
	ids := map[shard.ID]bool{}
	for _, attempt := range ListIntents(reader, user, GetAccount(reader, user).GetRevocationCount()) {
		ids[servicepb.LocateGroup(layout, attempt.GroupId)] = true
	}
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		if membership.State != korvelv1.Membership_REMOVED {
			ids[servicepb.LocateGroup(layout, membership.GroupId)] = true
		}
	})
	return ids
}

// isRevocationStep reports whether command may be needed to lock out, seal or refresh. Its reply does not wait for the
// ledger. A device that revokes itself cannot watch the status, and a link is acknowledged by its reply.
func isRevocationStep(command *accountpb.Command) bool {
	switch body := command.Body.(type) {
	case *accountpb.Command_Revoke:
		return !bytes.Equal(body.Revoke.DeviceKey, command.Caller.GetDeviceKey())
	case *accountpb.Command_DecideReview: // Its removals follow. The step that closes the review waits, for this one too.
		return len(body.DecideReview.RevokedKeys) > 0
	case *accountpb.Command_InnerCommit:
		return len(body.InnerCommit.AddedKey) == 0
	}
	return command.GetUpload() != nil
}
