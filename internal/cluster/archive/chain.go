package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
)

const (
	chunkFormat = 1
	// startNumberShift is the position of the start number in a Raft term.
	startNumberShift = 32
)

// ErrConflict means that another chunk has the number. The writer must read the head again.
var ErrConflict = errors.New("another writer has extended the archive")

// Chain is the chunks of one shard. It has no state.
type Chain struct {
	archive *Archive
	prefix  string
	// clusterID is that of the writer.
	clusterID uint64
}

// Chunk is a stored chunk. It is immutable. The zero value is the head of an empty chain.
type Chunk struct {
	*archivepb.Chunk
	encoding []byte
}

// Reader is the part of a Chain that reads.
type Reader interface {
	ReadHead(ctx context.Context) (Chunk, error)
	ReadLinkedChunk(ctx context.Context, link *archivepb.Link) (Chunk, error)
}

// DecodeChunk reverses GetEncoding, and retains encoding.
func DecodeChunk(encoding []byte) (Chunk, error) {
	chunk := &archivepb.Chunk{}
	if err := chunk.UnmarshalVT(encoding); err != nil {
		return Chunk{}, fmt.Errorf("archive: decode a chunk: %w", err)
	} else if chunk.Format != chunkFormat {
		return Chunk{}, fmt.Errorf("archive: chunk %d has format %d, expected %d", chunk.Number, chunk.Format, chunkFormat)
	}
	return Chunk{chunk, encoding}, nil
}

// GetEncoding returns the plaintext of the object.
func (c Chunk) GetEncoding() []byte { return c.encoding }

// GetStartTerm returns the first term of the chunk's start number.
func (c Chunk) GetStartTerm() uint64 { return c.GetTerm() >> startNumberShift << startNumberShift }

func (c Chunk) computeHash() []byte {
	hash := sha256.Sum256(c.encoding)
	return hash[:]
}

// GetLink returns the argument with which ReadLinkedChunk reads c.
func (c Chunk) GetLink() *archivepb.Link {
	return &archivepb.Link{Number: c.Number, Hash: c.computeHash()}
}

// LinkLastEntries returns the last chunk with entries, up to c. It returns nil if there is none.
func (c Chunk) LinkLastEntries() *archivepb.Link {
	if len(c.GetEntries()) > 0 {
		return c.GetLink()
	}
	return c.GetPreviousEntries()
}

// NewSuccessor returns the next chunk, which describes the same history as c.
func (c Chunk) NewSuccessor() *archivepb.Chunk {
	return &archivepb.Chunk{
		Format: chunkFormat, Number: c.GetNumber() + 1, UnixMs: time.Now().UnixMilli(), Term: c.GetTerm(),
		Epochs: maps.Clone(c.GetEpochs()), CommittedTerm: c.GetCommittedTerm(), CommittedIndex: c.GetCommittedIndex(),
		Ledger: c.GetLedger(), PreviousEntries: c.LinkLastEntries(), FormerLastIndex: c.GetFormerLastIndex(),
		ClusterId: c.GetClusterId(), RecoveryCount: c.GetRecoveryCount(), EarlierClusterIds: c.GetEarlierClusterIds(),
		FollowsLoss: c.GetFollowsLoss(),
	}
}

// buildKey sorts the newest chunk first, so that a short listing finds the head. No directory has over 256 chunks.
func (c Chain) buildKey(number uint64) string {
	digits := fmt.Sprintf("%016x", ^number)
	return c.prefix + digits[:12] + "/" + digits[12:14] + "/" + digits[14:]
}

// listNumbers returns the numbers of the last limit chunks, in descending order.
func (c Chain) listNumbers(ctx context.Context, limit int) (numbers []uint64, _ error) {
	keys, err := c.archive.store.List(ctx, c.prefix, "", limit)
	for _, key := range keys {
		complement, _ := strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(key, c.prefix), "/", ""), 16, 64)
		if c.buildKey(^complement) != key {
			return nil, fmt.Errorf("archive: object %s is not a chunk; delete it", key)
		}
		numbers = append(numbers, ^complement)
	}
	return numbers, err
}

// ReadHead returns the last chunk.
func (c Chain) ReadHead(ctx context.Context) (Chunk, error) {
	numbers, err := c.listNumbers(ctx, 1)
	if len(numbers) == 0 {
		return Chunk{}, err
	}
	return c.readChunk(ctx, numbers[0])
}

// ReadLinkedChunk returns objectstore.ErrNotFound if the chunk has expired or was deleted, and
// objectstore.ErrCorrupted if it is damaged or another one has its number.
func (c Chain) ReadLinkedChunk(ctx context.Context, link *archivepb.Link) (Chunk, error) {
	chunk, err := c.readChunk(ctx, link.Number)
	if err == nil && !bytes.Equal(chunk.computeHash(), link.Hash) {
		return Chunk{}, fmt.Errorf("archive: %s has hash %x, expected %x: %w",
			c.buildKey(link.Number), chunk.computeHash(), link.Hash, objectstore.ErrCorrupted)
	}
	return chunk, err
}

func (c Chain) readChunk(ctx context.Context, number uint64) (Chunk, error) {
	encoding, err := c.archive.store.Get(ctx, c.buildKey(number))
	if err != nil {
		return Chunk{}, err
	}
	return DecodeChunk(encoding)
}

// AppendChunk stores a result of NewSuccessor, NewStartChunk or NewRecoveryChunk. After any error but ErrConflict, the chunk may still appear.
func (c Chain) AppendChunk(ctx context.Context, next *archivepb.Chunk) (Chunk, error) {
	next.ClusterId = cmp.Or(next.ClusterId, c.clusterID)
	data, err := next.MarshalVT()
	if err == nil {
		err = c.archive.probeStore(ctx)
	}
	if err == nil {
		err = c.archive.store.Create(ctx, c.buildKey(next.Number), data)
	}
	if errors.Is(err, objectstore.ErrExists) {
		return Chunk{}, fmt.Errorf("%w: %w", ErrConflict, err)
	} else if err != nil {
		return Chunk{}, err
	}
	return Chunk{next, data}, nil
}

// NewStartChunk returns a successor with the first term of a start number above those of c and maxTerm.
func (c Chunk) NewStartChunk(maxTerm uint64, epochs map[uint64]uint64) *archivepb.Chunk {
	next := c.NewSuccessor()
	next.Term, next.Epochs = (max(next.Term, maxTerm)>>startNumberShift+1)<<startNumberShift, map[uint64]uint64{}
	maps.Copy(next.Epochs, epochs)
	for id, epoch := range c.GetEpochs() {
		next.Epochs[id] = max(next.Epochs[id], epoch)
	}
	return next
}
