package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/sibling"
)

const (
	barrierRetryInterval = 500 * time.Millisecond
	maxListedWorkers     = 10
)

// barrier keeps the workers in step. It is an ordinary group on the cluster under test, to which
// each worker sends its index and arrival time, so workers need no channel of their own. A nil barrier
// belongs to a single worker.
type barrier struct {
	device   *device.Device
	group    device.GroupID
	arrivals chan []byte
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
	b := &barrier{group: w.buildGroupID(barrierGroup + w.getBarrierIndex()), arrivals: make(chan []byte, 2*w.Workers.Count)}
	name, joined := w.formatWorkerName(w.WorkerIndex), make(chan struct{})
	markJoined := sync.OnceFunc(func() { close(joined) })
	config := device.Config{
		User: name, Name: "barrier", Client: w.dialClients(1)[0], SignIn: sibling.BuildSignIn(w.profile, name), SelfUpdateInterval: -1, DeliverOwnMessages: true,
		HandleEvent: func(event device.Event) {
			if markJoined(); event.Kind == device.EventMessage {
				b.arrivals <- event.Plaintext
			}
		},
	}
	err = w.retryCall(ctx, func() (err error) {
		b.device, err = device.Enrol(ctx, config)
		return err
	})
	if err != nil {
		return fmt.Errorf("enrol %s: %w", name, err)
	}
	w.barrier = b
	w.printProgress("waiting for %d workers", w.Workers.Count)
	if w.WorkerIndex > 0 {
		waitForClose(ctx, joined)
		return ctx.Err()
	}
	var claimedCount atomic.Int64
	describeProgress := func() string { return fmt.Sprintf("the first %d of %d", claimedCount.Load()+1, w.Workers.Count) }
	return w.runWithProgress("find workers", describeProgress, func() error { return w.createBarrierGroup(ctx, &claimedCount) })
}

func (w *worker) createBarrierGroup(ctx context.Context, claimedCount *atomic.Int64) error {
	b, change := w.barrier, device.Change{}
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

// passBarrier returns when every worker has called it, with the wall time of the last call.
func (w *worker) passBarrier(ctx context.Context) (lastArrival time.Time, err error) {
	b := w.barrier
	if b == nil {
		return time.Now(), nil
	}
	missing := make([]int, w.Workers.Count)
	for index := range missing {
		missing[index] = index
	}
	_, err = b.device.Send(ctx, b.group, fmt.Append(nil, w.WorkerIndex, time.Now().UnixNano()))
	for ticks := time.Tick(2 * progressInterval); len(missing) > 0 && err == nil; {
		select {
		case arrival := <-b.arrivals:
			var sender int
			var nanoseconds int64
			_, err = fmt.Sscan(string(arrival), &sender, &nanoseconds)
			missing, lastArrival = slices.DeleteFunc(missing, func(index int) bool { return index == sender }), time.Unix(0, nanoseconds)
		case <-ticks:
			w.printProgress("waiting for %d workers, among them %v", len(missing), missing[:min(len(missing), maxListedWorkers)])
		case <-ctx.Done():
			err = fmt.Errorf("%d of %d workers did not reach the barrier: %w", len(missing), w.Workers.Count, ctx.Err())
		}
	}
	return lastArrival, err
}

func (w *worker) waitForWorkers(ctx context.Context) error {
	_, err := w.passBarrier(ctx)
	return err
}

func (b *barrier) close() {
	if b != nil {
		b.device.Close()
	}
}
