package rafthost

import (
	"cmp"
	"context"

	"korvel.example/korvel/internal/cluster/shard"
)

// replayBatchBytes is the size of the entries that an import applies in one Pebble batch.
const replayBatchBytes = 1 << 20

// EntryFunc receives the data of the Raft entries of one shard, in log order. It may retain data.
type EntryFunc func(index uint64, data []byte) error

// replayingService is the service of a replica that only applies entries.
type replayingService struct {
	shard.Service
	machine shard.StateMachine
}

func (s replayingService) Apply(store shard.Store, command []byte) any {
	return s.machine.Apply(store, command)
}

// replayEntries applies the entries that follow the imported rows, with the code of a running replica.
func (s *storage) replayEntries(ctx context.Context, id shard.ID, source Import, state appliedState) error {
	host := &Host{config: s.config}
	host.config.MaxVersion = cmp.Or(s.config.MaxVersion, shard.LatestVersion)
	r := &replica{host: host, id: id, service: replayingService{machine: source.NewMachine(id)}}
	a, pendingBytes := &r.applier, 0
	a.store = newBatchStore(s.db, id)
	err := source.ReadEntries(id, func(index uint64, data []byte) error {
		a.store.appliedIndex, a.state.Applied.Index, a.results, a.observed = index-1, index, a.results[:0], a.observed[:0]
		if err := cmp.Or(ctx.Err(), r.executeCommands(data)); err != nil {
			return err
		}
		if pendingBytes += len(data); pendingBytes < replayBatchBytes {
			return nil
		}
		pendingBytes = 0
		return a.store.commitWrites(state, false)
	})
	if err != nil {
		return err
	}
	return a.store.commitWrites(state, false)
}
