//go:build faulttest

package storage

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/sim/report"
	simworkload "korvel.example/korvel/internal/sim/workload"
)

// TestHeldAudit is the fault test of journal/fault-test.md on one machine. It needs 32 idle cores.
func TestHeldAudit(t *testing.T) { runAudit(t, "") }

// TestHeldAuditWithSegments is TestHeldAudit with a segment_age at which the nodes write segments.
func TestHeldAuditWithSegments(t *testing.T) { runAudit(t, `segment_age = "10s"`) }

// auditCluster has each node's data and ledger on volumes that can lose power.
type auditCluster struct {
	hostCluster
	volumes map[int][]*volume
}

func runAudit(t *testing.T, storageKeys string) {
	const workloadPath, maxLockoutDuration, minServedFraction = "../../workloads/audit.toml", 20 * time.Second, 0.95
	options := clusterOptions{nodeCount: 6, accountShards: 8, groupShards: 16, storageKeys: storageKeys}
	c := auditCluster{createHostCluster(t, options, 1, 4), map[int][]*volume{}}
	for id := 1; id <= options.nodeCount; id++ {
		c.volumes[id] = []*volume{
			createVolume(t, c.buildPath("disk-%d", id), 8192, "defaults"), createVolume(t, c.buildPath("ledger-%d", id), 2048, "defaults"),
		}
	}
	c.startNodes()
	c.setClientAddresses(1)
	result := c.runSimulator(workloadPath, c.buildSchedule())

	c.checkRevocationStage(result, "lockout", maxLockoutDuration, func(r report.Revocation) *float64 { return r.AcknowledgedMs })
	c.checkRevocationStage(result, "seal", maxLockoutDuration, func(r report.Revocation) *float64 { return r.SealedMs })
	w, err := simworkload.Load(workloadPath)
	harness.RequireSuccess(t, "load the workload", err)
	offeredRate := w.Traffic.MessagesPerSecond
	for _, hot := range w.HotGroups {
		offeredRate += float64(hot.Count) * hot.MessagesPerSecond
	}
	if rate := result.Traffic.MessagesPerSecond; rate < minServedFraction*offeredRate {
		t.Errorf("%.0f of %.0f messages a second were served, expected a fraction of %v", rate, offeredRate, minServedFraction)
	}
	harness.RequireSuccess(t, "wait for a healthy cluster", c.waitUntilHealthy(callTimeout))
	for _, status := range c.getStatus().Shards {
		if status.IsFenced {
			t.Errorf("shard %s is fenced", status.Name)
		}
	}
	harness.CompareReplicas(t, c.buildPath("config/node-1/node.toml"))
}

func (c auditCluster) buildSchedule() []scheduledFault {
	dataPath, savedPath := c.buildPath("disk-2/data"), c.buildPath("saved-data")
	return []scheduledFault{
		{5, 5, func() func() {
			resume := c.pauseNode(2)
			c.runScript("cp -a %q %q", dataPath, savedPath)
			return resume
		}},
		{10, 15, func() func() { return c.cutLinks([]int{7}, []int{1, 2, 3, 4}) }},
		{10, 15, func() func() { return c.pauseNode(1) }},
		{20, 25, func() func() { return c.dropPackets([]int{3, 4, 5, 6}, []int{7}) }},
		{20, 25, func() func() { return c.killNodes(4) }},
		{29, 34, func() func() { return c.pauseNode(7) }},
		{29, 34, func() func() { return c.cutPower(5) }},
		{37, 54, func() func() { return c.limitDiskOperations(3, 50) }},
		{43, 48, func() func() { return c.cutPower(1, 4) }},
		{56, 58, func() func() {
			start := c.cutPower(2)
			c.runScript("rm -r %[1]q; cp -a %[2]q %[1]q", dataPath, savedPath)
			return start
		}},
		{62, 68, func() func() {
			c.limitBandwidth(75)
			return func() { c.limitBandwidth(210) }
		}},
		{68, 104, func() func() { return func() { c.limitBandwidth(0) } }},
		{72, 92, func() func() { return c.cutLinks([]int{3, 6}, []int{clientHost, 1, 2, 4, 5, 7}) }},
		{108, 115, func() func() { return c.killNodes(5) }},
		{110, 111, func() func() { return c.killNodes(6) }},
		{119, 122, func() func() {
			start := c.cutPower(6)
			c.runScript("find %q %q -mindepth 1 -delete", c.buildPath("disk-6"), c.buildPath("ledger-6"))
			return start
		}},
		{128, 134, func() func() { return c.cutLinks([]int{1, 4, 7}, []int{2, 3, 5, 6}) }},
		{136, 142, func() func() { return c.pauseNode(2) }},
		{147, 156, func() func() { return c.cutPower(1, 2, 3, 4, 5, 6, 7) }},
	}
}

func (c auditCluster) pauseNode(id int) (resume func()) {
	c.signalNode(id, syscall.SIGSTOP)
	return func() { c.signalNode(id, syscall.SIGCONT) }
}

func (c auditCluster) killNodes(ids ...int) (start func()) {
	for _, id := range ids {
		if !c.nodes[id].isRunning() {
			c.t.Errorf("node %d has exited by itself", id)
		}
		c.stopNode(id, syscall.SIGKILL)
	}
	return func() {
		for _, id := range ids {
			c.startNode(id)
		}
	}
}

// cutPower also deletes the runtime directories. Until start, the hosts receive no packet.
func (c auditCluster) cutPower(ids ...int) (start func()) {
	var cuts sync.WaitGroup
	for _, id := range ids {
		c.signalNode(id, syscall.SIGSTOP)
		cuts.Go(func() { c.runScript("ip link set dev %s nomaster", getNamespace(id)) })
		for _, v := range c.volumes[id] {
			cuts.Go(func() { v.cutPower(false) })
		}
	}
	cuts.Wait()
	startNodes := c.killNodes(ids...)
	for _, id := range ids {
		harness.RequireSuccess(c.t, "delete the runtime directory", os.RemoveAll(c.buildPath("runtime/%d", id)))
		for _, v := range c.volumes[id] {
			cuts.Go(v.restorePower)
		}
	}
	cuts.Wait()
	return func() {
		for _, id := range ids {
			c.runScript("ip link set dev %s master cluster", getNamespace(id))
		}
		startNodes()
	}
}

// limitDiskOperations limits the node's reads, and its writes, of its data volume.
func (c auditCluster) limitDiskOperations(id, operationsPerSecond int) (heal func()) {
	var status unix.Stat_t
	harness.RequireSuccess(c.t, "find the volume's device", unix.Stat(c.volumes[id][0].mountPoint, &status))
	blockDevice := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	limit := fmt.Sprint(blockDevice, " ", operationsPerSecond)
	return c.joinControlGroup(id, "blkio",
		map[string]string{"blkio.throttle.read_iops_device": limit, "blkio.throttle.write_iops_device": limit},
		map[string]string{"io.max": fmt.Sprintf("%s riops=%d wiops=%[2]d", blockDevice, operationsPerSecond)})
}
