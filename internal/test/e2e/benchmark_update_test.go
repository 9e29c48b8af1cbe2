package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
)

// BenchmarkBusyGroup offers one group 20 leaf updates a second, from devices with -round-trip.
func BenchmarkBusyGroup(b *testing.B) {
	const memberCount, onlineCount, updatesPerSecond, updateCount = 300, 100, 20, 400
	f, shared := newBenchmarkFixture(b, memberCount-onlineCount-1, 4), engine.NewShared(1<<16)
	users, members := slices.Clone(f.offlineUsers), make([]*fixture.Device, onlineCount)
	for index := range members {
		config := f.BuildConfig(fmt.Sprint("updater", index), "phone")
		config.Shared, config.Store, config.SelfUpdateInterval = shared, nil, -1
		config.Client = f.Dial(transport.Config{DialContext: link.New(*roundTrip, 50).DialContext})
		members[index], users = mustGet(f.StartDevice(f.ctx, engine.Enrol, config)), append(users, config.User)
	}
	group := mustGet(f.organiser.CreateGroupWith(f.ctx, users...))
	mustSucceed(fixture.RunParallel(f.ctx, onlineCount, func(ctx context.Context, index int) error { return members[index].SyncGroup(ctx, group) }))
	f.measureOperation("updates", func(b *testing.B) {
		var updates sync.WaitGroup
		latencies, firstEpoch := make([]time.Duration, updateCount), mustGet(members[0].GetGroup(group)).Epoch
		for index := range latencies {
			time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second/updatesPerSecond)))
			updates.Go(func() {
				start := time.Now()
				mustGet(members[rand.N(onlineCount)].UpdateLeaf(f.ctx, group))
				latencies[index] = time.Since(start)
			})
		}
		updates.Wait()
		slices.Sort(latencies)
		b.ReportMetric(float64(latencies[updateCount/2].Milliseconds()), "p50-ms")
		b.ReportMetric(float64(latencies[updateCount-1].Milliseconds()), "max-ms")
		b.ReportMetric(float64(mustGet(members[0].GetGroup(group)).Epoch-firstEpoch), "epochs")
	})
}
