package group

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// storedRecord is the row of a record. Its slices alias the encoding.
type storedRecord struct {
	// clock is the shard's clock at the append. It comes first so that Apply can overwrite it.
	clock  uint32
	kind   korvelv1.Record_Kind
	epoch  uint64
	unixMs uint64
	// senderTag identifies the process that sent a message. It is zero in format version 1.
	senderTag uint32
	// deviceDigest identifies the device that sent a message. It is zero before format version 3.
	deviceDigest uint64
	needsDeposit bool
	hasKeyTable  bool
	user         []byte
	generationID []byte
	externalPub  []byte
	welcome      []byte
	// proposals is a concatenation of vectors.
	proposals []byte
	// leafReferences locates the parts of body that are stored in the next epoch's tree row.
	leafReferences []byte
	body           []byte
}

const (
	recordOverheadBytes = 4 + 1 + 8 + 8 + 4 + 8 + 5*4
	recordKindOffset    = 4
)

// Flags in the kind's byte, which format version 1 never sets.
const (
	hasTimeFlag      = 0x80 // unixMs follows the epoch.
	hasSenderTagFlag = 0x40 // senderTag precedes the user.
	needsDepositFlag = 0x20 // In a message.
	hasKeyTableFlag  = 0x20 // In a commit.
	hasWelcomeFlag   = 0x10 // welcome precedes the user.
	hasDeviceFlag    = 0x08 // deviceDigest follows senderTag.
	recordKindMask   = 0x07
)

// messageSender holds the fields of storedRecord that only the service reads. It is zero for other kinds.
type messageSender struct {
	tag          uint32
	deviceDigest uint64
}

// computeDeviceDigest is never zero.
func computeDeviceDigest(deviceKey []byte) uint64 { return xxhash.Sum64(deviceKey) | 1 }

func appendRecord(dst []byte, record *korvelv1.Record, sender messageSender, generationID, leafReferences []byte) []byte {
	dst = append(dst, 0, 0, 0, 0, byte(record.Kind))
	kindIndex := len(dst) - 1
	dst = binary.BigEndian.AppendUint64(dst, record.Epoch)
	if record.UnixMs != 0 {
		dst[kindIndex] |= hasTimeFlag
		dst = binary.BigEndian.AppendUint64(dst, uint64(record.UnixMs))
	}
	if sender != (messageSender{}) {
		dst[kindIndex] |= hasSenderTagFlag | hasDeviceFlag
		dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(dst, sender.tag), sender.deviceDigest)
	}
	if record.HasKeyTable {
		dst[kindIndex] |= hasKeyTableFlag
	}
	if len(record.Welcome) > 0 {
		dst[kindIndex] |= hasWelcomeFlag
		dst = wire.AppendVector(dst, record.Welcome)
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
		kind&hasSenderTagFlag != 0 && !input.ReadUint32(&record.senderTag) ||
		kind&hasDeviceFlag != 0 && !input.ReadUint64(&record.deviceDigest) ||
		kind&hasWelcomeFlag != 0 && !wire.ReadVector(&input, &record.welcome) ||
		!wire.ReadVector(&input, &record.user) || !wire.ReadVector(&input, &record.generationID) ||
		!wire.ReadVector(&input, &record.externalPub) || !wire.ReadVector(&input, &record.proposals) ||
		!wire.ReadVector(&input, &record.leafReferences) {
		return storedRecord{}, fmt.Errorf("%w: record of %d bytes", ErrUnreadable, len(encoded))
	}
	record.kind = korvelv1.Record_Kind(kind & recordKindMask)
	record.needsDeposit = record.kind == korvelv1.Record_MESSAGE && kind&needsDepositFlag != 0
	record.hasKeyTable = record.kind == korvelv1.Record_COMMIT && kind&hasKeyTableFlag != 0
	record.body = input
	return record, nil
}

// fingerprintBytes is the size of a fingerprint, in memory and in encodedStates.
const fingerprintBytes = 16

// fingerprint summarises a message for the search for duplicates.
type fingerprint struct {
	// generationHash has 64 bits, because a collision among a lagging sender's messages costs a scan of the store.
	generationHash uint64
	// ratchetHash covers the user and the epoch.
	ratchetHash, senderTag uint32
}

// computeFingerprint uses a secret seed, because Apply reads one record for each collision.
func (r *storedRecord) computeFingerprint() fingerprint {
	ratchetHash := maphash.Comparable(senderSeed, hashSender(r.user)+r.epoch)
	return fingerprint{maphash.Bytes(senderSeed, r.generationID), uint32(ratchetHash), r.senderTag}
}

// mayConflict is true for any two messages of which findCopy takes one as a copy of the other, or as a conflict.
func (f fingerprint) mayConflict(other fingerprint) bool {
	return f.ratchetHash == other.ratchetHash &&
		(f.generationHash == other.generationHash || isOtherSender(f.senderTag, other.senderTag))
}

func isOtherSender(tag, otherTag uint32) bool { return tag != otherTag && tag != 0 && otherTag != 0 }

func (r *storedRecord) fillRecord(record *korvelv1.Record, sequence uint64) *korvelv1.Record {
	*record = korvelv1.Record{
		Sequence: sequence, Kind: r.kind, Epoch: r.epoch, User: string(r.user), Body: r.body, ExternalPub: r.externalPub,
		UnixMs: int64(r.unixMs), NeedsDeposit: r.needsDeposit, Welcome: r.welcome, HasKeyTable: r.hasKeyTable,
	}
	var proposal []byte
	for input := cryptobyte.String(r.proposals); !input.Empty() && wire.ReadVector(&input, &proposal); {
		record.Proposals = append(record.Proposals, proposal)
	}
	return record
}
