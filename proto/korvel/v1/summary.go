package korvelv1

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// MaxSummaryBuckets bounds GroupSummary.Buckets.
const MaxSummaryBuckets = 128

// NewGroupSummary returns an empty summary that is sized for groupCount groups.
func NewGroupSummary(seed uint64, groupCount int) *GroupSummary {
	const groupsPerBucket = 4
	return &GroupSummary{Seed: seed, Buckets: make([]uint64, min(1+groupCount/groupsPerBucket, MaxSummaryBuckets))}
}

// FindBucket returns the index of the bucket of the group id. s must have a bucket.
func (s *GroupSummary) FindBucket(id [GroupIDBytes]byte) uint32 {
	return uint32(xxhash.Sum64(id[:])) % uint32(len(s.Buckets))
}

// AddCursor adds the group id at sequence to s.
func (s *GroupSummary) AddCursor(id [GroupIDBytes]byte, sequence uint64) {
	var input [GroupIDBytes + 16]byte
	copy(input[:], id[:])
	binary.BigEndian.PutUint64(input[GroupIDBytes:], sequence)
	binary.BigEndian.PutUint64(input[GroupIDBytes+8:], s.Seed)
	s.Buckets[s.FindBucket(id)] += xxhash.Sum64(input[:])
}
