package rafthost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/archive/segmentstore"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/pacing"
	"korvel.example/korvel/internal/platform/tracing"
)

// Tuning holds the optional settings of a Host. Zero selects the default.
type Tuning struct {
	// TickInterval is the heartbeat interval (100 ms). An election starts after
	// 6 to 11 ticks without a heartbeat.
	TickInterval time.Duration
	// LogRetentionBytes is the size of write-ahead log (512 MiB) from which a
	// lagging replica can catch up without a snapshot.
	LogRetentionBytes int
	// MemTableBytes is the size of one Pebble memtable (64 MiB).
	MemTableBytes int
	// BlockCacheBytes is the size of Pebble's cache, memtables included (512 MiB).
	BlockCacheBytes int
	// SnapshotBytesPerSecond (64 MiB/s) limits the snapshots that the node sends.
	SnapshotBytesPerSecond int
	// MinFreeDiskBytes is the free space (1 GiB) that is reserved for the commands
	// that a service proposes without calling Replica.CheckDiskSpace.
	MinFreeDiskBytes int
}

// ApplyDefaults replaces each zero setting with its default.
func (t *Tuning) ApplyDefaults() {
	t.TickInterval = cmp.Or(t.TickInterval, 100*time.Millisecond)
	t.LogRetentionBytes = cmp.Or(t.LogRetentionBytes, 512<<20)
	t.MemTableBytes = cmp.Or(t.MemTableBytes, 64<<20)
	t.BlockCacheBytes = cmp.Or(t.BlockCacheBytes, 512<<20)
	t.SnapshotBytesPerSecond = cmp.Or(t.SnapshotBytesPerSecond, 64<<20)
	t.MinFreeDiskBytes = cmp.Or(t.MinFreeDiskBytes, 1<<30)
}

// HostConfig configures a Host.
type HostConfig struct {
	Tuning
	Transport *peer.Transport
	Router    shard.Router
	Services  map[shard.Kind]shard.ServiceFactory
	// DataDirectory, on DataFS, holds the log and the state.
	DataFS        vfs.FS
	DataDirectory string
	// RuntimeDirectory holds the high-water mark of I8. It must not be restored with the data.
	// It is on RuntimeFS, which defaults to the operating system's.
	RuntimeFS        vfs.FS
	RuntimeDirectory string
	// LedgerDirectory, if set, exists on LedgerFS and holds the commit marks. It must not be restored with the data.
	LedgerFS        vfs.FS
	LedgerDirectory string
	// MaxVersion is the highest stamp that the host applies. It defaults to shard.LatestVersion.
	MaxVersion shard.Version
	// OpenChain returns a shard's chain in the archive. It is called after Start, and must not block.
	OpenChain func(shard.ID) archive.Chain
	// NewBackupWriter, if set, adds the cluster's fields to its argument. It is called like OpenChain.
	NewBackupWriter func(continuous.WriterConfig) *continuous.Writer
	// RepairMetadata, if set, checks the caller's files in DataDirectory in each pass of the scrubber.
	RepairMetadata func(*Host) error
	// SegmentObjects holds the segments, under the result of GetClusterID. That is called like OpenChain.
	SegmentObjects *objectstore.Store
	GetClusterID   func() uint64
	Logger         *slog.Logger
}

// The peer methods of this package. Methods from FirstClusterMethod to
// FirstNodeMethod belong to the Router's implementation.
const (
	methodRaft peer.Method = iota + 1
	methodReportMissing
	methodInspect
	methodCreateReplica
	methodSnapshotChunk
	methodExportChunk
	methodReadSegment
	methodListLocalSegments
	_ // These two copied segments between nodes.
	_
	methodSummarizeState
	methodSyncCommitMark
	methodQueryEpoch
	methodFindArchivedObject
	FirstClusterMethod peer.Method = 50
)

var errHostStopped = fmt.Errorf("%w: the node is stopping", shard.ErrNotLeader)

