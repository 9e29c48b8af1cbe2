//go:build faulttest

package stress

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/restore"
	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// The TestHeld* tests passed when they were written.

type victim struct {
	laptop, phone, colleague *dev
	groups                   []de.GroupID
}

func (e *env) newVictim(groupCount int) *victim {
	v := &victim{laptop: e.enrol("alice"), colleague: e.enrol("bob")}
	v.phone = e.link(v.laptop, "phone")
	for range groupCount {
		v.groups = append(v.groups, e.group(v.colleague, v.laptop, v.phone))
	}
	return v
}

// revokeDuring revokes one victim in each period while disturb runs, and then checks secrecy and delivery.
func (e *env) revokeDuring(victims []*victim, period time.Duration, disturb func()) {
	var calls sync.WaitGroup
	var checks []func()
	for i, v := range victims {
		thief := e.steal(v.laptop)
		calls.Go(func() {
			time.Sleep(time.Duration(i) * period)
			e.ok(e.adminRevoke(e.ctx, v.laptop.User(), v.laptop.ID()))
		})
		checks = append(checks, func() {
			ctx, cancel := context.WithTimeout(e.ctx, time.Minute)
			defer cancel()
			e.ok2(e.awaitStatus(ctx, v.laptop.User(), v.laptop.ID(), isDone))
			e.ok(e.VerifyLockout(e.ctx, thief.GetSecrets(), v.groups[0]))
			for _, id := range v.groups {
				if e.decrypts(thief, v.colleague, id, e.send(v.colleague, id, "secret")) {
					e.t.Errorf("leak in %s", id)
				}
				e.expectTexts(v.phone, id, "secret")
			}
		})
	}
	disturb()
	calls.Wait()
	for _, check := range checks {
		check()
	}
}

func TestHeldRevokeDuringRestoreAndDrain(t *testing.T) {
	e := newEnv(t, 5*time.Minute, localcluster.Options{NodeCount: 4})
	var victims []*victim
	for range 60 {
		victims = append(victims, e.newVictim(3))
	}
	directory := filepath.Join(t.TempDir(), "backup")
	e.revokeDuring(victims[:40], 60*time.Millisecond, func() {
		e.ok(e.Cluster.CreateBackup(e.ctx, directory))
		time.Sleep(300 * time.Millisecond)
		e.ok(e.Cluster.RestoreBackup(e.ctx, directory))
		e.ok2(e.Cluster.ResumeShards(e.ctx, restore.Options{}))
	})
	e.ok(e.Cluster.WaitHealthy(e.ctx))
	e.revokeDuring(victims[40:], 200*time.Millisecond, func() {
		e.ok(e.Cluster.RunAsOperator(e.ctx, func(operator *cluster.Node) error { return operator.DrainNode(e.ctx, 2) }))
	})
}

func TestHeldFullDisks(t *testing.T) {
	e := newEnv(t, 4*time.Minute, localcluster.Options{})
	v := e.newVictim(100)
	others := []*dev{v.laptop, e.link(v.phone, "a"), e.link(v.phone, "b"), e.link(v.phone, "c")}
	setReserve := func(byteCount int) {
		for _, n := range e.Cluster.Nodes() {
			config, err := node.LoadConfig(n.ConfigPath)
			e.ok(err)
			config.Storage.MinFreeDiskBytes = byteCount
			e.ok(errors.Join(config.Save(n.ConfigPath), n.Stop(), n.Restart(), n.WaitReady(e.ctx)))
		}
	}
	thief := e.steal(v.laptop)
	v.colleague.Disconnect()
	for _, d := range append(others, v.phone) {
		d.Disconnect()
	}
	e.ok2(thief.Perform(e.ctx, "hijack_leaf"))
	setReserve(math.MaxInt / 2)
	time.Sleep(3 * time.Second)
	v.phone.Connect()
	v.colleague.Connect()
	ctx, cancel := context.WithTimeout(e.ctx, time.Minute)
	defer cancel()
	for _, d := range others {
		e.ok2(v.phone.Revoke(ctx, d.ID()))
		e.ok2(v.phone.WatchRevocation(ctx, d.ID(), nil))
	}
	recovered := e.start(fixture.RecoverWithApprover(func(user, code string) error {
		return e.admin(e.ctx, func(ctx context.Context, admin korvelgrpc.AdminClient) error {
			_, err := admin.ApproveRecovery(ctx, &kv.ApproveAccountRecoveryRequest{User: user, RecoveryCode: code})
			return err
		})
	}), v.phone.User(), "recovered")
	e.ok2(recovered.WatchRevocation(ctx, v.phone.ID(), nil))
	setReserve(0)
	for _, id := range v.groups {
		e.send(v.colleague, id, "after")
		e.expectTexts(recovered, id, "after")
	}
}

