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
