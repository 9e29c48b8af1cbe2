//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func TestHeldUndoAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	s := c.prepareTheft("kofi")
	mallory, eve := c.enrolUser("mallory", "phone"), c.enrolUser("eve", "phone")
	s.laptop.openDevice().addMembers(s.group, "mallory")
	s.laptop.closeDevice()
	mallory.sendMessages(s.group, "before the backup")
	backupDirectory := c.createBackup("backup")
	s.revokeLaptop()
	c.restoreCluster(backupDirectory)
	mallory.sendMessages(s.group, "starts the rebuild")
	mallory.addMembers(s.group, "eve")
	s.colleague.closeDevice()
	c.requireAdmin("undo", "kofi", "laptop", "--all", "--since", time.Now().Add(-time.Hour).Format(time.RFC3339))
	c.restoreCluster(c.createBackup("backup-with-expelled-leaves"))
	s.phone.openDevice().expectMessage(s.group, s.colleague.openDevice().sendMessages(s.group, "after the undo")[0])
	for _, a := range []*application{mallory, eve} {
		if _, err := a.Send(a.createContext(), s.group, []byte("text")); !errors.Is(err, device.ErrNotMember) {
			t.Errorf("Send of %s returned %v, expected ErrNotMember", a, err)
		}
	}
}

func TestHeldPendingLeaveInABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	s := c.prepareTheft("kofi")
	s.phone.closeDevice()
	harness.RequireSuccess(t, "leave", s.colleague.LeaveGroup(s.colleague.createContext(), s.group))
	c.restoreCluster(c.createBackup("backup"))
	s.phone.openDevice().sendMessages(s.group, "second")
	s.colleague.expectEvent(s.group, device.EventRemoved)
}

// Each maintenance step runs together with sends, a revocation and a backup. Each backup is then restored,
// and a device that was offline must read every message that was acknowledged before that backup began.
func TestHeldMaintenanceUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 3, extraConfig: "[storage]\nsegment_age = \"1s\""})
	c.addNode()
	c.addNode()
	rotateSecrets := func(command string) func() {
		return func() {
			c.requireCommand("cluster", command, c.buildPath("config"))
			for _, process := range c.processes {
				harness.RequireSuccess(t, "send SIGHUP", process.Process.Signal(syscall.SIGHUP))
				time.Sleep(300 * time.Millisecond)
			}
		}
	}
	restartNodes := func(emptiesDisks bool, ids ...int) func() {
		return func() {
			for _, id := range ids {
				if c.signalNodes(syscall.SIGTERM, id); emptiesDisks {
					harness.RequireSuccess(t, "empty a disk", errors.Join(os.RemoveAll(c.getDataDirectory(id)), os.RemoveAll(c.getLedgerDirectory(id))))
				}
				c.startNodes(id)
				c.waitUntilHealthy()
			}
		}
	}
	retireNode := func(id int) func() {
		return func() {
			c.requireOperator("membership", "drain", fmt.Sprint(id))
			c.signalNodes(syscall.SIGKILL, id)
			harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(id)))
		}
	}
	steps := []func(){
		restartNodes(false, 1, 2, 3), rotateSecrets("rotate-issuer-key"), rotateSecrets("rotate-authority"), restartNodes(true, 1, 2, 3),
		func() { c.startNodes(4, 5); time.Sleep(3 * time.Second) }, retireNode(1), retireNode(2), restartNodes(false, 3, 4, 5),
	}
	thefts, sentCounts := make([]theft, len(steps)), make([]atomic.Int32, len(steps))
	var readers []*application
	var isStopped atomic.Bool
	var senders sync.WaitGroup
	defer senders.Wait()
	defer isStopped.Store(true)
	for index := range steps {
		s, reader := c.prepareTheft(fmt.Sprint("user-", index)), c.enrolUser(fmt.Sprint("reader-", index), "phone")
		s.colleague.addMembers(s.group, reader.User())
		reader.closeDevice()
		thefts[index], readers = s, append(readers, reader)
		senders.Go(func() {
			for number := 0; number < 5000 && !isStopped.Load(); number++ {
				if _, err := s.colleague.Send(s.colleague.createContext(), s.group, fmt.Append(nil, number)); err != nil {
					t.Errorf("Send of %s: %v", s.colleague, err)
					return
				}
				sentCounts[index].Add(1)
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	var countsAtBackup []int
	for index, executeStep := range steps {
		var calls sync.WaitGroup
		countsAtBackup = append(countsAtBackup, int(sentCounts[index].Load()))
		calls.Go(func() {
			time.Sleep(400 * time.Millisecond)
			_, err := c.runOperator("backup", "create", c.buildPath("backup-%d", index))
			harness.ExpectSuccess(t, fmt.Sprint("create backup ", index), err)
		})
		calls.Go(func() {
			time.Sleep(450 * time.Millisecond)
			harness.ExpectSuccess(t, fmt.Sprint("revocation ", index), thefts[index].phone.revokeDevice(thefts[index].laptop.ID()))
		})
		executeStep()
		calls.Wait()
	}
	isStopped.Store(true)
	senders.Wait()
	generateTexts := func(count int) (texts []string) {
		for number := range count {
			texts = append(texts, fmt.Sprint(number))
		}
		return texts
	}
	totalCount := 0
	for index, s := range thefts {
		totalCount += int(sentCounts[index].Load())
		s.phone.expectMessages(s.group, append([]string{"first"}, generateTexts(int(sentCounts[index].Load()))...)...)
	}
	t.Log(totalCount, "messages were acknowledged")
	for index, count := range slices.Backward(countsAtBackup) {
		c.stopAllNodes()
		harness.RequireSuccess(t, "empty the data directories", errors.Join(os.RemoveAll(c.getDataDirectory(4)), os.RemoveAll(c.getDataDirectory(5))))
		c.restoreNodes(c.buildPath("backup-%d", index), 1, 2, 3)
		c.startNodes(4, 5)
		harness.RequireSuccess(t, "resume", retryCall(callTimeout, func() error {
			_, err := c.runOperator("recover")
			return err
		}))
		s, reader := thefts[index], readers[index].openDevice()
		reader.expectCondition(callTimeout, s.group, fmt.Sprint(count, " messages"), func() bool {
			texts := reader.listMessages(s.group)
			return len(texts) >= count && slices.Equal(texts[:count], generateTexts(count))
		})
		s.laptop.expectLockout(s.colleague, s.group)
	}
}

// All nodes lose power during sends, and one never returns.
func TestHeldUnsafeRecoveryFromAMajorityLosesNothing(t *testing.T) {
	for lostNode := 1; lostNode <= 3; lostNode++ {
		t.Run(fmt.Sprint(lostNode), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: "[storage]\nsegment_age = \"1s\""})
			s := c.prepareTheft("kofi")
			s.revokeLaptop()
			var texts []string
			var sender sync.WaitGroup
			sender.Go(func() {
				for number := range 20000 {
					if _, err := s.colleague.Send(harness.CreateContext(t, 2*time.Second), s.group, fmt.Append(nil, number)); err != nil {
						return
					}
					texts = append(texts, fmt.Sprint(number))
					time.Sleep(time.Millisecond)
				}
			})
			time.Sleep(4 * time.Second)
			c.signalNodes(syscall.SIGKILL, 1, 2, 3)
			sender.Wait()
			for _, id := range excludeElement(c.listNodes(), lostNode) {
				harness.RequireSuccess(t, "delete a runtime directory", os.RemoveAll(c.buildPath("%s/runtime-%d", c.site, id)))
				c.startNodes(id)
			}
			time.Sleep(2 * time.Second)
			c.requireOperator("recover")
			s.laptop.expectLockout(s.colleague, s.group)
			s.phone.openDevice().expectCondition(callTimeout, s.group, fmt.Sprint(len(texts), " messages"), func() bool {
				received := s.phone.listMessages(s.group)
				return len(received) > len(texts) && slices.Equal(received[1:1+len(texts)], texts)
			})
			t.Log(len(texts), "messages were acknowledged")
		})
	}
}

func TestHeldInterruptedCreateAndRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{extraConfig: "[storage]\nsegment_age = \"1s\""})
	s := c.prepareTheft("kofi")
	time.Sleep(3 * time.Second)
	// repeatWithKills kills each attempt 2 ms later than the previous one, until one finishes. A resume lifts its
	// fences only at the end of an incarnation's period, so after 500 attempts the delay counts from that time.
	repeatWithKills := func(arguments ...string) {
		const earlyKillCount, incarnationPeriod = 500, 5 * time.Second
		for killCount := range earlyKillCount + 60 {
			timeout := time.Duration(10+2*killCount) * time.Millisecond
			if lateCount := killCount - earlyKillCount; lateCount >= 0 {
				periodEnd := time.Now().Truncate(incarnationPeriod).Add(incarnationPeriod)
				timeout = time.Until(periodEnd) + time.Duration(lateCount*lateCount)*time.Millisecond
			}
			ctx := harness.CreateContext(t, timeout)
			if output, err := c.buildCommand(ctx, arguments...).CombinedOutput(); ctx.Err() == nil {
				if t.Log(arguments[1], "was killed", killCount, "times"); !strings.Contains(string(output), "already holds a backup") {
					harness.RequireSuccess(t, string(output), err)
				}
				return
			}
		}
		t.Fatalf("no attempt of %s has finished", arguments[1])
	}
	repeatWithKills("backup", "create", c.buildPath("backup"), "--config", c.getConfigPath(1))
	s.revokeLaptop()
	c.stopAllNodes()
	for _, id := range c.listNodes() {
		repeatWithKills(c.buildLoadArguments(c.buildPath("backup"), id)...)
	}
	c.startNodes(1, 2, 3)
	repeatWithKills("recover", "--config", c.getConfigPath(1))
	s.laptop.expectLockout(s.colleague, s.group)
	s.phone.openDevice().expectMessage(s.group, s.colleague.sendMessages(s.group, "last")[0])
}
