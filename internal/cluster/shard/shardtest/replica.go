package shardtest

import (
	"context"
	"fmt"
	"sync"

	"korvel.example/korvel/internal/cluster/shard"
)

const proposalQueueLength = 1 << 15

type proposal struct {
	command  []byte
	callback func(any, error)
}

// replica is the leader of a shard for one term.
type replica struct {
	*Disk
	id         shard.ID
	factory    shard.ServiceFactory
	service    shard.Service
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	queueMutex sync.Mutex // orders sends on proposals before its close
	proposals  chan proposal

	storeMutex sync.RWMutex
	store      *shard.MemoryStore
}

func newReplica(id shard.ID, store *shard.MemoryStore, factory shard.ServiceFactory, router shard.Router) *replica {
	r := &replica{Disk: &Disk{}, id: id, factory: factory, store: store, proposals: make(chan proposal, proposalQueueLength)}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.service = factory(r, router)
	return r
}

func (r *replica) start() {
	r.goroutines.Go(r.applyProposals)
	r.goroutines.Go(func() { r.service.RunLeader(r.ctx) })
}

func (r *replica) stop() {
	r.queueMutex.Lock()
	if r.ctx.Err() == nil {
		r.cancel()
		close(r.proposals)
	}
	r.queueMutex.Unlock()
	r.goroutines.Wait()
}

func (r *replica) applyProposals() {
	for proposal := range r.proposals {
		r.storeMutex.Lock()
		result := r.service.Apply(r.store, proposal.command)
		r.storeMutex.Unlock()
		if result != nil {
			r.service.ObserveApplied([]any{result})
		}
		proposal.callback(result, nil)
	}
}

func (r *replica) cloneStore() *shard.MemoryStore {
	r.storeMutex.Lock()
	defer r.storeMutex.Unlock()
	return r.store.Clone()
}

func (r *replica) ShardID() shard.ID { return r.id }

func (r *replica) LeaderContext() context.Context {
	if r.ctx.Err() != nil {
		return nil
	}
	return r.ctx
}

func (r *replica) IsPreferredLeader() bool { return true }

func (r *replica) Propose(ctx context.Context, command []byte) (any, error) {
	return shard.AwaitCallback(ctx, func(callback func(any, error)) { r.ProposeAsync(ctx, command, callback) })
}

func (r *replica) ProposeAsync(ctx context.Context, command []byte, callback func(any, error)) {
	if err := r.enqueueProposal(ctx, proposal{command, callback}); err != nil {
		callback(nil, err)
	}
}

func (r *replica) enqueueProposal(ctx context.Context, p proposal) error {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	switch {
	case r.ctx.Err() != nil:
		return shard.ErrNotLeader
	case ctx.Err() != nil:
		return fmt.Errorf("%w: %w", shard.ErrNotApplied, ctx.Err())
	case len(p.command) > shard.MaxCommandBytes:
		return shard.ErrTooLarge
	case len(r.proposals) == cap(r.proposals):
		return shard.ErrOverloaded
	}
	r.proposals <- p
	return nil
}

func (r *replica) ReadBarrier(context.Context) error {
	if r.ctx.Err() != nil {
		return shard.ErrNotLeader
	}
	return nil
}

func (r *replica) ReadBarrierAsync(callback func(error)) { callback(r.ReadBarrier(r.ctx)) }

func (r *replica) View(read func(shard.Reader) error) error {
	r.storeMutex.RLock()
	defer r.storeMutex.RUnlock()
	return read(r.store)
}

func (r *replica) ViewSnapshot(read func(shard.Reader) error) error { return read(r.cloneStore()) }

func (r *replica) ViewLastBatch(read func(shard.Reader) error) error { return r.ViewSnapshot(read) }
