package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/benchmarks/internal/report"
)

// operation is one kind of timed request.
type operation struct {
	name   string
	rate   float64
	groups []*storedGroup
	call   func(*storedGroup, context.Context) error
}

// measureLatencies runs all operations together. Uniform draws defeat the servers' caches.
func (b *benchmark) measureLatencies(ctx context.Context, result *stepReport) error {
	if len(b.groups) == 0 {
		return errors.New("-memberships must start with a positive count")
	}
	var operations errgroup.Group
	var mutex sync.Mutex
	result.Latencies = map[string]report.Latency{}
	for _, o := range []operation{
		{"send", b.sendRate, b.groups, (*storedGroup).sendMessage},
		{"fetch", b.sendRate / 2, b.groups, (*storedGroup).fetchRecords},
		{"commit", b.sendRate / 10, b.committableGroups, (*storedGroup).updateLeaf},
	} {
		operations.Go(func() error {
			latencies, err := o.runOpenLoop(ctx, b.duration)
			mutex.Lock()
			defer mutex.Unlock()
			result.Latencies[o.name] = report.SummarizeLatencies(latencies)
			return err
		})
	}
	err := operations.Wait()
	b.messageCount.Add(int64(result.Latencies["send"].Count))
	return err
}

// runOpenLoop returns the latency of each request, counted from its scheduled time.
func (o operation) runOpenLoop(ctx context.Context, duration time.Duration) ([]time.Duration, error) {
	var requests errgroup.Group
	start, latencies := time.Now(), make([]time.Duration, int(o.rate*duration.Seconds()))
	for index := range latencies {
		scheduled := start.Add(time.Duration(float64(index) / o.rate * float64(time.Second)))
		time.Sleep(time.Until(scheduled))
		requests.Go(func() error {
			err := o.call(o.groups[rand.IntN(len(o.groups))], ctx)
			latencies[index] = time.Since(scheduled)
			return err
		})
	}
	return latencies, requests.Wait()
}
