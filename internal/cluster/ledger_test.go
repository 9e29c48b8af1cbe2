package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
)

// The methods of ledgerService.
const (
	ledgerAppend shard.Method = iota // the payload starts with an 8-byte request ID
	ledgerCount
	ledgerRefuse
	ledgerCheckDiskSpace
	ledgerAddSegment
	ledgerReadSegment
	ledgerRemoveSegment
)

// ledgerValuePrefix starts the request ID of a payload that is stored whole and gets no sequence number.
// The ID alone deletes it.
const ledgerValuePrefix = 'v'

var ledgerCountKey = []byte("count")

// ledgerService gives each request ID the next sequence number of its shard.
type ledgerService struct {
	replica     shard.Replica
	cachedCount []byte
	// replicas is that of the machine.
	replicas *sync.Map
}

func newLedgerServices(replicas *sync.Map) map[shard.Kind]shard.ServiceFactory {
	factory := func(replica shard.Replica, _ shard.Router) shard.Service {
		replicas.Store(replica.ShardID(), replica)
		return &ledgerService{replica: replica, replicas: replicas}
	}
	return map[shard.Kind]shard.ServiceFactory{shard.KindAccount: factory, shard.KindGroup: factory}
}

func decodeSequence(encoded []byte) uint64 {
	sequence, _ := binary.Uvarint(encoded)
	return sequence
}

// ledgerVersionCommand has its stamp as its result.
const ledgerVersionCommand = "version"

func (s *ledgerService) Apply(store shard.Store, command []byte) any {
	switch {
	case string(command) == ledgerVersionCommand:
		return store.GetCommandVersion()
	case command[0] == '{':
		applySegmentCommand(store, command)
		return nil
	case command[0] == ledgerValuePrefix && len(command) == 8:
		value, _ := store.Get(command)
		store.DeleteSized(command, len(value))
		return nil
	case command[0] == ledgerValuePrefix:
		store.Set(command[:8], command)
		return nil
	}
	if sequence, found := store.Get(command[:8]); found {
		return sequence
	}
	if s.cachedCount == nil {
		s.cachedCount, _ = store.Get(ledgerCountKey)
	}
	s.cachedCount = binary.AppendUvarint(nil, decodeSequence(s.cachedCount)+1)
	store.Set(ledgerCountKey, s.cachedCount)
	store.Set(command[:8], s.cachedCount)
	return s.cachedCount
}

func (s *ledgerService) ResetCaches() { s.cachedCount = nil }

func (s *ledgerService) ObserveApplied([]any) {}

func (s *ledgerService) RunLeader(ctx context.Context) { <-ctx.Done() }

func (s *ledgerService) HandleRequest(request shard.Request) {
	switch request.Method {
	case ledgerAppend:
		s.replica.ProposeAsync(request.Context, request.Payload, func(result any, err error) {
			sequence, _ := result.([]byte)
			request.Reply(sequence, err)
		})
	case ledgerCount:
		request.ServeInGoroutine(func(ctx context.Context, _ []byte) (count []byte, err error) {
			if err = s.replica.ReadBarrier(ctx); err == nil {
				err = s.replica.View(func(reader shard.Reader) error {
					count, _ = reader.Get(ledgerCountKey)
					return nil
				})
			}
			return count, err
		})
	case ledgerCheckDiskSpace:
		request.Reply(nil, s.replica.CheckDiskSpace())
	case ledgerAddSegment, ledgerReadSegment, ledgerRemoveSegment:
		request.ServeInGoroutine(func(ctx context.Context, payload []byte) ([]byte, error) {
			return s.serveSegmentRequest(ctx, request.Method, uint64(payload[0]))
		})
	default:
		request.Reply(nil, status.Error(codes.PermissionDenied, "refused"))
	}
}

// history records what clients sent to one shard and got back.
type history struct {
	mutex        sync.Mutex
	acknowledged map[uint64]uint64 // request ID to sequence
	notApplied   []uint64
	maxObserved  uint64
}

func (h *history) getMaxObserved() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.maxObserved
}

// workload sends appends and linearizable reads through the gateway.
type workload struct {
	cluster       *testCluster
	histories     map[shard.ID]*history
	lastRequestID atomic.Uint64
	failureCount  atomic.Uint64
	clients       sync.WaitGroup
	cancel        context.CancelFunc
}

func (c *testCluster) startWorkload() *workload {
	w := &workload{cluster: c, histories: map[shard.ID]*history{}}
	c.t.Cleanup(w.clients.Wait)
	for _, id := range c.template.Layout.ListShards(shard.KindAccount, shard.KindGroup) {
		w.histories[id] = &history{acknowledged: map[uint64]uint64{}}
	}
	w.startClients()
	return w
}

// startClients requires stopped clients, and continues their histories.
func (w *workload) startClients() {
	ctx, cancel := context.WithCancel(w.cluster.t.Context())
	w.cancel = cancel
	for id, h := range w.histories {
		for _, operation := range []func(context.Context, shard.ID, *history) error{w.appendRecord, w.appendRecord, w.readCount} {
			w.clients.Go(func() {
				for shard.SleepContext(ctx, 10*time.Millisecond) {
					if err := operation(ctx, id, h); err != nil && ctx.Err() == nil {
						w.recordFailure(err)
					}
				}
			})
		}
	}
	w.waitForProgress()
}

