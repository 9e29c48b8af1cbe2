package gateway

import (
	"fmt"
	"runtime"
	"testing"

	"korvel.example/korvel/internal/shard"
)

// BenchmarkSubscriptions measures the subscription state of one gateway and of the leaders that serve
// it, without sockets. Run it with -benchtime 1x. A gateway of workloads/peak.toml on 12 nodes has
// -devices 26700 -gateways 12.
func BenchmarkSubscriptions(b *testing.B) {
	const sessionsPerConnection = 64
	groups := planGroups()
	model, groupsOfDevice := newPopulatedBackend(b, groups), listGroupsOfDevices(groups)
	g := model.startGateway(b, Config{})
	measureCPUOf := func(work func()) float64 {
		start := measureCPUSeconds(b)
		work()
		return measureCPUSeconds(b) - start
	}
	idleBytes, idleCollection := measureLiveBytes(), measureCPUOf(runtime.GC)
	var client *testClient
	startSeconds := measureCPUSeconds(b)
	for device, ids := range groupsOfDevice {
		if device%sessionsPerConnection == 0 {
			waitUntil(b, "the subscriptions are answered", func() bool { return g.flow.CountBytes() == 0 })
			client = connectClient(b, g)
		}
		s := client.newSession(fmt.Sprint(device))
		s.sendRequest(s.buildAuthentication())
		s.sendRequest(buildSubscribe(ids...))
	}
	isSubscribed := func() bool { return model.countGroupTopics() == len(groups) && g.flow.CountBytes() == 0 }
	waitUntil(b, "every group is subscribed", isSubscribed)
	b.ReportMetric((measureCPUSeconds(b)-startSeconds)*1e6/float64(*deviceCount), "µs/device")
	b.ReportMetric((measureLiveBytes()-idleBytes)/float64(*deviceCount*groupsPerDevice), "B/subscription")
	b.ReportMetric((measureCPUOf(runtime.GC)-idleCollection)*1e3, "ms/collection")
	b.ReportMetric(measureCPUOf(func() {
		for _, id := range testLayout.ListShards(shard.KindGroup) {
			model.ChangeLeader(id)
		}
		waitUntil(b, "the streams are closed", func() bool { return !isSubscribed() })
		waitUntil(b, "every group is subscribed again", isSubscribed)
	})*1e6/float64(len(groups)), "µs/resubscription")
	b.ReportMetric(float64(len(groups)), "groups")
	b.ReportMetric(0, "ns/op")
	runtime.KeepAlive([]any{groups, groupsOfDevice})
}

func (b *backend) countGroupTopics() (count int) {
	for _, id := range testLayout.ListShards(shard.KindGroup) {
		service := b.publisher.lockService(id)
		count += len(service.topics.masks)
		service.mutex.Unlock()
	}
	return count
}
