//go:build faulttest

package operator

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// P2, P6, P7, P9. For ten minutes the bucket first answers nothing, and then closes each connection. Four users send five
// messages a second each, a laptop is revoked in every minute, and the account shard's leader is killed once.
func TestHeldLongArchiveOutage(t *testing.T) {
	const minuteCount, senderCount, sendInterval = 10, 4, 200 * time.Millisecond
	c, b := startClusterWithBucket(t, "[storage]\nsegment_age = \"30s\"")
	var thefts []theft
	for index := range minuteCount {
		thefts = append(thefts, c.prepareTheft(fmt.Sprint("victim", index)))
	}
	reader, absentReader := c.enrolUser("reader", "phone"), c.enrolUser("absent", "phone")
	absentReader.closeDevice()
	senders := make([]loadSender, senderCount)
	for index := range senders {
		senders[index].application = c.enrolUser(fmt.Sprint("sender", index), "phone")
		senders[index].group = senders[index].createGroup("reader", "absent")
	}

	b.isSilent.Store(true)
	start := time.Now()
	var load sync.WaitGroup
	defer load.Wait()
	for index := range senders {
		load.Go(func() { senders[index].sendUntil(start.Add(minuteCount*time.Minute), sendInterval) })
	}
	for index, s := range thefts {
		if index == minuteCount/2 {
			b.isDown.Store(true)
			leader := c.findLeader("account-0")
			c.signalNodes(syscall.SIGKILL, leader)
			c.startNodes(leader)
		}
		s.revokeWithoutTheArchive()
		time.Sleep(time.Until(start.Add(time.Duration(index+1) * time.Minute)))
	}
	load.Wait()
	for _, sender := range senders {
		t.Logf("%s has sent %d messages, the slowest in %v", sender, len(sender.texts), sender.maxDuration)
		reader.expectMessages(sender.group, sender.texts...)
	}

	b.isSilent.Store(false)
	b.isDown.Store(false)
	start = time.Now()
	for _, s := range thefts {
		_, err := s.phone.WatchRevocation(s.phone.createContext(), s.laptop.ID(), nil)
		harness.RequireSuccess(t, "wait for the revocation of "+s.laptop.String(), err)
	}
	t.Log("all revocations are done after", time.Since(start))
	c.waitUntilHealthy()
	c.waitForBackup()
	t.Log("the cluster is healthy and backed up after", time.Since(start))

	c.startOnNewMachines("standby")
	c.recoverShards()
	absentReader.openDevice()
	for _, sender := range senders {
		absentReader.expectMessages(sender.group, sender.texts...)
	}
	for _, s := range thefts { // The laptops' stores know of their revocations, and no longer open.
		devices := c.requireAdmin("devices", s.phone.config.User)
		if !regexp.MustCompile(`laptop.*revoked|revoked.*laptop`).MatchString(devices) {
			t.Errorf("after the recovery, korvel admin devices prints:\n%s\nexpected a revoked laptop", devices)
		}
	}
}

// revokeWithoutTheArchive returns once the group is refreshed and the laptop is locked out.
func (s theft) revokeWithoutTheArchive() {
	t, start := s.phone.t, time.Now()
	_, err := s.phone.Revoke(s.phone.createContext(), s.laptop.ID())
	harness.RequireSuccess(t, "revoke "+s.laptop.String(), err)
	harness.RequireSuccess(t, "wait for the refresh", retryCall(callTimeout, func() error {
		status, err := s.phone.GetRevocation(s.phone.createContext(), s.laptop.ID())
		if status.GetAcknowledged() {
			t.Fatalf("the revocation of %s is acknowledged without the archive", s.laptop)
		} else if err == nil && (!status.Enforced || status.RefreshedCount != 1) {
			return fmt.Errorf("the status is {%v}, expected an enforced revocation and one refreshed group", status)
		}
		return err
	}))
	t.Logf("%s is refreshed after %v", s.laptop, time.Since(start))
	s.laptop.expectLockout(s.colleague, s.group)
	s.laptop.closeDevice()
}

// loadSender records what it has sent to one group.
type loadSender struct {
	*application
	group       device.GroupID
	texts       []string
	maxDuration time.Duration
}

func (s *loadSender) sendUntil(deadline time.Time, interval time.Duration) {
	for ; time.Now().Before(deadline) && !s.t.Failed(); time.Sleep(interval) {
		text, start := fmt.Sprint(len(s.texts), strings.Repeat(".", 2000)), time.Now()
		_, err := s.Send(s.createContext(), s.group, []byte(text))
		harness.ExpectSuccess(s.t, s.String()+" sends", err)
		s.texts, s.maxDuration = append(s.texts, text), max(s.maxDuration, time.Since(start))
	}
}
