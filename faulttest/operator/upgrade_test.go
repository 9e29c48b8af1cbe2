//go:build faulttest

package operator

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// commandLine runs korvel device with one binary.
type commandLine struct {
	cluster *cluster
	binary  string
}

func (l commandLine) buildArguments(storeName string, arguments ...string) []string {
	c := l.cluster
	return append([]string{"device", "--profile", c.buildPath("profile.json"), "--key-file", c.buildPath("store.key"),
		"--store", c.buildPath("%s.db", storeName), "--timeout", "8s"}, arguments...)
}

func (l commandLine) runDevice(storeName string, arguments ...string) (string, error) {
	c := *l.cluster
	c.binary = l.binary
	return c.runCommand(l.buildArguments(storeName, arguments...)...)
}

func (l commandLine) requireDevice(storeName string, arguments ...string) string {
	l.cluster.t.Helper()
	output, err := l.runDevice(storeName, arguments...)
	harness.RequireSuccess(l.cluster.t, storeName+" "+arguments[0], err)
	return output
}

func (l commandLine) linkDevice(user, name, approverStore string) error {
	c := *l.cluster
	c.binary = l.binary
	command := c.buildCommand(c.t.Context(), l.buildArguments(user+"-"+name, "--json", "link", user, name)...)
	output, _ := command.StdoutPipe()
	err := command.Start()
	if err != nil {
		return err
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	if match := regexp.MustCompile(`code":\s*"([^"]+)"`).FindStringSubmatch(line); match != nil {
		_, err = l.runDevice(approverStore, "approve", match[1])
	}
	return errors.Join(err, command.Wait())
}

// startPreviousRelease uses KORVEL_PREVIOUS_BINARY, a build of commit 169307f, for nodes and devices.
func startPreviousRelease(t *testing.T, options clusterOptions) (c *cluster, previous commandLine, group string) {
	return startRelease(t, "KORVEL_PREVIOUS_BINARY", options)
}

// startRelease uses the program that the environment variable names.
func startRelease(t *testing.T, variable string, options clusterOptions) (c *cluster, previous commandLine, group string) {
	if options.binary = os.Getenv(variable); options.binary == "" {
		t.Skip(variable + " is not set")
	}
	c = startCluster(t, options)
	previous = commandLine{c, c.binary}
	for _, user := range []string{"ama", "bob", "kofi"} {
		previous.requireDevice(user+"-phone", "enrol", user, "phone")
	}
	harness.RequireSuccess(t, "link", previous.linkDevice("kofi", "laptop", "kofi-phone"))
	group = previous.requireDevice("ama-phone", "create", "bob", "kofi")
	previous.requireDevice("ama-phone", "send", group, "first")
	for _, storeName := range []string{"bob-phone", "kofi-phone", "kofi-laptop"} {
		previous.requireDevice(storeName, "sync")
	}
	return c, previous, group
}

// prepareUpgrade selects this release, and takes the upgrade steps that precede the start of its nodes.
func (c *cluster) prepareUpgrade() {
	c.binary = os.Getenv("KORVEL_BINARY")
	err := errors.Join(os.RemoveAll(c.buildPath("old-config")), os.CopyFS(c.buildPath("old-config"), os.DirFS(c.buildPath("config"))))
	harness.RequireSuccess(c.t, "copy the cluster's directory", err)
	c.requireCommand("cluster", "upgrade", c.buildPath("config"), "--required-acr", "any")
}

// installOldConfig gives the nodes the files from before prepareUpgrade.
func (c *cluster) installOldConfig() {
	err := errors.Join(os.RemoveAll(c.buildPath("config")), os.Rename(c.buildPath("old-config"), c.buildPath("config")))
	harness.RequireSuccess(c.t, "install the old files", err)
}

func (c *cluster) startUpgradedNodes() {
	c.stopAllNodes()
	c.prepareUpgrade()
	c.startNodes(c.listNodes()...)
}

func (c *cluster) upgradeNodes() {
	c.startUpgradedNodes()
	c.waitUntilHealthy()
}

// expectConversation opens the phones with the present SDK. Each must read the others' new messages and earlierTexts.
func (c *cluster) expectConversation(groupText string, earlierTexts ...string) {
	c.t.Helper()
	group, err := device.ParseGroupID(groupText)
	harness.RequireSuccess(c.t, "parse the group ID", err)
	var phones []*application
	for _, user := range []string{"ama", "bob", "kofi"} {
		phones = append(phones, c.installApplication(user, "phone").openDevice())
	}
	for _, sender := range phones {
		text := sender.sendMessages(group, "from "+sender.String()+time.Now().String())[0]
		for _, receiver := range excludeElement(phones, sender) {
			receiver.expectMessage(group, text)
		}
	}
	for _, text := range earlierTexts {
		phones[2].expectMessage(group, text)
	}
	for _, phone := range phones {
		phone.closeDevice()
	}
}

func TestHeldUpgrade(t *testing.T) {
	for name, scenario := range map[string]func(c *cluster, previous commandLine, group string){
		"unread messages": func(c *cluster, previous commandLine, group string) {
			previous.requireDevice("ama-phone", "send", group, "unread")
			c.upgradeNodes()
			c.expectConversation(group, "first", "unread")
		},
		"the previous release refuses upgraded files": func(c *cluster, previous commandLine, group string) {
			c.upgradeNodes()
			c.expectConversation(group)
			if _, err := previous.runDevice("ama-phone", "sync"); err == nil || !strings.Contains(err.Error(), "format version") {
				c.t.Errorf("sync returned %v, expected a refusal of the format version", err)
			}
			c.stopAllNodes()
			c.binary = previous.binary
			c.installOldConfig()
			_, err := c.runCommand("node", "--config", c.getConfigPath(1), "--data-directory", c.getDataDirectory(1), "--runtime-directory", c.buildPath("runtime"))
			if err == nil || !strings.Contains(err.Error(), "version") {
				c.t.Errorf("the node returned %v, expected a refusal of the format version", err)
			}
		},
		"pending revocation": func(c *cluster, previous commandLine, group string) {
			c.requireAdmin("revoke", "kofi", "laptop")
			c.upgradeNodes()
			commandLine{c, c.binary}.requireDevice("ama-phone", "send", group, "sealed")
			c.expectConversation(group, "first")
		},
		"evicted user": func(c *cluster, previous commandLine, group string) {
			c.requireAdmin("revoke", "kofi", "laptop")
			time.Sleep(6 * time.Second)
			previous.requireDevice("ama-phone", "send", group, "evicts")
			c.t.Log(c.runAdmin("status", "kofi"))
			c.upgradeNodes()
			commandLine{c, c.binary}.requireDevice("ama-phone", "send", group, "during the eviction")
			c.expectConversation(group, "first", "during the eviction")
		},
		"restore of the first backup": func(c *cluster, previous commandLine, group string) {
			c.upgradeNodes()
			backupDirectory := c.createBackup("backup")
			commandLine{c, c.binary}.requireDevice("kofi-phone", "revoke", "laptop")
			c.expectConversation(group)
			c.restoreCluster(backupDirectory)
			c.expectConversation(group)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(startPreviousRelease(t, clusterOptions{extraConfig: "[service]\neviction_delay = \"3s\""}))
		})
	}
}

