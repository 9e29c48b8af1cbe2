// Package history records what simulated clients sent and got back, and stores it compactly.
package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// A history file is fileHeader, then a zstd stream of length-prefixed History messages.
const (
	fileHeader    = "korvel history 1\n"
	maxChunkBytes = 256 << 20
)

// ErrMalformed is returned for a file that is not a complete history of a supported version.
var ErrMalformed = errors.New("malformed history")

type fileWriter struct {
	file       *os.File
	compressor *zstd.Encoder
}

func createFile(path string) (*fileWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		_, err = file.WriteString(fileHeader)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &fileWriter{file, compressor}, nil
}

func (w *fileWriter) writeChunk(chunk *History) error {
	data, err := chunk.MarshalVT()
	if err == nil {
		_, err = w.compressor.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...))
	}
	return err
}

func (w *fileWriter) close() error { return errors.Join(w.compressor.Close(), w.file.Close()) }

// ReadFiles merges the history files of one run, which needs exactly one file from each worker.
// filterChunk, if not nil, is called concurrently with each part of a file, and may delete entries
// other than summaries.
func ReadFiles(filterChunk func(*History), paths ...string) (*History, error) {
	histories := make([]*History, len(paths))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		readers.Go(func() (err error) {
			if histories[index], err = readFile(path, filterChunk); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	merged, seenWorkers := &History{}, map[uint32]bool{}
	for index, h := range histories {
		if len(h.Summaries) != 1 {
			return nil, fmt.Errorf("%s: %w: no summary, so the worker did not finish", paths[index], ErrMalformed)
		}
		summary, first := h.Summaries[0], histories[0].Summaries[0]
		if summary.Workload != first.Workload || summary.Seed != first.Seed {
			return nil, fmt.Errorf("%s: %w: workload %q with seed %d, expected %q with seed %d",
				paths[index], ErrMalformed, summary.Workload, summary.Seed, first.Workload, first.Seed)
		}
		if seenWorkers[summary.Worker] || int(summary.WorkerCount) != len(paths) {
			return nil, fmt.Errorf("%s: %w: expected one file from each of %d workers", paths[index], ErrMalformed, summary.WorkerCount)
		}
		seenWorkers[summary.Worker] = true
		merged.appendEntries(h)
	}
	return merged, nil
}

// appendEntries is proto.Merge without the copying of entries.
func (h *History) appendEntries(other *History) {
	for field, value := range other.ProtoReflect().Range {
		source, destination := value.List(), h.ProtoReflect().Mutable(field).List()
		for index := range source.Len() {
			destination.Append(source.Get(index))
		}
	}
}

func readFile(path string, filterChunk func(*History)) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(file, header); err != nil || string(header) != fileHeader {
		return nil, fmt.Errorf("%w: header is %q, expected %q", ErrMalformed, header, fileHeader)
	}
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	for merged, reader := (&History{}), bufio.NewReader(decompressor); ; {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return merged, nil
		}
		chunk := &History{}
		if err := readChunk(reader, chunk); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if filterChunk != nil {
			filterChunk(chunk)
		}
		merged.appendEntries(chunk)
	}
}

func readChunk(reader *bufio.Reader, chunk *History) error {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	if size > maxChunkBytes {
		return fmt.Errorf("chunk of %d bytes exceeds %d", size, maxChunkBytes)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(reader, data); err != nil {
		return err
	}
	return chunk.UnmarshalVT(data)
}
