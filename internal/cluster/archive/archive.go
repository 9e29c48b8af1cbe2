// Package archive keeps each shard's history outside the cluster, so that the nodes' disks can be judged by evidence
// that they do not hold (I8, P9).
//
// A shard has one [Chain] of numbered, immutable chunks. A writer creates the successor of the head that it has read,
// and only if that number is absent, so the chain never forks. There are three kinds of writer:
//
//   - A leader appends new ledger entries and the last committed Raft entry, through a [Writer].
//   - A replica whose peers cannot verify its disk appends a start chunk. That has a term above all earlier ones and
//     the verification epochs, so it deposes every leader and supersedes the former copies of that replica.
//   - A recovery appends a start chunk that also names a new owner. Any other cluster or quorum then stops serving.
//
// Package rafthost enforces the rules. Package model checks them, and journal/archive-chunks.md explains them.
package archive

import (
	"context"
	"fmt"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

// Archive is safe for concurrent use.
type Archive struct {
	store        *objectstore.Store
	deploymentID uint64
	isProbed     atomic.Bool
	probeSlot    chan struct{}
}

// New does no I/O. Archives with different values of deploymentID can share a store.
func New(store *objectstore.Store, deploymentID uint64) *Archive {
	return &Archive{store: store, deploymentID: deploymentID, probeSlot: make(chan struct{}, 1)}
}

// OpenChain returns the deployment's chain of a shard, for use by the cluster clusterID. It does no I/O.
func (a *Archive) OpenChain(clusterID uint64, id shard.ID) Chain {
	return Chain{a, fmt.Sprintf("%016x/%s/", a.deploymentID, id), clusterID}
}

// OpenPrivateChain returns a chain that no other cluster uses: that of a placement shard, or of a clone's shard.
func (a *Archive) OpenPrivateChain(clusterID uint64, id shard.ID) Chain {
	return Chain{a, fmt.Sprintf("%016x/%s/", clusterID, id), clusterID}
}

// GetBulkStore returns the store for backups and segments, whose calls delay no chunk.
func (a *Archive) GetBulkStore() *objectstore.Store { return a.store.ForBulk() }

// probeStore precedes each write, and does I/O until it has succeeded once.
func (a *Archive) probeStore(ctx context.Context) error {
	if a.isProbed.Load() {
		return nil
	}
	select {
	case a.probeSlot <- struct{}{}:
		defer func() { <-a.probeSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if a.isProbed.Load() {
		return nil
	}
	err := a.store.Probe(ctx)
	a.isProbed.Store(err == nil)
	return err
}
