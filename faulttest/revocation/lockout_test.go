//go:build faulttest

package revocation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// reader polls and subscribes to one group on every node, and remembers the highest record that it obtains.
type reader struct {
	mutex        sync.Mutex
	lastSequence uint64
	requestCount atomic.Int64
}

func (r *reader) observeRecords(records []*korvelv1.Record) (lastSequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		r.lastSequence = max(r.lastSequence, record.Sequence)
	}
	return r.lastSequence
}

func (r *reader) pollNode(ctx context.Context, c *cluster, address string, stolen *stolenDevice, group device.GroupID) {
	client := transport.Dial(transport.Config{Addresses: []string{address}, TLS: c.tls})
	defer client.Close()
	handler := transport.Handler{GroupUpdate: func(update *korvelv1.GroupUpdate) { r.observeRecords(update.Records) }}
	for session := client.OpenSession(stolen.User, stolen.DeviceKey, handler); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		cursor := max(r.observeRecords(nil), 2) - 1
		for _, request := range []*korvelv1.Request{
			{Body: &korvelv1.Request_Subscribe{Subscribe: &korvelv1.SubscribeRequest{
				Groups: []*korvelv1.GroupCursor{{GroupId: group[:], Sequence: cursor}}, MaxRecordBytes: 1 << 20,
			}}},
			{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: cursor, AllowCached: true}}},
			{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{AfterSequence: cursor, UseReplayLimit: true}}},
			{GroupId: group[:], Body: &korvelv1.Request_AwaitUnseal{AwaitUnseal: &korvelv1.AwaitUnsealRequest{AfterSequence: cursor}}},
		} {
			response, err := session.CallOnce(ctx, request)
			r.requestCount.Add(1)
			r.observeRecords(response.GetFetch().GetRecords())
			r.observeRecords(response.GetUnseal().GetMissed().GetRecords())
			if korvelv1.GetErrorCode(err) == korvelv1.Error_DEVICE_REVOKED {
				session.Close()
				session = client.OpenSession(stolen.User, stolen.DeviceKey, handler)
			}
		}
	}
}

// TestHeldLockoutWithPausedNode covers B4, P6, D3 and D8. A revoked device and a removed member read through every
// node, of which one is paused or killed during the revocation and the removal.
func TestHeldLockoutWithPausedNode(t *testing.T) {
	c := startCluster(t, "")
	ama := c.enrolUser("ama", "desktop")
	var requestCount int64
	roundCount := readSetting("LOCKOUT_ROUNDS", 6)
	for round := range roundCount {
		phone, removed := c.enrolUser(fmt.Sprint("kofi", round), "phone"), c.enrolUser(fmt.Sprint("yaw", round), "desktop")
		laptop, group := phone.linkDevice("laptop"), ama.createGroup(phone.User(), removed.User())
		claimed, err := ama.ClaimKeyPackage(ama.createContext(), phone.User())
		harness.RequireSuccess(t, "claim", err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var loops sync.WaitGroup
		var revokedReader, removedReader reader
		for r, a := range map[*reader]*application{&revokedReader: laptop, &removedReader: removed} {
			stolen := a.copySecrets()
			a.closeDevice()
			for _, address := range c.addresses {
				loops.Go(func() { r.pollNode(ctx, c, address, stolen, group) })
			}
		}
		earlier := ama.sendMessage(group, "earlier")
		time.Sleep(300 * time.Millisecond)

		index, isKilled := rand.N(nodeCount), round%4 == 3
		if isKilled {
			c.killNode(index)
		} else {
			_ = c.nodes[index].Process.Signal(syscall.SIGSTOP)
		}
		removal, err := ama.RemoveMembers(ctx, group, removed.config.User)
		harness.RequireSuccess(t, "remove", err)
		status, err := phone.Revoke(ctx, laptop.id)
		for err == nil && !status.Acknowledged {
			status, err = phone.GetRevocation(ctx, laptop.id)
		}
		harness.RequireSuccess(t, "revoke", err)
		later := ama.sendMessage(group, "later")
		if isKilled {
			c.startNode(index)
		} else {
			_ = c.nodes[index].Process.Signal(syscall.SIGCONT)
		}
		for range 50 {
			ama.sendMessage(group, "later")
			time.Sleep(20 * time.Millisecond)
		}
		otherGroup, err := ama.CreateGroup(ctx)
		harness.RequireSuccess(t, "create a group", err)
		if _, err := ama.Commit(ctx, otherGroup, device.Change{Add: []*device.KeyPackage{claimed}}); !errors.Is(err, device.ErrKeyPackageRejected) {
			t.Errorf("round %d: the Add of an earlier KeyPackage returned %v", round, err)
		}
		cancel()
		loops.Wait()
		if last := revokedReader.observeRecords(nil); last < earlier.Sequence || last >= later.Sequence {
			t.Errorf("round %d: the revoked device has read up to %d, expected %d to %d", round, last, earlier.Sequence, later.Sequence-1)
		}
		if last := removedReader.observeRecords(nil); last != removal.Sequence {
			t.Errorf("round %d: the removed member has read up to %d, expected %d", round, last, removal.Sequence)
		}
		requestCount += revokedReader.requestCount.Load() + removedReader.requestCount.Load()
		phone.closeDevice()
		c.waitUntilHealthy()
	}
	t.Logf("%d rounds, %d requests", roundCount, requestCount)
}
