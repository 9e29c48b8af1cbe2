package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/workload"
)

const targetRetryInterval = 100 * time.Millisecond

// injector applies faults to the local cluster.
type injector struct {
	*worker
	start time.Time
	// initialSentBytes is the result of countSentBytes at start.
	initialSentBytes map[*localcluster.Node]int64

	mutex      sync.Mutex
	isOccupied map[faultSlot]bool
}

func (w *worker) hasFault(kinds ...string) bool {
	hasKind := func(fault workload.Fault) bool { return slices.Contains(kinds, fault.Kind) }
	return w.External == nil && slices.ContainsFunc(w.plan.ListFaults(), hasKind)
}

func (w *worker) saveDisks() (err error) {
	if w.hasFault(workload.FaultOldDisk) {
		for _, node := range w.cluster.ListDataNodes() {
			err = errors.Join(err, node.SaveDisk())
		}
	}
	return err
}

// runFaults injects the faults that start before ctx ends, and returns when all are healed.
func (w *worker) runFaults(ctx context.Context, start time.Time) {
	if w.cluster == nil {
		if w.WorkerIndex == 0 {
			w.announceFaults(ctx, start)
		}
		if w.hasRestore() { // The operator must have resumed the cluster when the measured phase ends.
			<-ctx.Done()
			w.followReopenedRevocations(context.WithoutCancel(ctx))
		}
		return
	}
	i, faults := &injector{worker: w, start: start, isOccupied: map[faultSlot]bool{}}, w.plan.ListFaults()
	if w.hasFault(workload.FaultLimitBandwidth) && sleepUntil(ctx, start) {
		i.initialSentBytes = i.countSentBytes()
	}
	var tasks sync.WaitGroup
	var drawnIndexes []int
	for index, fault := range faults {
		if index < len(w.Workload.Faults) || fault.Kind == workload.FaultLimitBandwidth {
			tasks.Go(func() { i.runFault(ctx, index, fault) })
		} else {
			drawnIndexes = append(drawnIndexes, index)
		}
	}
	// A drawn fault waits for recovery from the last one, or two lost disks could exceed a minority.
	for _, index := range drawnIndexes {
		if w.cluster.WaitHealthy(ctx) != nil {
			break
		}
		i.runFault(ctx, index, faults[index])
	}
	tasks.Wait()
}

func (i *injector) waitForTrigger(ctx context.Context, fault workload.Fault) bool {
	if fault.At != nil {
		return sleepUntil(ctx, i.start.Add(fault.At.Duration))
	}
	reached := make(chan struct{})
	i.revocations[0].addTrigger(*fault.AtProgress, func() { close(reached) })
	return waitForClose(ctx, reached)
}

// waitForTargets returns nil if ctx ends before the fault is due and its targets are free.
func (i *injector) waitForTargets(ctx context.Context, index int, fault workload.Fault) (nodes []*localcluster.Node) {
	for isDue := i.waitForTrigger(ctx, fault); isDue; isDue = nodes == nil && sleepFor(ctx, targetRetryInterval) {
		nodes = i.acquireTargets(ctx, index, fault)
	}
	return nodes
}

func (i *injector) runFault(ctx context.Context, index int, fault workload.Fault) {
	if fault.Kind == workload.FaultRestore {
		i.runRestore(ctx, index, fault)
		return
	}
	nodes := i.waitForTargets(ctx, index, fault)
	name := fmt.Sprintf("fault %d (%s of %s)", index, fault.Kind, fault.Target)
	if nodes == nil {
		i.printProgress("%s: not injected before the measured phase ended", name)
		return
	}
	record := &history.Fault{Kind: fault.Kind, Target: fault.Target}
	if (fault.Target == workload.TargetHotGroupQuorum || fault.Target == workload.TargetAll) && !fault.DegradesLink() {
		record.GroupsWithoutQuorum = []uint64{0}
	}
	i.reportError(name, i.injectFault(nodes, fault))
	for _, node := range nodes {
		record.Nodes = append(record.Nodes, uint32(node.ID))
	}
	record.Interval = &history.Interval{Start: history.GetTime()}
	i.printProgress("%s: nodes %v for %v", name, record.Nodes, fault.Duration.Round(time.Millisecond))
	sleepFor(ctx, fault.Duration.Duration)
	record.Interval.End = history.GetTime()
	i.reportError("heal "+name, i.healFault(nodes, fault.Kind))
	i.releaseTargets(nodes, fault)
	i.recorder.Record(&history.History{Faults: []*history.Fault{record}})
}

