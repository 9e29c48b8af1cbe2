//go:build faulttest

package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
)

// matrix-org/matrix-rust-sdk 3110.
func TestOpenStoreFromTwoProcesses(t *testing.T) {
	t.Parallel()
	// Each step runs in the process that holds the store, and returns the name that the other one uses.
	for name, prepareStore := range map[string]func(c *cluster, path string) string{
		"same path": func(*cluster, string) string { return "tavi-phone" },
		"symbolic link": func(c *cluster, path string) string {
			harness.RequireSuccess(c.t, "link", os.Symlink(path, c.buildPath("alias.db")))
			return "alias"
		},
		"after a refused open": func(c *cluster, path string) string {
			if _, err := store.OpenSQLite(path, storeKey); !errors.Is(err, store.ErrInUse) {
				c.t.Errorf("expected ErrInUse, got %v", err)
			}
			return "tavi-phone"
		},
		"after the holder backed up its files": func(c *cluster, path string) string {
			paths, _ := filepath.Glob(path + "*")
			for _, path := range paths {
				harness.ReadFile(c.t, path)
			}
			return "tavi-phone"
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
			group := phone.createGroup("orla")
			texts := phone.sendMessages(group, "one")
			_, err := c.runDevice(c.korvel, prepareStore(c, c.buildPath("%s.db", phone)), "send", group.String(), "other process")
			if err == nil {
				texts = append(texts, "other process")
			}
			if err == nil || !strings.Contains(err.Error(), store.ErrInUse.Error()) {
				t.Errorf("expected the second process to be refused, got: %v", err)
			}
			texts = append(texts, phone.sendMessages(group, "two")...)
			phone.closeDevice()
			texts = append(texts, phone.openDevice().sendMessages(group, "three")...)
			host.expectMessages(group, texts...)
		})
	}
	t.Run("after the holder crashed", func(t *testing.T) {
		c := startCluster(t, clusterOptions{})
		host, phone := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		group := phone.createGroup("orla")
		phone.closeDevice()
		_ = c.korvel.buildCommand(harness.CreateContext(t, 2*time.Second), c.buildDeviceArguments(phone.String(), "listen")...).Run()
		host.expectMessages(group, phone.openDevice().sendMessages(group, "back")...)
	})
}

// backUpData and restoreData follow docs/backup.md and docs/restore.md.
func (c *cluster) backUpData() {
	_, err := c.runOperator("backup", "create", c.buildPath("backup"))
	harness.RequireSuccess(c.t, "korvel backup create", err)
}

func (c *cluster) restoreData() {
	c.stopNodes()
	for id := 1; id <= nodeCount; id++ {
		_, err := c.korvel.runCommand("recover", "--backup", c.buildPath("backup"),
			"--config", c.buildPath("config/node-%d/node.toml", id), "--data-directory", c.buildPath("data/%d", id))
		harness.RequireSuccess(c.t, "korvel recover --backup", err)
	}
	harness.RequireSuccess(c.t, "reboot", os.RemoveAll(c.buildPath("runtime")))
	c.launchNodes(c.korvel)
	harness.RequireSuccess(c.t, "korvel recover", retryCall(2*callTimeout, func() error {
		_, err := c.runOperator("recover")
		return err
	}))
	c.waitUntilHealthy(c.korvel)
}

// etcd-io/etcd 14303: clients are ahead of a cluster that was restored from a backup.
func TestResumeDevicesAfterClusterRestore(t *testing.T) {
	t.Parallel()
	prepareBackup := func(t *testing.T) (c *cluster, host, phone, laptop *application, group device.GroupID) {
		c = startCluster(t, clusterOptions{})
		host, phone = c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
		laptop = phone.linkDevice("laptop")
		laptop.closeDevice()
		group = host.createGroup("tavi")
		phone.updateLeaf(group)
		c.backUpData()
		return c, host, phone, laptop, group
	}
	t.Run("nothing after the backup", func(t *testing.T) {
		c, host, phone, laptop, group := prepareBackup(t)
		c.restoreData()
		phone.expectMessages(group, host.sendMessages(group, "new")...)
		harness.ExpectSuccess(t, "revoke", phone.revokeDevice(laptop.ID()))
	})
	t.Run("messages after the backup", func(t *testing.T) {
		c, host, phone, _, group := prepareBackup(t)
		texts := host.sendMessages(group, generateTexts("old", 3, 0)...)
		phone.expectMessages(group, texts...)
		c.restoreData()
		phone.expectMessages(group, slices.Concat(texts, host.sendMessages(group, generateTexts("new", 5, 0)...))...)
	})
	t.Run("only the receiver is ahead", func(t *testing.T) {
		c, host, phone, _, group := prepareBackup(t)
		host.closeDevice()
		phone.sendMessages(group, generateTexts("old", 3, 0)...)
		harness.RequireSuccess(t, "sync", phone.SyncGroup(phone.createContext(), group))
		c.restoreData()
		phone.expectMessages(group, host.openDevice().sendMessages(group, generateTexts("new", 5, 0)...)...)
	})
	t.Run("a commit after the backup", func(t *testing.T) {
		c, host, phone, laptop, group := prepareBackup(t)
		host.updateLeaf(group)
		harness.RequireSuccess(t, "sync", phone.SyncGroup(phone.createContext(), group))
		c.restoreData()
		if _, err := host.Send(host.createContext(), group, []byte("new")); err != nil {
			t.Errorf("Send: %v; ResyncGroup: %v", err, host.ResyncGroup(host.createContext(), group))
		} else {
			phone.expectMessages(group, "new")
		}
		phone.closeDevice()
		harness.ExpectSuccess(t, "revoke after a restart", phone.openDevice().revokeDevice(laptop.ID()))
	})
	t.Run("a revocation after the backup", func(t *testing.T) {
		c, host, phone, laptop, _ := prepareBackup(t)
		harness.RequireSuccess(t, "revoke", phone.revokeDevice(laptop.ID()))
		phone.closeDevice()
		c.restoreData()
		if err := laptop.openDevice().Sync(laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("expected the laptop to stay revoked, got %v", err)
		}
		phone.openDevice()
		output, err := c.runAdmin("revoke", "tavi", "laptop", "--watch", "--timeout", "20s")
		harness.ExpectSuccess(t, "repeat the revocation: "+output, err)
		phone.expectEvent(host.createGroup("tavi"), device.EventJoined)
	})
	t.Run("every user recovers the account", func(t *testing.T) {
		c, _, phone, laptop, group := prepareBackup(t)
		harness.RequireSuccess(t, "revoke", phone.revokeDevice(laptop.ID()))
		c.restoreData()
		host, phone := c.installApplication("orla", "replacement"), c.installApplication("tavi", "replacement")
		for _, replacement := range []*application{host, phone} {
			harness.RequireSuccess(t, "recover", replacement.startDevice(c.recoverWithApproval))
			replacement.expectEvent(group, device.EventJoined)
		}
		phone.expectMessages(group, host.sendMessages(group, "new")...)
	})
}
