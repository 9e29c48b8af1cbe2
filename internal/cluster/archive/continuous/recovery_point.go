package continuous

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

const maxConcurrentShards = 16

// ErrNoSnapshot means that the archive has no complete backup of a shard.
var ErrNoSnapshot = errors.New("the archive has no complete snapshot")

// RecoveryPoint is the latest state of each shard that the archive has.
type RecoveryPoint struct {
	// ID is equal for two points exactly if they lead to the same entries.
	ID string `json:"id"`
	// ClusterID is the oldest cluster that supplies a shard.
	ClusterID uint64       `json:"cluster_id,string"`
	Layout    shard.Layout `json:"layout"`
	// Time is that of the latest write.
	Time time.Time `json:"time"`
	// Warnings name the shards that end before their last object.
	Warnings []string                 `json:"warnings,omitempty"`
	Shards   map[shard.ID]*ShardPoint `json:"shards"`
}

// ShardPoint is the part of a RecoveryPoint for one shard.
type ShardPoint struct {
	ClusterID uint64 `json:"cluster_id,string"`
	// Head is the last log object to replay, without its entries. The log continues each of its snapshots.
	Head *continuouspb.LogObject `json:"head"`
}

// ListClusters returns the IDs of the clusters that have written backup objects.
func ListClusters(ctx context.Context, store *objectstore.Store) (clusterIDs []uint64, _ error) {
	for after := ""; ; {
		keys, err := store.List(ctx, rootPrefix, after, 1)
		if len(keys) == 0 {
			return clusterIDs, err
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(keys[0], rootPrefix), "/")
		clusterID, _ := strconv.ParseUint(name, 16, 64)
		if !strings.HasPrefix(keys[0], buildClusterPrefix(clusterID)) {
			return nil, fmt.Errorf("archive: object %s is not part of a backup; delete it", keys[0])
		}
		clusterIDs, after = append(clusterIDs, clusterID), buildClusterPrefix(clusterID)+"z" // No shard's name sorts after that.
	}
}

// FindRecoveryPoint takes each shard from the first of clusterIDs that has a complete snapshot of it. Each of those
// clusters must have been recovered from the next. It reads only heads and listings.
func FindRecoveryPoint(ctx context.Context, store *objectstore.Store, clusterIDs ...uint64) (*RecoveryPoint, error) {
	firstShard := shard.NewID(shard.KindAccount, 0)
	first, _, err := findShardPoint(ctx, store, clusterIDs, firstShard)
	if err != nil {
		return nil, err
	}
	layout := shard.Layout{AccountShardCount: int(first.Head.AccountShardCount), GroupShardCount: int(first.Head.GroupShardCount)}
	point, ids := &RecoveryPoint{Layout: layout, Shards: map[shard.ID]*ShardPoint{}}, layout.ListShards(shard.KindAccount, shard.KindGroup)
	var mutex sync.Mutex
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(maxConcurrentShards)
	for _, id := range ids {
		searches.Go(func() error {
			found, warning, err := findShardPoint(ctx, store, clusterIDs, id)
			mutex.Lock()
			defer mutex.Unlock()
			if point.Shards[id] = found; warning != "" {
				point.Warnings = append(point.Warnings, warning)
			}
			return err
		})
	}
	if err := searches.Wait(); err != nil {
		return nil, err
	}
	slices.Sort(point.Warnings)
	hash, oldestIndex, unixMs := sha256.New(), 0, int64(0)
	for _, id := range ids {
		found := point.Shards[id]
		fmt.Fprintln(hash, found.ClusterID, found.Head.LastTerm, found.Head.LastIndex)
		oldestIndex, unixMs = max(oldestIndex, slices.Index(clusterIDs, found.ClusterID)), max(unixMs, found.Head.UnixMs)
	}
	point.ID, point.ClusterID, point.Time = fmt.Sprintf("archive-%x", hash.Sum(nil)[:16]), clusterIDs[oldestIndex], time.UnixMilli(unixMs).UTC()
	return point, nil
}

// FindShardPoint is FindRecoveryPoint for one shard. The result has only Shards and Warnings.
func FindShardPoint(ctx context.Context, store *objectstore.Store, id shard.ID, clusterIDs ...uint64) (*RecoveryPoint, error) {
	found, warning, err := findShardPoint(ctx, store, clusterIDs, id)
	point := &RecoveryPoint{Shards: map[shard.ID]*ShardPoint{id: found}}
	if warning != "" {
		point.Warnings = []string{warning}
	}
	return point, err
}

func findShardPoint(
	ctx context.Context, store *objectstore.Store, clusterIDs []uint64, id shard.ID,
) (_ *ShardPoint, warning string, _ error) {
	for index, clusterID := range clusterIDs {
		if index > 0 {
			warning = cmp.Or(warning, fmt.Sprintf("cluster %016x has no complete snapshot of it", clusterIDs[index-1]))
		}
		head, cause, err := shardObjects{store, clusterID, id}.findRecoverableHead(ctx)
		if err != nil {
			return nil, "", fmt.Errorf("shard %s: %w", id, err)
		}
		if warning = cmp.Or(warning, cause); head == nil {
			continue
		} else if warning != "" {
			warning = fmt.Sprintf("%s ends at %s, because %s", id, time.UnixMilli(head.UnixMs).UTC().Format(time.RFC3339), warning)
		}
		return &ShardPoint{clusterID, head}, warning, nil
	}
	if warning != "" {
		return nil, "", fmt.Errorf("%w of shard %s in the clusters %016x: %s", ErrNoSnapshot, id, clusterIDs, warning)
	}
	return nil, "", fmt.Errorf("%w of shard %s in the clusters %016x", ErrNoSnapshot, id, clusterIDs)
}

// findRecoverableHead returns the last object to which a snapshot and consecutive objects lead, or nil. cause says why
// that is not the last object.
func (o shardObjects) findRecoverableHead(ctx context.Context) (_ *continuouspb.LogObject, cause string, _ error) {
	for end := uint64(0); ; {
		head, lastNumber, err := o.readHead(ctx, end)
		if err != nil {
			return nil, "", err
		} else if lastNumber != head.Number {
			cause = fmt.Sprintf("%s is truncated, corrupted or encrypted with other service keys", o.buildLogKey(head.Number+1))
		}
		for ; len(head.Snapshots) > 0; head.Snapshots = head.Snapshots[1:] {
			missingKey, err := o.findMissingPart(ctx, head.Snapshots[0])
			if err != nil {
				return nil, "", err
			} else if missingKey == "" {
				break
			} else if len(head.Snapshots) == 1 || head.Snapshots[1].LastNumber != 0 {
				cause = missingKey + " does not exist"
			}
		}
		if len(head.Snapshots) == 0 {
			return nil, cause, nil
		}
		snapshot := head.Snapshots[0]
		if snapshot.LastNumber != 0 {
			end, cause = min(snapshot.LastNumber+1, head.Number), cmp.Or(cause, "the log was interrupted there, and the next snapshot is incomplete")
			continue
		}
		if end, err = o.findLowestMissing(ctx, snapshot.FirstNumber, head.Number); err != nil {
			return nil, "", err
		} else if end != 0 {
			cause = fmt.Sprintf("%s does not exist", o.buildLogKey(end))
			continue
		}
		head.Snapshots = slices.DeleteFunc(head.Snapshots, func(other *continuouspb.Snapshot) bool { return other.LastNumber != 0 })
		return head, cause, nil
	}
}
