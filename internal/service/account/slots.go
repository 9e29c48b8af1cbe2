package account

import (
	"encoding/binary"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// MaxGroups bounds the slots of an account, and so the work of a revocation. Each open intent takes a
	// slot, and so does each leaf unless the user has asked to leave. An eviction keeps its slot for the rejoin (P7).
	MaxGroups = 32768
	// unattributedSlotCount is the number of slots beyond which an account records who filled each one.
	// Ordinary accounts stay below it and store nothing.
	unattributedSlotCount = 4096
)

func (e *editor) countSlots() uint32 {
	return CountAll(e.Leaves) - e.LeavingGroupCount + CountAll(e.Intents)
}

// selectSlotHolder returns the user to whom the slot of join is attributed, or an empty string.
func (e *editor) selectSlotHolder(join *servicepb.PrepareJoin, inviter *servicepb.Inviter) string {
	if !join.IsInvitation || e.countSlots() < unattributedSlotCount {
		return ""
	}
	return inviter.GetUser()
}

func (e *editor) checkFreeSlot(join *servicepb.PrepareJoin, inviter *servicepb.Inviter) *korvelv1.Error {
	slotCount, keepsEvictedSlots := e.countSlots(), e.store.GetCommandVersion() >= shard.Version4
	if keepsEvictedSlots {
		slotCount += e.EvictedGroupCount
	}
	hasSlot := func(membership *korvelv1.Membership) bool {
		return isMember(membership) || keepsEvictedSlots && membership.GetState() == korvelv1.Membership_EVICTED
	}
	if slotCount >= MaxGroups && !hasSlot(e.getMembership(join.Attempt.GroupId).GetMembership()) {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "user %q has reached the limit of %d groups", e.user, MaxGroups)
	}
	if holder := e.selectSlotHolder(join, inviter); holder != "" && e.countHeldSlots(holder) >= inviter.SlotLimit {
		return korvelv1.Errorf(korvelv1.Error_QUOTA_EXCEEDED,
			"user %q has added user %q to the limit of %d groups beyond the first %d",
			holder, e.user, inviter.SlotLimit, unattributedSlotCount)
	}
	return nil
}

func (e *editor) countHeldSlots(holder string) uint64 {
	value, found := e.store.Get(tableHeldSlots.buildUserKey(e.user, []byte(holder)))
	if !found {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

// adjustHeldSlots follows the creation or deletion of a row whose slot_holder is holder.
func (e *editor) adjustHeldSlots(holder string, delta int) {
	if holder == "" {
		return
	}
	if count := e.countHeldSlots(holder) + uint64(delta); count > 0 {
		e.store.Set(tableHeldSlots.buildUserKey(e.user, []byte(holder)), encodeUint64(count))
	} else {
		e.deleteRow(tableHeldSlots, []byte(holder))
	}
}

// transferSlot moves the slot of previous, which may be nil, to next. origin is the intent of a new leaf.
func (e *editor) transferSlot(previous, next *accountpb.MembershipRow, origin *accountpb.Intent) {
	switch wasMember := isMember(previous.GetMembership()); {
	case wasMember && isMember(next.Membership):
		next.SlotHolder, next.IsLeaving = previous.SlotHolder, previous.IsLeaving
	case wasMember && previous.IsLeaving:
		e.LeavingGroupCount--
	case wasMember:
		e.adjustHeldSlots(previous.SlotHolder, -1)
	case isMember(next.Membership):
		next.SlotHolder = origin.GetSlotHolder()
		e.adjustHeldSlots(next.SlotHolder, 1)
	}
}

// freeSlot follows a request to leave. The leaf stays in the index until a member commits its removal, so
// revocations still cover it.
func (e *editor) freeSlot(reported *korvelv1.Membership) {
	row := e.getMembership(reported.GroupId)
	if !isMember(row.GetMembership()) || row.IsLeaving || row.Membership.JoinSequence != reported.JoinSequence {
		return
	}
	e.adjustHeldSlots(row.SlotHolder, -1)
	row.SlotHolder, row.IsLeaving = "", true
	e.setRow(tableMembership, reported.GroupId, row)
	e.LeavingGroupCount++
	e.isModified = true
}
