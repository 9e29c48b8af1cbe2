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
