//go:build faulttest

package operator

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The operator checks a trial restore, on a separate machine, with one device. That device then connects to production (O1).
// Its cursors are ahead of production's records, so production must refuse it, and only it.
func TestFaultDeviceOfATrialRestoreFencesProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, connectsToTrial bool) { returnFromTrial(t, connectsToTrial, "--trial") })
}

// The same, but the operator omits --trial. In the control, no device connects to the trial.
func TestFaultDeviceOfAnUndeclaredTrialFencesProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, connectsToTrial bool) { returnFromTrial(t, connectsToTrial) })
}

func returnFromTrial(t *testing.T, connectsToTrial bool, resumeFlags ...string) {
	c := startCluster(t, clusterOptions{})
	s, tester := c.prepareTheft("kofi"), c.enrolUser("tester", "phone")
	tester.closeDevice()
	trial := c.addNode()
	c.addNode() // Its configuration serves the operator's commands.
	c.retireNodes(nil, []int{1, 2, 3})
	c.restoreBesideProduction(trial, resumeFlags...)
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
