package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
)

const (
	barrierRetryInterval = 500 * time.Millisecond
	maxListedWorkers     = 10
)

// barrier keeps the workers in step. It is an ordinary group on the cluster under test, to which
// each worker sends its index and arrival time, so workers need no channel of their own. A nil barrier
// belongs to a single worker.
type barrier struct {
	device *engine.Device
	group  engine.GroupID
	// round is the number of barriers that this worker has passed.
	round int
	// measuredRound is the index of the barrier that precedes the measured phase.
	measuredRound int
	// changed signals an event of the group.
	changed chan struct{}

	mutex sync.Mutex
	// arrivalTimes holds Unix nanoseconds by worker and round.
	arrivalTimes map[int][]int64
	// maxClockOffsets holds, likewise, the history time of a message's receipt minus that of its sending.
	maxClockOffsets map[int][]int64
}

func (b *barrier) handleEvent(event engine.Event) {
	var sender int
	var arrivalTime, historyTime int64
	if _, err := fmt.Sscan(string(event.Plaintext), &sender, &arrivalTime, &historyTime); err == nil {
		b.mutex.Lock()
		b.arrivalTimes[sender] = append(b.arrivalTimes[sender], arrivalTime)
		b.maxClockOffsets[sender] = append(b.maxClockOffsets[sender], history.GetTime()-historyTime)
		b.mutex.Unlock()
	}
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// listMissingWorkers returns those of workers that have not reached the current round, and the latest
// arrival of the others.
func (b *barrier) listMissingWorkers(workers []int) (missing []int, lastArrival time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var latest int64
	for _, index := range workers {
		if times := b.arrivalTimes[index]; len(times) > b.round {
			latest = max(latest, times[b.round])
		} else {
			missing = append(missing, index)
		}
	}
	return missing, time.Unix(0, latest)
}

// getBarrierIndex keeps the barrier of a run apart from the one that built its saved population.
func (w *worker) getBarrierIndex() int {
	if w.LoadPopulation != "" {
		return 1
	}
	return 0
}

func (w *worker) formatWorkerName(index int) string {
	index += w.getBarrierIndex() * w.Workers.Count
	return fmt.Sprintf("worker%d@%s-%d", index, w.Workload.Name, w.Workload.Seed)
}

// joinBarrier enrols the worker's own user. Worker 0 adds the others as they appear.
func (w *worker) joinBarrier(ctx context.Context) (err error) {
	if w.Workers.Count == 1 {
		return nil
	}
	b := &barrier{
		group: w.buildGroupID(barrierGroup + w.getBarrierIndex()), changed: make(chan struct{}, 1),
		arrivalTimes: map[int][]int64{}, maxClockOffsets: map[int][]int64{},
	}
	name := w.formatWorkerName(w.WorkerIndex)
	config := engine.Config{
		User: name, Name: "barrier", Client: w.dialClients(1, false)[0], SignIn: w.buildSignIn("", name),
		SelfUpdateInterval: -1, DeliverOwnMessages: true, HandleEvent: b.handleEvent,
	}
	err = w.retryCall(ctx, func() (err error) {
		b.device, err = engine.Enrol(ctx, config)
		return err
	})
	if err != nil {
		return fmt.Errorf("enrol %s: %w", name, err)
	}
	w.barrier = b
	w.printProgress("waiting for %d workers", w.Workers.Count)
	if w.WorkerIndex > 0 {
		waitForClose(ctx, b.changed) // The first event is the join.
		return ctx.Err()
	}
	var claimedCount atomic.Int64
	describeProgress := func() string { return fmt.Sprintf("the first %d of %d", claimedCount.Load()+1, w.Workers.Count) }
	return w.runWithProgress("find workers", describeProgress, func() error { return w.createBarrierGroup(ctx, &claimedCount) })
}

func (w *worker) createBarrierGroup(ctx context.Context, claimedCount *atomic.Int64) error {
	b, change := w.barrier, engine.Change{}
	for len(change.Add) < w.Workers.Count-1 {
		keyPackage, err := b.device.ClaimKeyPackage(ctx, w.formatWorkerName(len(change.Add)+1))
		if err == nil {
			change.Add = append(change.Add, keyPackage)
			claimedCount.Add(1)
		} else if !sleepFor(ctx, barrierRetryInterval) {
			return errors.Join(ctx.Err(), err)
		}
	}
	err := b.device.CreateGroupWithID(ctx, b.group)
	if err == nil {
		_, err = b.device.Commit(ctx, b.group, change)
	}
	return err
}

// passBarrier returns when each of workers has called it as often as this one, with the latest wall
// time of those calls.
func (w *worker) passBarrier(ctx context.Context, workers []int) (time.Time, error) {
	b := w.barrier
	if b == nil {
		return time.Now(), nil
	}
	if _, err := b.device.Send(ctx, b.group, fmt.Append(nil, w.WorkerIndex, time.Now().UnixNano(), history.GetTime())); err != nil {
		return time.Time{}, err
	}
	for ticks := time.Tick(2 * progressInterval); ; {
		missing, lastArrival := b.listMissingWorkers(workers)
		if len(missing) == 0 {
			b.round++
			return lastArrival, nil
		}
		select {
		case <-b.changed:
		case <-ticks:
			w.printProgress("waiting for %d workers, among them %v", len(missing), missing[:min(len(missing), maxListedWorkers)])
		case <-ctx.Done():
			return time.Time{}, fmt.Errorf("%d of %d workers did not reach the barrier: %w", len(missing), len(workers), ctx.Err())
		}
	}
}

// waitForWorkers waits for the workers that share an organization with this one. No step of set-up or
// verification depends on another organization.
func (w *worker) waitForWorkers(ctx context.Context) error {
	_, err := w.passBarrier(ctx, w.peerWorkers)
	return err
}

func (w *worker) waitForAllWorkers(ctx context.Context) (lastArrival time.Time, err error) {
	workers := make([]int, w.Workers.Count)
	for index := range workers {
		workers[index] = index
	}
	if w.barrier != nil {
		w.barrier.measuredRound = w.barrier.round
	}
	return w.passBarrier(ctx, workers)
}

// recordClockBounds takes, for each peer, the looser of the bounds from before and after the measured
// phase, which covers a steady drift.
func (w *worker) recordClockBounds() {
	b := w.barrier
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bounds := &history.ClockBounds{Worker: uint32(w.WorkerIndex), MaxOffsets: map[uint32]int64{}}
	for _, peer := range w.peerWorkers {
		offsets := b.maxClockOffsets[peer]
		bounds.MaxOffsets[uint32(peer)] = max(offsets[b.measuredRound], slices.Min(offsets[b.measuredRound+1:]))
	}
	w.recorder.Record(&history.History{ClockBounds: []*history.ClockBounds{bounds}})
}

func (b *barrier) close() {
	if b != nil {
		b.device.Close()
	}
}
