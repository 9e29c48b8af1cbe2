//go:build faulttest

package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func flipBit(path string, selectOffset func(size int64) int64, mask byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	offset, value := selectOffset(info.Size()), []byte{0}
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{value[0] ^ mask}, offset)
	return err
}

var (
	nodeFaults = []string{"kill", "kill repeatedly", "pause", "reboot", "empty disk", "old disk", "old disk and reboot", "flip",
		"cut in", "cut out", "I/O errors", "kill in a file operation"}
	clusterFaults = []string{"drain", "cut pair", "kill all", "reboot all"}
)

// injectRandomFault applies one fault to node id, ends it, and returns its name.
func (c *cluster) injectRandomFault(random *rand.Rand, id int, names []string) string {
	pause := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	data, runtime, oldData := c.buildPath("disk-%d/data", id), c.buildPath("runtime/%d", id), c.buildPath("disk-%d/data-old", id)
	name := names[random.IntN(len(names))]
	switch name {
	case "pause":
		c.signalNode(id, syscall.SIGSTOP)
		pause(8 * time.Second)
		c.signalNode(id, syscall.SIGCONT)
	case "flip":
		paths, _ := filepath.Glob(data + []string{"/state/*", "/log/*.wal", "/staging/*", "/*.json"}[random.IntN(4)])
		if len(paths) > 0 {
			path := paths[random.IntN(len(paths))]
			_ = flipBit(path, random.Int64N, 1<<random.IntN(8))
			name += " " + filepath.Base(path)
		}
		time.Sleep(6 * time.Second)
	case "I/O errors", "kill in a file operation":
		calls := []string{"fsync", "fdatasync", "renameat", "unlinkat", "openat", "pread64", "linkat,mkdirat,fallocate"}[random.IntN(7)]
		action := []string{"error=EIO", "error=ENOSPC"}[random.IntN(2)]
		if name != "I/O errors" {
			action = "signal=KILL"
		}
		action += fmt.Sprintf(":when=%d+%d", 1+random.IntN(10), 1+random.IntN(10))
		detach := c.injectSystemCallFault(id, calls, action)
		pause(6 * time.Second)
		detach()
		time.Sleep(time.Second)
		name += " " + calls + ":" + action
	case "drain":
		_, _ = c.runOperator(time.Duration(1+random.IntN(6))*time.Second, "membership", "drain", fmt.Sprint(id))
		victim := 1 + random.IntN(len(c.nodes))
		c.stopNode(victim, syscall.SIGKILL)
		c.startNode(victim)
		harness.RequireSuccess(c.t, "cancel the drain", retryCall(callTimeout, func() error {
			_, err := c.runOperator(callTimeout, "membership", "resume", fmt.Sprint(id))
			return err
		}))
	case "cut in", "cut out", "cut pair":
		var pairs [][2]int
		for other := range c.nodes {
			if name == "cut in" || name == "cut pair" && other == id%len(c.nodes)+1 {
				pairs = append(pairs, [2]int{other, id})
			}
			if name == "cut out" || name == "cut pair" && other == id%len(c.nodes)+1 {
				pairs = append(pairs, [2]int{id, other})
			}
		}
		unblock := c.blockDials(pairs...)
		pause(8 * time.Second)
		unblock()
	case "kill all", "reboot all":
		for id := range c.nodes {
			c.stopNode(id, syscall.SIGKILL)
		}
		if name == "reboot all" {
			os.RemoveAll(c.buildPath("runtime"))
		}
		for id := range c.nodes {
			c.startNode(id)
		}
	default:
		c.stopNode(id, syscall.SIGKILL)
		if strings.HasSuffix(name, "reboot") {
			os.RemoveAll(runtime)
		}
		if _, err := os.Stat(oldData); err == nil && strings.HasPrefix(name, "old disk") {
			os.RemoveAll(data)
			harness.RequireSuccess(c.t, "restore the old disk", os.Rename(oldData, data))
		} else if err != nil {
			runProgram(c.t, "cp", "-a", data, oldData)
		}
		if name == "empty disk" {
			os.RemoveAll(data)
			os.RemoveAll(c.buildPath("ledger-%d", id))
		}
		pause(6 * time.Second)
		c.startNode(id)
		for count := 0; count < 6 && (name == "kill repeatedly" || random.IntN(3) == 0); count++ {
			pause(1500 * time.Millisecond)
			c.stopNode(id, syscall.SIGKILL)
			c.startNode(id)
		}
	}
	return name
}

