//go:build faulttest

package storage

import (
	"context"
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

// lockoutChecker revokes laptops that have a session on every node, and checks P6, B4 and D3 through every node.
type lockoutChecker struct {
	*cluster
	// colleagues has one user for each node, who dials only that node if it was running at the start.
	colleagues []*application

	acknowledgedCount, refusedCount, pushCount, readCount, claimCount atomic.Int64
}

func newLockoutChecker(c *cluster) *lockoutChecker {
	checker := &lockoutChecker{cluster: c}
	for index := range len(c.nodes) {
		colleague := c.enrolUser(fmt.Sprint("colleague", index))
		if c.nodes[index+1].isRunning() {
			colleague.restrictToNodes(index + 1)
		}
		checker.colleagues = append(checker.colleagues, colleague)
	}
	return checker
}

func buildFetchRequest(group device.GroupID, request *korvelv1.FetchRequest) *korvelv1.Request {
	return &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: request}}
}

// runRound revokes one laptop after a random delay of up to 3 s, while injectFaults runs.
func (c *lockoutChecker) runRound(user string, injectFaults func()) {
	t, phone := c.t, c.enrolUser(user)
	laptop := phone.linkDevice("laptop")
	laptopID, group := laptop.ID(), phone.createGroup(c.colleagues...)
	laptop.closeDevice()
	defer phone.closeDevice()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var calls sync.WaitGroup
	repeatCall := func(call func(ctx context.Context)) {
		calls.Go(func() {
			for count := 0; count < 2000 && ctx.Err() == nil; count++ {
				callContext, cancel := context.WithTimeout(ctx, time.Second)
				call(callContext)
				cancel()
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	var isAcknowledged atomic.Bool
	var acknowledgedSequence atomic.Uint64
	var pushedSequences, laterSequences sync.Map
	var sessions []*transport.Session
	for index, address := range c.listAddresses() {
		colleague := c.colleagues[index]
		owner, reader := phone.openSession(address, nil), colleague.openSession(address, nil)
		thief := laptop.openSession(address, func(update *korvelv1.GroupUpdate) {
			c.pushCount.Add(1)
			pushedSequences.Store(update.HeadSequence, address)
			for _, record := range update.Records {
				pushedSequences.Store(record.Sequence, address)
			}
		})
		sessions = append(sessions, owner, reader, thief)
		subscription := &korvelv1.SubscribeRequest{Groups: []*korvelv1.GroupCursor{{GroupId: group[:]}}, MaxRecordBytes: 1 << 20}
		subscribeThief := func() error {
			_, err := thief.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: subscription}})
			return err
		}
		if c.nodes[index+1].isRunning() {
			harness.RequireSuccess(t, "subscribe", subscribeThief())
		} else {
			calls.Go(func() { _ = subscribeThief() })
		}
		repeatCall(func(ctx context.Context) {
			request := &korvelv1.GetRevocationRequest{DeviceKey: laptopID[:]}
			if response, _ := owner.CallOnce(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetRevocation{GetRevocation: request}}); response.GetRevocation().GetAcknowledged() {
				isAcknowledged.Store(true)
			}
		})
		for _, allowCached := range []bool{false, true} {
			repeatCall(func(ctx context.Context) {
				wasAcknowledged := isAcknowledged.Load()
				request := &korvelv1.FetchRequest{AfterSequence: rand.N(acknowledgedSequence.Load() + 1), MaxBytes: 1, AllowCached: allowCached}
				if _, err := thief.CallOnce(ctx, buildFetchRequest(group, request)); wasAcknowledged && err == nil {
					t.Errorf("%s answered the revoked laptop of %s", address, user)
				} else if wasAcknowledged {
					c.refusedCount.Add(1)
				}
			})
		}
		repeatCall(func(ctx context.Context) {
			wasAcknowledged := isAcknowledged.Load()
			if claimed, err := colleague.ClaimKeyPackage(ctx, user); wasAcknowledged && err == nil {
				if c.claimCount.Add(1); claimed.RevocationCount == 0 {
					t.Errorf("%s returned a stale KeyPackage of %s", address, user)
				}
			}
		})
		repeatCall(func(ctx context.Context) {
			wasAcknowledged := isAcknowledged.Load()
			if position, err := colleague.Send(ctx, group, []byte("message")); err == nil {
				if acknowledgedSequence.Store(position.Sequence); wasAcknowledged {
					laterSequences.Store(position.Sequence, nil)
				}
			}
		})
		repeatCall(func(ctx context.Context) {
			expected := acknowledgedSequence.Load()
			if response, err := reader.CallOnce(ctx, buildFetchRequest(group, &korvelv1.FetchRequest{MaxBytes: 1})); err == nil {
				if c.readCount.Add(1); response.GetFetch().HeadSequence < expected {
					t.Errorf("%s returned head %d after sequence %d was acknowledged", address, response.GetFetch().HeadSequence, expected)
				}
			}
		})
	}
	calls.Go(func() {
		time.Sleep(rand.N(3 * time.Second))
		_, _ = phone.Revoke(ctx, laptopID)
	})
	injectFaults()
	cancel()
	calls.Wait()
	for _, session := range sessions {
		session.Close()
	}
	for sequence := range laterSequences.Range {
		if address, isPushed := pushedSequences.Load(sequence); isPushed {
			t.Errorf("%s pushed record %d, which was sent after the acknowledgement, to the laptop of %s", address, sequence, user)
		}
	}
	if isAcknowledged.Load() {
		c.acknowledgedCount.Add(1)
	}
}

