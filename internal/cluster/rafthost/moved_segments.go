package rafthost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
)

// A replica votes before it has copied its segments, and a silent one is removed without waiting for that copy.
// A former member may therefore have the only file of a segment. It keeps and serves each file until
// every target node of the shard has one (P1, P7).

// findSegmentHolders yields the data nodes, other than excluded, that have a file of segment, as they answer.
func (r *replica) findSegmentHolders(ctx context.Context, segment shard.Segment, excluded []shard.NodeID) iter.Seq[shard.NodeID] {
	return func(yield func(shard.NodeID) bool) {
		h := r.host
		if h.config.ListDataNodes == nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, segmentPageTimeout)
		defer cancel()
		nodes := SubtractNodes(h.config.ListDataNodes(), append([]shard.NodeID{h.nodeID}, excluded...))
		emptyRead := segmentRequest{Shard: r.id, Segment: segment, Offset: segment.Size}
		message := peer.Message{Method: methodReadSegment, Payload: mustMarshalJSON(emptyRead)}
		holders := make(chan shard.NodeID, len(nodes))
		for _, node := range nodes {
			go func() {
				_, err := CallPeer(ctx, h.config.Transport, node, peer.LaneControl, message)
				if err != nil {
					node = 0
				}
				holders <- node
			}()
		}
		for range nodes {
			if holder := <-holders; holder != 0 && !yield(holder) {
				return
			}
		}
	}
}

// ListSegmentShards returns the shards of which this node may store segments. It does no I/O.
func (h *Host) ListSegmentShards() []shard.ID {
	ids := slices.AppendSeq(slices.Clone(*h.segmentShards.Load()), maps.Keys(h.getReplicas()))
	slices.Sort(ids)
	return slices.Compact(ids)
}

// updateSegmentShards records which shards have a segment directory.
func (h *Host) updateSegmentShards() error {
	names, err := h.config.DataFS.List(h.config.getPath(segmentDirectoryName))
	if err != nil {
		return err
	}
	var ids []shard.ID
	for _, name := range names {
		if id, err := shard.ParseID(name); err == nil {
			ids = append(ids, id)
		}
	}
	h.segmentShards.Store(&ids)
	return nil
}

// ListIncompleteShards returns the shards that this node leads and of which some voter lacks a segment.
func (h *Host) ListIncompleteShards() ([]shard.ID, error) {
	var ids []shard.ID
	if err := h.runOnLoop(func() error {
		for id, r := range h.getReplicas() {
			if l := r.leadership.Load(); l != nil && r.hasIncompleteVoter(l, r.membership.Voters) {
				ids = append(ids, id)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return ids, nil
}

// deleteMovedSegments deletes the files of the shards that have moved to other nodes.
// A replica that is rebuilt on this node keeps the files of its predecessor.
func (h *Host) deleteMovedSegments() error {
	var targets map[shard.ID][]shard.NodeID
	if err := h.runOnLoop(func() error { targets = h.loop.targets; return nil }); err != nil {
		return err
	}
	err := h.updateSegmentShards()
	for _, id := range *h.segmentShards.Load() {
		if nodes := targets[id]; h.getReplicas()[id] == nil && len(nodes) > 0 && !slices.Contains(nodes, h.nodeID) {
			err = errors.Join(err, h.deleteCopiedSegments(id, nodes))
		}
	}
	return err
}

// deleteCopiedSegments deletes the files of a moved shard that none of targets lacks.
func (h *Host) deleteCopiedSegments(id shard.ID, targets []shard.NodeID) error {
	disk, directory := h.config.DataFS, h.config.getSegmentDirectory(id)
	names, err := disk.List(directory)
	if err != nil {
		return err
	}
	missingNames, isKnown := h.collectMissingSegments(id, targets)
	if !isKnown {
		return nil
	}
	for _, name := range names {
		if !missingNames[name] && h.getReplicas()[id] == nil {
			err = errors.Join(err, disk.RemoveAll(disk.PathJoin(directory, name)))
		}
	}
	if created := h.getReplicas()[id]; created != nil {
		created.segments.invalidateList()
	} else {
		_ = disk.Remove(directory) // It fails unless the directory is empty.
	}
	return err
}

// collectMissingSegments returns the names of the files that some target lacks. They are known only if
// every target is a voter and has applied the leader's membership, which excludes this node.
func (h *Host) collectMissingSegments(id shard.ID, targets []shard.NodeID) (missingNames map[string]bool, isKnown bool) {
	statuses := InspectReplicas(h.ctx, h.config.Transport, id, targets, pollTimeout)
	membership := FindNewestMembership(statuses)
	statuses = slices.DeleteFunc(statuses, func(status ReplicaStatus) bool {
		return status.Membership.Version < membership.Version || !slices.Contains(membership.Voters, status.ID)
	})
	hasLeader := slices.ContainsFunc(statuses, func(status ReplicaStatus) bool { return status.IsLeader })
	if !hasLeader || len(statuses) < len(targets) || slices.Contains(ListNodes(membership.listMembers()), h.nodeID) {
		return nil, false
	}
	missingNames = map[string]bool{}
	message := peer.Message{Method: methodListMissingSegments, Payload: mustMarshalJSON(segmentRequest{Shard: id})}
	for _, node := range targets {
		var names []string
		reply, err := requestChunk(h.ctx, h.config.Transport, node, message)
		if err != nil || json.Unmarshal(reply, &names) != nil {
			return nil, false
		}
		for _, name := range names {
			missingNames[name] = true
		}
	}
	return missingNames, true
}

// serveListMissingSegments reads the state and the directory, because the inventory is not updated during a copy.
func (h *Host) serveListMissingSegments(_ shard.NodeID, request segmentRequest) ([]byte, error) {
	r := h.getReplicas()[request.Shard]
	if r == nil || r.getAppliedMembership().Version == 0 {
		return nil, fmt.Errorf("node %d has no state of shard %s", h.nodeID, request.Shard)
	}
	listed, _, err := r.readSegmentList()
	if err != nil {
		return nil, err
	}
	storedNames, err := r.listSegmentFiles()
	damaged := r.segments.listSegments(true)
	var names []string
	for _, segment := range listed {
		if !storedNames[segment.FileName()] || slices.Contains(damaged, segment) {
			names = append(names, segment.FileName())
		}
	}
	return mustMarshalJSON(names), err
}
