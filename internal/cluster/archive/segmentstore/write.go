package segmentstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const maxConcurrentParts = 2

// tableOutput adapts a buffer to an sstable.Writer.
type tableOutput struct {
	buffer   *bufio.Writer
	digest   durable.Digest
	maxBytes uint64
}

func (o *tableOutput) Write(data []byte) error {
	if uint64(o.digest.Size)+uint64(len(data)) > o.maxBytes {
		return fmt.Errorf("the segment exceeds %d bytes, which is half of the free disk space", o.maxBytes)
	}
	_, err := io.MultiWriter(&o.digest, o.buffer).Write(data)
	return err
}

func (o *tableOutput) Finish() error { return o.buffer.Flush() }

func (*tableOutput) Abort() {}

// WriteSegment writes one segment of the node at a time, which bounds its cores, memory and temporary files.
func (s shardStore) WriteSegment(ctx context.Context, number uint64, produceRows func(shard.RowFunc) error) (shard.Segment, error) {
	if err := s.writeSlots.Acquire(ctx, 1); err != nil {
		return shard.Segment{}, err
	}
	defer s.writeSlots.Release(1)
	disk := s.config.FS
	path := disk.PathJoin(s.config.StagingDirectory, fmt.Sprintf("%x.segment", rand.Uint64()))
	defer func() { _ = disk.Remove(path) }() // A start empties the directory.
	digest, err := s.writeTable(path, produceRows)
	if err != nil {
		return shard.Segment{}, err
	}
	segment := shard.Segment{Number: number, Size: digest.Size, Checksum: digest.Checksum}
	if err := s.uploadFile(ctx, s.id, segment, path); err != nil {
		return shard.Segment{}, err
	}
	s.keepRecentFile(s.id, segment, path)
	return segment, nil
}

// writeTable does not sync the file, which is only a cache.
func (s *Store) writeTable(path string, produceRows func(shard.RowFunc) error) (durable.Digest, error) {
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return durable.Digest{}, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20, NoSyncOnClose: true}) // It paces the writeback.
	output := &tableOutput{buffer: bufio.NewWriterSize(file, 256<<10), maxBytes: 1 << 62}
	if usage, err := s.config.FS.GetDiskUsage(s.config.StagingDirectory); err == nil {
		output.maxBytes = usage.AvailBytes / 2
	}
	// Large blocks keep the index within tailFrames, so a read takes one request for it and one for the rows.
	table := sstable.NewWriter(output, sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev2, Compression: sstable.NoCompression,
		BlockSize: objectstore.FrameBytes, IndexBlockSize: partBytes,
	})
	err = errors.Join(produceRows(table.Set), table.Close(), file.Close())
	return output.digest, err
}

// uploadFile returns nil once it has read the whole segment back from the archive.
func (s *Store) uploadFile(ctx context.Context, id shard.ID, segment shard.Segment, path string) error {
	// A part with wrong bytes would take the key from the nodes whose files are intact.
	if err := durable.VerifyFile(s.config.FS, path, durable.GetSegmentDigest(segment)); err != nil {
		return err
	}
	file, err := s.config.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentParts)
	for offset := int64(0); offset < segment.Size; offset += partBytes {
		uploads.Go(func() error {
			part := make([]byte, min(partBytes, segment.Size-offset))
			if _, err := io.ReadFull(io.NewSectionReader(file, offset, partBytes), part); err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			return s.uploadPart(ctx, buildPartKey(s.buildKeyPrefix(id, segment), offset), part)
		})
	}
	return uploads.Wait()
}

// uploadPart replaces a damaged object. It writes nothing if another node or attempt has stored part.
func (s *Store) uploadPart(ctx context.Context, key string, part []byte) error {
	objects := s.config.Objects
	if err := objects.VerifyFramed(ctx, key, part); errors.Is(err, objectstore.ErrCorrupted) {
		if err := objects.Delete(ctx, key); err != nil {
			return err
		}
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	if err := objects.CreateFramed(ctx, key, part); err != nil {
		return err
	}
	s.writtenBytes.Add(uint64(len(part)))
	return objects.VerifyFramed(ctx, key, part)
}
