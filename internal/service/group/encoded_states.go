package group

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"korvel.example/korvel/internal/service/group/grouppb"
)

const (
	maxChunkBytes = 64 << 10
	// positionBytes is the memory of one entry of encodedStates.positions.
	positionBytes = 40
)

// encodedStates is a log of groups' states without pointers. A record is the group's ID, its own size in
// four bytes, the head, the row, the latest fingerprints and the senders.
type encodedStates struct {
	// positions locates the live records.
	positions map[ID]recordPosition
	chunks    []encodedChunk
	// firstChunkNumber is that of chunks[0].
	firstChunkNumber      uint32
	chunkBytes, liveBytes int
	buffer                []byte
}

type recordPosition struct{ chunkNumber, offset uint32 }

type encodedChunk struct {
	data []byte
	// No command that started after appliedIndex has changed a group of a live record.
	appliedIndex uint64
}

const encodedHeaderBytes = len(ID{}) + 4

func cutRecord(data []byte) []byte { return data[:binary.LittleEndian.Uint32(data[len(ID{}):])] }

func (e *encodedStates) getRecord(position recordPosition) []byte {
	return cutRecord(e.chunks[position.chunkNumber-e.firstChunkNumber].data[position.offset:])
}

// appendGroup requires that group has no live record.
func (e *encodedStates) appendGroup(group *groupState, appliedIndex uint64) {
	record := binary.LittleEndian.AppendUint32(append(e.buffer[:0], group.id[:]...), 0)
	rowBytes := group.SizeVT()
	record = binary.AppendUvarint(binary.AppendUvarint(record, group.head), uint64(rowBytes))
	record = slices.Grow(record, rowBytes)[:len(record)+rowBytes]
	_, _ = group.MarshalToSizedBufferVT(record) // It fills the end of record, and no field can fail.
	fingerprints := group.fingerprints[max(0, len(group.fingerprints)-len(group.inlineFingerprints)):]
	record = append(record, byte(len(fingerprints)))
	for _, f := range fingerprints {
		record = binary.LittleEndian.AppendUint64(record, f.generationHash)
		record = binary.LittleEndian.AppendUint32(record, f.ratchetHash)
		record = binary.LittleEndian.AppendUint32(record, f.senderTag)
	}
	for _, sender := range group.senders {
		record = binary.LittleEndian.AppendUint64(record, sender)
	}
	binary.LittleEndian.PutUint32(record[len(ID{}):], uint32(len(record)))
	e.buffer, e.liveBytes = record, e.liveBytes+len(record)
	e.appendRecord(record, appliedIndex)
}

func (e *encodedStates) appendRecord(record []byte, appliedIndex uint64) {
	last := len(e.chunks) - 1
	if last < 0 || len(e.chunks[last].data)+len(record) > cap(e.chunks[last].data) {
		// Chunks start small, so that a small limit holds several.
		capacity := max(len(record), min(maxChunkBytes, e.liveBytes/8))
		e.chunks, e.chunkBytes, last = append(e.chunks, encodedChunk{data: make([]byte, 0, capacity)}), e.chunkBytes+capacity, last+1
	}
	chunk := &e.chunks[last]
	e.positions[ID(record)] = recordPosition{e.firstChunkNumber + uint32(last), uint32(len(chunk.data))}
	chunk.data, chunk.appliedIndex = append(chunk.data, record...), appliedIndex
}

// decodeGroup overwrites group if id has a live record.
func (e *encodedStates) decodeGroup(id ID, group *groupState) (found bool) {
	senders, found := e.decodeWithoutSenders(id, group)
	if found {
		group.senders = slices.Grow(group.senders[:0], senders.countSenders())[:senders.countSenders()]
		for index := range group.senders {
			group.senders[index] = senders.getSender(index)
		}
	}
	return found
}

// encodedSenders is groupState.senders in a record.
type encodedSenders []byte

func (s encodedSenders) countSenders() int { return len(s) / 8 }

func (s encodedSenders) getSender(index int) uint64 { return binary.LittleEndian.Uint64(s[8*index:]) }

func (s encodedSenders) contains(sender uint64) bool {
	_, found := sort.Find(s.countSenders(), func(index int) int { return cmp.Compare(sender, s.getSender(index)) })
	return found
}

func (e *encodedStates) decodeWithoutSenders(id ID, group *groupState) (_ encodedSenders, found bool) {
	position, found := e.positions[id]
	if !found {
		return nil, false
	}
	data := e.getRecord(position)[encodedHeaderBytes:]
	head, headBytes := binary.Uvarint(data)
	rowBytes, sizeBytes := binary.Uvarint(data[headBytes:])
	data = data[headBytes+sizeBytes:]
	group.id, group.head, group.Group = id, head, grouppb.Group{}
	_ = group.UnmarshalVT(data[:rowBytes]) // appendGroup has encoded it.
	group.fingerprints, data = group.inlineFingerprints[:data[rowBytes]], data[rowBytes+1:]
	for index := range group.fingerprints {
		getField := binary.LittleEndian.Uint32
		group.fingerprints[index], data = fingerprint{binary.LittleEndian.Uint64(data), getField(data[8:]), getField(data[12:])}, data[fingerprintBytes:]
	}
	return data, true
}

// deleteGroup requires a live record.
func (e *encodedStates) deleteGroup(id ID) {
	e.liveBytes -= len(e.getRecord(e.positions[id]))
	delete(e.positions, id)
}

// shrink evicts the oldest groups while the live records take over three quarters of limitBytes and all
// records more than that limit. No command that started after evictedIndex has changed those groups.
// It then takes one step to free dead records, if they take much space.
func (e *encodedStates) shrink(limitBytes int, appliedIndex uint64) (evictedIndex uint64, hasEvicted bool) {
	for len(e.chunks) > 0 {
		availableBytes := limitBytes - positionBytes*len(e.positions)
		if e.chunkBytes <= min(availableBytes, 2*(e.liveBytes+maxChunkBytes)) {
			break
		}
		if e.liveBytes <= availableBytes/4*3 {
			e.removeOldestChunk(func(record []byte) { e.appendRecord(record, appliedIndex) })
			break
		}
		evictedIndex, hasEvicted = e.chunks[0].appliedIndex, true
		e.removeOldestChunk(func(record []byte) { e.deleteGroup(ID(record)) })
	}
	return evictedIndex, hasEvicted
}

// removeOldestChunk first calls visit, which must move or delete its argument, with each live record of that chunk.
func (e *encodedStates) removeOldestChunk(visit func(record []byte)) {
	data := e.chunks[0].data
	e.chunks[0].data = slices.Clip(data) // No record moves within the chunk.
	for offset := 0; offset < len(data); {
		record := cutRecord(data[offset:])
		if position, found := e.positions[ID(record)]; found && position == (recordPosition{e.firstChunkNumber, uint32(offset)}) {
			visit(record)
		}
		offset += len(record)
	}
	e.chunks[0], e.chunks = encodedChunk{}, e.chunks[1:]
	e.firstChunkNumber, e.chunkBytes = e.firstChunkNumber+1, e.chunkBytes-cap(data)
}
