package rafthost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// A reply to methodScanSegment ends with the row that reaches segmentPageBytes.
	segmentPageBytes = 64 << 10
	// segmentPageTimeout bounds the time for which an unresponsive replica holds one of the caller's workers.
	segmentPageTimeout = 2 * time.Second
)

// segmentScan is a scan in progress, which can continue at another replica.
type segmentScan struct {
	// request.Start follows the last visited key.
	request segmentRequest
	visit   func(key, value []byte) bool
}

func (s *segmentScan) visitRow(key, value []byte) bool {
	s.request.Start = append(append(s.request.Start[:0], key...), 0)
	return s.visit(key, value)
}

// ScanSegment reads from another replica while the local file is absent or damaged, so such a replica can lead.
func (r *replica) ScanSegment(segment shard.Segment, start, end []byte, visit func(key, value []byte) bool) error {
	scan := segmentScan{segmentRequest{Shard: r.id, Segment: segment, Start: slices.Clone(start), End: end}, visit}
	if r.host.scanSegmentFile(r.id, segment, start, end, scan.visitRow) == nil {
		return nil
	}
	finishScan := func(source shard.NodeID) bool {
		isFinished := r.scanRemoteSegment(source, &scan) == nil
		if isFinished {
			r.segments.lastSource.Store(uint64(source))
		}
		return isFinished
	}
	sources := r.listSegmentSources()
	if last := []shard.NodeID{shard.NodeID(r.segments.lastSource.Load())}; last[0] != 0 {
		sources = slices.Concat(last, SubtractNodes(sources, last))
	}
	if slices.ContainsFunc(sources, finishScan) {
		return nil
	}
	for holder := range r.findSegmentHolders(r.host.ctx, segment, sources) {
		if finishScan(holder) {
			return nil
		}
	}
	return fmt.Errorf("%w: number %d of shard %s", shard.ErrSegmentUnavailable, segment.Number, r.id)
}

func (r *replica) listSegmentSources() []shard.NodeID {
	return SubtractNodes(ListNodes(r.getAppliedMembership().listMembers()), []shard.NodeID{r.host.nodeID})
}

// scanSegmentFile opens the file for each call, so memory and descriptors do not grow with history.
func (h *Host) scanSegmentFile(id shard.ID, segment shard.Segment, start, end []byte, visit func(key, value []byte) bool) error {
	config := &h.config
	table, err := openTable(config.DataFS, config.getSegmentPath(id, segment), sstable.ReaderOptions{})
	if err == nil {
		err = errors.Join(scanTable(table, start, end, visit), table.Close())
	}
	if r := h.getReplicas()[id]; r != nil && isReadDamage(err) {
		r.segments.reportDamage(segment)
	}
	if err != nil {
		config.Logger.Debug("reading a segment failed", "shard", id.String(), "segment", segment.Number, "error", err.Error())
	}
	return err
}

// scanRemoteSegment uses a lane that does not wait for a full link, because it holds a worker as a disk read does.
// The workers bound the bytes in flight.
func (r *replica) scanRemoteSegment(source shard.NodeID, scan *segmentScan) error {
	for {
		ctx, cancel := context.WithTimeout(r.host.ctx, segmentPageTimeout)
		message := peer.Message{Method: methodScanSegment, Payload: mustMarshalJSON(scan.request)}
		page, err := CallPeer(ctx, r.host.config.Transport, source, peer.LaneRevocation, message)
		cancel()
		if err != nil {
			return err
		}
		for rest := page; len(rest) > 0; {
			key, keyBytes := protowire.ConsumeBytes(rest)
			value, valueBytes := protowire.ConsumeBytes(rest[max(keyBytes, 0):])
			if keyBytes < 0 || valueBytes < 0 {
				return fmt.Errorf("node %d sent a malformed page of %d bytes", source, len(page))
			}
			rest = rest[keyBytes+valueBytes:]
			if !scan.visitRow(key, value) {
				return nil
			}
		}
		if len(page) < segmentPageBytes {
			return nil
		}
	}
}

func (h *Host) serveScanSegment(_ shard.NodeID, request segmentRequest) (page []byte, err error) {
	err = h.scanSegmentFile(request.Shard, request.Segment, request.Start, request.End, func(key, value []byte) bool {
		page = protowire.AppendBytes(protowire.AppendBytes(page, key), value)
		return len(page) < segmentPageBytes
	})
	return page, err
}