// Host runs the replicas of one node.
type Host struct {
	config     HostConfig
	nodeID     shard.NodeID
	storage    *storage
	pacer      *pacing.Pacer
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failure    chan error
	failMutex  sync.Mutex // serializes the writes of the corruption markers
	events     *queue[func()]
	// replicas is copied on write, by the event loop only.
	replicas       atomic.Pointer[map[shard.ID]*replica]
	proposedBytes  atomic.Int64 // admitted and not yet answered
	disk           diskSpace
	scrub          scrubState
	isSlow         atomic.Bool
	counters       counters
	commitMarks    commitMarkFile
	clusterVersion atomic.Uint32
	segments       *segmentstore.Store

	snapshotSlots         sync.Map // shard.NodeID to chan struct{}
	snapshotLimiter       *rate.Limiter
	incomingSnapshotCount atomic.Int32
	stagingSlots          chan struct{}
	logReads              chan func()

	loop eventLoop
}

// OpenHost recovers the replicas in the data directory. They take no part in
// their shards until Start.
func OpenHost(config HostConfig) (*Host, error) {
	config.ApplyDefaults()
	config.MaxVersion = cmp.Or(config.MaxVersion, shard.LatestVersion)
	h, err := openHostOnce(config)
	if pebble.IsCorruptionError(err) { // now recorded, so the next attempt quarantines the state
		return openHostOnce(config)
	}
	return h, err
}

func openHostOnce(config HostConfig) (*Host, error) {
	h := &Host{
		config: config, nodeID: config.Transport.NodeID(), pacer: config.Transport.Pacer(),
		failure: make(chan error, 1), events: newQueue[func()](),
		snapshotLimiter: rate.NewLimiter(rate.Limit(config.SnapshotBytesPerSecond), snapshotChunkBytes),
		stagingSlots:    make(chan struct{}, maxStagingShards),
		logReads:        make(chan func(), 1024),
		commitMarks:     commitMarkFile{writes: newQueue[*markWrite](), latest: map[shard.ID]commitMark{}},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.replicas.Store(&map[shard.ID]*replica{})
	storage, recovered, err := openStorage(config, &h.disk, h.fail)
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.DataDirectory, err)
	}
	h.storage = storage
	if h.segments, err = h.openSegmentStore(); err != nil {
		return nil, errors.Join(err, storage.close())
	}
	if err := h.openCommitMarks(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.loop.initialize(storage.log.GetEndMark().Position)
	commitMarks := h.recoverCommitMarks(recovered)
	for id, state := range recovered {
		r, err := h.addReplica(id, state)
		if err != nil {
			h.stopReplicas()
			return nil, errors.Join(err, h.Close())
		}
		r.commitMark, r.witnessSearch = commitMarks[id], newWitnessSearch()
	}
	h.goroutines.Go(h.runEventLoop)
	h.goroutines.Go(h.runLogWriter)
	h.goroutines.Go(h.runCommitMarkWriter)
	h.goroutines.Go(h.runLogReader)
	h.goroutines.Go(h.runTruncation)
	h.goroutines.Go(h.monitorDiskSpace)
	h.goroutines.Go(h.reclaimDiskSpace)
	h.goroutines.Go(h.runScrubber)
	return h, nil
}

// Start connects the replicas to their peers. When a cluster is created,
// initialVoters holds the first voters of each shard that has a replica here;
// the local ReplicaID must have been drawn by this process (I8).
func (h *Host) Start(initialVoters map[shard.ID][]ReplicaID) error {
	return h.startWithTrust(initialVoters, TrustVerified)
}

// StartInterruptedImport is Start for imported shards whose local ReplicaID an earlier process has drawn. That
// replica may have run, so the new ones count as its disk after a reboot (I8).
func (h *Host) StartInterruptedImport(initialVoters map[shard.ID][]ReplicaID) error {
	return h.startWithTrust(initialVoters, TrustUnverified)
}

