// Package history records what simulated clients sent and got back, and stores it compactly.
package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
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

// ReadFiles merges the history files of one run. It needs exactly one file from each worker.
func ReadFiles(paths ...string) (*History, error) {
	merged := &History{}
	for index, path := range paths {
		if err := appendFile(merged, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(merged.Summaries) != index+1 {
			return nil, fmt.Errorf("%s: %w: no summary, so the worker did not finish", path, ErrMalformed)
		}
	}
	seenWorkers := map[uint32]bool{}
	for index, summary := range merged.Summaries {
		first := merged.Summaries[0]
		if summary.Workload != first.Workload || summary.Seed != first.Seed {
			return nil, fmt.Errorf("%s: %w: workload %q with seed %d, expected %q with seed %d",
				paths[index], ErrMalformed, summary.Workload, summary.Seed, first.Workload, first.Seed)
		}
		if seenWorkers[summary.Worker] || int(summary.WorkerCount) != len(paths) {
			return nil, fmt.Errorf("%s: %w: expected one file from each of %d workers", paths[index], ErrMalformed, summary.WorkerCount)
		}
		seenWorkers[summary.Worker] = true
	}
	return merged, nil
}

func appendFile(merged *History, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(file, header); err != nil || string(header) != fileHeader {
		return fmt.Errorf("%w: header is %q, expected %q", ErrMalformed, header, fileHeader)
	}
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for reader := bufio.NewReader(decompressor); ; {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		if err := appendChunk(merged, reader); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
}

func appendChunk(merged *History, reader *bufio.Reader) error {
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
	return merged.UnmarshalVT(data)
}