// findFencedShard waits for leaderships to settle, and returns a line of membership status or "".
func (c *cluster) findFencedShard() string {
	time.Sleep(5 * time.Second)
	output, _ := c.runOperator("membership", "status")
	return regexp.MustCompile(`.*fenced.*`).FindString(output)
}

// Default settings and no fault. Traffic makes the nodes of 169307f flush their state at different log indexes. The new
// version replays the rest and appends a ledger entry for each old command, so the replicas get different
// ledger positions. The replica with the lower one fences the shard when it leads (O21, O18).
func TestFaultUpgradeFencesAShard(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTraffic bool) {
		c, previous, group := startPreviousRelease(t, clusterOptions{nodeCount: 4, shardCount: 4})
		for index := range 60 {
			user := fmt.Sprint("user-", index)
			previous.requireDevice(user, "enrol", user, "phone")
			ownGroup := previous.requireDevice(user, "create")
			for count := 0; hasTraffic && count < 12; count++ {
				previous.requireDevice(user, "send", ownGroup, strings.Repeat("x", 120_000))
			}
		}
		c.startUpgradedNodes()
		fence := c.findFencedShard()
		for id := 1; id <= 4 && fence == ""; id++ {
			t.Log("restart node", id)
			c.signalNodes(syscall.SIGTERM, id)
			time.Sleep(time.Second)
			c.startNodes(id)
			fence = c.findFencedShard()
		}
		if fence != "" {
			t.Fatalf("membership status prints %q, expected no fence", fence)
		}
		c.expectConversation(group)
	})
}

// The cause is that of TestFaultUpgradeFencesAShard. Resume, which the fence asks for, replays the entries on one
// replica only, which revokes all of a user's devices. The others refuse that user's acknowledged recovery (O21, B2).
func TestFaultUpgradeRevokesDevicesAndLosesARecovery(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasReplacedDisk bool) {
		c, _, groupText := startPreviousRelease(t, clusterOptions{shardCount: 1})
		group, _ := device.ParseGroupID(groupText)
		if hasReplacedDisk { // Node 1 gets a snapshot, so it has fewer log entries to replay.
			c.signalNodes(syscall.SIGTERM, 1)
			harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(1)))
			c.startNodes(1)
			c.waitUntilHealthy()
		}
		c.stopAllNodes()
		c.prepareUpgrade()
		c.startNodes(2, 3) // The first leader is then not node 1.
		time.Sleep(3 * time.Second)
		c.startNodes(1)
		resumeIfFenced := func() {
			if fence := c.findFencedShard(); fence != "" {
				t.Errorf("membership status prints %q, expected no fence", fence)
				t.Log(c.requireOperator("recover"))
			}
		}
		resumeIfFenced()
		if devices := c.requireAdmin("devices", "kofi"); strings.Contains(devices, "revoked") {
			t.Errorf("no device was reported, but korvel admin devices prints:\n%s", devices)
		}
		tablet := c.installApplication("kofi", "tablet")
		harness.RequireSuccess(t, "recover the account, which revokes the laptop", tablet.startDevice(device.Recover))
		tablet.closeDevice()

		c.signalNodes(syscall.SIGTERM, 1)
		resumeIfFenced()
		t.Log(c.requireAdmin("devices", "kofi"))
		laptop := c.installApplication("kofi", "laptop").openDevice()
		if _, err := laptop.ListDevices(laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("ListDevices of the revoked laptop returned %v, expected ErrRevoked", err)
		}
		tablet.openDevice().sendMessages(group, "from the new device")
	})
}
