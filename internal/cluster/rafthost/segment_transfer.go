package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// stragglerTicks is how long a leader waits for the other members once a quorum has a new segment.
const stragglerTicks = 50

// segmentRequest is the payload of methodReadSegment, whose reply is a chunk from Offset,
// of methodStoreSegment, which makes the receiver copy the segment from the sender,
// of methodScanSegment, whose reply is the first page of the rows in [Start, End),
// and of methodListMissingSegments, whose reply lists the names of the files that the shard's replica lacks.
type segmentRequest struct {
	Shard   shard.ID      `json:"shard"`
	Segment shard.Segment `json:"segment"`
	Offset  int64         `json:"offset,omitempty"`
	Start   []byte        `json:"start,omitempty"`
	End     []byte        `json:"end,omitempty"`
}

func (r *replica) WriteSegment(ctx context.Context, number uint64, produceRows func(shard.RowFunc) error) (shard.Segment, error) {
	segment, err := r.writeSegmentFile(number, produceRows)
	for err == nil && !r.replicateSegment(ctx, segment) {
		shard.SleepContext(ctx, segmentRetryTicks*r.host.config.TickInterval)
		err = context.Cause(ctx)
	}
	return segment, err
}

// replicateSegment reports whether a quorum of the voters has synced segment (P7).
func (r *replica) replicateSegment(ctx context.Context, segment shard.Segment) bool {
	h, membership := r.host, r.getAppliedMembership()
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	message := peer.Message{Method: methodStoreSegment, Payload: mustMarshalJSON(segmentRequest{Shard: r.id, Segment: segment})}
	members := membership.listMembers()
	votes := make(chan bool, len(members))
	for _, member := range members {
		go func() {
			var err error
			if member.NodeID() != h.nodeID {
				_, err = CallPeer(ctx, h.config.Transport, member.NodeID(), peer.LaneBulk, message)
			}
			votes <- err == nil && slices.Contains(membership.Voters, member)
		}()
	}
	neededCount := len(membership.Voters)/2 + 1
	for range members {
		if !<-votes {
			continue
		}
		neededCount--
		if neededCount == 0 {
			time.AfterFunc(stragglerTicks*h.config.TickInterval, cancel)
		}
	}
	return neededCount <= 0 && r.getAppliedMembership().Version == membership.Version
}

func (r *replica) getAppliedMembership() Membership { return r.getAppliedState().Membership }

// buildSegmentHandler returns a peer handler that runs serve in its own goroutine.
func (h *Host) buildSegmentHandler(serve func(shard.NodeID, segmentRequest) ([]byte, error)) peer.Handler {
	return func(from shard.NodeID, message peer.Message, reply peer.ReplyFunc) {
		var request segmentRequest
		if err := json.Unmarshal(message.Payload, &request); err != nil {
			reply(nil, err)
			return
		}
		// The event loop starts the goroutine, so none starts after Close has waited for them.
		h.events.push(func() { h.goroutines.Go(func() { reply(serve(from, request)) }) })
	}
}

func (h *Host) serveStoreSegment(from shard.NodeID, request segmentRequest) ([]byte, error) {
	r := h.getReplicas()[request.Shard]
	if r == nil {
		return nil, fmt.Errorf("node %d has no replica of shard %s", h.nodeID, request.Shard)
	}
	if h.disk.isFull.Load() {
		return nil, errDiskFull
	}
	return nil, r.copySegment(h.ctx, request.Segment, &[]shard.NodeID{from})
}

func (h *Host) serveReadSegment(_ shard.NodeID, request segmentRequest) ([]byte, error) {
	file, err := h.config.DataFS.Open(h.config.getSegmentPath(request.Shard, request.Segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := int(min(max(request.Segment.Size-request.Offset, 0), snapshotChunkBytes))
	if err := waitForBandwidth(h.ctx, h.segmentLimiter, size); err != nil {
		return nil, err
	}
	chunk := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, request.Offset, int64(size)), chunk)
	return chunk, err
}

// copySegment makes an intact file of segment durable, from any of sources. It removes
// a source that does not answer, so that a paused node delays only one of many calls.
func (r *replica) copySegment(ctx context.Context, segment shard.Segment, sources *[]shard.NodeID) error {
	config := r.host.config
	path := config.getSegmentPath(r.id, segment)
	localErr := durable.VerifySegment(config.DataFS, path, segment)
	if localErr == nil {
		return durable.SyncDirectory(config.DataFS, config.getSegmentDirectory(r.id))
	}
	err, candidates := localErr, *sources
	for _, index := range rand.Perm(len(candidates)) {
		var stagedPath string
		stagedPath, _, err = config.stageFile(func(output io.Writer) error {
			return DownloadSegment(ctx, config.Transport, candidates[index], r.id, segment, output)
		})
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, peer.ErrReplyLost) {
			*sources = SubtractNodes(*sources, candidates[index:index+1])
		}
		if err != nil {
			continue
		}
		// The damaged file has served its intact blocks until now.
		if errors.Is(localErr, durable.ErrDamaged) {
			err = config.quarantineEntry(config.DataFS.PathJoin(segmentDirectoryName, r.id.String(), segment.FileName()), localErr)
		}
		return errors.Join(err, config.installSegment(stagedPath, r.id, segment))
	}
	return err
}

// DownloadSegment passes output the file of a segment from node. The bytes are valid only if it succeeds.
func DownloadSegment(
	ctx context.Context, transport *peer.Transport, node shard.NodeID, id shard.ID, segment shard.Segment, output io.Writer,
) error {
	var digest durable.Digest
	for digest.Size < segment.Size {
		request := segmentRequest{Shard: id, Segment: segment, Offset: digest.Size}
		message := peer.Message{Method: methodReadSegment, Payload: mustMarshalJSON(request)}
		chunk, err := requestChunk(ctx, transport, node, message)
		if err == nil {
			_, err = io.MultiWriter(&digest, output).Write(chunk)
		}
		if err != nil {
			return err
		}
	}
	return digest.CheckEqual(fmt.Sprintf("%s on node %d", segment.FileName(), node), durable.GetSegmentDigest(segment))
}
