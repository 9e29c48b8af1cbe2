package account

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Seals are confirmed shard by shard, so the account stores the shards that have yet to confirm
// instead of a mark in each membership. See journal/seal.md.

// BuildSealRequests returns the request for each group shard that must enforce the account's revocation
// count. By I5 they cover every group that has, or can still get, a stale leaf.
func BuildSealRequests(reader shard.Reader, user string, layout shard.Layout) map[shard.ID]*servicepb.SealRequest {
	return buildSealRequests(reader, user, layout, false)
}

// buildSealRequests with includesAllGroups also covers those of BuildFormerSealRequests, whether or not they have been told.
func buildSealRequests(
	reader shard.Reader, user string, layout shard.Layout, includesAllGroups bool,
) map[shard.ID]*servicepb.SealRequest {
	requests := sealRequests{user, GetAccount(reader, user), layout, map[shard.ID]*servicepb.SealRequest{}}
	count, isListed := requests.account.GetRevocationCount(), map[string]bool{}
	addGroup := func(groupID []byte) {
		if !isListed[string(groupID)] {
			isListed[string(groupID)] = true
			requests.addGroup(groupID)
		}
	}
	for _, attempt := range ListIntents(reader, user, count) {
		addGroup(attempt.GroupId)
	}
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		if includesAllGroups || isStale(membership, count) || membership.State == korvelv1.Membership_EVICTED {
			addGroup(membership.GroupId)
		}
	})
	escrowKey := findCommonEscrowKey(requests.account.GetActiveKeys(), func(deviceKey []byte) []byte {
		return getDevice(reader, user, deviceKey).GetEscrowKey()
	})
	for _, request := range requests.byShard {
		request.EscrowKey = escrowKey
	}
	return requests.byShard
}

// BuildFormerSealRequests returns the requests for the groups that the user has left. They enforce nothing there, but
// the members may have been unable to follow a commit of the revoked device (P7). Until they have been told, a group
// with a new leaf counts too, since the user may have been added again after the revocation.
func BuildFormerSealRequests(reader shard.Reader, user string, layout shard.Layout) map[shard.ID]*servicepb.SealRequest {
	requests := sealRequests{user, GetAccount(reader, user), layout, map[shard.ID]*servicepb.SealRequest{}}
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		hasNewLeaf := isMember(membership) && !isStale(membership, requests.account.GetRevocationCount())
		if membership.State == korvelv1.Membership_REMOVED || hasNewLeaf && requests.account.GetFirstUnnotifiedCount() > 0 {
			requests.addGroup(membership.GroupId)
		}
	})
	return requests.byShard
}

type sealRequests struct {
	user    string
	account *accountpb.Account
	layout  shard.Layout
	byShard map[shard.ID]*servicepb.SealRequest
}

func (r sealRequests) addGroup(groupID []byte) {
	id := servicepb.LocateGroup(r.layout, groupID)
	if r.byShard[id] == nil {
		r.byShard[id] = &servicepb.SealRequest{
			User: r.user, RevocationCount: r.account.RevocationCount, DeviceKeys: r.account.ActiveKeys,
		}
	}
	r.byShard[id].GroupIds = append(r.byShard[id].GroupIds, groupID)
}

// IsShardSealed reports whether the groups of one shard are known to enforce revocationCount.
func IsShardSealed(account *accountpb.Account, revocationCount uint64, id shard.ID) bool {
	return slices.ContainsFunc(account.GetSeals(), func(progress *accountpb.SealProgress) bool {
		return progress.RevocationCount >= revocationCount && !listsShard(progress, uint32(id))
	})
}

func listsShard(progress *accountpb.SealProgress, id uint32) bool {
	return slices.ContainsFunc(progress.UnsealedShards, func(unsealed *accountpb.SealProgress_Shard) bool { return unsealed.Id == id })
}

// recordSeal merges progress, so that no group ever changes from sealed to unsealed.
func (e *editor) recordSeal(progress *accountpb.SealProgress) {
	index, found := slices.BinarySearchFunc(e.Seals, progress, func(a, b *accountpb.SealProgress) int {
		return cmp.Compare(a.RevocationCount, b.RevocationCount)
	})
	if !found {
		e.Seals = slices.Insert(e.Seals, index, progress.CloneVT())
	}
	merged := e.Seals[index]
	merged.UnsealedShards = slices.DeleteFunc(merged.UnsealedShards, func(unsealed *accountpb.SealProgress_Shard) bool {
		return !listsShard(progress, unsealed.Id)
	})
	if len(merged.UnsealedShards) == 0 {
		e.Seals = e.Seals[index:]
	}
	e.markVisibleChange()
}

// recordNotification takes Command.notified_count.
func (e *editor) recordNotification(revocationCount uint64) {
	switch {
	case e.FirstUnnotifiedCount == 0 || revocationCount < e.FirstUnnotifiedCount:
	case revocationCount < e.RevocationCount:
		e.FirstUnnotifiedCount = revocationCount + 1
	default:
		e.FirstUnnotifiedCount = 0
	}
}

// settleSeal completes status, whose PendingCount is that of the stale leaves and open attempts.
func (e *editor) settleSeal(status *korvelv1.RevocationStatus) {
	if status.Sealed {
		return
	}
	// A group that has evicted the user holds no leaf, but may still encrypt to the revoked device's key.
	unsealedCount := status.PendingCount + e.EvictedGroupCount
	for _, progress := range e.Seals {
		if progress.RevocationCount < status.RevocationCount {
			continue
		}
		var groupCount uint32
		for _, unsealed := range progress.UnsealedShards {
			groupCount += unsealed.GroupCount
		}
		unsealedCount = min(unsealedCount, groupCount)
	}
	status.Sealed, status.UnsealedCount = unsealedCount == 0, unsealedCount
	status.PendingCount += min(unsealedCount, e.EvictedGroupCount)
}
