package pki

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"
)

// readPEMFile returns the content without a byte order mark. It refuses a malformed block, which pem.Decode would skip.
func readPEMFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	blockCount, decodedCount := max(bytes.Count(data, []byte("-----BEGIN ")), bytes.Count(data, []byte("-----END "))), 0
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		decodedCount++
	}
	if decodedCount < blockCount {
		return nil, fmt.Errorf("%s: %d of %d PEM blocks are malformed or indented", path, blockCount-decodedCount, blockCount)
	}
	return data, nil
}
