package refresh

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
)

const (
	// busiestGroupCount groups with the most epochs start early, because they may need several round trips.
	busiestGroupCount = 32
	// maxUnsharedGroups is about what the first sibling sends before another can have started.
	maxUnsharedGroups = 256
	// sizeClassCount covers groups of up to 16,384 members. Larger ones share the last class.
	sizeClassCount = 15
)

// getSizeClass returns the depth of the smallest tree that holds the group.
func (g *Group) getSizeClass() int {
	return min(bits.Len32(max(g.MemberCount, 1)-1), sizeClassCount-1)
}

// buildQueue lists the leaves that this device will start. A thief can create groups at will, so those
// of a revoked device come last.
func (s *Scheduler) buildQueue() {
	var trusted, suspect []*leaf
	for id, l := range s.leaves {
		switch {
		case s.running[id] != nil:
		case slices.Contains(s.revokedTags, l.CreatorTag):
			suspect = append(suspect, l)
		default:
			trusted = append(trusted, l)
		}
	}
	s.queue, s.isQueueOutdated = nil, false
	s.pace.groupCount = max(s.pace.groupCount, len(s.leaves))
	s.enqueueLeaves(trusted)
	s.enqueueLeaves(suspect)
}

// enqueueLeaves appends this device's part of leaves. A helper works from the end of the order, its own
// stripe first. The siblings meet wherever their speeds decide, so nothing waits for one that is offline.
func (s *Scheduler) enqueueLeaves(leaves []*leaf) {
	sortLeaves(leaves)
	var shared []*leaf
	for _, l := range leaves {
		if l.isStale(s.ownCount) {
			l.targetCount, s.queue = s.ownCount, append(s.queue, l)
		} else if l.isStale(s.share.RevocationCount) && s.pace.groupCount > maxUnsharedGroups {
			l.targetCount, shared = s.share.RevocationCount, append(shared, l)
		}
	}
	slices.Reverse(shared)
	stripes := make([][]*leaf, s.share.HelperCount)
	for _, l := range shared {
		index := (int(crc32.ChecksumIEEE(l.ID[:])>>1) + s.share.Index) % len(stripes)
		stripes[index] = append(stripes[index], l)
	}
	s.queue = append(s.queue, slices.Concat(stripes...)...)
}

// sortLeaves puts groups with a waiting sender and those that are not joined first, then the busiest, and
// then the others by descending size. Siblings agree on size classes and IDs even if one is behind.
func sortLeaves(leaves []*leaf) {
	getActivity := func(l *leaf) uint64 {
		if l.hasWaitingSender || l.State == StateInvited {
			return math.MaxUint64
		}
		return l.Epoch
	}
	slices.SortFunc(leaves, func(a, b *leaf) int {
		return cmp.Or(cmp.Compare(getActivity(b), getActivity(a)), compareSizes(a, b))
	})
	start := min(busiestGroupCount, len(leaves))
	for start < len(leaves) && getActivity(leaves[start]) == math.MaxUint64 {
		start++
	}
	slices.SortFunc(leaves[start:], compareSizes)
}

func compareSizes(a, b *leaf) int {
	if order := cmp.Compare(b.getSizeClass(), a.getSizeClass()); order != 0 {
		return order
	}
	return bytes.Compare(a.ID[:], b.ID[:])
}
