// Package simcluster runs a workload in virtual time: real nodes, gateways and SDK devices in one
// testing/synctest bubble, on a simnet.Network and on disks in memory. The simulator's runner drives them, and
// its checker judges the history. docs/virtual-time.md has the commands.
//
// # Limits of the model
//
//   - A node is charged processor time for each handshake, segment and byte, but not for validation or store reads.
//     Devices compute in no time, and memory has no effect.
//   - A pause stops a node's input and output, but not its timers. A killed sibling loses no write.
//   - No packet is lost, except attempts to connect. Backups and restores need real processes.
//   - Virtual time stops while a goroutine waits for a sync.Mutex, and the run then fails. Use iolock.Mutex across I/O.
//
// # Scenarios
//
//   - lost_zone: a zone is cut off for 20 s.
//   - killed_gateway, paused_gateway, noisy_gateway, slow_gateway: for 20 s, one gateway is down, is paused, has 40 ms
//     of jitter, or has a fifth of its traffic's bandwidth.
//   - restart: all nodes are killed for 2 s.
//   - full_links: the faults of workloads/full-links.toml, at an eighth of its rates.
//   - busy_groups: nodes fail and devices are revoked while a few groups are offered 100 commits a second.
//   - shared_revocations: 140 revocations, two a second, in two busy groups of 230.
//   - crashing_leaders: the same while each shard's leader fails several times.
//   - audit_stream: the revocations of the fault test for 80 s, in one group of 140.
//   - shared_thefts: 54 stolen devices desynchronize two busy groups of 100 within 40 s. No Send may take over 15 s.
//   - large_groups: 100 revocations in a group of 1,000, with 45% of the devices online.
//   - audit, audit_segments: the schedule of the fault test, at a tenth of its rates.
//
// The first six have 3 data nodes, 9 gateways and 2,000 connections, and a cold phone reports a theft in each of 30
// seconds. Their cores and limits are a fiftieth of those for 104,000 connections. The thefts alone exceed the report's
// threshold for normal latency in some seconds, so its times of recovery overstate the effect of one gateway's fault.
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
