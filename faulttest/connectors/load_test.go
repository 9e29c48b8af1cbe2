//go:build faulttest

package connectors

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// H1, H2, H5, H7, W2, while one node at a time is killed or paused.
func TestHeldRevocationsDuringNodeFaults(t *testing.T) {
	const userCount, faultCount, faultDuration = 200, 12, 3 * time.Second
	hook := startWebhook(t)
	c := startCluster(t, hook.buildOptions(""))
	var phones, laptops [userCount]*application
	for index := range userCount {
		phones[index] = c.enrolUser(fmt.Sprint("user", index), "phone")
		laptops[index] = phones[index].linkDevice("laptop")
		phones[index].createGroup()
		phones[index].Disconnect()
	}
	var commands sync.WaitGroup
	for index, laptop := range laptops {
		commands.Go(func() {
			time.Sleep(rand.N(2 * faultCount * faultDuration))
			start := time.Now()
			result := c.runAdmin("revoke", laptop.User(), "laptop")
			for attempt := 0; result.exitCode == 5 && attempt < 3; attempt++ {
				t.Logf("repeating after %s", result)
				result = c.runAdmin("revoke", laptop.User(), "laptop")
			}
			if _, err := laptop.ListDevices(laptop.createContext()); result.exitCode != 0 || !errors.Is(err, device.ErrRevoked) {
				t.Errorf("ListDevices returned %v, expected ErrRevoked after %s", err, result)
			}
			if !hook.waitForWake(5*time.Second, phones[index], "revocation", start) {
				t.Errorf("the phone of user %q was not woken", laptop.User())
			}
		})
	}
	for fault := range faultCount {
		id := 1 + rand.N(nodeCount)
		if node := c.nodes[id-1]; fault%2 == 0 {
			c.pauseNode(id)
			time.Sleep(faultDuration)
			harness.RequireSuccess(t, "resume a node", node.Process.Signal(syscall.SIGCONT))
		} else {
			_ = errors.Join(node.Process.Kill(), node.Wait())
			time.Sleep(faultDuration)
			c.nodes[id-1] = c.launchNode(id)
		}
		time.Sleep(faultDuration)
	}
	commands.Wait()
	log := c.requireAdmin("audit", "--limit", "100000")
	for _, action := range []string{" enrolled ", " linked ", " revoked ", " revocation acknowledged "} {
		if count := strings.Count(log, action); count != userCount {
			t.Errorf("the audit log has %d entries %q, expected %d", count, action, userCount)
		}
	}
	if count := len(strings.Fields(c.requireAdmin("users", "--pending"))); count != userCount {
		t.Errorf("%d users are pending, expected %d", count, userCount)
	}
	for _, phone := range phones {
		phone.Connect()
	}
	if !waitUntil(time.Minute, func() bool { return c.requireAdmin("users", "--pending") == "" }) {
		t.Error("revocations are pending 60 s after the phones connected")
	}
}
