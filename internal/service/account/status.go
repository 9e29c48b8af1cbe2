package account

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// IsPending reports whether account has a revocation, a late report or a deactivation that is not done.
func IsPending(account *accountpb.Account) bool {
	return HasRejoinsToCancel(account) || hasPendingRevocation(account) || len(account.GetUnacknowledgedReportKeys()) > 0
}

func hasPendingRevocation(account *accountpb.Account) bool {
	return slices.ContainsFunc(account.GetRevocations(), func(status *korvelv1.RevocationStatus) bool { return !status.Done })
}

// Listing is what the list of pending groups depends on besides the store.
type Listing struct {
	// IsOnline, whether the user has a connected device, affects only the reasons.
	IsOnline bool
	Layout   shard.Layout
}

// GetRevocation returns the status of one device's revocation.
func GetRevocation(
	reader shard.Reader, user string, request *korvelv1.GetRevocationRequest, listing Listing,
) (*korvelv1.RevocationStatus, error) {
	account := GetAccount(reader, user)
	status := findStatus(account, request.DeviceKey, func() *accountpb.DeviceRow { return getDevice(reader, user, request.DeviceKey) })
	if status == nil {
		return nil, korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has no revoked device %.32x", user, request.DeviceKey)
	}
	if request.ListPending && status.PendingCount > 0 {
		status.Pending = listPendingGroups(reader, user, account, status.RevocationCount, listing)
		status.PendingCount, status.UnsealedCount = uint32(len(status.Pending)), 0
		for _, group := range status.Pending {
			if !group.Sealed {
				status.UnsealedCount++
			}
		}
	}
	return status, nil
}

// findStatus returns nil unless deviceKey is revoked. It calls readDevice if account no longer lists the revocation.
func findStatus(account *accountpb.Account, deviceKey []byte, readDevice func() *accountpb.DeviceRow) *korvelv1.RevocationStatus {
	for _, status := range listStatuses(account) {
		if bytes.Equal(status.DeviceKey, deviceKey) {
			return status
		}
	}
	if status := readDevice().GetFinalStatus(); status != nil {
		status.Sealed = true // Format version 1 lacks the field.
		return buildVisibleStatus(account, status)
	}
	return nil
}

func listPendingGroups(
	reader shard.Reader, user string, account *accountpb.Account, revocationCount uint64, listing Listing,
) (pending []*korvelv1.PendingGroup) {
	listed := map[string]bool{}
	isSealed := func(groupID []byte) bool {
		return len(account.Seals) > 0 && IsShardSealed(account, revocationCount, servicepb.LocateGroup(listing.Layout, groupID))
	}
	addGroup := func(groupID []byte, reason korvelv1.PendingGroup_Reason) {
		if !listed[string(groupID)] {
			listed[string(groupID)] = true
			pending = append(pending, &korvelv1.PendingGroup{GroupId: groupID, Reason: reason, Sealed: isSealed(groupID)})
		}
	}
	for _, attempt := range ListIntents(reader, user, revocationCount) {
		addGroup(attempt.GroupId, korvelv1.PendingGroup_JOIN_UNRESOLVED)
	}
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		switch {
		case membership.State == korvelv1.Membership_EVICTED && !isSealed(membership.GroupId):
			addGroup(membership.GroupId, korvelv1.PendingGroup_AWAITING_SEAL)
		case !isStale(membership, revocationCount):
		case membership.RevocationCount < account.EvictionCount:
			addGroup(membership.GroupId, korvelv1.PendingGroup_EVICTION_PROPOSED)
		case !listing.IsOnline || account.CredentialRevocationCount < revocationCount:
			addGroup(membership.GroupId, korvelv1.PendingGroup_AWAITING_SIBLING)
		default:
			addGroup(membership.GroupId, korvelv1.PendingGroup_AWAITING_REFRESH)
		}
	})
	return pending
}

func visitMemberships(reader shard.Reader, user string, visit func(*korvelv1.Membership)) {
	scanRows(reader, tableMembership.buildUserKey(user, nil), nil, func(row *accountpb.MembershipRow) bool {
		visit(row.Membership)
		return true
	})
}

// ListStaleLeaves returns the memberships of user whose leaf is below revocationCount.
func ListStaleLeaves(reader shard.Reader, user string, revocationCount uint64) (stale []*korvelv1.Membership) {
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		if isStale(membership, revocationCount) {
			stale = append(stale, membership)
		}
	})
	return stale
}

// ListPendingUsers returns, in byte order, the users who have a revocation that is not done.
func ListPendingUsers(reader shard.Reader) []string { return listUsers(reader, tablePending) }

func listUsers(reader shard.Reader, t table) (users []string) {
	reader.Scan(t.buildKey(nil), (t + 1).buildKey(nil), func(key, _ []byte) bool {
		users = append(users, string(key[1:]))
		return true
	})
	return users
}

// SummarizeAccount returns the devices of user and the status of all its revocations.
func SummarizeAccount(reader shard.Reader, user string, unixMs int64) (*korvelv1.AccountSummary, error) {
	account := GetAccount(reader, user)
	if err := checkAccountExists(account, user); err != nil {
		return nil, err
	}
	summary := &korvelv1.AccountSummary{
		User: user, Name: buildDirectoryEntry(user, account).Binding.Name, Organization: GetOrganization(account),
		Deactivated: account.Deactivated, GroupCount: CountAll(account.Leaves), Devices: ListDevices(reader, user),
		RecoveryHoldEndUnixMs: estimateHoldEnd(reader, account, unixMs), IsNameReassigned: account.IsNameReassigned,
	}
	for _, device := range summary.Devices {
		if device.KeyPackage = nil; device.State != korvelv1.Device_REVOKED {
			continue
		}
		status, err := GetRevocation(reader, user, &korvelv1.GetRevocationRequest{DeviceKey: device.Key}, Listing{})
		if err != nil {
			return nil, err
		}
		summary.Revocations = append(summary.Revocations, status)
	}
	return summary, nil
}