func (c *lockoutChecker) logCounts() {
	c.t.Logf("%d acknowledged revocations, %d pushes before them, %d refused requests and %d claims after them, %d reads",
		c.acknowledgedCount.Load(), c.pushCount.Load(), c.refusedCount.Load(), c.claimCount.Load(), c.readCount.Load())
}

// TestHeldLockoutDuringPartialCuts changes a random set of one-way cuts, and pauses nodes, during each revocation.
func TestHeldLockoutDuringPartialCuts(t *testing.T) {
	for _, counts := range [][2]int{{3, 3}, {5, 3}, {5, 5}} {
		t.Run(fmt.Sprintf("%d nodes, %d replicas", counts[0], counts[1]), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{nodeCount: counts[0], replicationFactor: counts[1], accountShards: 2, groupShards: 3})
			c.startNode(c.addNode("--gateway-only"))
			checker := newLockoutChecker(c)
			for round := range harness.ReadIntegerVariable("ROUND_COUNT", 10) {
				checker.runRound(fmt.Sprint("user", round), func() {
					for range 3 {
						var pairs [][2]int
						probability, pausedID := 0.1+0.35*rand.Float64(), 1+rand.IntN(len(c.nodes))
						for from := range c.nodes {
							for to := range c.nodes {
								if rand.Float64() < probability {
									pairs = append(pairs, [2]int{from, to})
								}
							}
						}
						unblock := c.blockDials(pairs...)
						if rand.IntN(3) == 0 {
							c.signalNode(pausedID, syscall.SIGSTOP)
						}
						time.Sleep(rand.N(4 * time.Second))
						c.signalNode(pausedID, syscall.SIGCONT)
						unblock()
					}
					time.Sleep(1500 * time.Millisecond)
				})
			}
			checker.logCounts()
		})
	}
}

// TestFaultDelayedMessageIsAcceptedAfterLockout checks S3 and P6. Packets to the group's leader are lost for a short
// time, from the laptop's gateway and from the account's leader. The laptop sends just before the report.
func TestFaultDelayedMessageIsAcceptedAfterLockout(t *testing.T) {
	for name, isSealDelayed := range map[string]bool{"delayed seal": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			c.startNode(c.addNode("--gateway-only"))
			accountLeader, groupLeader := c.waitForPreferredLeader("account-0"), c.waitForPreferredLeader("group-0")
			alice, phone := c.enrolUser("alice"), c.enrolUser("kofi")
			laptop := phone.linkDevice("laptop")
			group := alice.createGroup(phone)
			alice.restrictToNodes(groupLeader)
			phone.restrictToNodes(accountLeader)
			laptop.restrictToNodes(4)
			laptop.sendMessages(group, "early", 1, 0)
			time.Sleep(2 * time.Second)
			if isSealDelayed {
				t.Cleanup(c.blockDials([2]int{accountLeader, groupLeader}))
			}
			unblock, result := c.blockDials([2]int{4, groupLeader}), make(chan error, 1)
			go func() { _, err := laptop.sendMessage(callTimeout, group, "late", 0); result <- err }()
			time.Sleep(100 * time.Millisecond)
			_, err := phone.Revoke(phone.createContext(), laptop.ID())
			harness.RequireSuccess(t, "Revoke", err)
			ctx, cancel := context.WithCancel(phone.createContext())
			status, _ := phone.WatchRevocation(ctx, laptop.ID(), func(status *korvelv1.RevocationStatus) {
				if status.Acknowledged {
					cancel()
				}
			})
			cancel()
			harness.RequireSuccess(t, "sync", alice.SyncGroup(alice.createContext(), group))
			before := alice.listMessages(group)
			unblock()
			time.Sleep(3 * time.Second)
			if err, after := <-result, alice.listMessages(group); status.GetAcknowledged() && len(after) > len(before) {
				t.Errorf("the log had %q after the acknowledgement, and then %q; the laptop's Send returned: %v", before, after, err)
			}
		})
	}
}
