package rafthost

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"korvel.example/korvel/internal/cluster/shard"
)

// A Pebble key is the shard (4 bytes, big-endian), a section (1 byte) and, in
// sectionData, the service's key.
const (
	sectionData     = iota + 1
	sectionApplied  // term and index, 8 bytes each, little-endian
	sectionIdentity // appliedState in JSON; sectionApplied supersedes its Applied
	sectionEnd

	keyPrefixBytes = 5
)

func appendKey(buffer []byte, id shard.ID, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(buffer, uint32(id)), section), key...)
}

func buildKey(id shard.ID, section byte, key []byte) []byte {
	return appendKey(make([]byte, 0, keyPrefixBytes+len(key)), id, section, key)
}

func getKeyRange(id shard.ID) pebble.KeyRange {
	return pebble.KeyRange{Start: buildKey(id, sectionData, nil), End: buildKey(id, sectionEnd, nil)}
}

// buildDataBounds returns the Pebble bounds of the service keys in [start, end).
func buildDataBounds(id shard.ID, start, end []byte) (lower, upper []byte) {
	if end == nil {
		return buildKey(id, sectionData, start), buildKey(id, sectionData+1, nil)
	}
	return buildKey(id, sectionData, start), buildKey(id, sectionData, end)
}

// appliedState is the metadata that is stored atomically with a shard's data.
type appliedState struct {
	ReplicaID  ReplicaID  `json:"replica_id"`
	Applied    EntryID    `json:"applied"`
	Membership Membership `json:"membership"`
	// IsCompared is false in a state of release 0.2.0 or earlier, until the entry of compareStates.
	IsCompared bool `json:"is_compared,omitempty"`
	// HasDiverged means that the state had another digest than that entry.
	HasDiverged bool `json:"has_diverged,omitempty"`
	// Origin is the only field of an imported shard that has no replica yet.
	Origin string `json:"origin,omitempty"`
}

// writeTo stores the applied entry ID and, if includeIdentity is set, the rest.
func (s appliedState) writeTo(id shard.ID, includeIdentity bool, set func(key, value []byte) error) error {
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, 16), s.Applied.Term)
	err := set(buildKey(id, sectionApplied, nil), binary.LittleEndian.AppendUint64(value, s.Applied.Index))
	if err != nil || !includeIdentity {
		return err
	}
	return set(buildKey(id, sectionIdentity, nil), mustMarshalJSON(s))
}

func readAppliedState(source pebble.Reader, id shard.ID) (appliedState, error) {
	var state appliedState
	reader := pebbleReader{source: source, id: id}
	identity, _ := reader.getSection(sectionIdentity, nil)
	applied, _ := reader.getSection(sectionApplied, nil)
	if reader.err != nil {
		return state, reader.err
	}
	err := json.Unmarshal(identity, &state)
	if err == nil {
		_, err = binary.Decode(applied, binary.LittleEndian, &state.Applied)
	}
	if err != nil {
		return state, fmt.Errorf("%w: metadata of shard %s: %w", pebble.ErrCorruption, id, err)
	}
	return state, nil
}

// pebbleReader implements Reader for one goroutine. It keeps the first error.
type pebbleReader struct {
	source       pebble.Reader
	id           shard.ID
	appliedIndex uint64
	// cache may be nil. cacheVersion is its version for the state that source has.
	cache        *rowCache
	cacheVersion uint64
	// idleIterator is kept between the scans of a snapshot, with its open tables and blocks.
	idleIterator *pebble.Iterator
	keyBuffer    []byte
	err          error
}

func (r *pebbleReader) GetAppliedIndex() uint64 { return r.appliedIndex }

func (r *pebbleReader) recordError(err error) {
	if r.err == nil && err != nil {
		r.err = fmt.Errorf("storage of shard %s: %w", r.id, classifyDamage(err, pebble.ErrCorruption))
	}
}

// encodeKey returns a Pebble key that is valid until the next call.
func (r *pebbleReader) encodeKey(section byte, key []byte) []byte {
	if r.keyBuffer == nil {
		r.keyBuffer = make([]byte, 0, 64)
	}
	r.keyBuffer = appendKey(r.keyBuffer[:0], r.id, section, key)
	return r.keyBuffer
}

func (r *pebbleReader) Get(key []byte) ([]byte, bool) {
	if r.cache == nil {
		return r.getSection(sectionData, key)
	}
	value, exists, isCached := r.cache.findRow(key, r.cacheVersion)
	if isCached {
		return value, exists
	}
	value, exists = r.getSection(sectionData, key)
	if r.err == nil {
		r.cache.recordRead(key, value, exists, r.cacheVersion)
	}
	return value, exists
}

func (r *pebbleReader) getSection(section byte, key []byte) ([]byte, bool) {
	value, closer, err := r.source.Get(r.encodeKey(section, key))
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.recordError(err)
		}
		return nil, false
	}
	value = bytes.Clone(value)
	r.recordError(closer.Close())
	return value, true
}

func (r *pebbleReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	r.iterateRange(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

func (r *pebbleReader) ScanReverse(start, end []byte, visit func(key, value []byte) bool) {
	r.iterateRange(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (r *pebbleReader) FindLastKey(start, end []byte) (key []byte) {
	r.useIterator(start, end, func(iterator *pebble.Iterator) {
		if iterator.Last() {
			key = bytes.Clone(iterator.Key()[keyPrefixBytes:])
		}
	})
	return key
}

func (r *pebbleReader) iterateRange(
	start, end []byte, seek, advance func(*pebble.Iterator) bool, visit func(key, value []byte) bool,
) {
	r.useIterator(start, end, func(iterator *pebble.Iterator) {
		for valid := seek(iterator); valid; valid = advance(iterator) {
			value, err := iterator.ValueAndErr()
			r.recordError(err)
			if err != nil || !visit(iterator.Key()[keyPrefixBytes:], value) {
				break
			}
		}
	})
}

// useIterator calls use with an iterator over [start, end), unless that range is empty.
func (r *pebbleReader) useIterator(start, end []byte, use func(*pebble.Iterator)) {
	lower, upper := buildDataBounds(r.id, start, end)
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	iterator := r.idleIterator
	if r.idleIterator = nil; iterator != nil {
		iterator.SetBounds(lower, upper)
	} else {
		var err error
		if iterator, err = r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err != nil {
			r.recordError(err)
			return
		}
	}
	use(iterator)
	if _, isSnapshot := r.source.(*pebble.Snapshot); isSnapshot && r.idleIterator == nil && iterator.Error() == nil {
		r.idleIterator = iterator
	} else {
		r.recordError(iterator.Close())
	}
}

// closeSnapshot requires that the source is snapshot.
func (r *pebbleReader) closeSnapshot(snapshot *pebble.Snapshot) {
	if r.idleIterator != nil {
		r.recordError(r.idleIterator.Close())
	}
	r.recordError(snapshot.Close())
}
