package rafthost

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/iolock"
)

// digestCache holds a replica's latest digest, because computing one reads its whole state.
type digestCache struct {
	// computeMutex makes a repeated request wait for the first. It precedes applier.mutex.
	computeMutex iolock.Mutex
	latest       atomic.Pointer[versionedDigest]
}

type versionedDigest struct {
	applied      EntryID
	restoreCount int
	digest       []byte
}

func (c *digestCache) findDigest(applied EntryID, restoreCount int) []byte {
	if latest := c.latest.Load(); latest != nil && latest.applied == applied && latest.restoreCount == restoreCount {
		return latest.digest
	}
	return nil
}

func computeStateDigest(reader shard.Reader) []byte {
	hash := sha256.New()
	var sizes []byte
	reader.Scan(nil, nil, func(key, value []byte) bool {
		sizes = appendVarints(sizes[:0], uint64(len(key)), uint64(len(value)))
		hash.Write(sizes)
		hash.Write(key)
		hash.Write(value)
		return true
	})
	return hash.Sum(nil)
}

// getDurableDigest returns the digest of the state, which must be at the entry expected. It flushes that state,
// so a restart replays none of its entries.
func (r *replica) getDurableDigest(expected EntryID) ([]byte, error) {
	a := &r.applier
	a.digest.computeMutex.Lock()
	defer a.digest.computeMutex.Unlock()
	a.mutex.RLock()
	result := &versionedDigest{applied: expected, restoreCount: a.restoreCount}
	a.mutex.RUnlock()
	if digest := a.digest.findDigest(expected, result.restoreCount); digest != nil {
		return digest, nil
	}
	err := r.readSnapshot(func(reader *pebbleReader) error {
		if reader.appliedIndex != expected.Index {
			return fmt.Errorf("the state is at entry %d, expected %d", reader.appliedIndex, expected.Index)
		}
		result.digest = computeStateDigest(reader)
		return nil
	})
	if err == nil {
		_, err = r.host.flushState()
	}
	if err != nil {
		return nil, err
	}
	a.digest.latest.Store(result)
	return result.digest, nil
}

// ErrReplicasDiffer means that two voters of a shard have different rows at one log index.
var ErrReplicasDiffer = errors.New("the replicas differ")

// CompareReplicas checks that all voters of a shard, which are on nodes, have the same rows. It reads their whole
// states. It fails with another error than ErrReplicasDiffer if a voter is absent or the shard applies an entry meanwhile.
func CompareReplicas(ctx context.Context, transport *peer.Transport, id shard.ID, nodes []shard.NodeID) error {
	statuses := InspectReplicas(ctx, transport, id, nodes, pollTimeout)
	state := appliedState{Membership: FindNewestMembership(statuses)}
	for _, status := range statuses {
		state.Applied = selectLatestEntry(state.Applied, status.Applied)
	}
	summaries := collectSummaries(ctx, transport, id, state, snapshotChunkTimeout)
	if len(summaries) < max(len(state.Membership.Voters), 1) {
		return fmt.Errorf("only %d voters of shard %s are at entry %d", len(summaries), id, state.Applied.Index)
	}
	for _, other := range summaries[1:] {
		if !bytes.Equal(other.Digest, summaries[0].Digest) {
			return fmt.Errorf("%w: shard %s at entry %d, on nodes %d and %d",
				ErrReplicasDiffer, id, state.Applied.Index, summaries[0].ID.NodeID(), other.ID.NodeID())
		}
	}
	return nil
}
