package segmentstore

import (
	"cmp"
	"context"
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
			keys, err := s.listKeys(ctx, buildShardPrefix(clusterID, s.id))
			if err != nil {
				return nil, err
			}
			keysByCluster[clusterID] = keys
		}
		isStored := true
		for offset := int64(0); isStored && offset < segment.Size; offset += partBytes {
			_, isStored = slices.BinarySearch(keysByCluster[clusterID], buildPartKey(s.buildKeyPrefix(s.id, segment), offset))
		}
		if isStored {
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

func (s *Store) listKeys(ctx context.Context, prefix string) (keys []string, _ error) {
	for after := ""; ; after = keys[len(keys)-1] {
		page, err := s.config.Objects.List(ctx, prefix, after, objectstore.MaxListedKeys)
		if keys = append(keys, page...); len(page) < objectstore.MaxListedKeys {
			return keys, err
		}
	}
}
