package fanout

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"time"

	"korvel.example/korvel/internal/platform/prefetch"
	"korvel.example/korvel/internal/service/servicepb"
)

// membershipIndex relates the followed users and their groups. A gateway has millions of groups and
// memberships. They hold no pointers, so the garbage collector does not scan them.
type membershipIndex struct {
	groups          slab[group]
	groupSlots      map[GroupID]uint32
	users           slab[*user]
	usersByName     map[string]*user
	members         memberArena
	membershipCount int
}

// group is the entry of a group that has a followed member or an unanswered query.
type group struct {
	id GroupID
	// head is the last record of the stream. It is only a lower bound while there is no member.
	head uint64
	// lastRemoval is an upper bound of the latest removal that the stream has carried or skipped.
	lastRemoval    uint64
	lastRecordTime time.Duration
	members        memberSet
	slot           uint32
	queryCount     uint32
	tableIndex     uint32
	// isBurst reports that the last record followed another within activeDuration.
	isBurst bool
	// isHeld reports an entry in lazyCommits.held.
	isHeld bool
	// isHeaderOnly reports that no member is online.
	isHeaderOnly bool
}

// member is a followed user of one group.
type member struct {
	// firstSequence is a record from which the user may read. The membership may be older.
	firstSequence uint64
	userSlot      uint32
	// isPrompt marks a member who has been pushed the group's held commits.
	isPrompt bool
}

// user is a followed user.
type user struct {
	name       string
	nameHash   uint32
	slot       uint32
	groupSlots []uint32
	// subscribers are the sessions that are pushed records.
	subscribers []*Subscriber
	// sessionCount also includes those whose first request is not answered.
	sessionCount int
	// isOnline lasts from a subscription until some time after offlineTime.
	isOnline    bool
	offlineTime time.Duration
	// expiry is when the user is evicted, if there is no session then.
	expiry    time.Duration
	isEvicted bool
	loadState loadState
	// loadWaiters wait for loadState to leave loadRunning, the first of them since loadWaitTime.
	loadWaiters  []*call
	loadWaitTime time.Duration
}

func (x *membershipIndex) findGroup(id GroupID) *group {
	if slot, found := x.groupSlots[id]; found {
		return x.groups.getElement(slot)
	}
	return nil
}

func (x *membershipIndex) addGroup(id GroupID, tableIndex int) *group {
	slot := x.groups.allocateSlot()
	g := x.groups.getElement(slot)
	x.groupSlots[id], *g = slot, group{id: id, slot: slot, tableIndex: uint32(tableIndex)}
	return g
}

func (x *membershipIndex) deleteGroup(g *group) {
	delete(x.groupSlots, g.id)
	x.groups.releaseSlot(g.slot)
}

func (x *membershipIndex) getOrAddUser(name string) *user {
	u := x.usersByName[name]
	if u == nil {
		u = &user{name: name, nameHash: servicepb.HashUser(name), slot: x.users.allocateSlot()}
		x.usersByName[name], *x.users.getElement(u.slot) = u, u
	}
	return u
}

// deleteUser requires that u has no group.
func (x *membershipIndex) deleteUser(u *user) {
	u.isEvicted = true
	delete(x.usersByName, u.name)
	x.users.releaseSlot(u.slot)
}

func (x *membershipIndex) getUser(m *member) *user { return *x.users.getElement(m.userSlot) }

// scanGroups yields the groups of u, which must not change meanwhile. Their cache misses overlap.
func (x *membershipIndex) scanGroups(u *user) iter.Seq[*group] {
	const prefetchDistance = 16
	return func(yield func(*group) bool) {
		for index := -prefetchDistance; index < len(u.groupSlots); index++ {
			if ahead := index + prefetchDistance; ahead < len(u.groupSlots) {
				prefetch.LoadObject(x.groups.getElement(u.groupSlots[ahead]))
			}
			if index >= 0 && !yield(x.groups.getElement(u.groupSlots[index])) {
				return
			}
		}
	}
}

// listMembers returns a slice, sorted by userSlot, that is valid until any membership changes.
func (x *membershipIndex) listMembers(g *group) []member { return x.members.getMembers(g.members) }

