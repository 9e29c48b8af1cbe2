package e2e

import (
	"crypto/rand"
	"flag"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// Run these with -benchtime 1x -count 3: each iteration changes the cluster's state.

// failureDetectionDelay lets the cluster status notice a stopped node.
const failureDetectionDelay = 5 * time.Second

var (
	groupCounts  = flag.String("group-counts", "150,3000", "sizes of BenchmarkManyGroups")
	roundTrip    = flag.Duration("round-trip", 0, "round trip of the measured device, whose link then has 50 Mbit/s")
	memberCounts = flag.String("member-counts", "50,5000", "sizes of BenchmarkLargeGroup")
)

func parseSizes(list string) (sizes []int) {
	for size := range strings.SplitSeq(list, ",") {
		sizes = append(sizes, mustGet(strconv.Atoi(size)))
	}
	return sizes
}

// createMixedGroups puts the measured user in groupCount groups: 60% of two members, and the rest
// log-uniform from 3 to 50.
func (f *benchmarkFixture) createMixedGroups(groupCount int) []engine.GroupID {
	groups := make([]engine.GroupID, groupCount)
	f.runParallel(groupCount, func(index int) {
		users := []string{measuredUser}
		if index%5 >= 3 {
			for offset := range int(3*math.Pow(50.0/3, float64(index%101)/100)) - 2 {
				users = append(users, f.offlineUsers[(index*7+offset)%len(f.offlineUsers)])
			}
		}
		groups[index] = mustGet(f.organiser.CreateGroupWith(f.ctx, users...))
	})
	return groups
}

func (f *benchmarkFixture) waitForGroups(d *fixture.Device, groups []engine.GroupID) {
	for _, group := range groups {
		f.waitUntil(func() bool {
			state, err := d.GetGroup(group)
			return err == nil && !state.NeedsResync
		})
	}
}

func BenchmarkManyGroups(b *testing.B) {
	for _, groupCount := range parseSizes(*groupCounts) {
		b.Run(fmt.Sprint(groupCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 200, 32)
			phone := f.startMeasuredDevice(engine.Enrol, "phone")
			groups := f.createMixedGroups(groupCount)
			mustSucceed(phone.Sync(f.ctx))
			f.measureReturn(phone, groups)
			f.measureLink(phone, groups)
			closeMeasuredDevice(phone)
			f.measureStart(groups)
			f.measureColdRevocation(groups)
			f.measureRecovery(groups)
		})
	}
}

func (f *benchmarkFixture) measureReturn(phone *fixture.Device, groups []engine.GroupID) {
	f.measureOperation("sync", func(*testing.B) { mustSucceed(phone.Sync(f.ctx)) })
	for _, messageCount := range []int{1, 5000, 50000} {
		f.measureOperation(fmt.Sprintf("reconnect_and_read_%d", messageCount), func(b *testing.B) {
			var expected int64
			runUntimed(b, func() {
				phone.Disconnect()
				expected = f.sendTraffic(groups, messageCount)
			})
			phone.Connect()
			f.waitUntil(func() bool { return f.messageCount.Load() == expected })
		})
	}
}

func (f *benchmarkFixture) measureLink(phone *fixture.Device, groups []engine.GroupID) {
	f.measureOperation("link", func(b *testing.B) {
		linked := f.startMeasuredDevice(phone.LinkSibling, rand.Text())
		f.waitForGroups(linked, groups)
		runUntimed(b, func() { closeMeasuredDevice(linked) })
	})
}

func (f *benchmarkFixture) measureStart(groups []engine.GroupID) {
	f.measureOperation("open_and_send", func(b *testing.B) {
		phone := f.openMeasuredDevice("phone")
		mustGet(phone.Send(f.ctx, groups[len(groups)-1], []byte("ready")))
		runUntimed(b, func() { closeMeasuredDevice(phone) })
	})
}

func (f *benchmarkFixture) measureRecovery(groups []engine.GroupID) {
	recoverAccount := fixture.RecoverWithApproval(f.connectAdmin())
	f.measureOperation("recover", func(b *testing.B) {
		recovered := f.startMeasuredDevice(recoverAccount, rand.Text())
		for _, listed := range mustGet(recovered.ListDevices(f.ctx)) {
			if id := engine.ID(listed.Key); id != recovered.ID() {
				mustGet(recovered.WatchRevocation(f.ctx, id, nil))
			}
		}
		runUntimed(b, func() { closeMeasuredDevice(recovered) })
	})
	config := f.BuildConfig(measuredUser, "idle")
	config.Hooks.DisableRefresh = true
	idle := mustGet(f.StartDevice(f.ctx, recoverAccount, config))
	devices := mustGet(idle.ListDevices(f.ctx))
	f.measureOperation("status_all_pending", func(b *testing.B) {
		if status := mustGet(idle.GetRevocation(f.ctx, engine.ID(devices[len(devices)-2].Key))); len(status.Pending) != len(groups) {
			b.Fatalf("%d groups are pending, expected %d", len(status.Pending), len(groups))
		}
	})
}

func BenchmarkLargeGroup(b *testing.B) {
	for _, memberCount := range parseSizes(*memberCounts) {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, memberCount-2, 4)
			phone := f.startMeasuredDevice(engine.Enrol, "phone")
			defer closeMeasuredDevice(phone)
			group := mustGet(f.organiser.CreateGroupWith(f.ctx, append(f.offlineUsers, measuredUser)...))
			mustSucceed(phone.SyncGroup(f.ctx, group))
			f.measureOperation("create", func(*testing.B) { mustGet(phone.CreateGroupWith(f.ctx, f.offlineUsers...)) })
			f.measureOperation("send", func(*testing.B) { mustGet(phone.Send(f.ctx, group, make([]byte, 400))) })
			f.measureOperation("update_blank_tree", func(*testing.B) { mustGet(phone.UpdateLeaf(f.ctx, group)) })
			f.measureOperation("add_and_join", func(b *testing.B) {
				var newGroup engine.GroupID
				runUntimed(b, func() { newGroup = mustGet(f.organiser.CreateGroupWith(f.ctx, f.offlineUsers...)) })
				mustGet(f.organiser.AddMembers(f.ctx, newGroup, measuredUser))
				mustSucceed(phone.SyncGroup(f.ctx, newGroup))
			})
		})
	}
}

func BenchmarkServer(b *testing.B) {
	const userCount, groupCount, groupSize = 2000, 400, 50
	f := newBenchmarkFixture(b, userCount, 40)
	addMemberships := func() {
		f.runParallel(groupCount, func(index int) {
			mustGet(f.organiser.CreateGroupWith(f.ctx, f.offlineUsers[index*groupSize%userCount:][:groupSize]...))
		})
	}
	addMemberships()
	f.measureOperation("add_20000_memberships", func(b *testing.B) {
		before := f.sumServerCPUTime()
		addMemberships()
		b.ReportMetric(float64((f.sumServerCPUTime()-before).Microseconds())/(groupCount*groupSize), "server-µs/join")
	})
	f.measureOperation("rebuild_node", func(b *testing.B) {
		node := f.Cluster.Nodes()[2]
		runUntimed(b, func() {
			mustSucceed(node.Kill())
			mustSucceed(node.EraseDisk())
			time.Sleep(failureDetectionDelay)
		})
		mustSucceed(node.Restart())
		mustSucceed(f.Cluster.WaitHealthy(f.ctx))
		b.ReportMetric(float64(mustGet(node.MeasureDiskBytes()))/1e6, "disk-MB")
	})
}
