package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// BenchmarkSeal times the seal by itself, and then together with a refresh during which a colleague sends.
func BenchmarkSeal(b *testing.B) {
	for _, groupCount := range parseSizes(*groupCounts) {
		b.Run(fmt.Sprint(groupCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 200, 32)
			phone := f.startMeasuredDevice(engine.Enrol, "phone")
			defer closeMeasuredDevice(phone)
			groups := f.createMixedGroups(groupCount)
			f.measureOperation("alone", func(b *testing.B) { f.measureSeal(b, phone) })
			f.measureOperation("with_senders", func(b *testing.B) { f.measureSenders(b, phone, groups) })
		})
	}
}

// linkIdleDevice links a device that refreshes nothing.
func (f *benchmarkFixture) linkIdleDevice(phone *fixture.Device) *fixture.Device {
	mustSucceed(phone.Sync(f.ctx))
	config := f.BuildConfig(measuredUser, "idle")
	config.Hooks.DisableRefresh = true
	linked := mustGet(f.StartDevice(f.ctx, phone.LinkSibling, config))
	mustSucceed(linked.Sync(f.ctx))
	return linked
}

// revokeUntilSealed reports the time until reporter hears that every group is sealed.
func (f *benchmarkFixture) revokeUntilSealed(b *testing.B, reporter, laptop *fixture.Device) {
	mustSucceed(laptop.Close())
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	start := time.Now()
	mustGet(reporter.Revoke(ctx, laptop.ID()))
	_, _ = reporter.WatchRevocation(ctx, laptop.ID(), func(status *korvelv1.RevocationStatus) {
		if status.Sealed {
			cancel()
		}
	})
	mustSucceed(f.ctx.Err())
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "sealed-ms")
}

func (f *benchmarkFixture) measureSeal(b *testing.B, phone *fixture.Device) {
	reporter, laptop := f.linkIdleDevice(phone), f.linkIdleDevice(phone)
	phone.Disconnect()
	cpuTime := f.sumServerCPUTime()
	f.revokeUntilSealed(b, reporter, laptop)
	b.ReportMetric(float64((f.sumServerCPUTime() - cpuTime).Milliseconds()), "server-cpu-ms")
	mustSucceed(reporter.Close())
	phone.Connect()
	mustGet(phone.WatchRevocation(f.ctx, laptop.ID(), nil))
}

func (f *benchmarkFixture) measureSenders(b *testing.B, phone *fixture.Device, groups []engine.GroupID) {
	laptop, latencies := f.linkIdleDevice(phone), make([]time.Duration, 300)
	f.revokeUntilSealed(b, phone, laptop)
	var sends sync.WaitGroup
	for index := range latencies {
		sends.Go(func() {
			start := time.Now()
			mustGet(f.organiser.Send(f.ctx, groups[rand.N(len(groups))], make([]byte, 400)))
			latencies[index] = time.Since(start)
		})
		time.Sleep(3 * time.Millisecond)
	}
	sends.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "send-p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "send-p99-ms")
	mustGet(phone.WatchRevocation(f.ctx, laptop.ID(), nil))
}