// TestHeldRandomFaults applies one fault at a time (two with five replicas) under load, with settings that make snapshots, segments and
// replica moves frequent. The cluster must heal after each, and an online and an offline reader must receive every
// acknowledged message once, at its sequence. The variables SEED, SECONDS_OF_FAULTS, NODE_COUNT and REPLICA_COUNT vary the run.
func TestHeldRandomFaults(t *testing.T) {
	random := rand.New(rand.NewPCG(uint64(harness.ReadIntegerVariable("SEED", 1)), 0))
	c := startCluster(t, clusterOptions{
		nodeCount: harness.ReadIntegerVariable("NODE_COUNT", 5), replicationFactor: harness.ReadIntegerVariable("REPLICA_COUNT", 3), accountShards: 2, groupShards: 4,
		clusterKeys: `dead_node_timeout = "4s"`,
		storageKeys: "segment_age = \"2s\"\nlog_retention_bytes = 131072\nmemtable_bytes = 1048576\nblock_cache_bytes = 8388608\ngroup_cache_bytes = 16384",
	})
	senders := []*application{c.enrolUser("alice"), c.enrolUser("bob"), c.enrolUser("carol")}
	online, offline := c.enrolUser("online"), c.enrolUser("offline")
	var groups []device.GroupID
	for range 16 {
		groups = append(groups, senders[0].createGroup(senders[1], senders[2], online, offline))
	}
	offline.closeDevice()

	var mutex sync.Mutex
	acknowledged, commitCount := map[device.GroupID]map[string]uint64{}, 0
	for _, group := range groups {
		acknowledged[group] = map[string]uint64{}
	}
	duration := time.Duration(harness.ReadIntegerVariable("SECONDS_OF_FAULTS", 60)) * time.Second
	ctx, stopLoad := context.WithTimeout(t.Context(), duration+2*time.Minute)
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	for worker := range 6 {
		load.Go(func() {
			for index := 0; index < 100_000 && ctx.Err() == nil; index++ {
				sender, group, text := senders[worker%len(senders)], groups[rand.IntN(len(groups))], fmt.Sprint(worker, "-", index)
				var position device.Position
				var err error
				if rand.IntN(8) == 0 {
					_, err = sender.UpdateLeaf(ctx, group)
				} else {
					position, err = sender.sendMessage(5*time.Second, group, text, rand.IntN(3000))
				}
				mutex.Lock()
				if err == nil && position.Sequence != 0 {
					acknowledged[group][text] = position.Sequence
				} else if err == nil {
					commitCount++
				}
				mutex.Unlock()
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	faultCount := 0
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); faultCount++ {
		order := random.Perm(len(c.nodes))
		id, names, secondFault := 1+order[0], slices.Concat(nodeFaults, clusterFaults), make(chan string, 1)
		if c.options.replicationFactor >= 5 {
			names = nodeFaults
			secondRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			go func() {
				secondFault <- fmt.Sprintf(" (beside %s on node %d)", c.injectRandomFault(secondRandom, 1+order[1], nodeFaults), 1+order[1])
			}()
		} else {
			secondFault <- ""
		}
		name := c.injectRandomFault(random, id, names) + <-secondFault
		start := time.Now()
		harness.RequireSuccess(t, fmt.Sprintf("heal after %q on node %d", name, id), retryCall(time.Minute, func() error {
			for id, n := range c.nodes {
				if !n.isRunning() {
					log := c.readLog(id)
					t.Logf("node %d exited: %s", id, log[max(0, len(log)-300):])
					c.startNode(id)
				}
			}
			return c.waitUntilHealthy(0)
		}))
		t.Logf("%s %q on node %d healed in %v", time.Now().Format(time.TimeOnly), name, id, time.Since(start).Round(100*time.Millisecond))
	}
	stopLoad()
	load.Wait()
	offline.openDevice()
	messageCount := 0
	for _, reader := range []*application{online, offline} {
		harness.RequireSuccess(t, "sync", reader.Sync(harness.CreateContext(t, 2*time.Minute)))
		time.Sleep(time.Second)
		for _, group := range groups {
			received := map[string]uint64{}
			for _, event := range reader.listEvents(group, device.EventMessage) {
				if received[string(event.Plaintext)] != 0 {
					t.Errorf("%s received %q twice", reader.config.User, event.Plaintext)
				}
				received[string(event.Plaintext)] = event.Sequence
			}
			for text, sequence := range acknowledged[group] {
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
	for id := range c.nodes {
		if _, trace, found := strings.Cut(c.readLog(id), "panic"); found {
			t.Errorf("node %d: panic%.2000s", id, trace)
		}
	}
	harness.CompareReplicas(t, c.buildPath("config/node-1/node.toml"))
	t.Logf("%d faults, %d acknowledged messages, %d acknowledged commits", faultCount, messageCount/2, commitCount)
}
