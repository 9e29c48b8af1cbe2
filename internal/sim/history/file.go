// Package history records what simulated clients sent and got back, and stores it compactly.
//
// A history has these entries:
//
//   - Attempt: each transmission of a message or commit, each KeyPackage probe, and every request of a stolen device,
//     with its times and result.
//   - Observation: each distinct view of a log position: the commit and new epoch authenticator, the sender and
//     plaintext, or the author of an Add or Remove.
//   - Stream: for each device and group: runs of delivered sequences, gaps, and the final cursor, epoch and
//     authenticator.
//   - Generations: each operation generation that was reserved, taken, or sent in a commit or Update.
//   - Revocation: when clients heard each status, the pending lists, when siblings ran, which commits the stolen device
//     built to be unprocessable, and what its state derived.
//   - Placement: the replicas of each shard of a local cluster with faults, read once a second.
//   - Group log: the whole log as its owner fetched it after all faults had healed, with the membership parsed from its
//     commits.
//
// Bodies are stored as 64-bit digests. A file is a version line, then zstd-compressed History messages
// (internal/sim/history/history.proto), each labelled with one of 256 partitions by group, or as common to all. Package
// check reads up to 16 partitions at a time, in parallel, which bounds its memory. Leaf keys are compared across all
// partitions.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
)

// A history file is fileHeader, then chunks. A chunk is its partition (16 bits), its length (32 bits)
// and a History message compressed with zstd. The summary is in the last chunk.
const (
	fileHeader       = "korvel history 2\n"
	chunkHeaderBytes = 6
	maxChunkBytes    = 256 << 20
)

// PartitionCount is the number of partitions, which can be read and checked separately. One
// partition holds all the writes, observations, streams, pushes and the log of a group, and one
// holds all the generations of a device. Every other entry is common to all partitions.
const PartitionCount = 256

const commonPartition = PartitionCount

// ErrMalformed is returned for a file that is not a complete history of a supported version.
var ErrMalformed = errors.New("malformed history")

// The constructors fail only for invalid options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxChunkBytes))
)

func writeChunk(output io.Writer, partition int, chunk *History) error {
	data, err := chunk.MarshalVT()
	if err != nil {
		return err
	}
	encoded := compressor.EncodeAll(data, make([]byte, chunkHeaderBytes, chunkHeaderBytes+len(data)))
	binary.BigEndian.PutUint16(encoded, uint16(partition))
	binary.BigEndian.PutUint32(encoded[2:], uint32(len(encoded)-chunkHeaderBytes))
	_, err = output.Write(encoded)
	return err
}

type chunkLocation struct {
	file           *os.File
	offset, length int64
}

// Files reads the histories of several workers. It is safe for concurrent use.
type Files struct {
	files  []*os.File
	chunks [PartitionCount + 1][]chunkLocation
}

// OpenFiles opens and indexes the history files at paths.
func OpenFiles(paths ...string) (*Files, error) {
	f := &Files{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.files = append(f.files, file)
		if err := f.indexChunks(file); err != nil {
			return nil, errors.Join(markMalformed(file, err), f.Close())
		}
	}
	return f, nil
}

func markMalformed(file *os.File, err error) error {
	return fmt.Errorf("%s: %w: %w", file.Name(), ErrMalformed, err)
}

func (f *Files) indexChunks(file *os.File) error {
	header := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(file, header); err != nil || string(header) != fileHeader {
		return fmt.Errorf("header is %q, expected %q", header, fileHeader)
	}
	size, err := file.Seek(0, io.SeekEnd)
	for offset := int64(len(fileHeader)); offset < size; {
		if _, err := file.ReadAt(header[:chunkHeaderBytes], offset); err != nil {
			return err
		}
		partition, chunk := binary.BigEndian.Uint16(header), chunkLocation{file, offset + chunkHeaderBytes, int64(binary.BigEndian.Uint32(header[2:]))}
		if partition > commonPartition || chunk.length > min(maxChunkBytes, size-chunk.offset) {
			return fmt.Errorf("chunk at offset %d of %d has partition %d and length %d", offset, size, partition, chunk.length)
		}
		f.chunks[partition], offset = append(f.chunks[partition], chunk), chunk.offset+chunk.length
	}
	return err
}

// Close closes the files.
func (f *Files) Close() (err error) {
	for _, file := range f.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// appendTo decodes the chunk and appends its entries to h.
func (c chunkLocation) appendTo(h *History) error {
	data := make([]byte, c.length)
	_, err := c.file.ReadAt(data, c.offset)
	if err == nil {
		data, err = decompressor.DecodeAll(data, nil)
	}
	if err == nil {
		err = h.UnmarshalVT(data)
	}
	if err != nil {
		return markMalformed(c.file, err)
	}
	return nil
}

// ReadPartition merges one partition of all files, without the common entries.
func (f *Files) ReadPartition(partition int) (*History, error) {
	h := &History{}
	for _, chunk := range f.chunks[partition] {
		if err := chunk.appendTo(h); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// ReadCommon merges the common entries. The files must be from different workers of one run.
func (f *Files) ReadCommon() (*History, error) {
	h, summaries := &History{}, map[*os.File]*Summary{}
	for _, chunk := range f.chunks[commonPartition] {
		summaryCount := len(h.Summaries)
		if err := chunk.appendTo(h); err != nil {
			return nil, err
		} else if len(h.Summaries) > summaryCount {
			summaries[chunk.file] = h.Summaries[summaryCount]
		}
	}
	seenWorkers := map[uint32]bool{}
	for _, file := range f.files {
		switch summary, first := summaries[file], summaries[f.files[0]]; {
		case summary == nil:
			return nil, markMalformed(file, errors.New("no summary, so the worker did not finish"))
		case summary.Workload != first.Workload || summary.Seed != first.Seed || summary.WorkerCount != first.WorkerCount:
			return nil, markMalformed(file, fmt.Errorf("workload %q with seed %d and %d workers, expected %q with seed %d and %d workers",
				summary.Workload, summary.Seed, summary.WorkerCount, first.Workload, first.Seed, first.WorkerCount))
		case seenWorkers[summary.Worker]:
			return nil, markMalformed(file, fmt.Errorf("a second file of worker %d", summary.Worker))
		default:
			seenWorkers[summary.Worker] = true
		}
	}
	return h, nil
}
