package rafthost

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/shard"
)

var errReplicaStopped = fmt.Errorf("%w: the replica has stopped", shard.ErrNotLeader)

// applier is the part of a replica that its apply goroutine owns.
type applier struct {
	tasks    *queue[func()]
	store    *batchStore
	state    appliedState
	results  []any // of the current batch, one for each command
	observed []any // the non-nil results
	isDone   bool
	digest   digestCache
	// awaitedMark is the latest commit mark that another voter has synced for this one, or that no voter could sync.
	awaitedMark EntryID

	// mutex excludes View while the state or the service's caches change.
	mutex sync.RWMutex
	// storageMutex excludes ViewLastBatch while Pebble's state changes. It follows mutex. The remaining
	// fields are written with both held.
	storageMutex sync.RWMutex
	unavailable  error // non-nil once the replica has stopped or its storage has failed
	restoreCount int
	// batchStart is non-nil while the commands of a batch execute.
	batchStart *stateVersion
}

// stateVersion identifies the state that Pebble has.
type stateVersion struct{ appliedIndex, cacheVersion uint64 }

func (a *applier) lockState() (unlock func()) {
	a.mutex.Lock()
	a.storageMutex.Lock()
	return func() {
		a.storageMutex.Unlock()
		a.mutex.Unlock()
	}
}

// getStoredVersion requires either mutex.
func (a *applier) getStoredVersion() stateVersion {
	if a.batchStart != nil {
		return *a.batchStart
	}
	return stateVersion{a.state.Applied.Index, a.store.cache.getVersion()}
}

func (r *replica) startApplier(state appliedState) {
	a, loop := &r.applier, &r.host.loop
	a.tasks, a.store, a.state = newQueue[func()](), newBatchStore(r.host.storage.db, r.id), state
	previous, done := loop.appliersDone[r.id], make(chan struct{})
	loop.appliersDone[r.id] = done
	r.host.goroutines.Go(func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		for !a.isDone {
			<-a.tasks.ready
			a.tasks.drain(func(task func()) { task() })
		}
	})
}

func (r *replica) stopApplier(deleteData bool) {
	a := &r.applier
	a.tasks.push(func() {
		defer a.lockState()()
		a.isDone, a.unavailable = true, errReplicaStopped
		if !deleteData {
			return
		}
		if err := r.host.storage.deleteShard(r.id); err != nil {
			r.host.fail(err)
		}
	})
}

// mutateState runs mutate under the exclusive lock and reports whether it
// succeeded. A failure stops the host.
func (r *replica) mutateState(mutate func() error) bool {
	a := &r.applier
	defer a.lockState()()
	if a.unavailable == nil {
		if err := mutate(); err != nil {
			a.unavailable = errReplicaStopped
			r.host.fail(err)
		}
	}
	return a.unavailable == nil
}

func (r *replica) applyEntries(batch *applyBatch) {
	a := &r.applier
	if batch.markWrite != nil && !r.waitForDurableMark(batch) {
		unlock := a.lockState()
		a.unavailable = errReplicaStopped
		unlock()
	}
	if !r.mutateState(func() error { return r.executeBatch(batch) }) {
		r.failProposals(batch.proposals, errLeadershipLost)
		return
	}
	r.host.counters.appliedCommands.Add(uint64(len(a.results)))
	if len(a.observed) > 0 {
		r.service.ObserveApplied(a.observed)
	}
	r.host.events.push(func() { r.finishApply(batch) })
	r.releaseProposals(batch.proposals)
	for index, result := range a.results[len(a.results)-len(batch.proposals):] {
		batch.proposals[index].callback(result, nil)
	}
	clear(a.results)
	clear(a.observed)
	a.results, a.observed = a.results[:0], a.observed[:0]
}

func (r *replica) executeBatch(batch *applyBatch) error {
	a := &r.applier
	wasCompared := a.state.IsCompared
	if err := r.executeEntries(batch); err != nil {
		return err
	}
	batch.state, batch.commandCount = a.state, len(a.results)
	return a.store.commitWrites(a.state, len(batch.changes) > 0 || a.state.IsCompared != wasCompared)
}

// executeEntries only buffers writes, so it releases storageMutex, except as a step of replaceState.
func (r *replica) executeEntries(batch *applyBatch) error {
	a := &r.applier
	if batch.isDispatched {
		a.batchStart = new(a.getStoredVersion())
		a.storageMutex.Unlock()
		defer func() {
			a.storageMutex.Lock()
			a.batchStart = nil
		}()
	}
	for _, entry := range batch.entries {
		previous := a.state.Applied
		a.store.appliedIndex, a.state.Applied = entry.GetIndex()-1, EntryID{entry.GetTerm(), entry.GetIndex()}
		if entry.GetType() == raftpb.EntryNormal {
			if digest, isDigest := bytes.CutPrefix(entry.Data, []byte(digestEntryHeader)); isDigest {
				r.applyDigestEntry(previous, digest)
			} else if err := r.executeCommands(entry.Data); err != nil {
				return err
			}
			continue
		}
		change, next, err := decodeChange(entry.Data)
		if err != nil {
			return err
		}
		if next.Version == a.state.Membership.Version+1 {
			next.ChangeID = a.state.Applied
			a.state.Membership, batch.changes = next, append(batch.changes, change)
		}
	}
	return nil
}