func applyToNodes(nodes []*localcluster.Node, action func(*localcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

func (i *injector) injectFault(nodes []*localcluster.Node, fault workload.Fault) error {
	dataNodes := slices.DeleteFunc(slices.Clone(nodes), (*localcluster.Node).IsGatewayOnly)
	switch fault.Kind {
	case workload.FaultPause:
		return applyToNodes(nodes, (*localcluster.Node).Pause)
	case workload.FaultPartition:
		if fault.Target == workload.TargetZone {
			return errors.Join(i.cluster.Isolate(nodes...), i.cluster.BlockClients(nodes...))
		}
		return applyToNodes(nodes, func(node *localcluster.Node) error { return i.cluster.Isolate(node) })
	case workload.FaultPartialPartition:
		peers := i.cluster.ListDataNodes()
		peer := peers[int(nodes[0].ID)%len(peers)]
		return errors.Join(i.cluster.Block(nodes[0], peer), i.cluster.Block(peer, nodes[0]))
	case workload.FaultLimitBandwidth:
		return i.limitBandwidth(nodes, fault.Factor)
	case workload.FaultJitter:
		return applyToNodes(nodes, func(node *localcluster.Node) error { return node.SetJitter(fault.MaxDelay.Duration) })
	case workload.FaultEmptyDisk:
		return errors.Join(applyToNodes(nodes, (*localcluster.Node).Kill), applyToNodes(dataNodes, (*localcluster.Node).EraseDisk))
	case workload.FaultOldDisk:
		return errors.Join(applyToNodes(nodes, (*localcluster.Node).Kill), applyToNodes(dataNodes, (*localcluster.Node).RestoreDisk))
	default:
		return applyToNodes(nodes, (*localcluster.Node).Kill)
	}
}

func (i *injector) healFault(nodes []*localcluster.Node, kind string) error {
	switch kind {
	case workload.FaultPause:
		return applyToNodes(nodes, (*localcluster.Node).Resume)
	case workload.FaultPartition, workload.FaultPartialPartition:
		return i.cluster.Reconnect(nodes...)
	case workload.FaultLimitBandwidth:
		return applyToNodes(nodes, func(node *localcluster.Node) error { return node.LimitBandwidth(0) })
	case workload.FaultJitter:
		return applyToNodes(nodes, func(node *localcluster.Node) error { return node.SetJitter(0) })
	default:
		return applyToNodes(nodes, (*localcluster.Node).Restart)
	}
}

// limitBandwidth caps each of nodes at factor times the mean rate at which the nodes of its role have sent.
func (i *injector) limitBandwidth(nodes []*localcluster.Node, factor float64) error {
	sentBytes, seconds := i.countSentBytes(), time.Since(i.start).Seconds()
	return applyToNodes(nodes, func(node *localcluster.Node) error {
		var totalBytes int64
		peers := i.listNodes(node.IsGatewayOnly())
		for _, peer := range peers {
			totalBytes += sentBytes[peer] - i.initialSentBytes[peer]
		}
		limit := max(factor*float64(totalBytes)/seconds/float64(len(peers)), 1)
		i.printProgress("limiting node %d to %.1f Mbit/s", node.ID, limit*8/1e6)
		return node.LimitBandwidth(limit)
	})
}

func (i *injector) countSentBytes() map[*localcluster.Node]int64 {
	byteCounts := map[*localcluster.Node]int64{}
	i.reportError("count sent bytes", applyToNodes(i.cluster.Nodes(), func(node *localcluster.Node) (err error) {
		byteCounts[node], err = node.CountSentBytes()
		return err
	}))
	return byteCounts
}
