package group

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// View reads a shard's applied state. It is valid only inside the callback that received it.
type View struct {
	reader shard.Reader
	// segments is nil in Apply, which must not depend on the files of one replica.
	segments            shard.SegmentReader
	segmentReadCount    int
	segmentReadDuration time.Duration
	// The segments up to expiredNumber read as expired. lostNumber is a later one that the view has needed in vain.
	expiredNumber, lostNumber uint64
	// err is the first decoding failure. It overrides the callback's result.
	err error
}

// ReadSnapshot calls read with a view of reader, in which archived rows read as expired.
func ReadSnapshot(reader shard.Reader, read func(*View) error) error {
	return ReadWithSegments(reader, nil, read)
}

// ReadWithSegments calls read with a view of reader and of the segments that it lists. If that needs a segment whose loss
// the operator has accepted, it calls read again with a view in which that segment and all earlier ones have expired.
func ReadWithSegments(reader shard.Reader, segments shard.SegmentReader, read func(*View) error) error {
	for expiredNumber := uint64(0); ; {
		view := &View{reader: reader, segments: segments, expiredNumber: expiredNumber}
		err := read(view)
		if expiredNumber = view.lostNumber; view.err == nil || expiredNumber == 0 {
			return cmp.Or(view.err, err)
		}
	}
}

func (v *View) recordError(err error) {
	if v.err == nil {
		v.err = err
	}
}

type row[T any] interface {
	*T
	UnmarshalVT([]byte) error
}

func (v *View) unmarshalRow(into interface{ UnmarshalVT([]byte) error }, value []byte) {
	if err := into.UnmarshalVT(value); err != nil {
		v.recordError(fmt.Errorf("%w: %T: %w", ErrUnreadable, into, err))
	}
}

func decodeRow[T any, P row[T]](v *View, value []byte) P {
	decoded := P(new(T))
	v.unmarshalRow(decoded, value)
	return decoded
}

// getRow returns nil if key is absent.
func getRow[T any, P row[T]](v *View, key []byte) P {
	if value, found := v.reader.Get(key); found {
		return decodeRow[T, P](v, value)
	}
	return nil
}

func (v *View) parseRecord(encoded []byte) storedRecord {
	record, err := parseRecord(encoded)
	v.recordError(err)
	return record
}

func (v *View) scanPrefix(prefix []byte, visit func(key, value []byte)) {
	v.reader.Scan(prefix, shard.ComputePrefixEnd(prefix), func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// GetGroup returns nil if the group does not exist.
func (v *View) GetGroup(id ID) *grouppb.Group {
	return getRow[grouppb.Group](v, groupTable.buildPrefix(id))
}

// readGroup returns nil if the group does not exist.
func (v *View) readGroup(id ID) *groupState {
	value, found := v.reader.Get(groupTable.buildPrefix(id))
	if !found {
		return nil
	}
	group := newGroupState(id)
	v.unmarshalRow(&group.Group, value)
	v.readHead(group)
	return group
}

func (v *View) readHead(group *groupState) {
	group.head = group.FirstSequence - 1
	prefix := recordTable.buildPrefix(group.id)
	if key := v.reader.FindLastKey(prefix, shard.ComputePrefixEnd(prefix)); key != nil {
		group.head = parseKeyNumber(key)
	}
}

func (v *View) readCounters() *grouppb.Counters {
	value, _ := v.reader.Get(buildCountersKey())
	return decodeRow[grouppb.Counters](v, value)
}

func (v *View) getEpochRow(id ID, epoch uint64) *grouppb.Epoch {
	if value, found := v.getRetainedRow(id, epochTable.buildNumberKey(id, epoch), byEpoch, epoch); found {
		return decodeRow[grouppb.Epoch](v, value)
	}
	return nil
}

// GetPosition returns the extent of a group's log.
func (v *View) GetPosition(id ID) Position { return v.readGroup(id).getPosition() }

// GetMember returns nil if user has never been in the group.
func (v *View) GetMember(id ID, user string) *grouppb.Member {
	return getRow[grouppb.Member](v, memberTable.buildNameKey(id, user))
}

// HasLeaf reports whether user is a member of the group and not evicted.
func (v *View) HasLeaf(id ID, user string) bool {
	return v.GetMember(id, user).GetState() == korvelv1.Membership_MEMBER
}

// GetEntitledMember returns the row of a user who has a leaf or may rejoin.
func (v *View) GetEntitledMember(id ID, user string) (*grouppb.Member, error) {
	member := v.GetMember(id, user)
	if !hasMembership(member) {
		return nil, NewNotMemberError(id, user)
	}
	return member, nil
}

// FindAttempt returns the sequence of the attempt if it started epoch, and otherwise zero.
func (v *View) FindAttempt(id ID, epoch uint64, attemptHash []byte) uint64 {
	if row := v.getEpochRow(id, epoch); row != nil && bytes.Equal(row.AttemptHash, attemptHash) {
		return row.Sequence
	}
	return 0
}
