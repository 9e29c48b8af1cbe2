package korvelv1

import "encoding/binary"

// A log receipt is the service's statement that a shard's log has reached a command. A cluster that is shown one from a log
// that it has lost stops serving. Its encoding is two varints and 12 bytes, because nearly every push has one.

const (
	// LogReceiptMACBytes is enough because only the service can test a guess.
	LogReceiptMACBytes = 8
	// MaxLogReceiptBytes bounds the encoding.
	MaxLogReceiptBytes = binary.MaxVarintLen32 + binary.MaxVarintLen64 + 4 + LogReceiptMACBytes
)

// LogReceipt is the part of a log receipt before its MAC.
type LogReceipt struct {
	// ShardKey identifies the shard.
	ShardKey uint32
	// Nonce is that of the leader which has appended the command.
	Nonce uint32
	// Index is that of the command. A later receipt of the same shard has a higher one.
	Index uint64
}

// ParseLogReceipt checks only the form of encoded.
func ParseLogReceipt(encoded []byte) (_ LogReceipt, isValid bool) {
	shardKey, keySize := binary.Uvarint(encoded)
	if keySize <= 0 || shardKey != uint64(uint32(shardKey)) || len(encoded) > MaxLogReceiptBytes {
		return LogReceipt{}, false
	}
	index, indexSize := binary.Uvarint(encoded[keySize:])
	if indexSize <= 0 || len(encoded) != keySize+indexSize+4+LogReceiptMACBytes {
		return LogReceipt{}, false
	}
	return LogReceipt{uint32(shardKey), binary.BigEndian.Uint32(encoded[keySize+indexSize:]), index}, true
}

// AppendEncoding appends r, which its MAC must follow.
func (r LogReceipt) AppendEncoding(output []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(binary.AppendUvarint(output, uint64(r.ShardKey)), r.Index), r.Nonce)
}
