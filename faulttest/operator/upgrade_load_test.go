//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

const (
	upgradeWorkerCount = 3
	// cyclesPerPhase is the number of users who finish their cycle between two faults.
	cyclesPerPhase = 6
)

// userCycle holds the acknowledged steps of one user.
type userCycle struct {
	user, reader, group               string
	isEnrolled, isReported, isRevoked bool
	texts                             []string
}

// runSteps stops at the first step that fails, as some do while the nodes are down.
func (u *userCycle) runSteps(line commandLine) (isFinished bool) {
	phone := u.user + "-phone"
	runStep := func(arguments ...string) (output string, isAcknowledged bool) {
		output, err := line.runDevice(phone, arguments...)
		return output, err == nil
	}
	sendText := func(text string) bool {
		_, isAcknowledged := runStep("send", u.group, text)
		if isAcknowledged {
			u.texts = append(u.texts, text)
		}
		return isAcknowledged
	}
	_, u.isEnrolled = runStep("enrol", u.user, "phone")
	if !u.isEnrolled || line.linkDevice(u.user, "laptop", phone) != nil {
		return false
	}
	output, isCreated := runStep("create", u.reader)
	u.group = regexp.MustCompile(`(?m)^[0-9a-f]{32}$`).FindString(output)
	u.isReported = isCreated && sendText("before the revocation")
	if u.isReported {
		_, u.isRevoked = runStep("revoke", "laptop")
	}
	return u.isRevoked && sendText("after the revocation")
}

type upgradeLoad struct {
	t         *testing.T
	workers   sync.WaitGroup
	isStopped atomic.Bool
	// line runs the devices of the next cycles.
	line          atomic.Pointer[commandLine]
	finishedCount atomic.Int32
	cycles        [upgradeWorkerCount][]*userCycle
}

// startUpgradeLoad runs devices of the cluster's present binary.
func startUpgradeLoad(c *cluster) *upgradeLoad {
	load, line := &upgradeLoad{t: c.t}, commandLine{new(*c), c.binary}
	load.line.Store(&line)
	for worker := range upgradeWorkerCount {
		reader := fmt.Sprint("reader", worker)
		line.requireDevice(reader+"-phone", "enrol", reader, "phone")
		load.workers.Go(func() {
			for index := 0; !load.isStopped.Load(); index++ {
				cycle := &userCycle{user: fmt.Sprintf("user%dx%d", worker, index), reader: reader}
				load.cycles[worker] = append(load.cycles[worker], cycle)
				if cycle.runSteps(*load.line.Load()) {
					load.finishedCount.Add(1)
				}
			}
		})
	}
	c.t.Cleanup(load.stopWorkers)
	return load
}

func (l *upgradeLoad) stopWorkers() {
	l.isStopped.Store(true)
	l.workers.Wait()
}

func (l *upgradeLoad) waitForProgress() {
	l.t.Helper()
	expectedCount := l.finishedCount.Load() + cyclesPerPhase
	harness.RequireSuccess(l.t, "wait for progress", retryCall(8*callTimeout, func() error {
		if count := l.finishedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d users have finished, expected %d", count, expectedCount)
		}
		return nil
	}))
}

func (l *upgradeLoad) verifyCycles(c *cluster) {
	for _, cycles := range l.cycles {
		reader := c.installApplication(cycles[0].reader, "phone").openDevice()
		for _, cycle := range cycles {
			if !cycle.isEnrolled {
				continue
			}
			devices := c.requireAdmin("devices", cycle.user)
			isLaptopRevoked := regexp.MustCompile(`laptop.*revoked|revoked.*laptop`).MatchString(devices)
			if !regexp.MustCompile(`phone.*active|active.*phone`).MatchString(devices) ||
				cycle.isRevoked && !isLaptopRevoked || !cycle.isReported && isLaptopRevoked {
				l.t.Errorf("after %+v, korvel admin devices prints:\n%s", cycle, devices)
			}
			for _, text := range cycle.texts {
				group, err := device.ParseGroupID(cycle.group)
				harness.RequireSuccess(l.t, "parse a group ID", err)
				reader.expectMessage(group, text)
			}
		}
	}
}

// The devices stay on release 0.3.0 throughout.
func TestUpgradeFromThirdReleaseUnderLoad(t *testing.T) {
	upgradeUnderLoad(t, os.Getenv("KORVEL_THIRD_RELEASE_BINARY"))
}

func TestHeldUpgradeUnderLoad(t *testing.T) {
	first, second := os.Getenv("KORVEL_PREVIOUS_BINARY"), os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
	for name, binaries := range map[string][]string{"0.1.0": {first}, "0.2.0": {second}, "0.1.0 and 0.2.0": {first, second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			upgradeUnderLoad(t, binaries...)
		})
	}
}

// upgradeUnderLoad takes a cluster through binaries to this release. Users enrol, link, send and revoke throughout.
// Node 1 flushes continually, node 2 is rebuilt from snapshots, and node 3 is killed before the upgrade and starts last.
func upgradeUnderLoad(t *testing.T, binaries ...string) {
	c := startCluster(t, clusterOptions{binary: binaries[0]})
	load := startUpgradeLoad(c)
	c.signalNodes(syscall.SIGTERM, 1)
	config := append(harness.ReadFile(t, c.getConfigPath(1)), "[storage]\nlog_retention_bytes = 262144\n"...)
	harness.WriteFile(t, c.getConfigPath(1), config)
	c.startNodes(1)
	c.waitUntilHealthy()
	load.waitForProgress()
	c.signalNodes(syscall.SIGKILL, 2)
	harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(2)))
	c.startNodes(2)
	c.waitUntilHealthy()
	load.waitForProgress()

	if len(binaries) > 1 { // The replicas diverge, and that release may fence a shard.
		c.stopAllNodes()
		c.binary = binaries[1]
		c.startNodes(c.listNodes()...)
		time.Sleep(5 * time.Second)
	} else {
		c.signalNodes(syscall.SIGKILL, 3)
		load.waitForProgress()
	}
	c.stopAllNodes()
	c.prepareUpgrade()
	if binaries[0] != os.Getenv("KORVEL_THIRD_RELEASE_BINARY") { // The nodes refuse earlier devices.
		load.line.Store(&commandLine{new(*c), c.binary})
	}
	c.startNodes(1, 2)
	time.Sleep(3 * time.Second)
	c.startNodes(3)
	harness.RequireSuccess(t, "wait for a healthy cluster", retryCall(4*callTimeout, func() error {
		output, err := c.runOperator("membership", "status")
		if len(binaries) > 1 && strings.Contains(output, "fenced") {
			t.Log(c.recoverShards("--new-archive"))
		}
		return err
	}))
	for _, id := range c.listNodes() {
		c.signalNodes(syscall.SIGTERM, id)
		load.waitForProgress()
		c.startNodes(id)
		c.waitUntilHealthy()
	}
	load.stopWorkers()
	harness.CompareReplicas(t, c.getConfigPath(1))
	load.verifyCycles(c)
	t.Logf("%d users finished their cycle", load.finishedCount.Load())
}
