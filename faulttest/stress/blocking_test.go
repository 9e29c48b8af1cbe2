//go:build faulttest

package stress

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
)

// The docs give Send 60 s at worst, and a user 60 s of senders' waiting in an hour.
func TestFaultRepeatedRevocationsBlockASender(t *testing.T) {
	for _, who := range []string{"evicted_user", "refreshing_member", "three_slow_members"} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			e := newEnv(t, 6*time.Minute, localcluster.Options{})
			sender := e.enrol("sender", e.withRoundTrip(150*time.Millisecond, 20))
			members := []*dev{e.enrol("m1"), e.enrol("m2"), e.enrol("m3")}
			mallory, id := members[0], e.group(sender, members...)
			var stop func() int64
			switch who {
			case "evicted_user":
				spare := e.link(mallory, "spare")
				mallory.Disconnect()
				e.revokeUntilSealed(spare)
				e.send(sender, id, "evicts mallory")
				stop = e.churn(mallory.User(), 200*time.Millisecond, e.rawRevoker(mallory))
			case "refreshing_member":
				stop = e.churn(mallory.User(), 40*time.Millisecond, func(ctx context.Context, id de.ID) error {
					_, err := mallory.Revoke(ctx, id)
					return err
				})
			default:
				for _, d := range members {
					d.Disconnect()
					stop = e.churn(d.User(), 8*time.Second, e.rawRevoker(d))
					defer stop()
				}
			}
			time.Sleep(time.Second)
			limit := time.Duration(envInt("WAIT_SECONDS", 80)) * time.Second
			ctx, cancel := context.WithTimeout(e.ctx, limit)
			defer cancel()
			began := time.Now()
			_, err := sender.Send(ctx, id, []byte("hello"))
			t.Logf("Send took %v during %d revocations of one user", time.Since(began), stop())
			if err != nil {
				t.Errorf("Send was blocked for %v: %v", limit, err)
			}
		})
	}
}

// No limit or quota bounds an account's revocations. The account's row holds every pending one.
func TestFaultPendingRevocationsAreUnbounded(t *testing.T) {
	e := newEnv(t, 3*time.Minute, localcluster.Options{})
	mallory := e.enrol("mallory")
	e.ok2(mallory.CreateGroup(e.ctx))
	e.ok(mallory.Sync(e.ctx))
	mallory.Disconnect()
	var count atomic.Int64
	revoke := e.rawRevoker(mallory)
	defer e.churn(mallory.User(), time.Millisecond, func(ctx context.Context, id de.ID) error {
		err := revoke(ctx, id)
		if err == nil {
			count.Add(1)
		}
		return err
	})()
	if began := time.Now(); eventually(time.Minute, func() bool { return count.Load() > 1500 }) {
		t.Errorf("one account has %d pending revocations after %v", count.Load(), time.Since(began))
	}
}

// With 1,000 evicted users, each epoch costs its first sender a deposit of 512 KB from the daily quota.
func TestFaultDepositsExhaustAnHonestSendersQuota(t *testing.T) {
	e := newEnv(t, 15*time.Minute, localcluster.Options{})
	sender, other := e.enrol("sender"), e.enrol("other")
	id, unrelated := e.group(other, sender), e.group(other, sender)
	users, client := make([]string, 1000), e.Dial(transport.Config{})
	e.ok(fixture.RunParallel(e.ctx, len(users), func(ctx context.Context, i int) error {
		users[i] = fmt.Sprint("recalled-", i)
		d, err := de.Enrol(ctx, de.Config{User: users[i], Name: "phone", SignIn: e.Cluster.SignIn(users[i]), Client: client, KeyPackageCount: 2})
		if err != nil {
			return err
		}
		return d.Close()
	}))
	e.ok2(other.AddMembers(e.ctx, id, users...))
	e.ok(fixture.RunParallel(e.ctx, len(users), func(ctx context.Context, i int) error {
		key, err := registerDevice(ctx, de.Config{User: users[i], Name: "laptop", SignIn: e.Cluster.SignIn(users[i]), Client: client}, new(uint64))
		if err != nil {
			return err
		}
		return e.adminRevoke(ctx, users[i], key)
	}))
	e.send(sender, id, "evicts")
	for i := range 700 {
		e.ok2(other.UpdateLeaf(e.ctx, id))
		e.ok(sender.SyncGroup(e.ctx, id))
		for _, target := range []de.GroupID{id, unrelated} {
			ctx, cancel := context.WithTimeout(e.ctx, 65*time.Second)
			_, err := sender.Send(ctx, target, []byte("hi"))
			if cancel(); err != nil {
				t.Fatalf("after %d messages of two bytes, a send (unrelated group: %v) waited 65 s: %v", i, target == unrelated, err)
			}
		}
	}
}
