package shard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrSegmentUnavailable means that this replica cannot read a segment now. Its rows still exist.
var ErrSegmentUnavailable = errors.New("a segment is unavailable")

// Segment identifies an immutable file of rows that a shard has moved out of its
// state. The state only lists it, so a Raft snapshot does not contain the rows, and
// Apply cannot read them. The file is in the archive.
type Segment struct {
	// Number counts the segments of a shard, from 1.
	Number uint64 `json:"number"`
	Size   int64  `json:"size"`
	// Checksum is the CRC-32C of the file.
	Checksum uint32 `json:"crc32c"`
	// Clock is for the service's use in expiring the segment.
	Clock uint32 `json:"clock"`
	// ClusterID is zero unless a recovery has inherited the segment from that cluster.
	ClusterID uint64 `json:"cluster_id,omitempty,string"`
}

// IsLost reports whether MarkSegmentLost has been called for the segment.
func (s Segment) IsLost() bool { return s.Size == 0 }

// FileName includes the checksum, because two leaders may write different files under one number.
func (s Segment) FileName() string { return fmt.Sprintf("%010d-%08x.segment", s.Number, s.Checksum) }

// SegmentReader reads the segments of one replica.
type SegmentReader interface {
	// ScanSegment is Reader.Scan for the rows of segment. It fails with ErrSegmentUnavailable.
	ScanSegment(segment Segment, start, end []byte, visit func(key, value []byte) bool) error
}

// SegmentStore also writes segments.
type SegmentStore interface {
	SegmentReader
	// WriteSegment stores the rows that produceRows passes to its argument, and blocks
	// until the archive has the file. The leader then proposes a command that calls
	// AddSegment. number must be one more than GetLastSegmentNumber.
	WriteSegment(ctx context.Context, number uint64, produceRows func(RowFunc) error) (Segment, error)
	// FindLostSegments returns the numbers of those of segments that neither the archive nor a replica has.
	FindLostSegments(ctx context.Context, segments []Segment) ([]uint64, error)
}

// SegmentKeyspace is the first byte of the keys that list a shard's segments. Services must
// not use it otherwise. Alone, it is the key of the last number; a segment's number follows it.
const SegmentKeyspace = 0xf1

func buildSegmentKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{SegmentKeyspace}, number)
}

// GetLastSegmentNumber returns the number of the last segment that was added, even if it has been removed.
func GetLastSegmentNumber(reader Reader) uint64 {
	value, _ := reader.Get([]byte{SegmentKeyspace})
	number, _ := binary.Uvarint(value)
	return number
}

// AddSegment lists segment if it has the next number, and reports whether it is listed.
func AddSegment(store Store, segment Segment) bool {
	if segment.Number != GetLastSegmentNumber(store)+1 {
		listed, found := FindSegment(store, segment.Number)
		return found && listed == segment
	}
	saveSegment(store, segment)
	store.Set([]byte{SegmentKeyspace}, binary.AppendUvarint(nil, segment.Number))
	return true
}

// clusterIDBytes end the row of a segment, unless they would be zero.
const clusterIDBytes = 8

func saveSegment(store Store, segment Segment) {
	value, _ := binary.Append(nil, binary.BigEndian, segment) // a fixed-size struct cannot fail
	if segment.ClusterID == 0 {
		value = value[:len(value)-clusterIDBytes]
	}
	store.Set(buildSegmentKey(segment.Number), value)
}

// ReassignSegments replaces the ClusterID of each listed segment with the result of selectCluster for it.
func ReassignSegments(store Store, selectCluster func(clusterID uint64) uint64) {
	var segments []Segment
	ScanSegments(store, func(segment Segment) bool { segments = append(segments, segment); return true })
	for _, segment := range segments {
		segment.ClusterID = selectCluster(segment.ClusterID)
		saveSegment(store, segment)
	}
}

// MarkSegmentLost records that the operator has accepted the loss of a segment. It stays listed as an empty file.
func MarkSegmentLost(store Store, number uint64) {
	if segment, isListed := FindSegment(store, number); isListed {
		saveSegment(store, Segment{Number: number, Clock: segment.Clock})
	}
}

// RemoveSegment lets the archive delete the file of a segment, once no snapshot of the backup lists it.
func RemoveSegment(store Store, number uint64) { store.Delete(buildSegmentKey(number)) }

// FindSegment returns a listed segment.
func FindSegment(reader Reader, number uint64) (Segment, bool) {
	key := buildSegmentKey(number)
	value, _ := reader.Get(key)
	return ParseSegmentRow(key, value)
}

// ScanSegments passes the listed segments to visit, oldest first, until it returns false.
func ScanSegments(reader Reader, visit func(Segment) bool) {
	reader.Scan(buildSegmentKey(0), []byte{SegmentKeyspace + 1}, func(key, value []byte) bool {
		segment, isSegment := ParseSegmentRow(key, value)
		return !isSegment || visit(segment)
	})
}

// ParseSegmentRow returns the segment that a row of the state lists, if it lists one.
func ParseSegmentRow(key, value []byte) (Segment, bool) {
	if len(key) != 1+8 || !bytes.HasPrefix(key, []byte{SegmentKeyspace}) {
		return Segment{}, false
	}
	var segment Segment
	_, err := binary.Decode(append(slices.Clip(value), make([]byte, clusterIDBytes)...), binary.BigEndian, &segment)
	return segment, err == nil
}

// SegmentRange finds the lowest segment number that a state, or any successor of it, can list.
type SegmentRange struct{ firstListed, lastAdded uint64 }

// ObserveRow is the RowFunc that receives the state.
func (r *SegmentRange) ObserveRow(key, value []byte) error {
	if segment, isSegment := ParseSegmentRow(key, value); isSegment && r.firstListed == 0 {
		r.firstListed = segment.Number
	} else if bytes.Equal(key, []byte{SegmentKeyspace}) {
		r.lastAdded, _ = binary.Uvarint(value)
	}
	return nil
}

// GetFirstNumber follows the last row.
func (r *SegmentRange) GetFirstNumber() uint64 { return cmp.Or(r.firstListed, r.lastAdded+1) }
