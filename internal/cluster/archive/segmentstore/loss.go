package segmentstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

// ListLocalNumbers returns the numbers of a shard's segments that the node has yet to move to the archive.
func (s *Store) ListLocalNumbers(id shard.ID) (numbers []uint64) {
	for _, segment := range s.local.listSegments(id) {
		numbers = append(numbers, segment.Number)
	}
	return numbers
}

// FindLostSegments considers only the archive's listing, and uploads again what the node has cached.
func (s shardStore) FindLostSegments(ctx context.Context, segments []shard.Segment) (numbers []uint64, _ error) {
	keysByCluster := map[uint64][]string{}
	for _, segment := range segments {
		clusterID := cmp.Or(segment.ClusterID, s.config.GetClusterID())
		if _, isListed := keysByCluster[clusterID]; !isListed {
			keys, err := s.listKeys(ctx, buildShardPrefix(clusterID, s.id), "")
			if err != nil {
				return nil, err
			}
			keysByCluster[clusterID] = keys
		}
		if s.hasAllParts(keysByCluster[clusterID], s.id, segment) {
			continue
		}
		path := s.getRecentPath(s.id, segment)
		if _, err := s.config.FS.Stat(path); err != nil {
			numbers = append(numbers, segment.Number)
		} else if err := s.uploadFile(ctx, s.id, segment, path); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// CheckSegment returns objectstore.ErrNotFound if the archive lacks a part of segment, which is the shard's latest.
func (s *Store) CheckSegment(ctx context.Context, id shard.ID, segment shard.Segment) error {
	keyPrefix := s.buildKeyPrefix(id, segment)
	keys, err := s.listKeys(ctx, buildShardPrefix(s.config.GetClusterID(), id), keyPrefix)
	if err == nil && !s.hasAllParts(keys, id, segment) {
		return fmt.Errorf("archive: a part of %s: %w", keyPrefix, objectstore.ErrNotFound)
	}
	return err
}

func (s *Store) hasAllParts(sortedKeys []string, id shard.ID, segment shard.Segment) bool {
	isStored := true
	for offset := int64(0); isStored && offset < segment.Size; offset += partBytes {
		_, isStored = slices.BinarySearch(sortedKeys, buildPartKey(s.buildKeyPrefix(id, segment), offset))
	}
	return isStored
}

func (s *Store) listKeys(ctx context.Context, prefix, after string) (keys []string, _ error) {
	for ; ; after = keys[len(keys)-1] {
		page, err := s.config.Objects.List(ctx, prefix, after, objectstore.MaxListedKeys)
		if keys = append(keys, page...); len(page) < objectstore.MaxListedKeys {
			return keys, err
		}
	}
}