func (h *Host) startWithTrust(initialVoters map[shard.ID][]ReplicaID, trust Trust) error {
	if err := h.createInitialReplicas(initialVoters, trust); err != nil {
		return err
	}
	transport := h.config.Transport
	transport.RegisterHandler(methodRaft, h.handleRaftFrame)
	transport.RegisterHandler(methodReportMissing, h.handleMissingReport)
	transport.RegisterHandler(methodInspect, h.handleInspect)
	transport.RegisterHandler(methodFindArchivedObject, h.handleFindArchivedObject)
	transport.RegisterHandler(methodQueryEpoch, h.handleQueryEpoch)
	transport.RegisterHandler(methodCreateReplica, h.handleCreateReplica)
	transport.RegisterHandler(methodSnapshotChunk, h.handleSnapshotChunk)
	transport.RegisterHandler(methodExportChunk, h.handleExportChunk)
	transport.RegisterHandler(methodSummarizeState, h.handleSummarizeState)
	transport.RegisterHandler(methodSyncCommitMark, h.handleSyncCommitMark)
	transport.RegisterHandler(methodReadSegment, h.handleReadSegment)
	transport.RegisterHandler(methodListLocalSegments, h.handleListLocalSegments)
	h.segments.Start()
	return h.runOnLoop(func() error {
		h.loop.isStarted = true
		h.tickReplicas()
		return nil
	})
}

func (h *Host) createInitialReplicas(initialVoters map[shard.ID][]ReplicaID, trust Trust) error {
	// The log starts after index 1, so a later replica always begins with a snapshot.
	states := map[shard.ID]appliedState{}
	for id, voters := range initialVoters {
		for _, voter := range voters {
			if voter.NodeID() == h.nodeID {
				states[id] = appliedState{
					ReplicaID: voter, Applied: EntryID{Term: 1, Index: 1}, Membership: Membership{Version: 1, Voters: voters},
					IsCompared: true,
				}
			}
		}
	}
	if err := h.storage.finishImport(states); err != nil || len(states) == 0 {
		return err
	}
	// After a crash, a state without its record in the log would count as an old disk.
	err := h.runOnLoop(func() error {
		for id, state := range states {
			record := replicaRecord{ID: state.ReplicaID, Term: state.Applied.Term, Trust: trust, Compacted: state.Applied}
			appendJSONRecord(&h.loop.nextWrite.batch, recordReset, id, state.Applied)
			appendJSONRecord(&h.loop.nextWrite.batch, recordReplica, id, record)
		}
		return nil
	})
	if err = cmp.Or(err, h.waitForSync()); err != nil {
		return err
	}
	if err := h.storage.persistAppliedStates(states); err != nil {
		return err
	}
	err = h.runOnLoop(func() error {
		for id, state := range states {
			if err := h.createReplica(id, state, trust); err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, h.waitForSync())
}

// SetTargets sets the nodes that each shard's replicas should be on, the
// preferred leader first. Each leader here moves its own shard there.
func (h *Host) SetTargets(targets map[shard.ID][]shard.NodeID) {
	h.events.push(func() { h.loop.targets = targets })
}

func (h *Host) getReplicas() map[shard.ID]*replica { return *h.replicas.Load() }

// setReplica replaces the replica of a shard. Nil removes it.
func (h *Host) setReplica(id shard.ID, r *replica) {
	replicas := maps.Clone(h.getReplicas())
	if replicas[id] = r; r == nil {
		delete(replicas, id)
	}
	h.replicas.Store(&replicas)
}

// HandleRequest sets request.Context and passes request to the shard's service.
// If this node is not the leader, it returns false without a reply.
func (h *Host) HandleRequest(id shard.ID, request shard.Request, span *tracing.Span) bool {
	if r := h.getReplicas()[id]; r != nil {
		if request.Context = r.LeaderContext(); request.Context != nil {
			request.Context = span.AddToContext(request.Context)
			r.service.HandleRequest(request)
			return true
		}
	}
	return false
}

// Failed delivers the storage error that stopped the host. The process should
// exit; the next start recovers or rebuilds the replicas.
func (h *Host) Failed() <-chan error { return h.failure }

func (h *Host) fail(err error) {
	h.failMutex.Lock()
	defer h.failMutex.Unlock()
	if !errors.Is(err, errOutdatedProgram) {
		h.config.Logger.Error("storage failed; stopping all replicas", "error", errors.Join(err, recordCorruption(h.config, err)))
	}
	select {
	case h.failure <- err:
	default:
	}
	h.cancel()
}

// Close stops every replica and closes the storage.
func (h *Host) Close() error {
	h.cancel()
	h.segments.Close()
	h.goroutines.Wait()
	h.commitMarks.replaceFile(nil)
	return h.storage.close()
}
