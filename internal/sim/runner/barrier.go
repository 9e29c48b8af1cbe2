package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/sibling"
)

const barrierRetryInterval = 500 * time.Millisecond

// barrier keeps the workers in step. It is an ordinary group on the cluster under test, to which
// each worker sends its arrival time, so workers need no channel of their own. A nil barrier
// belongs to a single worker.
type barrier struct {
	device      *device.Device
	group       device.GroupID
	workerCount int
	arrivals    chan []byte
}

// getBarrierIndex keeps the barrier of a run apart from the one that built its saved population.
func (w *worker) getBarrierIndex() int {
	if w.LoadPopulation != "" {
		return 1
	}
	return 0
}

func (w *worker) formatWorkerName(index int) string {
	index += w.getBarrierIndex() * w.WorkerCount
	return fmt.Sprintf("worker%d@%s-%d", index, w.Workload.Name, w.Workload.Seed)
}

// joinBarrier enrols the worker's own user. Worker 0 adds the others as they appear.
func (w *worker) joinBarrier(ctx context.Context) (err error) {
	if w.WorkerCount == 1 {
		return nil
	}
	b := &barrier{group: w.buildGroupID(barrierGroup + w.getBarrierIndex()), workerCount: w.WorkerCount, arrivals: make(chan []byte, 2*w.WorkerCount)}
	name, joined := w.formatWorkerName(w.WorkerIndex), make(chan struct{})
	markJoined := sync.OnceFunc(func() { close(joined) })
	b.device, err = device.Enrol(ctx, device.Config{
		User: name, Name: "barrier", Client: w.clients[0], SignIn: sibling.BuildSignIn(w.profile, name), SelfUpdateInterval: -1, DeliverOwnMessages: true,
		HandleEvent: func(event device.Event) {
			if markJoined(); event.Kind == device.EventMessage {
				b.arrivals <- event.Plaintext
			}
		},
	})
	if err != nil {
		return fmt.Errorf("enrol %s: %w", name, err)
	}
	w.barrier = b
	w.printProgress("waiting for %d workers", w.WorkerCount)
	if w.WorkerIndex > 0 {
		waitForClose(ctx, joined)
		return ctx.Err()
	}
	var change device.Change
	for len(change.Add) < w.WorkerCount-1 {
		keyPackage, err := b.device.ClaimKeyPackage(ctx, w.formatWorkerName(len(change.Add)+1))
		if err == nil {
			change.Add = append(change.Add, keyPackage)
		} else if !sleepFor(ctx, barrierRetryInterval) {
			return errors.Join(ctx.Err(), err)
		}
	}
	if err = b.device.CreateGroupWithID(ctx, b.group); err == nil {
		_, err = b.device.Commit(ctx, b.group, change)
	}
	return err
}

// waitForWorkers returns when every worker has called it, with the wall time of the last call.
func (b *barrier) waitForWorkers(ctx context.Context) (lastArrival time.Time, err error) {
	if b == nil {
		return time.Now(), nil
	}
	_, err = b.device.Send(ctx, b.group, time.Now().AppendFormat(nil, time.RFC3339Nano))
	for count := 0; count < b.workerCount && err == nil; count++ {
		select {
		case arrival := <-b.arrivals:
			err = lastArrival.UnmarshalText(arrival)
		case <-ctx.Done():
			err = fmt.Errorf("%d of %d workers reached the barrier: %w", count, b.workerCount, ctx.Err())
		}
	}
	return lastArrival, err
}

func (w *worker) waitForWorkers(ctx context.Context) error {
	_, err := w.barrier.waitForWorkers(ctx)
	return err
}

func (b *barrier) close() {
	if b != nil {
		b.device.Close()
	}
}
