// Package treepatch compresses a pruned tree against an earlier tree of the same group. An unchanged leaf then
// costs almost nothing, and a replaced one does not repeat its credential. See journal/quotas.md.
package treepatch

import (
	"math/bits"

	"github.com/klauspost/compress/zstd"

	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// MinMemberCount is the size of the smallest tree for which a patch is worth its CPU time.
const MinMemberCount = 9

// BuildDictionary returns the part of base that a resync of user needs.
func BuildDictionary(base *mls.Tree, user string) ([]byte, error) {
	index, _, err := base.FindLeaf([]byte(user))
	if err != nil {
		return nil, err
	}
	return base.MarshalPruned(index, index)
}

// selectLevel returns the cheapest level whose hash tables can index a dictionary of byteCount bytes.
func selectLevel(byteCount int) zstd.EncoderLevel {
	switch {
	case byteCount <= 96<<10:
		return zstd.SpeedFastest
	case byteCount <= 384<<10:
		return zstd.SpeedDefault
	}
	return zstd.SpeedBetterCompression // The next level needs 100 ms and 75 MB for 5,000 leaves.
}

// Encode returns the patch from which [Decode] restores encodedTree.
func Encode(encodedTree, dictionary []byte) ([]byte, error) {
	windowBytes := max(zstd.MinWindowSize, 1<<bits.Len(uint(len(dictionary)+len(encodedTree))))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, dictionary), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderLevel(selectLevel(len(dictionary))), zstd.WithWindowSize(min(windowBytes, korvelv1.MaxFrameBytes)),
		zstd.WithLowerEncoderMem(true))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(encodedTree, nil), nil
}

// Decode refuses a patch that expands to more than korvelv1.MaxFrameBytes.
func Decode(patch, dictionary []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, dictionary), zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderMaxMemory(korvelv1.MaxFrameBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(patch, nil)
}
