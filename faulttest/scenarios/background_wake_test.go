//go:build faulttest

package scenarios

import (
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// A hidden application disconnects while its gateway still batches a message.
func TestWakePhoneThatDisconnectedDuringABatch(t *testing.T) {
	c, push := startClusterWithPush(t)
	s := c.prepareTheft()
	s.laptop.closeDevice()
	s.phone.config.Client.SetBackground(true)
	time.Sleep(35 * time.Second) // The wake interval of the setup ends.
	push.takeReasons(s.phone)
	sent, err := s.host.Send(s.host.createContext(), s.group, []byte("call me"))
	harness.RequireSuccess(t, "send", err)
	time.Sleep(time.Second)
	s.phone.Disconnect()
	received, err := s.phone.GetGroup(s.group)
	harness.RequireSuccess(t, "read the phone's group", err)
	t.Logf("the phone has %d of %d records", received.Sequence, sent.Sequence)
	if received.Sequence < sent.Sequence { // Any other frame takes the batch along.
		push.expectWake(s.phone, "message", 90*time.Second)
	}
}

// A message waits for the end of its recipient's wake interval while every shard changes its leader.
func TestWakePhoneAcrossARollingRestart(t *testing.T) {
	t.Parallel()
	for name, restartCount := range map[string]int{"restart": nodeCount, "control": 0} {
		t.Run(name, func(t *testing.T) {
			c, push := startClusterWithWakeInterval(t, "30s")
			time.Sleep(5 * time.Second) // Leaders reach their preferred nodes.
			s := c.prepareTheft()
			s.phone.closeDevice()
			s.host.sendMessages(s.group, "first")
			push.expectWake(s.phone, "message", time.Minute)
			push.takeReasons(s.phone)
			s.host.sendMessages(s.group, "second")
			for id := 1; id <= restartCount; id++ {
				c.stopNode(id)
				c.nodes[id-1] = c.launchNode(c.korvel, id)
				c.waitUntilHealthy(c.korvel)
			}
			push.expectWake(s.phone, "message", time.Minute)
		})
	}
}
