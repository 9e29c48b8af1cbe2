package account

import (
	"cmp"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// tombstoneLifetime is how long a removal stays in the index for offline devices to read.
const tombstoneLifetime = 180 * 24 * time.Hour

func isMember(membership *korvelv1.Membership) bool {
	return membership.GetState() == korvelv1.Membership_MEMBER
}

// isStale reports whether membership is a leaf that the given revocation must replace (I2).
func isStale(membership *korvelv1.Membership, revocationCount uint64) bool {
	return isMember(membership) && membership.RevocationCount < revocationCount
}

// HasRejoinsToCancel reports whether account is deactivated, and a group still lets it rejoin.
func HasRejoinsToCancel(account *accountpb.Account) bool {
	return account.GetDeactivated() && account.GetEvictedGroupCount() > 0
}

// ListEvictions returns the memberships of the groups that user may rejoin.
func ListEvictions(reader shard.Reader, user string) (evictions []*korvelv1.Membership) {
	visitMemberships(reader, user, func(membership *korvelv1.Membership) {
		if membership.State == korvelv1.Membership_EVICTED {
			evictions = append(evictions, membership)
		}
	})
	return evictions
}

// isNewer orders two statements of one group. A removal that needs no commit keeps the sequence.
func isNewer(next, previous *korvelv1.Membership) bool {
	if next.Sequence == previous.Sequence {
		return next.State == korvelv1.Membership_REMOVED && previous.State != korvelv1.Membership_REMOVED
	}
	return next.Sequence > previous.Sequence
}

func (e *editor) getMembership(groupID []byte) *accountpb.MembershipRow {
	return getRow[accountpb.MembershipRow](e.store, tableMembership.buildUserKey(e.user, groupID))
}

// applyReport updates the index and closes the intent in one step, so that a leaf is always
// covered by one of them. Reports may arrive in any order and any number of times.
func (e *editor) applyReport(report *servicepb.MembershipReport) {
	if report.Undo != nil {
		e.recordUndoReport(report.Undo)
		return
	}
	var intent *accountpb.Intent
	if report.ClosedAttempt != nil {
		intent = e.getIntent(report.ClosedAttempt)
	}
	if membership := report.Membership; membership != nil {
		// By I5, a report about a group with no entry and no intent predates an expired tombstone.
		row, origin := e.getMembership(membership.GroupId), intent
		if origin == nil && !isMember(row.GetMembership()) {
			origin = e.findIntentInGroup(membership.GroupId)
		}
		if row != nil && isNewer(membership, row.Membership) || row == nil && origin != nil {
			e.replaceMembership(row, membership, origin)
		}
		if report.IsLeaving {
			e.freeSlot(membership)
		}
	}
	if intent != nil {
		e.closeIntent(intent, report.Membership)
	}
}

// findIntentInGroup returns the open intent with the lowest epoch, or nil.
func (e *editor) findIntentInGroup(groupID []byte) (found *accountpb.Intent) {
	scanRows(e.store, tableIntent.buildUserKey(e.user, groupID), nil, func(intent *accountpb.Intent) bool {
		found = intent
		return false
	})
	return found
}

// replaceMembership takes the intent that led to next as origin, if there is one.
func (e *editor) replaceMembership(previousRow *accountpb.MembershipRow, next *korvelv1.Membership, origin *accountpb.Intent) {
	if previousRow != nil {
		e.deleteRow(tableChange, encodeUint64(previousRow.Version))
	}
	e.MembershipVersion = max(e.MembershipVersion, e.getRollbackStart()) + 1
	next.Incarnation = korvelv1.GetIncarnation(e.MembershipVersion)
	next.CreatorTag = cmp.Or(previousRow.GetMembership().GetCreatorTag(), origin.GetJoin().GetCreatorTag())
	e.change.Memberships = append(e.change.Memberships, next)
	row := &accountpb.MembershipRow{Membership: next, Version: e.MembershipVersion}
	e.transferSlot(previousRow, row, origin)
	if previousRow.GetIsCountedAsEvicted() {
		e.EvictedGroupCount--
	}
	if next.State == korvelv1.Membership_EVICTED {
		row.IsCountedAsEvicted = true
		e.EvictedGroupCount++
	}
	e.setRow(tableMembership, next.GroupId, row)
	e.setRow(tableChange, encodeUint64(row.Version), next)
	if next.State == korvelv1.Membership_REMOVED {
		e.scheduleExpiry(e.unixMs+tombstoneLifetime.Milliseconds(), &accountpb.Expiry{Tombstone: row})
	}
	if previous := previousRow.GetMembership(); isMember(previous) {
		e.Leaves = adjustBucket(e.Leaves, previous.RevocationCount, -1)
		e.countProgress(previous, next)
	}
	if isMember(next) {
		e.Leaves = adjustBucket(e.Leaves, next.RevocationCount, 1)
	}
	e.markVisibleChange()
}

func (e *editor) deleteTombstone(tombstone *accountpb.MembershipRow) {
	if groupID := tombstone.Membership.GroupId; e.getMembership(groupID).GetVersion() == tombstone.Version {
		e.deleteRow(tableMembership, groupID)
		e.deleteRow(tableChange, encodeUint64(tombstone.Version))
	}
}

// adjustBucket adds delta to a histogram, which stays sorted and has no empty bucket.
func adjustBucket(buckets []*accountpb.Bucket, revocationCount uint64, delta int) []*accountpb.Bucket {
	index, found := slices.BinarySearchFunc(buckets, revocationCount, func(bucket *accountpb.Bucket, count uint64) int {
		return cmp.Compare(bucket.RevocationCount, count)
	})
	if !found {
		buckets = slices.Insert(buckets, index, &accountpb.Bucket{RevocationCount: revocationCount})
	}
	if buckets[index].Size += uint32(delta); buckets[index].Size == 0 {
		return slices.Delete(buckets, index, index+1)
	}
	return buckets
}

// CountBelow sums the buckets whose revocation count is below revocationCount.
func CountBelow(buckets []*accountpb.Bucket, revocationCount uint64) (total uint32) {
	for _, bucket := range buckets {
		if bucket.RevocationCount < revocationCount {
			total += bucket.Size
		}
	}
	return total
}

// CountAll sums all buckets.
func CountAll(buckets []*accountpb.Bucket) uint32 { return CountBelow(buckets, math.MaxUint64) }