// Held and abridged commits, stalled delegates, and a gateway that dies while it holds commits.
func TestHeldLazyCommits(t *testing.T) {
	e := newEnv(t, 5*time.Minute, localcluster.Options{GatewayCount: 4})
	var abridged, corrupted atomic.Int64
	laptop := e.enrol("alice")
	phone := e.link(laptop, "phone")
	members := []*dev{phone}
	for i := range 30 {
		members = append(members, e.enrol(fmt.Sprint("m", i), func(c *de.Config) {
			c.Observe = func(o de.Observation) {
				if o.IsAbridged {
					abridged.Add(1)
				}
			}
			if i%5 == 1 { // This member's abridged commits differ from the complete ones.
				e.withFrames(func(frame *kv.ServerFrame) {
					for _, update := range frame.GroupUpdates {
						for _, record := range update.Records {
							if record.Abridgement != nil {
								record.Abridgement.ConfirmedTranscriptHash[0]++
								corrupted.Add(1)
							}
						}
					}
				})(c)
			}
			if c.SelfUpdateInterval = -1; i%2 == 0 {
				c.Hooks.DelayInvitedRequest = func(ctx context.Context, _ int) { <-ctx.Done() }
			}
		}))
	}
	groups := make([]de.GroupID, 190)
	e.ok(fixture.RunParallel(e.ctx, len(groups), func(_ context.Context, i int) error { groups[i] = e.group(laptop, members...); return nil }))
	thief := e.steal(laptop)
	time.Sleep(7 * time.Second)
	began := time.Now()
	e.ok2(phone.Revoke(e.ctx, laptop.ID()))
	status, err := phone.WatchRevocation(e.ctx, laptop.ID(), nil)
	e.ok(err)
	t.Logf("done in %v, %d delegated", time.Since(began), status.DelegatedCount)
	for _, n := range e.Cluster.Nodes()[3:] {
		body, _ := n.FetchEndpoint(e.ctx, "/metrics")
		if line := regexp.MustCompile(`(?m)^korvel_gateway_held_commits_total [1-9].*`).Find(body); line != nil {
			t.Logf("killing node %d with %s", n.ID, line)
			e.ok(n.Kill())
			break
		}
	}
	for _, d := range members[1:8] {
		e.ok(e.reopen(d))
	}
	for i, id := range groups {
		sender := members[i%len(members)]
		if e.decrypts(thief, phone, id, e.send(sender, id, "secret")) {
			t.Errorf("leak in %s", id)
		}
		for _, d := range members {
			if d != sender {
				e.expectTexts(d, id, "secret")
			}
		}
	}
	t.Logf("%d abridged commits applied, %d corrupted", abridged.Load(), corrupted.Load())
}

func TestHeldIdleSiblingAndBothMembersRevoked(t *testing.T) {
	e := newEnv(t, 2*time.Minute, localcluster.Options{})
	alice, bob := e.enrol("alice"), e.enrol("bob")
	alicePhone := e.link(alice, "alice-phone")
	bobIdle, bobTablet := e.link(bob, "bob-idle", func(c *de.Config) { c.Hooks.DisableRefresh = true }), e.link(bob, "bob-tablet")
	id := e.group(alice, bob, alicePhone, bobIdle, bobTablet)
	first, second, third := e.steal(alice), e.steal(bob), e.steal(bobIdle)
	alicePhone.Disconnect()
	bobTablet.Disconnect()
	e.revokeUntilSealed(alice)
	e.revokeUntilSealed(bob)
	alicePhone.Connect()
	began := time.Now()
	one := e.send(alicePhone, id, "one")
	t.Logf("an idle sibling blocked the sender for %v", time.Since(began))
	e.revokeUntilSealed(bobIdle)
	two := e.send(alicePhone, id, "two")
	if one.Epoch == two.Epoch || e.decrypts(first, alicePhone, id, one) || e.decrypts(second, alicePhone, id, one) || e.decrypts(third, alicePhone, id, two) {
		t.Error("a revoked device can decrypt")
	}
	bobTablet.Connect()
	e.expectTexts(bobTablet, id, "one", "two")
}
