package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/sim/localcluster"
)

const measuredUser = "kofi"

// benchmarkFixture is a cluster of its own, offline users, and an organiser who creates groups.
type benchmarkFixture struct {
	*fixture.Fixture
	ctx          context.Context
	b            *testing.B
	organiser    *fixture.Device
	offlineUsers []string
	// messageCount counts the messages that the measured user's devices have delivered.
	messageCount atomic.Int64
}

// mustGet panics on an error, because sub-benchmarks share the fixture and cannot fail its parent.
func mustGet[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

func newBenchmarkFixture(b *testing.B, offlineUserCount, keyPackageCount int) *benchmarkFixture {
	ctx, cancel := context.WithTimeout(b.Context(), 10*time.Minute)
	b.Cleanup(cancel)
	f := &benchmarkFixture{
		Fixture: mustGet(fixture.Start(ctx, localcluster.Options{})), ctx: ctx, b: b, offlineUsers: make([]string, offlineUserCount),
	}
	b.Cleanup(func() { mustSucceed(f.Close()) })
	template := engine.Config{
		Client: f.Dial(transport.Config{}), Shared: engine.NewShared(1 << 14), KeyPackageCount: -1,
		SelfUpdateInterval: -1, HandleEvent: func(engine.Event) {},
	}
	enrolUser := func(user string) *fixture.Device {
		config := template
		config.User, config.Name, config.SignIn = user, "phone", f.Cluster.SignIn(user)
		return mustGet(f.StartDevice(ctx, engine.Enrol, config))
	}
	f.organiser = enrolUser("organiser")
	f.runParallel(offlineUserCount, func(index int) {
		f.offlineUsers[index] = fmt.Sprint("user-", index)
		enrolled := enrolUser(f.offlineUsers[index])
		mustSucceed(enrolled.UploadKeyPackages(ctx, keyPackageCount))
		enrolled.Disconnect()
	})
	return f
}

func (f *benchmarkFixture) runParallel(count int, run func(index int)) {
	mustSucceed(fixture.RunParallel(f.ctx, count, func(_ context.Context, index int) error { run(index); return nil }))
}

// startMeasuredDevice starts a device of measuredUser with an SQLite store and private caches.
func (f *benchmarkFixture) startMeasuredDevice(start fixture.StartFunc, name string) *fixture.Device {
	config := f.BuildConfig(measuredUser, name)
	config.Store = mustGet(store.OpenSQLite(filepath.Join(f.Cluster.Directory(), name+".db"), make([]byte, store.KeyBytes)))
	config.Shared, config.SelfUpdateInterval = nil, -1
	if *roundTrip > 0 {
		config.Client.Close()
		config.Client = f.Dial(transport.Config{DialContext: link.New(*roundTrip, 50).DialContext})
	}
	config.HandleEvent = func(event engine.Event) {
		if event.Kind == engine.EventMessage {
			f.messageCount.Add(1)
		}
	}
	return mustGet(f.StartDevice(f.ctx, start, config))
}

func (f *benchmarkFixture) openMeasuredDevice(name string) *fixture.Device {
	return f.startMeasuredDevice(func(_ context.Context, config engine.Config) (*engine.Device, error) {
		return engine.Open(config)
	}, name)
}

func closeMeasuredDevice(d *fixture.Device) {
	mustSucceed(d.Close())
	mustSucceed(d.Config.Store.(*store.SQLite).Close())
	d.Config.Client.Close()
}

func (f *benchmarkFixture) waitUntil(condition func() bool) {
	for ; !condition(); time.Sleep(time.Millisecond) {
		mustSucceed(f.ctx.Err())
	}
}

// sendTraffic sends 400-byte messages, more of them in the first groups, and one commit for every
// 20. It returns the value of messageCount once one device has delivered them all.
func (f *benchmarkFixture) sendTraffic(groups []engine.GroupID, messageCount int) int64 {
	expected := f.messageCount.Load() + int64(messageCount)
	f.runParallel(messageCount, func(index int) {
		fraction := float64(index*7919%messageCount) / float64(messageCount)
		group := groups[int(fraction*fraction*float64(len(groups)))]
		mustGet(f.organiser.Send(f.ctx, group, make([]byte, 400)))
		if index%20 == 19 {
			mustGet(f.organiser.UpdateLeaf(f.ctx, group))
		}
	})
	return expected
}

func (f *benchmarkFixture) sumServerCPUTime() (total time.Duration) {
	for _, node := range f.Cluster.Nodes() {
		total += mustGet(node.GetUsage()).CPUTime
	}
	return total
}

// runUntimed excludes run from the benchmark's time.
func runUntimed(b *testing.B, run func()) {
	b.StopTimer()
	defer b.StartTimer()
	run()
}

// measureOperation runs operation as a sub-benchmark of the fixture's benchmark.
func (f *benchmarkFixture) measureOperation(name string, operation func(b *testing.B)) {
	f.b.Run(name, func(b *testing.B) {
		for b.Loop() {
			operation(b)
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N), "ms/op")
	})
}
