//go:build faulttest

package storage

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/sim/report"
)

// maxFaultDelay is how late a scheduled fault may start or end.
const maxFaultDelay = 2 * time.Second

// scheduledFault lasts from startSecond to endSecond of a workload's measured phase.
type scheduledFault struct {
	startSecond, endSecond int
	inject                 func() (heal func())
}

// runSimulator runs a workload with schedule, and fails the test on a violation, a failed step or call, or an unverified
// group. If KORVEL_LOG_DIRECTORY is set, it receives the report, the history and the devices' logs.
func (c hostCluster) runSimulator(workloadPath string, schedule []scheduledFault, flags ...string) (result report.Report) {
	prefix := c.buildPath("run")
	if directory := os.Getenv("KORVEL_LOG_DIRECTORY"); directory != "" {
		prefix = filepath.Join(directory, strings.ReplaceAll(c.t.Name(), "/", "-"))
	}
	command := exec.CommandContext(c.t.Context(), c.buildPath("korvel-sim"), append([]string{"run", workloadPath, "--profile", c.buildPath("config/profile.json"),
		"--report", prefix + ".json", "--history", prefix + ".history", "--directory", prefix}, flags...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	harness.RequireSuccess(c.t, "create a pipe", err)
	command.Stderr = command.Stdout
	harness.RequireSuccess(c.t, "start the simulator", command.Start())
	var faults sync.WaitGroup
	hasStarted := false
	for lines := bufio.NewScanner(output); lines.Scan(); {
		c.t.Log(lines.Text())
		_, text, _ := strings.Cut(lines.Text(), "the measured phase starts at Unix time ")
		if unixSeconds, err := strconv.ParseFloat(text, 64); err == nil {
			hasStarted = true
			for _, fault := range schedule {
				faults.Go(func() { c.runFault(time.UnixMilli(int64(unixSeconds*1000)), fault) })
			}
		}
	}
	faults.Wait()
	harness.ExpectSuccess(c.t, "run the simulator", command.Wait())
	if !hasStarted {
		c.t.Fatal("the simulator announced no measured phase")
	}
	harness.RequireSuccess(c.t, "decode the report", json.Unmarshal(harness.ReadFile(c.t, prefix+".json"), &result))
	for _, r := range result.Revocations {
		if r.VerifiedGroupCount != r.GroupCount {
			c.t.Errorf("user %d: %d of %d groups are verified", r.User, r.VerifiedGroupCount, r.GroupCount)
		}
	}
	return result
}

func (c hostCluster) runFault(phaseStart time.Time, fault scheduledFault) {
	runAt := func(second int, action func()) {
		scheduledTime := phaseStart.Add(time.Duration(second) * time.Second)
		time.Sleep(time.Until(scheduledTime))
		if delay := time.Since(scheduledTime); delay > maxFaultDelay {
			c.t.Errorf("the step of second %d is %v late", second, delay)
		}
		action()
		c.t.Logf("the step of second %d ended in second %.1f", second, time.Since(phaseStart).Seconds())
	}
	var heal func()
	runAt(fault.startSecond, func() { heal = fault.inject() })
	runAt(fault.endSecond, heal)
}

// checkRevocationStage fails the test unless each revocation reached stage within limit. selectMs returns that time.
func (c hostCluster) checkRevocationStage(result report.Report, stage string, limit time.Duration, selectMs func(report.Revocation) *float64) {
	var slowest time.Duration
	for _, r := range result.Revocations {
		if ms := selectMs(r); ms == nil {
			c.t.Errorf("user %d has no %s", r.User, stage)
		} else {
			slowest = max(slowest, time.Duration(*ms)*time.Millisecond)
		}
	}
	c.t.Logf("slowest %s of %d: %v", stage, len(result.Revocations), slowest)
	if slowest == 0 || slowest > limit {
		c.t.Errorf("the slowest %s took %v, expected over 0 and at most %v", stage, slowest, limit)
	}
}
