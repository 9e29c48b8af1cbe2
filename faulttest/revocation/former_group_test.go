//go:build faulttest

package revocation

import (
	"encoding/json"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// addLinkProxies restarts the nodes with a proxy for each link. While isCut[from][to] is set, its bytes are lost, and their connection closes afterwards.
func (c *cluster) addLinkProxies(isCut *[nodeCount][nodeCount]atomic.Bool) {
	for from := range nodeCount {
		path := c.buildPath("config/node-%d/node.toml", from+1)
		config := harness.ReadFile(c.t, path)
		for to, address := range c.addresses {
			copyBytes := func(source, target net.Conn) {
				defer source.Close()
				defer target.Close()
				for buffer := make([]byte, 64<<10); ; {
					count, err := source.Read(buffer)
					if isCut[from][to].Load() {
						for isCut[from][to].Load() {
							time.Sleep(5 * time.Millisecond)
						}
						return
					}
					if _, writeErr := target.Write(buffer[:count]); err != nil || writeErr != nil {
						return
					}
				}
			}
			if peer, _ := net.ResolveTCPAddr("tcp", address); to != from {
				peer.Port++
				config = fmt.Appendf(config, "\n[[cluster.address_overrides]]\nid = %d\naddress = %q\n", to+1, c.startProxy(peer.String(), func(local, remote net.Conn) {
					go copyBytes(local, remote)
					go copyBytes(remote, local)
				}))
			}
		}
		harness.WriteFile(c.t, path, config)
		c.killNode(from)
		c.startNode(from)
	}
	c.waitUntilHealthy()
}

// waitForPreferredLeaders returns the node index of each shard's leader.
func (c *cluster) waitForPreferredLeaders() (leaders map[string]int) {
	harness.RequireSuccess(c.t, "wait for the preferred leaders", retryCall(callTimeout, func() error {
		var status struct {
			Shards []struct {
				Name    string
				Leader  int
				Targets []int
			}
		}
		output, err := c.runCommand(callTimeout, "membership", "status", "--json", "--config", c.buildPath("config/node-1/node.toml"))
		_, leaders = json.Unmarshal([]byte(output), &status), map[string]int{}
		for _, shard := range status.Shards {
			if leaders[shard.Name] = shard.Leader - 1; shard.Leader != shard.Targets[0] {
				return fmt.Errorf("shard %s has leader %d", shard.Name, shard.Leader)
			}
		}
		return err
	}))
	return leaders
}

// TestFaultLeaderChangeLosesTheRepairOfAFormerGroup covers P7, S3 and S7. The thief desynchronizes yaw, who is offline, and
// leaves. The revocation starts while the account's leader cannot reach the group's. Once it is done, ama sends or that leader restarts.
func TestFaultLeaderChangeLosesTheRepairOfAFormerGroup(t *testing.T) {
	for name, restartsNode := range map[string]bool{"restart": true, "send during the cut": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "", "--account-shards", "1", "--group-shards", "1")
			var isCut [nodeCount][nodeCount]atomic.Bool
			c.addLinkProxies(&isCut)
			ama, yaw, phone := c.enrolUser("ama", "phone"), c.enrolUser("yaw", "phone"), c.enrolUser("kofi", "phone")
			laptop := phone.linkDevice("laptop")
			group := ama.createGroup("kofi", "yaw")
			yaw.syncAndClose(group)
			phone.syncAndClose(group)
			harness.RequireSuccess(t, "join", laptop.SyncGroup(laptop.createContext(), group))
			stolen := laptop.copySecrets()
			laptop.closeDevice()
			harness.RequireSuccess(t, "replace yaw's leaf", stolen.commitWithDefect(group, "Welcome", []string{"yaw"}, []string{"yaw"}))
			_, err := stolen.sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Leave{Leave: &korvelv1.LeaveRequest{}}})
			harness.RequireSuccess(t, "leave", err)
			harness.RequireSuccess(t, "sync", ama.SyncGroup(ama.createContext(), group))
			_, err = ama.UpdateLeaf(ama.createContext(), group)
			harness.RequireSuccess(t, "commit the leave", err)
			ama.syncAndClose(group)
			time.Sleep(3 * time.Second)

			leaders := c.waitForPreferredLeaders()
			accountNode, groupNode := leaders["account-0"], leaders["group-0"]
			if accountNode == groupNode {
				t.Fatalf("the leaders are on one node: %v", leaders)
			}
			setCut := func(value bool) {
				isCut[accountNode][groupNode].Store(value)
				isCut[groupNode][accountNode].Store(value)
			}
			setCut(true)
			start := time.Now()
			_, err = c.admin.RevokeDevice(c.createAdminContext(), &korvelv1.RevokeDeviceRequest{User: "kofi", DeviceKey: laptop.id[:]})
			harness.RequireSuccess(t, "RevokeDevice", err)
			harness.RequireSuccess(t, "wait for done", retryCall(time.Minute, func() error {
				status, err := c.admin.GetRevocation(c.createAdminContext(), &korvelv1.GetDeviceRevocationRequest{User: "kofi", DeviceKey: laptop.id[:]})
				if !status.GetDone() {
					return fmt.Errorf("status {%v}, error %w", status, err)
				}
				return nil
			}))
			t.Logf("leaders %v; done after %v", leaders, time.Since(start))
			texts := []string{"after the cut", "after the undo"}
			if !restartsNode {
				ama.transport.Addresses = c.addresses[3-accountNode-groupNode:][:1]
				ama.openDevice()
				texts = append(texts, "after done")
				ama.sendMessage(group, texts[2])
				ama.closeDevice()
			}
			if restartsNode {
				time.Sleep(500 * time.Millisecond)
				c.killNode(accountNode)
				c.startNode(accountNode)
			}
			time.Sleep(2 * time.Second)
			setCut(false)
			c.waitUntilHealthy()
			harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))
			phone.openDevice()

			ama.openDevice()
			ama.sendMessage(group, "after the cut")
			output, err := c.runAdmin("undo", "kofi", "laptop", "--all", "--since", "1h")
			harness.RequireSuccess(t, "undo: "+output, err)
			ama.sendMessage(group, "after the undo")
			t.Logf("ama has the events %s", ama.describeEvents(group))
			yaw.openDevice()
			yaw.expectMessages(group, texts...)
		})
	}
}
