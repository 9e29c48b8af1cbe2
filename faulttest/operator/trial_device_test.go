//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The operator checks a trial restore, on a separate machine, with one device. That device then connects to production (O1).
// Its cursors are ahead of production's records, so production must refuse it, and only it.
func TestFaultDeviceOfATrialRestoreFencesProduction(t *testing.T) {
	runWithControl(t, returnFromTrial)
}

// The operator omits --clone. With an archive of its own, that cluster never serves, so no device gets its receipts.
// With production's archive it is a recovery, and production stops instead of serving beside it (P9).
func TestFaultDeviceOfAnUndeclaredTrialFencesProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOwnArchive bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		trial := c.addNode()
		c.addNode() // Its configuration serves the operator's commands.
		c.retireNodes(nil, []int{1, 2, 3})
		if hasOwnArchive {
			harness.RequireSuccess(t, "create an archive", os.MkdirAll(c.buildPath("trial-archive/objects"), 0o700))
			c.replaceConfigText(trial, regexp.QuoteMeta(c.buildPath("config/archive")), c.buildPath("trial-archive"))
		}
		c.loadBesideProduction(trial)
		s.colleague.sendMessages(s.group, "beside the loaded nodes")
		output, err := c.runCommand("recover", "--config", c.getConfigPath(trial))
		if !hasOwnArchive {
			harness.RequireSuccess(t, "recover", err)
			c.waitForStatusText("fenced (the archive belongs to another cluster")
			return
		} else if !strings.Contains(output, "No shard was opened") {
			t.Fatalf("recover printed %q and returned %v, expected a refusal", output, err)
		}
		s.phone.closeDevice()
		s.phone.transport.Addresses = c.addresses[trial-1 : trial]
		if err := s.phone.openDevice().Sync(harness.CreateContext(t, 2*time.Second)); err == nil {
			t.Fatal("the undeclared trial serves a device")
		}
		s.phone.closeDevice()
		s.phone.transport.Addresses = c.addresses[:3]
		s.phone.openDevice()
		s.revokeLaptop()
		c.waitUntilHealthy()
	})
}

func returnFromTrial(t *testing.T, connectsToTrial bool) {
	c := startCluster(t, clusterOptions{})
	s, tester := c.prepareTheft("kofi"), c.enrolUser("tester", "phone")
	tester.closeDevice()
	trial := c.addNode()
	c.addNode() // Its configuration serves the operator's commands.
	c.retireNodes(nil, []int{1, 2, 3})
	c.startTrialRestore(trial)
	if connectsToTrial {
		tester.transport.Addresses = c.addresses[trial-1 : trial]
		harness.RequireSuccess(t, "sync with the trial", tester.openDevice().Sync(tester.createContext()))
		tester.closeDevice()
	}
	c.signalNodes(syscall.SIGTERM, trial)
	tester.transport.Addresses = c.addresses[:3]
	tester.openDevice()
	harness.RequireSuccess(t, "sync with production", retryCall(callTimeout, func() error {
		err := tester.Sync(harness.CreateContext(t, callTimeout/10))
		if output, _ := c.runOperator("membership", "status"); strings.Contains(output, "fenced") {
			t.Fatalf("production is fenced:\n%s", output)
		}
		if isRefused := strings.Contains(fmt.Sprint(err), "trial restore"); isRefused != connectsToTrial {
			return fmt.Errorf("the result of Sync is %w, expected a refusal: %v", err, connectsToTrial)
		} else if isRefused {
			return nil
		}
		return err
	}))
	s.revokeLaptop()
}
