//go:build faulttest

package connectors

import (
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// W3: a gateway stops while a phone without coverage has not confirmed a push.
func TestFaultGatewayStopLosesUnconfirmedWake(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"SIGTERM": syscall.SIGTERM, "SIGKILL": syscall.SIGKILL, "control": 0} {
		t.Run(name, func(t *testing.T) {
			hook := startWebhook(t)
			c := startCluster(t, hook.buildOptions(`wake_interval = "1s"`))
			address := formatAddress(harness.FindFreePorts())
			if result := runKorvel(t, nil, "cluster", "add-node", c.buildPath("config"), address, "--gateway-only"); result.exitCode != 0 {
				t.Fatal(result)
			}
			gateway, proxy := c.launchNode(nodeCount+1), startTCPProxy(t, address)
			c.nodes = append(c.nodes, gateway)
			ama, phone := c.enrolUser("ama", "desktop"), c.installApplication(c.createPerson("1", "kofi"), "phone")
			phone.transport.Addresses = []string{proxy.address}
			harness.RequireSuccess(t, "enrol kofi", phone.startDevice(device.Enrol))
			group := ama.createGroup(phone)
			time.Sleep(5 * time.Second)
			proxy.isDropping.Store(true)
			start := time.Now()
			ama.sendMessage(group, "unconfirmed")
			if time.Sleep(2 * time.Second); signal != 0 {
				_ = gateway.Process.Signal(signal)
				_ = gateway.Wait()
				c.nodes = append(c.nodes, c.launchNode(nodeCount+1))
			}
			isWoken := hook.waitForWake(90*time.Second, phone, "message", start)
			t.Logf("woken=%t after %s", isWoken, time.Since(start))
			if !isWoken && !phone.waitForMessage(0, "unconfirmed") {
				t.Error("the phone got neither the push nor a wake within 90 s")
			}
		})
	}
}
