package account

import (
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// PendingLeafKey classifies the pending leaves of a batch.
type PendingLeafKey struct {
	GroupID  string
	Reason   korvelv1.PendingGroup_Reason
	IsSealed bool
}

// BatchStatus is the state of the devices of an accountpb.DeviceBatch.
type BatchStatus struct {
	// Progress has neither reasons nor offline groups.
	Progress *korvelv1.RevocationJobProgress
	// Unreported are the devices that need a Revoke command.
	Unreported []*korvelv1.DeviceReference
	// LeafCounts is filled with DeviceBatch.counts_reasons.
	LeafCounts map[PendingLeafKey]uint64
}

// BuildUserCaller returns a copy of an administrator's caller that acts on user.
func BuildUserCaller(administrator *servicepb.Caller, user string) *servicepb.Caller {
	caller := administrator.CloneVT()
	caller.User = user
	return caller
}

// ReadBatchStatus calls getListing only for DeviceBatch.counts_reasons.
func ReadBatchStatus(reader shard.Reader, batch *accountpb.DeviceBatch, getListing func(user string) Listing) *BatchStatus {
	s := &BatchStatus{Progress: &korvelv1.RevocationJobProgress{}, LeafCounts: map[PendingLeafKey]uint64{}}
	for _, devices := range SplitByUser(batch.Devices, 1) {
		user := devices[0].User
		account, err := AuthorizeCaller(reader, BuildUserCaller(batch.Caller, user))
		if err != nil {
			s.Progress.UnknownCount += uint32(len(devices))
			continue
		}
		needsRecovery := len(account.ActiveKeys) == 0 && !account.Deactivated
		var latest *korvelv1.RevocationStatus
		for _, device := range devices {
			status := s.countDevice(reader, account, device)
			if status.GetRevocationCount() > latest.GetRevocationCount() {
				latest = status
			}
			if status != nil && batch.ListsDevices {
				listed := &korvelv1.JobDevice{User: user, Status: status, NeedsRecovery: needsRecovery}
				s.Progress.Devices = append(s.Progress.Devices, listed)
			}
		}
		if latest == nil {
			continue
		}
		// The latest revocation waits for every leaf that an earlier one does.
		s.Progress.AwaitingRecoveryCount += countIf(needsRecovery)
		s.Progress.RefreshedLeafCount += uint64(latest.RefreshedCount)
		s.Progress.EvictedLeafCount += uint64(latest.EvictedCount)
		if !batch.CountsReasons || latest.PendingCount == 0 {
			s.Progress.PendingLeafCount += uint64(latest.PendingCount)
			continue
		}
		for _, group := range listPendingGroups(reader, user, account, latest.RevocationCount, getListing(user)) {
			s.LeafCounts[PendingLeafKey{string(group.GroupId), group.Reason, group.Sealed}]++
			s.Progress.PendingLeafCount++
		}
	}
	return s
}

// countDevice returns the status of the device's revocation, or nil if there is none.
func (s *BatchStatus) countDevice(
	reader shard.Reader, account *accountpb.Account, device *korvelv1.DeviceReference,
) *korvelv1.RevocationStatus {
	row := getDevice(reader, device.User, device.DeviceKey)
	if row == nil {
		s.Progress.UnknownCount++
		return nil
	} else if !isReported(row.Device) {
		s.Unreported = append(s.Unreported, device)
		return nil
	}
	status := findStatus(account, device.DeviceKey, func() *accountpb.DeviceRow { return row })
	s.Progress.RecordedCount++
	s.Progress.SealedCount += countIf(status.GetSealed())
	s.Progress.EnforcedCount += countIf(status.GetEnforced())
	s.Progress.AcknowledgedCount += countIf(status.GetAcknowledged())
	s.Progress.DoneCount += countIf(status.GetDone())
	return status
}

func countIf(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}
