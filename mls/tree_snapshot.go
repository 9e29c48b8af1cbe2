package mls

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// A snapshot is a header (format version, cipher suite, depth, offset of the root
// page, length of the index), the index, and pages, children before their parents.
// A page encodes the subtree under one node, down to the next level that is a
// multiple of pageHeight. The index is the tree hash, whether identities are
// indexed, and the sorted entries; it is empty for a pruned tree.
const (
	snapshotHeaderSize = 12
	pageHeight         = 3
)

// snapshotSource provides the byte ranges of one snapshot.
type snapshotSource struct {
	suite             *ciphersuite.Suite
	size, indexLength int64
	// data holds the whole snapshot if reader is nil.
	data   []byte
	reader io.ReaderAt
}

func (s *snapshotSource) newDecoder(offset, length int64) (*subtreeDecoder, error) {
	if length <= 0 || offset+length > s.size {
		return nil, fmt.Errorf("%w: %d bytes at offset %d in a tree snapshot of %d bytes", ErrMalformed, length, offset, s.size)
	}
	d := &subtreeDecoder{suite: s.suite, snapshot: s}
	if s.reader == nil {
		d.Input = s.data[offset : offset+length]
		return d, nil
	}
	d.Input = make([]byte, length)
	if _, err := io.ReadFull(io.NewSectionReader(s.reader, offset, length), d.Input); err != nil {
		return nil, fmt.Errorf("%w: %d bytes at offset %d: %w", ErrStorage, length, offset, err)
	}
	return d, nil
}

// subtreeStub locates a subtree that is loaded on demand.
type subtreeStub struct {
	source         *snapshotSource
	level          int
	offset, length uint32
	loaded         atomic.Pointer[treeNode]
}

// prunedStub marks a subtree that cannot be loaded.
var prunedStub = &subtreeStub{}

func (s *subtreeStub) load(expectedHash []byte) (*treeNode, error) {
	if s == prunedStub {
		return nil, ErrPrunedTree
	}
	if n := s.loaded.Load(); n != nil {
		return n, nil
	}
	d, err := s.source.newDecoder(int64(s.offset), int64(s.length))
	if err != nil {
		return nil, err
	}
	n := d.readTrustedSubtree(nil, s.level)
	if n == nil || n.stub != nil || !bytes.Equal(n.hash, expectedHash) {
		d.Fail(ErrMalformed, "page at offset %d is not the subtree with hash %x", s.offset, expectedHash)
	}
	if err := d.Finish("tree snapshot"); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStorage, err)
	}
	s.loaded.CompareAndSwap(nil, n)
	return s.loaded.Load(), nil
}

// MarshalSnapshot encodes the tree, with its hashes, for trusted storage. It loads
// every subtree, so t makes no further use of the snapshot that it came from.
func (t *Tree) MarshalSnapshot() ([]byte, error) {
	w := t.newWalker()
	snapshot := append(make([]byte, 0, t.MemberCount()*leafSizeHint), snapshotFormatVersion)
	snapshot = append(wire.AppendUint16(snapshot, t.suite.ID()), byte(t.depth))
	snapshot, err := t.appendStoredIndex(snapshot[:snapshotHeaderSize])
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(snapshot[snapshotHeaderSize-4:], uint32(len(snapshot)-snapshotHeaderSize))
	var pageBuffers [maxTreeDepth + 1][]byte
	var appendSubtree func(page []byte, n *treeNode, level int) []byte
	writePage := func(n *treeNode, level int) (offset, length uint32) {
		page := appendSubtree(pageBuffers[level][:0], n, level)
		pageBuffers[level], snapshot = page, append(snapshot, page...)
		return uint32(len(snapshot) - len(page)), uint32(len(page))
	}
	appendSubtree = func(page []byte, n *treeNode, level int) []byte {
		return w.appendTrustedSubtree(page, n, level, func(page []byte, child *treeNode, _ int) []byte {
			childLevel := level - 1
			if child == nil || child.isPruned() || childLevel == 0 || childLevel%pageHeight != 0 {
				return appendSubtree(page, child, childLevel)
			}
			offset, length := writePage(child, childLevel)
			return wire.AppendUint32(wire.AppendUint32(child.appendTo(append(page, subtreePage)), offset), length)
		})
	}
	rootOffset, _ := writePage(t.root, t.depth)
	if w.err != nil {
		return nil, w.err
	}
	binary.BigEndian.PutUint32(snapshot[snapshotHeaderSize-8:], rootOffset)
	return snapshot, nil
}

// LoadTree returns the tree in a trusted snapshot, which it does not verify. It
// takes constant time: subtrees are decoded on first use and alias snapshot.
// config.Identity, if set, must be equivalent to the one that the snapshot was written with.
func LoadTree(config *Config, snapshot []byte) (*Tree, error) {
	return (&snapshotSource{size: int64(len(snapshot)), data: snapshot}).loadRoot(config)
}

// OpenTree is [LoadTree] for a snapshot of size bytes whose pages, a few kilobytes
// each, are read on first use. The content of snapshot must not change.
func OpenTree(config *Config, snapshot io.ReaderAt, size int64) (*Tree, error) {
	return (&snapshotSource{size: size, reader: snapshot}).loadRoot(config)
}

func (s *snapshotSource) loadRoot(config *Config) (*Tree, error) {
	header, err := s.newDecoder(0, snapshotHeaderSize)
	if err != nil {
		return nil, err
	}
	header.ReadFormatVersion(snapshotFormatVersion)
	s.suite = ciphersuite.Read(&header.Decoder)
	depth, rootOffset := readDepth(&header.Decoder), int64(header.ReadUint32())
	s.indexLength = int64(header.ReadUint32())
	if err := header.Finish("tree snapshot"); err != nil {
		return nil, err
	}
	d, err := s.newDecoder(rootOffset, s.size-rootOffset)
	if err != nil {
		return nil, err
	}
	tree, err := d.finishTree("tree snapshot", config, d.readTrustedSubtree(nil, depth), depth)
	if err != nil {
		return nil, err
	}
	tree.snapshot, tree.usesReader = s, s.reader != nil
	return tree, nil
}

func (t *Tree) appendStoredIndex(dst []byte) ([]byte, error) {
	if t.IsPruned() {
		return dst, nil
	}
	index, err := t.loadIndex()
	return index.appendEntries(wire.AppendOptional(append(dst, t.Hash()...), t.config.Identity != nil)), err
}

func (t *Tree) readStoredIndex() error {
	d, err := t.snapshot.newDecoder(snapshotHeaderSize, t.snapshot.indexLength)
	if err != nil {
		return err
	}
	if !bytes.Equal(d.ReadBytes(t.suite.HashSize()), t.Hash()) || d.ReadOptional() != (t.config.Identity != nil) {
		d.Fail(ErrMalformed, "index of another tree or configuration")
	}
	entries := make([]indexEntry, len(d.Input)/8)
	for i := range entries {
		entries[i] = indexEntry(d.ReadUint64())
		d.Require(entries[i].field() < indexedFieldCount && (i == 0 || entries[i-1] < entries[i]), "invalid index entry")
	}
	if err := d.Finish("tree snapshot"); err != nil {
		return err
	}
	t.index.Store(new(indexNode).applyChanges(indexRootShift, nil, entries))
	return nil
}
