package archive

import (
	"context"
	"errors"
	"slices"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// maxEarlierClusters bounds Chunk.earlier_cluster_ids.
	maxEarlierClusters = 16
	// maxDamagedChunks bounds the search for an intact chunk before a damaged head.
	maxDamagedChunks = 64
)

// HasOtherOwner reports whether head supersedes the writer's shard, which has had recoveryCount forced recoveries.
func (c Chain) HasOtherOwner(head Chunk, recoveryCount uint64) bool {
	return head.GetNumber() != 0 && (head.ClusterId != c.clusterID || head.RecoveryCount != recoveryCount)
}

// ExplainOwner takes a head that has another owner. Only a successor's lists the writer's cluster or has had more recoveries.
func (c Chain) ExplainOwner(head Chunk, recoveryCount uint64) shard.RollbackCause {
	if slices.Contains(head.EarlierClusterIds, c.clusterID) || head.ClusterId == c.clusterID && head.RecoveryCount > recoveryCount {
		return shard.CauseSuperseded
	}
	return shard.CauseOtherArchive
}

// NewRecoveryChunk returns a start chunk that makes the writer's shard the owner. The caller sets the committed entry.
func (c Chain) NewRecoveryChunk(head Chunk, maxTerm, recoveryCount uint64) *archivepb.Chunk {
	next := head.NewStartChunk(maxTerm, nil)
	earlier := slices.DeleteFunc(head.ListOwners(), func(id uint64) bool { return id == c.clusterID })
	next.ClusterId, next.RecoveryCount, next.EarlierClusterIds = c.clusterID, recoveryCount, earlier[:min(len(earlier), maxEarlierClusters)]
	return next
}

// ListOwners returns the IDs of the latest clusters that have owned the chain, newest first.
func (c Chunk) ListOwners() []uint64 {
	if c.GetClusterId() == 0 {
		return nil
	}
	return append([]uint64{c.ClusterId}, c.EarlierClusterIds...)
}

// ReadHeadForRecovery is ReadHead, except that it replaces a damaged head by a chunk with FollowsLoss, which describes
// the same history as the last intact one.
func (c Chain) ReadHeadForRecovery(ctx context.Context) (Chunk, error) {
	numbers, err := c.listNumbers(ctx, maxDamagedChunks)
	if len(numbers) == 0 {
		return Chunk{}, err
	}
	var intact Chunk
	for _, number := range numbers {
		if intact, err = c.readChunk(ctx, number); !errors.Is(err, objectstore.ErrCorrupted) {
			break
		}
	}
	if intact.GetNumber() == numbers[0] || err != nil && !errors.Is(err, objectstore.ErrCorrupted) {
		return intact, err
	}
	// Each of the damaged chunks may have been a start chunk.
	substitute := intact.NewStartChunk(intact.GetTerm()+maxDamagedChunks<<startNumberShift, nil)
	substitute.Number, substitute.FollowsLoss = numbers[0], true
	encoding, err := substitute.MarshalVT()
	return Chunk{substitute, encoding}, err
}
