package rafthost

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/archive/segmentstore"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	// segmentDirectoryName holds the segments of earlier releases and of directory backups, until they are in the archive.
	segmentDirectoryName = "segments"
	// segmentCacheDivisor gives the size of the cache of segments from that of the block cache.
	segmentCacheDivisor = 16
)

// ErrSegmentLost means that the archive answers, and has no intact copy of a segment.
var ErrSegmentLost = errors.New("the archive has lost the segment")

var errUnconfirmedArchive = fmt.Errorf("%w: the other voters have yet to confirm the archive", shard.ErrNotApplied)

func (h *Host) openSegmentStore() (*segmentstore.Store, error) {
	c := h.config
	return segmentstore.Open(segmentstore.Config{
		Objects: c.SegmentObjects, GetClusterID: c.GetClusterID, CacheBytes: c.BlockCacheBytes / segmentCacheDivisor, Logger: c.Logger,
		FS: c.DataFS, LocalDirectory: c.getPath(segmentDirectoryName), StagingDirectory: c.getPath(stagingDirectoryName),
		ReservedBytes: int64(c.MinFreeDiskBytes), IsArchiveConfirmed: h.hasConfirmedArchive,
		QuarantineFile: func(path string, cause error) error {
			shardName := c.DataFS.PathBase(c.DataFS.PathDir(path))
			return c.quarantineEntry(c.DataFS.PathJoin(segmentDirectoryName, shardName, c.DataFS.PathBase(path)), cause)
		},
	})
}

// GetSegmentStore returns the store that the host's replicas share.
func (h *Host) GetSegmentStore() *segmentstore.Store { return h.segments }

// WriteSegment refuses an archive that only this node may have.
func (r *replica) WriteSegment(ctx context.Context, number uint64, produceRows func(shard.RowFunc) error) (shard.Segment, error) {
	if !r.IsArchiveConfirmed() {
		return shard.Segment{}, errUnconfirmedArchive
	}
	segment, err := r.SegmentStore.WriteSegment(ctx, number, produceRows)
	if err == nil {
		err = r.confirmArchivedObject(ctx, archivedObject{Segment: &segment})
	}
	return segment, err
}

// hasConfirmedArchive reports whether the node may move its only copy of a segment to the archive. A fenced cluster may
// have the wrong one. A node without replicas cannot find out, and its drain would otherwise never end.
func (h *Host) hasConfirmedArchive() bool {
	replicas := h.getReplicas()
	for id, r := range replicas {
		if id.Kind() != shard.KindPlacement && !(backupSource{r}).IsFenced() {
			return true
		}
	}
	return len(replicas) == 0
}

// FindLostSegments asks the voters first, because they delete a file only after its upload.
func (r *replica) FindLostSegments(ctx context.Context, segments []shard.Segment) ([]uint64, error) {
	if !r.IsArchiveConfirmed() {
		return nil, errUnconfirmedArchive
	}
	for _, node := range ListNodes(r.getAppliedState().Membership.Voters) {
		var numbers []uint64
		reply, err := requestChunk(ctx, r.host.config.Transport, node, peer.Message{Method: methodListLocalSegments, Tag: uint64(r.id)})
		if err = cmp.Or(err, json.Unmarshal(reply, &numbers)); err != nil {
			return nil, fmt.Errorf("node %d may have files of segments: %w", node, err)
		}
		segments = slices.DeleteFunc(slices.Clone(segments), func(segment shard.Segment) bool {
			_, isLocal := slices.BinarySearch(numbers, segment.Number)
			return isLocal
		})
	}
	return r.SegmentStore.FindLostSegments(ctx, segments)
}

func (h *Host) handleListLocalSegments(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	reply(mustMarshalJSON(h.segments.ListLocalNumbers(shard.ID(message.Tag))), nil)
}

// importSegment stores the file that write produces, for the next start to move it to the archive.
func (c HostConfig) importSegment(id shard.ID, segment shard.Segment, write func(io.Writer) error) error {
	directory := c.DataFS.PathJoin(c.getPath(segmentDirectoryName), id.String())
	if err := durable.CreateDirectory(c.DataFS, directory); err != nil {
		return err
	}
	_, err := durable.WriteFile(c.DataFS, c.DataFS.PathJoin(directory, segment.FileName()), write)
	return err
}

// segmentRequest is the payload of methodReadSegment. The reply has the next bytes, or none if the segment is lost.
type segmentRequest struct {
	Shard   shard.ID      `json:"shard"`
	Segment shard.Segment `json:"segment"`
	Offset  int64         `json:"offset,omitempty"`
}

// DownloadSegment passes output the file of a segment, which node reads from the archive. The bytes are valid only if
// it succeeds.
func DownloadSegment(
	ctx context.Context, transport *peer.Transport, node shard.NodeID, id shard.ID, segment shard.Segment, output io.Writer,
) error {
	var digest durable.Digest
	for digest.Size < segment.Size {
		request := segmentRequest{Shard: id, Segment: segment, Offset: digest.Size}
		chunk, err := requestChunk(ctx, transport, node, peer.Message{Method: methodReadSegment, Payload: mustMarshalJSON(request)})
		if err != nil {
			return err
		} else if len(chunk) == 0 {
			return ErrSegmentLost
		}
		if _, err := io.MultiWriter(&digest, output).Write(chunk); err != nil {
			return err
		}
	}
	return digest.CheckEqual(fmt.Sprintf("%s from node %d", segment.FileName(), node), durable.GetSegmentDigest(segment))
}

func (h *Host) handleReadSegment(_ shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
	var request segmentRequest
	if err := json.Unmarshal(message.Payload, &request); err != nil {
		reply(nil, err)
		return
	}
	// The event loop starts the goroutine, so none starts after Close has waited for them.
	h.events.push(func() { h.goroutines.Go(func() { reply(h.readSegmentPart(request)) }) })
}

func (h *Host) readSegmentPart(request segmentRequest) ([]byte, error) {
	part, err := h.segments.ReadPart(h.ctx, request.Shard, request.Segment, request.Offset)
	if objectstore.IsLost(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return part, waitForBandwidth(h.ctx, h.snapshotLimiter, len(part))
}
