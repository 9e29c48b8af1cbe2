package korvelv1

import (
	"fmt"

	"github.com/klauspost/compress/snappy"
)

// DecompressBlock decodes a Snappy block. It refuses one of more than maxBytes before allocating.
func DecompressBlock(block []byte, maxBytes int) ([]byte, error) {
	// Decode reports a malformed length.
	if size, _ := snappy.DecodedLen(block); size > maxBytes {
		return nil, fmt.Errorf("the block expands to %d bytes, the limit is %d", size, maxBytes)
	}
	return snappy.Decode(nil, block)
}