func (x *membershipIndex) searchMember(g *group, u *user) (index int, found bool) {
	return slices.BinarySearchFunc(x.listMembers(g), u.slot, func(m member, slot uint32) int { return cmp.Compare(m.userSlot, slot) })
}

// findMember returns nil, or an element of listMembers.
func (x *membershipIndex) findMember(g *group, u *user) *member {
	if index, found := x.searchMember(g, u); found {
		return &x.listMembers(g)[index]
	}
	return nil
}

// addMember records that u is a member of g from firstSequence on.
func (x *membershipIndex) addMember(g *group, u *user, firstSequence uint64) *member {
	index, found := x.searchMember(g, u)
	if !found {
		x.members.resizeSet(&g.members, g.members.count+1)
		members := x.listMembers(g)
		copy(members[index+1:], members[index:])
		// The held commits may precede the membership.
		members[index] = member{firstSequence: firstSequence, userSlot: u.slot, isPrompt: g.isHeld}
		u.groupSlots = append(u.groupSlots, g.slot)
		x.membershipCount++
	}
	m := &x.listMembers(g)[index]
	m.firstSequence = min(m.firstSequence, firstSequence)
	return m
}

// removeMember requires that u is a member of g. It is fastest for the last of u.groupSlots.
func (x *membershipIndex) removeMember(g *group, u *user) {
	index, _ := x.searchMember(g, u)
	members := x.listMembers(g)
	copy(members[index:], members[index+1:])
	x.members.resizeSet(&g.members, g.members.count-1)
	x.membershipCount--
	for index, slot := range slices.Backward(u.groupSlots) {
		if slot == g.slot {
			u.groupSlots = slices.Delete(u.groupSlots, index, index+1)
			return
		}
	}
}

const slabPageSize = 1024

// slab holds elements at stable addresses and numbers them densely.
type slab[T any] struct {
	pages     []*[slabPageSize]T
	slotCount uint32
	freeSlots []uint32
}

func (s *slab[T]) getElement(slot uint32) *T { return &s.pages[slot/slabPageSize][slot%slabPageSize] }

func (s *slab[T]) allocateSlot() (slot uint32) {
	if count := len(s.freeSlots); count > 0 {
		slot, s.freeSlots = s.freeSlots[count-1], s.freeSlots[:count-1]
		return slot
	}
	if s.slotCount%slabPageSize == 0 {
		s.pages = append(s.pages, new([slabPageSize]T))
	}
	s.slotCount++
	return s.slotCount - 1
}

// releaseSlot zeroes the element.
func (s *slab[T]) releaseSlot(slot uint32) {
	*s.getElement(slot), s.freeSlots = *new(T), append(s.freeSlots, slot)
}

// memberSet is a list of members in a memberArena. The zero value is empty.
type memberSet struct{ offset, count uint32 }

// memberArena stores each memberSet in a block whose size is its count rounded up to a power of two.
type memberArena struct {
	members []member
	// freeOffsets is indexed by the binary logarithm of the block size.
	freeOffsets [32][]uint32
}

func (a *memberArena) getMembers(set memberSet) []member { return a.members[set.offset:][:set.count] }

// resizeSet keeps the first members of set, and moves them if count needs another block size.
func (a *memberArena) resizeSet(set *memberSet, count uint32) {
	oldClass, newClass := bits.Len32(set.count-1), bits.Len32(count-1) // 32 for an empty set
	if oldClass == newClass {
		set.count = count
		return
	}
	var resized memberSet
	if count > 0 {
		resized = memberSet{a.allocateBlock(newClass), count}
		copy(a.getMembers(resized), a.getMembers(*set))
	}
	if set.count > 0 {
		a.freeOffsets[oldClass] = append(a.freeOffsets[oldClass], set.offset)
	}
	*set = resized
}

func (a *memberArena) allocateBlock(class int) (offset uint32) {
	if free := a.freeOffsets[class]; len(free) > 0 {
		offset, a.freeOffsets[class] = free[len(free)-1], free[:len(free)-1]
	} else {
		offset, a.members = uint32(len(a.members)), append(a.members, make([]member, 1<<class)...)
	}
	return offset
}
