//go:build faulttest

package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// workload sends messages, commits and revocations, and records those that are acknowledged.
type workload struct {
	t               *testing.T
	online, offline *application
	owner           *application
	stopCalls       func()

	mutex       sync.Mutex
	sequences   map[device.GroupID]map[string]uint64
	commitCount int
	lastCommits map[device.GroupID]uint64
	revokedIDs  []device.ID
	members     []*application
}

func (c *cluster) startWorkload(timeout time.Duration) *workload {
	w := &workload{t: c.t, online: c.enrolUser("online"), offline: c.enrolUser("offline"), owner: c.enrolUser("kofi"),
		sequences: map[device.GroupID]map[string]uint64{}, lastCommits: map[device.GroupID]uint64{}}
	senders := []*application{c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")}
	w.members = slices.Concat(senders, []*application{w.online, w.offline, w.owner})
	var groups []device.GroupID
	for index := range 12 {
		groups = append(groups, senders[0].createGroup(w.members[1:]...))
		w.sequences[groups[index]] = map[string]uint64{}
	}
	w.offline.closeDevice()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	var calls sync.WaitGroup
	w.stopCalls = func() { cancel(); calls.Wait() }
	c.t.Cleanup(w.stopCalls)
	for worker := range 6 {
		calls.Go(func() {
			for index := 0; index < 100_000 && ctx.Err() == nil; index++ {
				sender, group, text := senders[worker%len(senders)], groups[rand.IntN(len(groups))], fmt.Sprint(worker, "-", index)
				if rand.IntN(8) > 0 {
					if position, err := sender.sendMessage(20*time.Second, group, text, rand.IntN(6000)); err == nil {
						w.recordResult(func() { w.sequences[group][text] = position.Sequence })
					}
				} else if position, err := sender.UpdateLeaf(ctx, group); err == nil {
					w.recordResult(func() {
						w.commitCount, w.lastCommits[group] = w.commitCount+1, max(w.lastCommits[group], position.Sequence)
					})
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	calls.Go(func() {
		for index := 0; index < 200 && ctx.Err() == nil; index++ {
			if id, err := w.owner.linkAndRevoke(fmt.Sprint("laptop-", index)); err == nil {
				w.recordResult(func() { w.revokedIDs = append(w.revokedIDs, id) })
			} else {
				c.t.Logf("link and revoke: %v", err)
			}
			time.Sleep(time.Second)
		}
	})
	return w
}

func (a *application) linkAndRevoke(name string) (id device.ID, err error) {
	ctx, cancel := context.WithTimeout(a.t.Context(), time.Minute)
	defer cancel()
	laptop := a.cluster.installApplication(a.config.User, name)
	laptop.dialCluster()
	defer laptop.closeDevice()
	link, err := device.BeginLink(ctx, laptop.config)
	if err != nil {
		return id, err
	}
	defer link.Close()
	if id, err = a.ApproveLink(ctx, link.Code()); err == nil {
		_, err = a.Revoke(ctx, id)
	}
	return id, err
}

func (w *workload) recordResult(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update()
}

// verifyResults ends the load, and checks that everything acknowledged is present once and that all members agree.
func (w *workload) verifyResults() {
	w.stopCalls()
	t, messageCount := w.t, 0
	w.offline.openDevice()
	time.Sleep(3 * time.Second)
	for _, reader := range []*application{w.offline, w.online} {
		harness.RequireSuccess(t, "sync", reader.Sync(harness.CreateContext(t, 2*time.Minute)))
		time.Sleep(time.Second)
		for group, sequences := range w.sequences {
			received := map[string]uint64{}
			for _, event := range reader.listEvents(group, device.EventMessage) {
				if received[string(event.Plaintext)] != 0 {
					t.Errorf("%s received %q twice", reader.config.User, event.Plaintext)
				}
				received[string(event.Plaintext)] = event.Sequence
			}
			for text, sequence := range sequences {
				if messageCount++; received[text] != sequence {
					t.Errorf("%s received %q at sequence %d, expected %d", reader.config.User, text, received[text], sequence)
					break
				}
			}
			if gaps := reader.listEvents(group, device.EventGap); len(gaps) > 0 {
				t.Errorf("%s has %d gaps, the first %+v", reader.config.User, len(gaps), gaps[0])
			}
		}
	}
	for group, lastCommit := range w.lastCommits {
		harness.RequireSuccess(t, "compare the members", retryCall(callTimeout, func() error {
			var first device.GroupState
			for index, member := range w.members {
				_ = member.SyncGroup(member.createContext(), group)
				state, _ := member.GetGroup(group)
				if index == 0 {
					first = state
				}
				if state.Sequence < lastCommit || !bytes.Equal(state.EpochAuthenticator, first.EpochAuthenticator) {
					return fmt.Errorf("%s has %+v, expected %+v after commit %d", member.config.User, state, first, lastCommit)
				}
			}
			return nil
		}))
	}
	devices, err := w.owner.ListDevices(w.owner.createContext())
	harness.RequireSuccess(t, "list the devices", err)
	for _, id := range w.revokedIDs {
		if !slices.ContainsFunc(devices, func(d *korvelv1.Device) bool { return bytes.Equal(d.Key, id[:]) && d.State == korvelv1.Device_REVOKED }) {
			t.Errorf("device %x is not revoked", id)
		}
	}
	t.Logf("acknowledged: %d messages, %d commits, %d revocations", messageCount/2, w.commitCount, len(w.revokedIDs))
}

// TestHeldPowerLoss cuts the power of one, two or all nodes under load, also during replica moves and during a start.
// Data and ledgers are on separate volumes. The variables SEED, SECONDS_OF_FAULTS and NODE_COUNT vary the run.
func TestHeldPowerLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(uint64(harness.ReadIntegerVariable("SEED", 1)), 0))
	c := createCluster(t, clusterOptions{
		nodeCount: harness.ReadIntegerVariable("NODE_COUNT", 3), accountShards: 2, groupShards: 4,
		storageKeys: "segment_age = \"2s\"\nlog_retention_bytes = 524288\nmemtable_bytes = 1048576\nblock_cache_bytes = 8388608\nmin_free_disk_bytes = 33554432",
	})
	volumes := map[int][]*volume{}
	for id := range c.nodes {
		mountOptions := []string{"data=writeback,nodelalloc", "defaults"}[id%2]
		volumes[id] = []*volume{createVolume(t, c.buildPath("disk-%d", id), 600, mountOptions), createVolume(t, c.buildPath("ledger-%d", id), 96, mountOptions)}
	}
	c.startNodes()
	cycleNodes := func(ids []int, isTorn bool, downtime time.Duration) {
		for _, id := range ids {
			c.signalNode(id, syscall.SIGSTOP)
		}
		var cuts sync.WaitGroup
		for _, id := range ids {
			for _, v := range volumes[id] {
				cuts.Go(func() { v.cutPower(isTorn) })
			}
		}
		cuts.Wait()
		for _, id := range ids {
			c.stopNode(id, syscall.SIGKILL)
			harness.RequireSuccess(t, "delete the runtime directory", os.RemoveAll(c.buildPath("runtime/%d", id)))
			for _, v := range volumes[id] {
				v.restorePower()
			}
		}
		time.Sleep(downtime)
		for _, id := range ids {
			c.startNode(id)
		}
	}
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	duration := time.Duration(harness.ReadIntegerVariable("SECONDS_OF_FAULTS", 60)) * time.Second
	w, lossCount := c.startWorkload(duration+2*time.Minute), 0
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); lossCount++ {
		ids := random.Perm(len(c.nodes))[:[]int{1, 2, len(c.nodes), len(c.nodes)}[random.IntN(4)]]
		for index := range ids {
			ids[index]++
		}
		drainedID, isTorn := fmt.Sprint(1+random.IntN(len(c.nodes))), random.IntN(2) == 0
		if len(c.nodes) > 3 {
			_, _ = c.runOperator(300*time.Millisecond+drawDuration(2*time.Second), "membership", "drain", drainedID)
		} else {
			time.Sleep(drawDuration(3 * time.Second))
		}
		for cycleNodes(ids, isTorn, drawDuration(4*time.Second)/time.Duration(len(ids)*len(ids))); random.IntN(3) == 0; lossCount++ {
			time.Sleep(drawDuration(time.Second))
			cycleNodes(ids, isTorn, 0)
		}
		start := time.Now()
		if err := c.waitUntilHealthy(15 * time.Second); err != nil {
			t.Logf("after 15 s: %v", err)
		}
		harness.RequireSuccess(t, fmt.Sprintf("heal after the power loss of nodes %v", ids), c.waitUntilHealthy(time.Minute))
		t.Logf("%s nodes %v, isTorn=%v: healthy after %v", start.Format(time.TimeOnly), ids, isTorn, time.Since(start).Round(100*time.Millisecond))
		_, _ = c.runOperator(callTimeout, "membership", "resume", drainedID)
	}
	w.verifyResults()
	for id := range c.nodes {
		for _, word := range []string{"panic", "quarantin", "fenced"} {
			if _, rest, found := strings.Cut(c.readLog(id), word); found {
				t.Errorf("node %d: %s%.500s", id, word, rest)
			}
		}
	}
	t.Logf("%d power losses", lossCount)
}

// TestHeldPowerLossDuringRestore checks O11, O12 and O14. The power fails after "backup create", and on all nodes during
// or after "recover --backup", during the first start and during "recover". Each step is then repeated.
func TestHeldPowerLossDuringRestore(t *testing.T) {
	for round := range harness.ReadIntegerVariable("ROUND_COUNT", 10) {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			c := createCluster(t, clusterOptions{accountShards: 2, groupShards: 4, storageKeys: "segment_age = \"1s\"\nmin_free_disk_bytes = 33554432"})
			mountOptions := []string{"data=writeback,nodelalloc", "defaults"}[round%2]
			volumes := []*volume{createVolume(t, c.buildPath("backups"), 64, mountOptions)}
			for id := range c.nodes {
				volumes = append(volumes, createVolume(t, c.buildPath("disk-%d", id), 256, mountOptions), createVolume(t, c.buildPath("ledger-%d", id), 96, mountOptions))
			}
			cutAllPower := func() {
				for id := range c.nodes {
					c.signalNode(id, syscall.SIGKILL)
				}
				for id := range c.nodes {
					c.stopNode(id, syscall.SIGKILL)
				}
				for _, v := range volumes {
					v.cutPower(rand.IntN(2) == 0)
					v.restorePower()
				}
				harness.RequireSuccess(t, "delete the runtime directories", os.RemoveAll(c.buildPath("runtime")))
			}
			startAllNodes := func() {
				for id := range c.nodes {
					c.startNode(id)
				}
			}
			c.startNodes()
			alice, phone := c.enrolUser("alice"), c.enrolUser("kofi")
			laptop := phone.linkDevice("laptop")
			laptopID, reader := laptop.ID(), c.enrolUser("bob")
			group := alice.createGroup(phone, reader)
			laptop.closeDevice()
			reader.closeDevice()
			texts := alice.sendMessages(group, "archived", 50, 1000)
			time.Sleep(3 * time.Second)
			texts = append(texts, alice.sendMessages(group, "recent", 50, 1000)...)
			c.runRequiredOperator("backup", "create", c.buildPath("backups/daily/1"))
			phone.revokeUntilDone(laptopID)
			for _, timeout := range []time.Duration{rand.N(150 * time.Millisecond), callTimeout} {
				cutAllPower()
				for id := range c.nodes {
					_, err := c.runCommand(timeout, "recover", "--backup", c.buildPath("backups/daily/1"), "--config", c.buildPath("config/node-%d/node.toml", id))
					if timeout == callTimeout {
						harness.RequireSuccess(t, "restore", err)
					}
				}
			}
			cutAllPower()
			startAllNodes()
			time.Sleep(rand.N(400 * time.Millisecond))
			cutAllPower()
			startAllNodes()
			c.waitForLeadersOrFences()
			_, _ = c.runOperator(rand.N(300*time.Millisecond), "recover")
			cutAllPower()
			startAllNodes()
			c.waitForLeadersOrFences()
			c.runRequiredOperator("recover")
			texts = append(texts, alice.sendMessages(group, "restored", 1, 0)...)
			reader.openDevice()
			reader.expectMessages(callTimeout, group, texts)
			laptop.openDevice()
			if err := laptop.Sync(laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
				t.Errorf("the revoked laptop's Sync returned %v, expected ErrRevoked", err)
			}
		})
	}
}

// waitForLeadersOrFences allows for a restored cluster that has rebooted before its recovery, and so elects no leader.
func (c *cluster) waitForLeadersOrFences() {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for a leader or a fence of each shard", retryCall(time.Minute, func() error {
		status := c.getStatus()
		isPending := func(s shardStatus) bool { return s.Leader == 0 && !strings.Contains(s.WaitReason, "fenced") }
		if len(status.Shards) == 0 || slices.ContainsFunc(status.Shards, isPending) {
			return fmt.Errorf("status: %v", status)
		}
		return nil
	}))
}
