package durable

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// ErrDamaged means that a file does not hold what was written to it.
var ErrDamaged = errors.New("the file is damaged")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Digest is the size and CRC-32C of the bytes written to it.
type Digest struct {
	Size     int64  `json:"size"`
	Checksum uint32 `json:"crc32c"`
}

// GetSegmentDigest returns the digest of a segment's file.
func GetSegmentDigest(segment shard.Segment) Digest { return Digest{segment.Size, segment.Checksum} }

// Write implements io.Writer. It never fails.
func (d *Digest) Write(data []byte) (int, error) {
	d.Size, d.Checksum = d.Size+int64(len(data)), crc32.Update(d.Checksum, castagnoliTable, data)
	return len(data), nil
}

// CheckEqual returns an ErrDamaged for the file at path unless d equals expected.
func (d Digest) CheckEqual(path string, expected Digest) error {
	if d == expected {
		return nil
	}
	return fmt.Errorf("%s: %w: %d bytes with checksum %08x, expected %d bytes with checksum %08x",
		path, ErrDamaged, d.Size, d.Checksum, expected.Size, expected.Checksum)
}

// VerifyFile checks the first expected.Size bytes of the file at path.
func VerifyFile(fileSystem vfs.FS, path string, expected Digest) error {
	return CopyVerified(io.Discard, fileSystem, path, expected)
}

// CopyVerified is VerifyFile that also passes the bytes to output. They are valid only if it succeeds.
func CopyVerified(output io.Writer, fileSystem vfs.FS, path string, expected Digest) error {
	file, err := fileSystem.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	var actual Digest
	if _, err := io.Copy(io.MultiWriter(&actual, output), io.LimitReader(file, expected.Size)); err != nil {
		return err
	}
	return actual.CheckEqual(path, expected)
}
