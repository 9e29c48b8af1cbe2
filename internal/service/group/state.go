package group

import (
	"hash/maphash"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
)

const (
	// duplicateWindow is the number of latest records that Apply searches for a duplicate message.
	duplicateWindow = 2048
	// maxFingerprints bounds the longer search that the leader can do in the cache.
	maxFingerprints = 1 << 17
)

// senderSeed is secret, so two user names collide only by chance, with probability 2^-64.
var senderSeed = maphash.MakeSeed()

func hashSender(user []byte) uint64 { return maphash.Bytes(senderSeed, user) }

// groupState is what Apply needs to append a message without reading the store. For most groups
// it is a single allocation, because CPU cache misses dominate the cost of an append.
type groupState struct {
	head uint64
	// fingerprints has one entry for each of the latest records, ending at head. Its capacity
	// grows only when a sender's cursor is further behind.
	fingerprints []fingerprint
	// senders holds the sorted name hashes of a subset of the present members.
	senders            []uint64
	inlineSenders      [4]uint64
	inlineFingerprints [16]fingerprint
	id                 ID
	// chargedBytes is the size for which the stateCache has accounted, or zero.
	chargedBytes int
	grouppb.Group
}

func newGroupState(id ID) *groupState {
	g := &groupState{id: id}
	g.fingerprints, g.senders = g.inlineFingerprints[:0], g.inlineSenders[:0]
	return g
}

// Position is the extent of a group's log at one time. It is zero for an unknown group.
type Position struct {
	Epoch, Head   uint64
	firstSequence uint64
	memberCount   int
	// memberSequence, unless it is zero, is a record from which one user is known to be a member.
	memberSequence uint64
}

func (g *groupState) getPosition() Position {
	if g == nil {
		return Position{}
	}
	return Position{g.Epoch, g.head, g.FirstSequence, int(g.MemberCount), 0}
}

func (g *groupState) estimateBytes() int {
	const fixedBytes = 440
	return fixedBytes + fingerprintBytes*cap(g.fingerprints) + 8*cap(g.senders)
}

// advanceHead accounts for a new record. A full fingerprints slice keeps its newer half.
func (g *groupState) advanceHead(appended fingerprint) {
	g.head++
	if count := len(g.fingerprints); count == cap(g.fingerprints) {
		g.fingerprints = append(g.fingerprints[:0], g.fingerprints[count/2:]...)
	}
	g.fingerprints = append(g.fingerprints, appended)
}

// reserveFingerprints makes the group keep at least twice count fingerprints from now on.
func (g *groupState) reserveFingerprints(count uint64) {
	g.fingerprints = slices.Grow(g.fingerprints, max(0, int(min(4*count, maxFingerprints))-len(g.fingerprints)))
}

// hasAllSenders reports whether a user who is not among senders is certain to have no leaf.
func (g *groupState) hasAllSenders() bool { return len(g.senders) == int(g.MemberCount) }

func (g *groupState) hasSender(user []byte) bool {
	_, found := slices.BinarySearch(g.senders, hashSender(user))
	return found
}

func (g *groupState) addSender(user []byte) {
	hash := hashSender(user)
	if index, found := slices.BinarySearch(g.senders, hash); !found {
		g.senders = slices.Insert(g.senders, index, hash)
	}
}

func (g *groupState) removeSender(user string) {
	if index, found := slices.BinarySearch(g.senders, maphash.String(senderSeed, user)); found {
		g.senders = slices.Delete(g.senders, index, index+1)
	}
}
