//go:build faulttest

package sdk

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine/storepb"
)

// deleteCatchUpSecret makes the closed store like one of 0.3.0, which gets its missed epochs only from the epoch chain.
func (p *deviceProcess) deleteCatchUpSecret() {
	t, stored := p.cluster.t, &storepb.Account{}
	opened, err := store.OpenSQLite(p.StorePath, storeKey)
	harness.RequireSuccess(t, "open the store", err)
	encoded, err := opened.Get("account")
	harness.RequireSuccess(t, "read the account", errors.Join(err, stored.UnmarshalVT(encoded)))
	stored.CatchUpSecret, stored.CatchUpIndex, stored.CatchUpKeyEndEpoch, stored.CatchUpKeys = nil, 0, 0, nil
	encoded, err = stored.MarshalVT()
	harness.RequireSuccess(t, "write the account", errors.Join(err, opened.Write([]store.Change{{Key: "account", Value: encoded}}), opened.Close()))
}

// P7, P9: a sibling that never saw the lost link answers the phone's resync, and its chain replaces the phone's, which
// held the key for the tablet. In the control that sibling stays offline.
func TestFaultTransferReplacesChainAfterRollback(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		runOperator := func(node int, arguments ...string) error {
			_, err := c.runCommand(append(arguments, "--config", c.buildPath("config/node-%d/node.toml", node))...)
			return err
		}
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
		ama.callGroup("sync_group", group)
		laptop.callGroup("sync_group", group)
		laptop.stopProcess()
		ama.stopProcess()
		backup := c.buildPath("backup")
		harness.RequireSuccess(t, "create", runOperator(1, "backup", "create", backup))
		phone.linkDevice("watch").stopProcess()
		phone.callGroup("update", group)
		tablet.syncDevice()
		tablet.stopProcess()
		for index := range nodeCount {
			c.killNode(index)
		}
		harness.RequireSuccess(t, "delete", os.RemoveAll(c.buildPath("data")))
		harness.RequireSuccess(t, "delete", os.RemoveAll(c.buildPath("runtime")))
		objects := c.buildPath("config/archive/objects")
		harness.RequireSuccess(t, "empty the archive", errors.Join(os.RemoveAll(objects), os.Mkdir(objects, 0o700)))
		for index := range nodeCount {
			harness.RequireSuccess(t, "restore", runOperator(index+1, "recover", "--backup", backup, "--data-directory", c.buildPath("data/%d", index+1)))
			c.startNode(index)
		}
		waitUntil(t, "resume", time.Minute, func() bool {
			err := runOperator(1, "recover", "--new-archive")
			if err != nil {
				t.Log(err)
				time.Sleep(3 * time.Second)
			}
			return err == nil
		})
		phone.sendMessage(group, "later")
		if hasTrigger {
			laptop.openDevice()
			laptop.syncDevice()
			time.Sleep(time.Second)
			laptop.stopProcess()
		}
		phone.syncDevice()
		phone.stopProcess()
		phone.openDevice()
		phone.callGroup("update", group)
		phone.sendMessage(group, "after the restart")
		tablet.deleteCatchUpSecret()
		tablet.openDevice()
		tablet.syncDevice()
		tablet.expectMessages(group, "later", "after the restart")
	})
}

// C14: the user is added to a group after the backup's first missed inner commit, and further uploads follow.
func TestFaultRestoredStoreDropsSkippedUploads(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c, cycleCount := startCluster(t), 8
		if hasTrigger {
			cycleCount = 35
		}
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, older := phone.linkDevice("tablet"), phone.createGroup("ama")
		backup := phone.backUpStore()
		phone.revokeDevice(phone.linkDevice("first"))
		phone.syncDevice()
		time.Sleep(time.Second)
		newer := ama.createGroup("kofi")
		ama.sendMessage(newer, "hello")
		tablet.expectMessages(newer, "hello")
		for index := range cycleCount {
			laptop := phone.linkDevice(fmt.Sprint("laptop", index))
			laptop.stopProcess()
			phone.revokeDevice(laptop)
			phone.syncDevice()
		}
		ama.sendMessage(older, "later")
		ama.sendMessage(newer, "later")
		tablet.syncDevice()
		phone.restoreStore(backup)
		phone.deleteCatchUpSecret()
		phone.openDevice()
		phone.expectMessages(older, "later")
		phone.expectMessages(newer, "hello", "later")
		t.Logf("%d inner commits, %d skipped uploads", 2+2*cycleCount, strings.Count(phone.readLog(), "upload is unusable"))
	})
}
