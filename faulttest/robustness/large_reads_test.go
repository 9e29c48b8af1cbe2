//go:build faulttest

package robustness

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// TestHeldLargeAccountReads checks L12 and S2. The stolen device reads an account record of 8 MB with
// 8 requests in flight on each of 48 sessions, while another user sends and the phone revokes it.
func TestHeldLargeAccountReads(t *testing.T) {
	const sessionsPerNode, requestsPerSession, messageBytes = 16, 8, 8_000_000
	c := startCluster(t, clusterOptions{hasMemoryCap: true})
	phone, colleague := c.enrolUser("kofi"), c.enrolUser("bob")
	laptop := phone.linkDevice("laptop")
	phone.createGroup("bob")
	otherGroup, stolen := colleague.createGroup(), laptop.closeAndReadSecrets()
	var sockets []*socket
	for index := range sessionsPerNode * nodeCount {
		sockets = append(sockets, c.openSession(index%nodeCount, stolen.User, stolen.DeviceKey))
	}
	message := &korvelv1.InnerMessageRequest{Message: generateRandomBytes(messageBytes)}
	requireValue(sockets[0].call(&korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: message}}))
	var flood sync.WaitGroup
	var responseCount atomic.Int64
	deadline := time.Now().Add(25 * time.Second)
	for _, s := range sockets {
		flood.Go(func() {
			for err := error(nil); err == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				var responses []*korvelv1.Response
				responses, err = s.callAll(buildRequests(requestsPerSession, func() *korvelv1.Request {
					return &korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}}
				})...)
				responseCount.Add(int64(len(responses)))
			}
		})
	}
	time.Sleep(10 * time.Second)
	t.Logf("%d responses arrived in 10 s", responseCount.Load())
	expectWithin(t, callTimeout, "another user sends", func(ctx context.Context) error { return colleague.sendMessage(ctx, otherGroup, 10) })
	expectWithin(t, callTimeout, "the phone revokes the laptop", func(ctx context.Context) error { return phone.revokeDevice(ctx, laptop.ID()) })
	flood.Wait()
	t.Logf("peak RSS %v MiB", c.listPeakRSSMiB())
	for _, crash := range c.listCrashes() {
		t.Error(crash)
	}
}
