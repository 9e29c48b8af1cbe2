package rafthost

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/sstable"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// segmentDirectoryName holds one directory of segment files for each shard. A
// segment file is a Pebble table that belongs to no database.
const segmentDirectoryName = "segments"

func (c HostConfig) getSegmentDirectory(id shard.ID) string {
	return c.DataFS.PathJoin(c.getPath(segmentDirectoryName), id.String())
}

func (c HostConfig) getSegmentPath(id shard.ID, segment shard.Segment) string {
	return c.DataFS.PathJoin(c.getSegmentDirectory(id), segment.FileName())
}

// stageFile writes a file in the staging directory.
func (c HostConfig) stageFile(write func(io.Writer) error) (path string, digest durable.Digest, err error) {
	path = c.DataFS.PathJoin(c.getPath(stagingDirectoryName), fmt.Sprintf("%x.segment", rand.Uint64()))
	digest, err = durable.CreateFile(c.DataFS, path, write)
	return path, digest, err
}

func (c HostConfig) installSegment(stagedPath string, id shard.ID, segment shard.Segment) error {
	if err := durable.CreateDirectory(c.DataFS, c.getSegmentDirectory(id)); err != nil {
		return err
	}
	return durable.RenameEntry(c.DataFS, stagedPath, c.getSegmentPath(id, segment))
}

// tableOutput adapts an io.Writer to an sstable.Writer.
type tableOutput struct{ output io.Writer }

func (o tableOutput) Write(data []byte) error {
	_, err := o.output.Write(data)
	return err
}

func (tableOutput) Finish() error { return nil }

func (tableOutput) Abort() {}

func (r *replica) writeSegmentFile(number uint64, produceRows func(shard.RowFunc) error) (shard.Segment, error) {
	config := r.host.config
	path, digest, err := config.stageFile(func(output io.Writer) error {
		options := sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2, Compression: sstable.NoCompression}
		table := sstable.NewWriter(tableOutput{output}, options)
		return errors.Join(produceRows(table.Set), table.Close())
	})
	if err != nil {
		return shard.Segment{}, err
	}
	segment := shard.Segment{Number: number, Size: digest.Size, Checksum: digest.Checksum}
	return segment, config.installSegment(path, r.id, segment)
}

func scanTable(table *sstable.Reader, start, end []byte, visit func(key, value []byte) bool) error {
	iterator, err := table.NewIter(sstable.NoTransforms, start, end, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for row := iterator.SeekGE(start, 0); row != nil && visit(row.K.UserKey, row.InPlaceValue()); {
		row = iterator.Next()
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

// verifySegment reads a file back. Damage needs no restart, so it is not an error.
func (r *replica) verifySegment(segment shard.Segment) error {
	config := &r.host.config
	path := config.getSegmentPath(r.id, segment)
	err := durable.VerifySegment(config.DataFS, path, segment)
	if isReadDamage(err) {
		r.segments.reportDamage(segment)
		return nil
	}
	return err
}
