package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// FrameBytes is the size of the separately encrypted frames of an object that is read in ranges. The last is shorter.
	FrameBytes       = 32 << 10
	storedFrameBytes = headerBytes + FrameBytes + chacha20poly1305.Overhead
)

// framedFormat binds each frame to its key and index. Only the reader's knowledge of the size reveals a truncation
// between two frames.
type framedFormat struct{ cipher objectCipher }

func buildFrameName(key string, index int) string { return fmt.Sprintf("%s#%d", key, index) }

func (f framedFormat) sealObject(key string, data []byte) []byte {
	sealed := make([]byte, 0, (len(data)/FrameBytes+1)*storedFrameBytes)
	for frame := range slices.Chunk(data, FrameBytes) {
		sealed = append(sealed, f.cipher.sealObject(buildFrameName(key, len(sealed)/storedFrameBytes), frame)...)
	}
	return sealed
}

func (f framedFormat) openObject(key string, sealed []byte) ([]byte, error) {
	frames, err := f.openFrames(key, 0, sealed)
	return slices.Concat(frames...), err
}

func (f framedFormat) openFrames(key string, firstIndex int, sealed []byte) (frames [][]byte, _ error) {
	for stored := range slices.Chunk(sealed, storedFrameBytes) {
		frame, err := f.cipher.openObject(buildFrameName(key, firstIndex+len(frames)), stored)
		if err != nil {
			return nil, err
		}
		frames = append(frames, frame)
	}
	return frames, nil
}

// CreateFramed is Create for an object that ReadFrames reads.
func (s *Store) CreateFramed(ctx context.Context, key string, data []byte) error {
	return s.createObject(ctx, key, data, framedFormat{s.cipher})
}

// ReadFrames returns the frames that hold byteCount bytes from frame firstIndex on. That range must end with a frame
// or with the object. It fails as Get does.
func (s *Store) ReadFrames(ctx context.Context, key string, firstIndex, byteCount int) ([][]byte, error) {
	if err := validateKey(key); err != nil {
		return nil, err
	}
	storedBytes := byteCount + (byteCount+FrameBytes-1)/FrameBytes*(storedFrameBytes-FrameBytes)
	return retryQuery(ctx, s, "get "+key, 0, func(ctx context.Context) ([][]byte, error) {
		sealed, err := s.backend.GetRange(ctx, key, firstIndex*storedFrameBytes, storedBytes)
		if err != nil {
			return nil, err
		} else if len(sealed) != storedBytes {
			return nil, ErrCorrupted
		}
		return framedFormat{s.cipher}.openFrames(key, firstIndex, sealed)
	})
}

// VerifyFramed returns nil if key durably has the content expected. It fails as Get does, or with ErrExists.
func (s *Store) VerifyFramed(ctx context.Context, key string, expected []byte) error {
	if err := validateKey(key); err != nil {
		return err
	}
	return s.retryOperation(ctx, "verify "+key, 0, func(ctx context.Context) error {
		actual, err := s.readObject(ctx, key, framedFormat{s.cipher})
		switch {
		case err != nil || bytes.Equal(actual, expected):
			return err
		case bytes.HasPrefix(expected, actual):
			return ErrCorrupted
		}
		return ErrExists
	})
}
