package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
)

// refreshCostFixture has quiet groups of 111 members, in which the measured user is refreshed.
type refreshCostFixture struct {
	*benchmarkFixture
	groups []engine.GroupID
	// members share one connection. reader and sender have their own, with a round trip of 50 ms.
	members        []*fixture.Device
	reader, sender *fixture.Device
	readerMeter    readMeter
	// commitBytes counts the members' commits.
	commitBytes atomic.Int64
}

// BenchmarkRefreshCost measures what a refresh costs the other members. Its metrics are means for one group.
func BenchmarkRefreshCost(b *testing.B) {
	for _, fillCount := range []int{0, 6} {
		for _, isReplaced := range []bool{false, true} {
			b.Run(fmt.Sprintf("filled_paths=%d/replaced=%t", fillCount, isReplaced), func(b *testing.B) {
				f := &refreshCostFixture{benchmarkFixture: newBenchmarkFixture(b, 57, 1)}
				f.enrolMembers()
				config := f.BuildConfig(measuredUser, "phone")
				config.SelfUpdateInterval, config.Hooks.DisableReplacement = -1, !isReplaced
				disableHedging(&config)
				phone := mustGet(f.StartDevice(f.ctx, engine.Enrol, config))
				f.createGroups(fillCount)
				f.measureRefresh(phone)
				f.measureSends()
				f.measureNextCommits()
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkSiblingCost measures what a refresh costs the reporting sibling. Its bytes are means for one group.
func BenchmarkSiblingCost(b *testing.B) {
	for name, hooks := range map[string]engine.Hooks{
		"own_commits": {DisableReplacement: true}, "replacement": {DisableHedging: true}, "hedged": {},
	} {
		b.Run(name, func(b *testing.B) {
			f, meter := &refreshCostFixture{benchmarkFixture: newBenchmarkFixture(b, 57, 1)}, &readMeter{}
			f.enrolMembers()
			config := f.BuildConfig(measuredUser, "phone")
			config.SelfUpdateInterval, config.Hooks, config.Client = -1, hooks, f.dialRemotely(meter)
			phone := mustGet(f.StartDevice(f.ctx, engine.Enrol, config))
			f.createGroups(6)
			f.measureSibling(phone, meter)
			b.ReportMetric(0, "ns/op")
		})
	}
}

// readMeter counts received bytes, and withholds them while gate is locked.
type readMeter struct {
	gate                     sync.RWMutex
	byteCount, sentByteCount atomic.Int64
}

type meteredConn struct {
	net.Conn
	meter *readMeter
}

func (c meteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.meter.gate.RLock()
	defer c.meter.gate.RUnlock()
	c.meter.byteCount.Add(int64(count))
	return count, err
}

func (c meteredConn) Write(data []byte) (int, error) {
	c.meter.sentByteCount.Add(int64(len(data)))
	return c.Conn.Write(data)
}

// dialRemotely returns a client of the members' gateway, with a round trip of 50 ms and 50 Mbit/s.
func (f *refreshCostFixture) dialRemotely(meter *readMeter) *transport.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := link.New(50*time.Millisecond, 50).DialContext(ctx, network, address)
		return meteredConn{socket, meter}, err
	}
	return f.Dial(transport.Config{Addresses: f.Cluster.Profile().Addresses[:1], DialContext: dial})
}

func (f *refreshCostFixture) enrolMembers() {
	// A gateway holds commits only if it has many members to push them to, so all use one.
	template, addresses := f.organiser.Config, f.Cluster.Profile().Addresses[:1]
	template.Client = f.Dial(transport.Config{Addresses: addresses})
	template.Observe = func(observation engine.Observation) {
		if observation.Kind == engine.ObservedCommitAttempt {
			f.commitBytes.Add(int64(len(observation.Commit)))
		}
	}
	enrolUser := func(user string) *fixture.Device {
		config := template
		config.User, config.SignIn = user, f.Cluster.SignIn(user)
		enrolled := mustGet(f.StartDevice(f.ctx, engine.Enrol, config))
		mustSucceed(enrolled.UploadKeyPackages(f.ctx, 1))
		return enrolled
	}
	for index := range 50 {
		f.members = append(f.members, enrolUser(fmt.Sprint("member-", index)))
	}
	enrolRemoteUser := func(user string, meter *readMeter) *fixture.Device {
		template.Client = f.dialRemotely(meter)
		template.Shared, template.DisableSharedRefresh = nil, true
		return enrolUser(user)
	}
	f.reader, f.sender = enrolRemoteUser("reader", &f.readerMeter), enrolRemoteUser("sender", &readMeter{})
}

func (f *refreshCostFixture) createGroups(fillCount int) {
	users := append(f.offlineUsers, measuredUser, f.reader.User(), f.sender.User())
	for _, member := range f.members {
		users = append(users, member.User())
	}
	f.groups = make([]engine.GroupID, 100)
	f.runParallel(len(f.groups), func(index int) {
		random, shuffled := rand.New(rand.NewPCG(uint64(index), 0)), slices.Clone(users)
		random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		f.groups[index] = mustGet(f.organiser.CreateGroupWith(f.ctx, shuffled...))
		for _, memberIndex := range random.Perm(len(f.members))[:fillCount] {
			mustGet(f.members[memberIndex].UpdateLeaf(f.ctx, f.groups[index]))
		}
	})
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	mustSucceed(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *refreshCostFixture) reportMean(total int64, unit string) {
	f.b.ReportMetric(float64(total)/float64(len(f.groups)), unit)
}

// measureRefresh lets the reader apply the refreshes while no other device of the process works.
func (f *refreshCostFixture) measureRefresh(phone *fixture.Device) {
	laptop := f.linkIdleDevice(phone)
	mustSucceed(laptop.Close())
	for _, member := range append(slices.Clone(f.members), f.reader, f.sender) {
		mustSucceed(member.Sync(f.ctx))
	}
	f.organiser.Disconnect()
	time.Sleep(3 * time.Second) // The groups become quiet.
	f.readerMeter.gate.Lock()
	f.readerMeter.byteCount.Store(0)
	serverTime := f.sumServerCPUTime()
	mustGet(phone.Revoke(f.ctx, laptop.ID()))
	mustGet(phone.WatchRevocation(f.ctx, laptop.ID(), nil))
	f.reportMean((f.sumServerCPUTime() - serverTime).Microseconds(), "server-µs")
	for _, member := range append(slices.Clone(f.members), phone) {
		member.Disconnect()
	}
	readerTime := readProcessCPUTime()
	f.readerMeter.gate.Unlock()
	mustSucceed(f.reader.Sync(f.ctx))
	f.reportMean((readProcessCPUTime() - readerTime).Microseconds(), "reader-µs")
	f.reportMean(f.readerMeter.byteCount.Load(), "reader-B")
}

// measureSibling sends one message at done. The bytes include that, and the joins of all groups.
func (f *refreshCostFixture) measureSibling(phone *fixture.Device, meter *readMeter) {
	laptop := f.linkIdleDevice(phone)
	mustSucceed(laptop.Close())
	for _, member := range append(slices.Clone(f.members), phone) {
		mustSucceed(member.Sync(f.ctx))
	}
	receivedBytes, sentBytes, start := meter.byteCount.Load(), meter.sentByteCount.Load(), time.Now()
	mustGet(phone.Revoke(f.ctx, laptop.ID()))
	mustGet(phone.WatchRevocation(f.ctx, laptop.ID(), nil))
	doneTime := time.Now()
	mustGet(phone.Send(f.ctx, f.groups[len(f.groups)-1], make([]byte, 400)))
	f.b.ReportMetric(float64(time.Since(doneTime).Milliseconds()), "first-send-ms")
	f.b.ReportMetric(float64(doneTime.Sub(start).Milliseconds()), "done-ms")
	f.waitUntil(func() bool { return phone.AreGroupsUsable(1) })
	f.reportMean(meter.byteCount.Load()-receivedBytes, "received-B")
	f.reportMean(meter.sentByteCount.Load()-sentBytes, "sent-B")
}

func (f *refreshCostFixture) measureSends() {
	for _, unit := range []string{"first-send-ms", "second-send-ms"} {
		var total atomic.Int64
		f.runParallel(len(f.groups), func(index int) {
			start := time.Now()
			mustGet(f.sender.Send(f.ctx, f.groups[index], make([]byte, 400)))
			total.Add(time.Since(start).Milliseconds())
		})
		f.reportMean(total.Load(), unit)
	}
}

func (f *refreshCostFixture) measureNextCommits() {
	f.commitBytes.Store(0)
	f.runParallel(len(f.groups), func(index int) {
		member := f.members[index%len(f.members)]
		member.Connect()
		mustSucceed(member.SyncGroup(f.ctx, f.groups[index]))
		mustGet(member.UpdateLeaf(f.ctx, f.groups[index]))
	})
	f.reportMean(f.commitBytes.Load(), "next-commit-B")
}
