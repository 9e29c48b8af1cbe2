package group

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// storedRecord is the row of a record. Its slices alias the encoding.
type storedRecord struct {
	// clock is the shard's clock at the append. It comes first so that Apply can overwrite it.
	clock        uint32
	kind         korvelv1.Record_Kind
	epoch        uint64
	unixMs       uint64
	user         []byte
	generationID []byte
	externalPub  []byte
	// proposals is a concatenation of vectors.
	proposals []byte
	// leafReferences locates the parts of body that are stored in the next epoch's tree row.
	leafReferences []byte
	body           []byte
}

const (
	recordOverheadBytes = 4 + 1 + 8 + 5*4
	// hasTimeFlag in the kind's byte means that unixMs follows the epoch. Format version 1 never sets it.
	hasTimeFlag = 0x80
)

func appendRecord(dst []byte, record *korvelv1.Record, generationID, leafReferences []byte) []byte {
	dst = append(dst, 0, 0, 0, 0, byte(record.Kind))
	kindIndex := len(dst) - 1
	dst = binary.BigEndian.AppendUint64(dst, record.Epoch)
	if record.UnixMs != 0 {
		dst[kindIndex] |= hasTimeFlag
		dst = binary.BigEndian.AppendUint64(dst, uint64(record.UnixMs))
	}
	dst = append(wire.AppendVarint(dst, len(record.User)), record.User...)
	dst = wire.AppendVector(wire.AppendVector(dst, generationID), record.ExternalPub)
	var proposals []byte
	for _, proposal := range record.Proposals {
		proposals = wire.AppendVector(proposals, proposal)
	}
	return append(wire.AppendVector(wire.AppendVector(dst, proposals), leafReferences), record.Body...)
}

func parseRecord(encoded []byte) (record storedRecord, err error) {
	input, kind := cryptobyte.String(encoded), uint8(0)
	if !input.ReadUint32(&record.clock) || !input.ReadUint8(&kind) || !input.ReadUint64(&record.epoch) ||
		kind&hasTimeFlag != 0 && !input.ReadUint64(&record.unixMs) ||
		!wire.ReadVector(&input, &record.user) || !wire.ReadVector(&input, &record.generationID) ||
		!wire.ReadVector(&input, &record.externalPub) || !wire.ReadVector(&input, &record.proposals) ||
		!wire.ReadVector(&input, &record.leafReferences) {
		return storedRecord{}, fmt.Errorf("%w: record of %d bytes", ErrUnreadable, len(encoded))
	}
	record.kind, record.body = korvelv1.Record_Kind(kind&^hasTimeFlag), input
	return record, nil
}

// computeFingerprint is equal for two messages with the same sender and generation ID.
func (r *storedRecord) computeFingerprint() uint32 {
	return uint32(xxhash.Sum64(r.generationID) + xxhash.Sum64(r.user))
}

func (r *storedRecord) fillRecord(record *korvelv1.Record, sequence uint64) *korvelv1.Record {
	*record = korvelv1.Record{
		Sequence: sequence, Kind: r.kind, Epoch: r.epoch, User: string(r.user), Body: r.body, ExternalPub: r.externalPub,
		UnixMs: int64(r.unixMs),
	}
	var proposal []byte
	for input := cryptobyte.String(r.proposals); !input.Empty() && wire.ReadVector(&input, &proposal); {
		record.Proposals = append(record.Proposals, proposal)
	}
	return record
}