func (r *replica) executeCommands(data []byte) error {
	a := &r.applier
	data, stamp := cutEntryVersion(data)
	if err := r.applyStamp(stamp); err != nil {
		return err
	}
	for len(data) > 0 && a.store.err == nil {
		command, size := protowire.ConsumeBytes(data)
		if size < 0 {
			return fmt.Errorf("entry %d of shard %s: %w", a.state.Applied.Index, r.id, protowire.ParseError(size))
		}
		result := r.service.Apply(a.store, slices.Clip(command))
		if data, a.results = data[size:], append(a.results, result); result != nil {
			a.observed = append(a.observed, result)
		}
	}
	return a.store.err
}

// checkApplierLag runs at each tick, and reports whether a voter has not yet
// applied what was dispatched before the previous one.
func (r *replica) checkApplierLag() bool {
	isLagging := r.raft != nil && r.applied.Index < r.lastTickDispatchedIndex
	r.lastTickDispatchedIndex = r.dispatchedIndex
	return isLagging && slices.Contains(r.membership.Voters, r.record.ID)
}

// finishApply reports an applied batch to Raft, on the event loop.
func (r *replica) finishApply(batch *applyBatch) {
	if r.raft == nil {
		return
	}
	r.applied, r.membership = batch.state.Applied, batch.state.Membership
	r.log.evictCache(r.applied.Index)
	if batch.state.HasDiverged && !r.isRestoring {
		r.markStale("its state differs from the one that the shard has kept after an upgrade")
		return
	}
	r.isCompared.Store(batch.state.IsCompared)
	if !r.isRestoring { // otherwise Raft already has the snapshot's newer membership
		for _, change := range batch.changes {
			r.raft.ApplyConfChange(change)
			r.saveRecord()
		}
	}
	for _, response := range batch.responses {
		r.stepMessage(response)
	}
	if r.role == raft.StateLeader && r.leadership.Load() == nil && r.isCurrentLeader(r.applied.Term) {
		r.beginLeadership()
	}
}

func (r *replica) getAppliedState() appliedState {
	r.applier.mutex.RLock()
	defer r.applier.mutex.RUnlock()
	return r.applier.state
}

func (r *replica) View(read func(shard.Reader) error) error {
	r.applier.mutex.RLock()
	defer r.applier.mutex.RUnlock()
	if r.applier.unavailable != nil {
		return r.applier.unavailable
	}
	reader := r.newReader(r.host.storage.db)
	err := read(reader)
	r.host.failOnDamage(reader.err)
	return cmp.Or(reader.err, err)
}

// newReader requires one of the applier's mutexes.
func (r *replica) newReader(source pebble.Reader) *pebbleReader {
	version := r.applier.getStoredVersion()
	return &pebbleReader{
		source: source, id: r.id, appliedIndex: version.appliedIndex, cache: r.applier.store.cache, cacheVersion: version.cacheVersion,
	}
}

func (r *replica) ViewSnapshot(read func(shard.Reader) error) error {
	return r.readSnapshot(func(reader *pebbleReader) error { return read(reader) })
}

func (r *replica) ViewLastBatch(read func(shard.Reader) error) error {
	return r.readSnapshotUnder(&r.applier.storageMutex, func(reader *pebbleReader) error { return read(reader) })
}

func (r *replica) readSnapshot(read func(*pebbleReader) error) error {
	return r.readSnapshotUnder(&r.applier.mutex, read)
}

// readSnapshotUnder calls read with a Pebble snapshot that it takes under mutex, which is one of the applier's.
// Restoring the replica removes data from open Pebble snapshots, so it fails a read that it overlaps.
func (r *replica) readSnapshotUnder(mutex *sync.RWMutex, read func(*pebbleReader) error) error {
	a := &r.applier
	mutex.RLock()
	if err := a.unavailable; err != nil {
		mutex.RUnlock()
		return err
	}
	r.host.goroutines.Add(1) // keeps Pebble open
	defer r.host.goroutines.Done()
	snapshot, restoreCount := r.host.storage.db.NewSnapshot(), a.restoreCount
	reader := r.newReader(snapshot)
	mutex.RUnlock()
	err := read(reader)
	reader.closeSnapshot(snapshot)
	r.host.failOnDamage(reader.err)
	a.storageMutex.RLock()
	defer a.storageMutex.RUnlock()
	if a.unavailable != nil {
		return a.unavailable
	} else if a.restoreCount != restoreCount {
		return shard.ErrNotLeader
	}
	return cmp.Or(reader.err, err)
}