func (w *workload) recordFailure(err error) {
	w.failureCount.Add(1)
	if errors.Is(err, shard.ErrNotApplied) == errors.Is(err, shard.ErrOutcomeUnknown) {
		w.cluster.t.Errorf("error %q must wrap exactly one of ErrNotApplied and ErrOutcomeUnknown", err)
	}
}

func (w *workload) appendRecord(ctx context.Context, id shard.ID, h *history) error {
	requestID, payload := w.lastRequestID.Add(1), make([]byte, 1000)
	binary.BigEndian.PutUint64(payload, requestID)
	reply, err := w.cluster.gateway.Router().Call(ctx, id, ledgerAppend, payload)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.acknowledged[requestID], h.maxObserved = decodeSequence(reply), max(h.maxObserved, decodeSequence(reply))
	} else if errors.Is(err, shard.ErrNotApplied) {
		h.notApplied = append(h.notApplied, requestID)
	}
	return err
}

func (w *workload) readCount(ctx context.Context, id shard.ID, h *history) error {
	minimum := h.getMaxObserved()
	reply, err := w.cluster.gateway.Router().Call(ctx, id, ledgerCount, nil)
	if err == nil && decodeSequence(reply) < minimum {
		w.cluster.t.Errorf("shard %s: stale read of count %d, expected at least %d", id, decodeSequence(reply), minimum)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.maxObserved = max(h.maxObserved, decodeSequence(reply))
	return err
}

// progressAppendCount is the number of appends that each shard must make within conditionTimeout.
const progressAppendCount = 10

func (w *workload) waitForProgress() {
	w.cluster.t.Helper()
	w.waitForAppends(progressAppendCount)
}

// waitForTruncation waits until the shards have written several times the log retention.
func (w *workload) waitForTruncation() {
	w.cluster.t.Helper()
	w.waitForAppends(150)
}

// waitForAppends requires steady progress, and no throughput, which depends on the machine's load.
func (w *workload) waitForAppends(count uint64) {
	w.cluster.t.Helper()
	expected := map[shard.ID]uint64{}
	for id, h := range w.histories {
		expected[id] = h.getMaxObserved() + count
	}
	for id, h := range w.histories {
		for h.getMaxObserved() < expected[id] {
			next := min(expected[id], h.getMaxObserved()+progressAppendCount)
			waitUntil(w.cluster.t, "appends to shard "+id.String(), func() (bool, any) {
				actual := h.getMaxObserved()
				return actual >= next, []any{actual, "of", expected[id], lazyStatus{w.cluster}}
			})
		}
	}
}

// lazyStatus fetches the cluster's status only if it is printed.
type lazyStatus struct{ cluster *testCluster }

func (s lazyStatus) String() string {
	return fmt.Sprintf("%+v", s.cluster.gateway.GetStatus(s.cluster.t.Context()).Shards)
}

// stopAndVerify checks the history against every replica of a healthy cluster.
func (w *workload) stopAndVerify() {
	w.cluster.t.Helper()
	w.cluster.waitUntilHealthy()
	w.waitForProgress()
	w.cancel()
	w.clients.Wait()
	w.verifyHistories()
}

// verifyHistories requires stopped clients and a healthy cluster.
func (w *workload) verifyHistories() {
	t := w.cluster.t
	t.Helper()
	for id, h := range w.histories {
		ledger := w.cluster.readConvergedLedger(id)
		for requestID, sequence := range h.acknowledged {
			if ledger[requestID] != sequence {
				t.Fatalf("shard %s: request %d has sequence %d, acknowledged as %d", id, requestID, ledger[requestID], sequence)
			}
		}
		for _, requestID := range h.notApplied {
			if ledger[requestID] != 0 {
				t.Fatalf("shard %s: request %d failed with ErrNotApplied but was applied", id, requestID)
			}
		}
		for index, sequence := range slices.Sorted(maps.Values(ledger)) {
			if sequence != uint64(index+1) {
				t.Fatalf("shard %s: sequence %d at index %d; the ledger has a gap or a duplicate", id, sequence, index)
			}
		}
	}
}

// readConvergedLedger waits until all voters of a shard hold the same ledger.
func (c *testCluster) readConvergedLedger(id shard.ID) (ledger map[uint64]uint64) {
	waitUntil(c.t, "identical replicas", func() (bool, any) {
		status := c.getShardStatus(id)
		if status.WaitReason != "" {
			return false, status
		}
		ledger = c.readLedger(status.Leader, id)
		return ledger != nil && !slices.ContainsFunc(status.Replicas, func(node shard.NodeID) bool { return !maps.Equal(ledger, c.readLedger(node, id)) }), status
	})
	return ledger
}

func (c *testCluster) readLedger(node shard.NodeID, id shard.ID) map[uint64]uint64 {
	ledger := map[uint64]uint64{}
	replica, _ := c.machines[node].replicas.Load(id)
	if replica.(shard.Replica).ViewSnapshot(func(reader shard.Reader) error {
		reader.Scan(nil, ledgerCountKey, func(key, value []byte) bool {
			ledger[binary.BigEndian.Uint64(key)] = decodeSequence(value)
			return true
		})
		return nil
	}) != nil {
		return nil
	}
	return ledger
}
