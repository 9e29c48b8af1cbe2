package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Positions order only the states of one history. Clones, forced recoveries and starts on empty volumes
// create others, which use the same numbers. The origin, the digest of the last entry and the covered positions tell
// them apart. See journal/bugs/resume-accepts-ledgers-of-another-history.md.

// maxCoveredIncarnations bounds State.covered_positions.
const maxCoveredIncarnations = 64

// computeEntryDigest identifies an encoded entry. It returns zero for none.
func computeEntryDigest(encoded []byte) uint64 {
	if len(encoded) == 0 {
		return 0
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

func readEntryDigest(reader shard.Reader, index uint64) uint64 {
	value, _ := reader.Get(buildEntryKey(index))
	return computeEntryDigest(value)
}

func isSameIncarnation(position, other uint64) bool {
	return korvelv1.GetIncarnation(position) == korvelv1.GetIncarnation(other)
}

func hasSameOrigin(a, b *ledgerpb.Head) bool {
	return max(a.OriginUnixMs, upgradedOrigin) == max(b.OriginUnixMs, upgradedOrigin)
}

// buildHead returns the fields of a Head that come from state.
func buildHead(state *ledgerpb.State) *ledgerpb.Head {
	return &ledgerpb.Head{
		Position: state.Position, LastIndex: state.LastIndex, OriginUnixMs: state.OriginUnixMs,
		HistoryHash: state.HistoryHash, CoveredPositions: state.CoveredPositions, ArchivedIncarnation: state.ArchivedIncarnation,
	}
}

// readOwnLedger is Source.ReadLedger for the entries in a shard's state.
func readOwnLedger(reader shard.Reader, state *ledgerpb.State, afterIndex uint64) *ledgerpb.ReadResponse {
	response := &ledgerpb.ReadResponse{Head: buildHead(state), AfterDigest: readEntryDigest(reader, afterIndex)}
	response.Head.LastDigest = readEntryDigest(reader, state.LastIndex)
	if afterIndex < state.LastIndex {
		response.Entries = readBatch(reader, afterIndex)
	}
	return response
}

// mergeCoveredPositions returns the highest position of each incarnation.
func mergeCoveredPositions(lists ...[]uint64) []uint64 {
	positions := slices.Concat(lists...)
	slices.SortFunc(positions, func(a, b uint64) int { return cmp.Compare(b, a) })
	positions = slices.CompactFunc(positions, isSameIncarnation)
	positions = positions[:min(len(positions), maxCoveredIncarnations)]
	slices.Reverse(positions)
	return positions
}

// hasCovered reports whether a resume in the history of head has taken over the entries up to position.
func hasCovered(head *ledgerpb.Head, position uint64) bool {
	return slices.ContainsFunc(head.CoveredPositions, func(covered uint64) bool {
		return isSameIncarnation(covered, position) && covered >= position
	})
}

// copyRelation is how a copy relates to a shard that is not fenced.
type copyRelation int

const (
	// copyIsPrefix includes an empty and a current copy.
	copyIsPrefix copyRelation = iota
	// copyIsAhead means that the shard has lost some of the copy's history.
	copyIsAhead
	// copyIsObsolete means that the copy is of a history that the shard has replaced, or of a start on empty volumes.
	copyIsObsolete
)

func classifyCopy(reader shard.Reader, head *ledgerpb.Head) copyRelation {
	state := readState(reader)
	isAhead := head.Position > state.Position
	if head.OriginUnixMs != 0 && state.Position != 0 && isSameIncarnation(head.Position, state.Position) {
		isAhead = isReceiptLost(reader, state, buildReceipt(0, head))
	}
	switch {
	case isAhead,
		head.IsAheadOfData && isSameIncarnation(head.Position, state.Position) && hasSameOrigin(head, buildHead(state)):
		return copyIsAhead
	case head.LastDigest != readEntryDigest(reader, head.LastIndex),
		head.Position != 0 && !hasSameOrigin(head, buildHead(state)):
		return copyIsObsolete
	}
	return copyIsPrefix
}
