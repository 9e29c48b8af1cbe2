package simcluster

import (
	"errors"
	"time"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/workload"
)

// ScheduledFault is a fault of given nodes, which a workload file cannot name.
type ScheduledFault struct {
	StartSecond, EndSecond int
	NodeIDs                []uint32
	Effect                 Effect
}

// Effect is what a fault does to each of its nodes.
type Effect struct {
	// kind is the nearest kind of a workload's fault, by which the checker decides what the fault excuses.
	kind string
	// setActive injects or heals the fault.
	setActive func(t target, isActive bool) error
}

type target struct {
	*localcluster.Node
	machine    *machine
	simulation *simulation
}

// Pause is SIGSTOP, except that timers still fire.
var Pause = Effect{workload.FaultPause, func(t target, isActive bool) error {
	if isActive {
		return t.Pause()
	}
	return t.Resume()
}}

// Kill is SIGKILL.
var Kill = Effect{workload.FaultKill, func(t target, isActive bool) error {
	if isActive {
		return t.Kill()
	}
	return t.Restart()
}}

// CutPower loses unsynced writes and the runtime directory, closes no connection, and then applies edits.
func CutPower(edits ...func(*localcluster.Node) error) Effect {
	return Effect{workload.FaultKill, func(t target, isActive bool) error {
		if !isActive {
			return t.Restart()
		}
		t.machine.losesPower.Store(true)
		err := t.Kill()
		for _, edit := range edits {
			err = errors.Join(err, edit(t.Node))
		}
		return err
	}}
}

// SaveDisk makes the copy for localcluster.Node.RestoreDisk.
var SaveDisk = Effect{workload.FaultPause, func(t target, isActive bool) error {
	if isActive {
		return t.SaveDisk()
	}
	return nil
}}

// BlockInput withholds what the given nodes send. The ID 0 stands for all devices.
func BlockInput(senderIDs ...int) Effect { return blockLinks(false, senderIDs) }

// Partition is BlockInput for both directions.
func Partition(otherIDs ...int) Effect { return blockLinks(true, otherIDs) }

func blockLinks(blocksOutput bool, otherIDs []int) Effect {
	return Effect{workload.FaultPartition, func(t target, isActive bool) error {
		for _, id := range otherIDs {
			other := t.simulation.hosts[id]
			t.simulation.network.SetBlocked(other, t.machine.host, isActive)
			t.simulation.network.SetBlocked(t.machine.host, other, isActive && blocksOutput)
		}
		return nil
	}}
}

// LimitBandwidth caps each direction at mbitPerSecond, and afterwards at nextMbitPerSecond. Zero means no cap.
func LimitBandwidth(mbitPerSecond, nextMbitPerSecond float64) Effect {
	return Effect{workload.FaultLimitBandwidth, func(t target, isActive bool) error {
		if isActive {
			return t.LimitBandwidth(mbitPerSecond * 1e6 / 8)
		}
		return t.LimitBandwidth(nextMbitPerSecond * 1e6 / 8)
	}}
}

// SlowDisk sets the duration of a sync of the write-ahead log. Like a slow link, it excuses nothing.
func SlowDisk(syncDuration time.Duration) Effect {
	return Effect{workload.FaultLimitBandwidth, func(t target, isActive bool) error {
		t.machine.syncDuration.Store(int64(defaultSyncDuration))
		if isActive {
			t.machine.syncDuration.Store(int64(syncDuration))
		}
		return nil
	}}
}

// runFault must be called at the start of the measured phase.
func (s *simulation) runFault(cluster *localcluster.Cluster, fault ScheduledFault) (_ *history.Fault, err error) {
	setActive := func(isActive bool) {
		for _, id := range fault.NodeIDs {
			err = errors.Join(err, fault.Effect.setActive(target{cluster.Nodes()[id-1], s.machines[id-1], s}, isActive))
		}
	}
	time.Sleep(time.Duration(fault.StartSecond) * time.Second)
	interval := &history.Interval{Start: history.GetTime()}
	setActive(true)
	time.Sleep(time.Duration(fault.EndSecond-fault.StartSecond) * time.Second)
	interval.End = history.GetTime()
	setActive(false)
	return &history.Fault{Kind: fault.Effect.kind, Target: "listed", Nodes: fault.NodeIDs, Interval: interval}, err
}
