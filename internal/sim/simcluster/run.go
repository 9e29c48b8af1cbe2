// Package simcluster runs a workload in virtual time: real nodes, gateways and SDK devices in one
// testing/synctest bubble, on a simnet.Network and on disks in memory. The simulator's runner drives them, and
// its checker judges the history. docs/virtual-time.md describes the model and its limits.
package simcluster

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/service/gateway"
	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/runner"
	"korvel.example/korvel/internal/sim/simnet"
	"korvel.example/korvel/internal/sim/workload"
)

// Scenario is a workload and the machines that serve it. A zero field means no limit, or the node's default.
type Scenario struct {
	Workload *workload.Workload
	// Schedule holds faults in addition to those of Workload.
	Schedule                    []ScheduledFault
	DataNodeCores, GatewayCores float64
	// Backlog is the length of a node's accept queue.
	Backlog    int
	Limits     gateway.Limits
	SegmentAge time.Duration
	// DeviceLatency is the one-way delay of the background devices. The default is 5 ms.
	DeviceLatency time.Duration
	// ConnectsToDataNodes and CommitterDelay are those of runner.Options.
	ConnectsToDataNodes bool
	CommitterDelay      time.Duration
	// runClients, unless it is nil, runs devices outside the workload from the start of the measured phase.
	runClients func(*simulation, *localcluster.Cluster)
}

// Result is the outcome of a run.
type Result struct {
	*report.Report
	// Nodes is in order of ID.
	Nodes []NodeUsage `json:"nodes"`
}

// NodeUsage covers the measured phase.
type NodeUsage struct {
	BusyFraction         float64 `json:"busy_fraction"`
	SentBytes            int64   `json:"sent_bytes"`
	HandshakeCount       int     `json:"handshakes"`
	BacklogOverflowCount int     `json:"backlog_overflows"`
}

// Run executes scenario, with logs and the history in directory. It must be called in a bubble, which it may
// leave with blocked goroutines. Libraries also keep timers in global pools, so a process should make one run.
func Run(ctx context.Context, scenario Scenario, directory string, progress io.Writer) (*Result, error) {
	s, historyPath := newSimulation(scenario), filepath.Join(directory, "history")
	err := runner.Run(ctx, runner.Options{
		Workload: scenario.Workload, Simulation: s, Directory: directory, HistoryPath: historyPath,
		Workers: plan.Workers{Count: 1}, DerivesPopulation: true, Progress: progress,
		ConnectsToDataNodes: scenario.ConnectsToDataNodes, CommitterDelay: scenario.CommitterDelay,
	})
	if err != nil {
		return nil, err
	}
	common, verdict, err := check.CheckRestoredFiles(nil, historyPath)
	if err != nil {
		return nil, err
	}
	return &Result{report.Build(common, verdict), s.usage}, nil
}

func (s *simulation) RunMeasuredPhase(
	ctx context.Context, cluster *localcluster.Cluster, start time.Time,
) ([]*history.Fault, error) {
	schedule := s.scenario.Schedule
	faults, problems := make([]*history.Fault, len(schedule)), make([]error, len(schedule))
	if err := backoff.Sleep(ctx, time.Until(start)); err != nil {
		return nil, err
	}
	var initial []simnet.Statistics
	for _, m := range s.machines {
		initial = append(initial, m.host.GetStatistics())
	}
	var tasks sync.WaitGroup
	for index, fault := range schedule {
		tasks.Go(func() { faults[index], problems[index] = s.runFault(cluster, fault) })
	}
	if run := s.scenario.runClients; run != nil {
		tasks.Go(func() { run(s, cluster) })
	}
	tasks.Wait()
	<-ctx.Done()
	for index, m := range s.machines {
		before, after := initial[index], m.host.GetStatistics()
		s.usage = append(s.usage, NodeUsage{
			BusyFraction: (after.BusyDuration - before.BusyDuration).Seconds() / time.Since(start).Seconds(),
			SentBytes:    after.SentBytes - before.SentBytes, HandshakeCount: after.HandshakeCount - before.HandshakeCount,
			BacklogOverflowCount: after.BacklogOverflowCount - before.BacklogOverflowCount,
		})
	}
	return faults, errors.Join(problems...)
}
