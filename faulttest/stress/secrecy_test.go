//go:build faulttest

package stress

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// The leaf of a last member who leaves or is deactivated stays in the tree without sealing the group. That
// member's revocation is done, and its keys then decrypt what a returning evicted user sends.
func TestFaultDoneRevocationDecryptsAfterLastMemberIsRemoved(t *testing.T) {
	for _, how := range []string{"thief_leaves", "account_deactivated", "node_fault"} {
		t.Run(how, func(t *testing.T) {
			e := newEnv(t, 2*time.Minute, localcluster.Options{})
			bob, aliceLaptop := e.enrol("bob"), e.enrol("alice")
			var losesPushes atomic.Bool // docs/api.md: "Pushes can be lost".
			connection := e.withFrames(func(frame *kv.ServerFrame) {
				if losesPushes.Load() {
					frame.GroupUpdates = nil
				}
			})
			if how == "node_fault" { // The test drops no push. This case is a race.
				connection = func(c *de.Config) { c.Client = e.Dial(transport.Config{Addresses: e.Cluster.ClientAddresses()[:1]}) }
			}
			alicePhone := e.link(aliceLaptop, "alice-phone", connection)
			groups := make([]de.GroupID, envInt("GROUP_COUNT", 40))
			for i := range groups {
				groups[i] = e.group(bob, aliceLaptop, alicePhone)
			}
			each := func(run func(int, de.GroupID)) {
				var calls sync.WaitGroup
				for i, id := range groups {
					calls.Go(func() { run(i, id) })
				}
				calls.Wait()
			}
			alicePhone.Disconnect()
			e.revokeUntilSealed(aliceLaptop)
			each(func(_ int, id de.GroupID) { e.send(bob, id, "evicts alice") })
			thief := e.steal(bob)
			if how == "account_deactivated" {
				e.deactivate(bob)
			} else {
				each(func(_ int, id de.GroupID) { e.ok(bob.LeaveGroup(e.ctx, id)) })
				e.ok(e.adminRevoke(e.ctx, bob.User(), bob.ID()))
			}
			short, cancel := context.WithTimeout(e.ctx, 10*time.Second)
			defer cancel()
			status, _ := e.awaitStatus(short, bob.User(), bob.ID(), isDone)
			if !status.GetSealed() {
				t.Fatalf("not sealed: %v", status)
			}
			losesPushes.Store(true)
			alicePhone.Connect()
			if how == "node_fault" {
				defer time.AfterFunc(time.Duration(envInt("KILL_MS", 60))*time.Millisecond, func() {
					if n := e.Cluster.Nodes()[2]; envInt("PAUSE", 1) == 1 {
						_ = n.Pause()
					} else {
						_ = n.Kill()
					}
				}).Stop()
			}
			positions := make([]de.Position, len(groups))
			each(func(i int, id de.GroupID) { positions[i] = e.send(alicePhone, id, "secret") })
			leaks := 0
			for i, id := range groups {
				if e.decrypts(thief, alicePhone, id, positions[i]) {
					leaks++
				}
			}
			if leaks > 0 {
				t.Errorf("after sealed=%v done=%v, the revoked device's keys decrypt a new message in %d of %d groups", status.Sealed, status.Done, leaks, len(groups))
			}
		})
	}
}

func (e *env) deactivate(d *dev) {
	e.ok(e.admin(e.ctx, func(ctx context.Context, c korvelgrpc.AdminClient) error {
		_, err := c.DeactivateAccount(ctx, &kv.DeactivateAccountRequest{User: d.User()})
		return err
	}))
}

// A deposit that is in flight during a second revocation is dropped, but its epoch stays open. That request
// and the revoked key then open the messages that follow the seal.
func TestFaultDepositInFlightLeavesItsEpochOpen(t *testing.T) {
	e := newEnv(t, time.Minute, localcluster.Options{})
	captured, release := make(chan *kv.DepositEscrowRequest, 1), make(chan struct{})
	var once sync.Once
	bob := e.enrol("bob", e.withStream(func(*kv.ServerFrame) {}, func(frame *kv.ClientFrame) {
		for _, request := range frame.Requests {
			if deposit := request.GetDepositEscrow(); len(deposit.GetMessageKeys()) > 0 {
				once.Do(func() { captured <- deposit.CloneVT(); <-release })
			}
		}
	}))
	laptop := e.enrol("alice")
	phone, tablet := e.link(laptop, "phone"), e.link(laptop, "tablet")
	id := e.group(bob, laptop, phone, tablet)
	thief := e.steal(tablet)
	phone.Disconnect()
	tablet.Disconnect()
	e.revokeUntilSealed(laptop)
	var sending sync.WaitGroup
	sending.Go(func() { _, _ = bob.Send(e.ctx, id, []byte("evicts alice")) })
	select {
	case deposit := <-captured:
		thief.ReadDeposits(id, []*kv.DepositEscrowRequest{deposit})
	case <-e.ctx.Done():
		t.Fatal("no deposit")
	}
	e.revokeUntilSealed(tablet)
	close(release)
	sending.Wait()
	e.ok2(e.awaitStatus(e.ctx, tablet.User(), tablet.ID(), isDone))
	if e.decrypts(thief, bob, id, e.send(bob, id, "after done")) {
		t.Error("the tablet's key and the dropped deposit decrypt a message that was sent after done")
	}
}

// docs/api.md: an evicted user who is deactivated becomes REMOVED.
func TestFaultDeactivatedUserStaysEvicted(t *testing.T) {
	e := newEnv(t, time.Minute, localcluster.Options{})
	laptop, mallory := e.enrol("alice"), e.enrol("mallory")
	phone, spare := e.link(laptop, "phone"), e.link(mallory, "spare")
	id := e.group(laptop, phone, mallory)
	mallory.Disconnect()
	e.revokeUntilSealed(spare)
	e.revokeUntilSealed(laptop)
	e.send(phone, id, "evicts mallory")
	e.ok2(e.awaitStatus(e.ctx, spare.User(), spare.ID(), isDone))
	e.deactivate(mallory)
	e.ok2(e.awaitStatus(e.ctx, mallory.User(), mallory.ID(), isDone))
	if !eventually(10*time.Second, func() bool {
		changes, err := phone.NewUndoClient(laptop.ID(), time.Time{}).ListChanges(e.ctx)
		e.ok(err)
		return changes[0].State != kv.MembershipChange_UNDOABLE
	}) {
		t.Error("the group still counts the deactivated user as a member: the undo list says undoable")
	}
}
