package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/workload"
)

const targetRetryInterval = 100 * time.Millisecond

// injector applies faults to the local cluster. A node has one fault at a time.
type injector struct {
	*worker
	start    time.Time
	mutex    sync.Mutex
	isFaulty map[*localcluster.Node]bool
}

func (w *worker) hasFault(kind string) bool {
	return w.External == nil && slices.ContainsFunc(w.plan.ListFaults(), func(fault workload.Fault) bool { return fault.Kind == kind })
}

func (w *worker) saveDisks() (err error) {
	if w.hasFault(workload.FaultOldDisk) {
		for _, node := range w.cluster.Nodes() {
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
		return
	}
	i, faults := &injector{worker: w, start: start, isFaulty: map[*localcluster.Node]bool{}}, w.plan.ListFaults()
	var tasks sync.WaitGroup
	for index := range w.Workload.Faults {
		tasks.Go(func() { i.runFault(ctx, index, faults[index]) })
	}
	// A drawn fault waits for recovery from the last one, or two lost disks could exceed a minority.
	for index := len(w.Workload.Faults); index < len(faults) && w.cluster.WaitHealthy(ctx) == nil; index++ {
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

func (i *injector) runFault(ctx context.Context, index int, fault workload.Fault) {
	var nodes []*localcluster.Node
	for isDue := i.waitForTrigger(ctx, fault); isDue; isDue = nodes == nil && sleepFor(ctx, targetRetryInterval) {
		nodes = i.acquireTargets(ctx, index, fault.Target)
	}
	name := fmt.Sprintf("fault %d (%s of %s)", index, fault.Kind, fault.Target)
	if nodes == nil {
		i.printProgress("%s: not injected before the measured phase ended", name)
		return
	}
	record := &history.Fault{Kind: fault.Kind, Target: fault.Target}
	if fault.Target == workload.TargetHotGroupQuorum {
		record.GroupsWithoutQuorum = []uint64{0}
	}
	for _, node := range nodes {
		i.reportError(name, i.injectFault(node, fault.Kind))
		record.Nodes = append(record.Nodes, uint32(node.ID))
	}
	record.Interval = &history.Interval{Start: history.GetTime()}
	i.printProgress("%s: nodes %v for %v", name, record.Nodes, fault.Duration.Round(time.Millisecond))
	sleepFor(ctx, fault.Duration.Duration)
	record.Interval.End = history.GetTime()
	for _, node := range nodes {
		i.reportError("heal "+name, i.healFault(node, fault.Kind))
		i.mutex.Lock()
		i.isFaulty[node] = false
		i.mutex.Unlock()
	}
	i.recorder.Record(&history.History{Faults: []*history.Fault{record}})
}

// listCandidates returns the nodes that target may name, in order of preference, and how many it needs.
func (i *injector) listCandidates(ctx context.Context, faultIndex int, target string) (nodes []*localcluster.Node, count int) {
	shuffleNodes := func(nodes []*localcluster.Node) []*localcluster.Node {
		i.plan.NewRandom("fault target", faultIndex).Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		return nodes
	}
	var placement localcluster.Placement
	var err error
	switch target {
	case workload.TargetAny:
		return shuffleNodes(slices.Clone(i.cluster.Nodes())), 1
	case workload.TargetAccountLeader, workload.TargetAccountFollower:
		placement, err = i.cluster.FindAccountShard(ctx, i.formatUserName(0))
	default:
		hotGroup := i.buildGroupID(0)
		placement, err = i.cluster.FindGroupShard(ctx, hotGroup[:])
	}
	switch replicas := append([]*localcluster.Node{placement.Leader}, placement.Followers...); {
	case err != nil:
		return nil, 1
	case target == workload.TargetAccountFollower:
		return placement.Followers, 1
	case target == workload.TargetHotGroupQuorum:
		return shuffleNodes(replicas), len(replicas)/2 + 1
	default:
		return replicas[:1], 1
	}
}

// acquireTargets marks the nodes of target as faulty. It returns nil if too few are healthy.
func (i *injector) acquireTargets(ctx context.Context, faultIndex int, target string) []*localcluster.Node {
	nodes, count := i.listCandidates(ctx, faultIndex, target)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if nodes = slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return i.isFaulty[node] }); len(nodes) < count {
		return nil
	}
	for _, node := range nodes[:count] {
		i.isFaulty[node] = true
	}
	return nodes[:count]
}

func (i *injector) injectFault(node *localcluster.Node, kind string) error {
	switch kind {
	case workload.FaultPause:
		return node.Pause()
	case workload.FaultPartition:
		return i.cluster.Isolate(node)
	case workload.FaultPartialPartition:
		nodes := i.cluster.Nodes()
		peer := nodes[(slices.Index(nodes, node)+1)%len(nodes)]
		return errors.Join(i.cluster.Block(node, peer), i.cluster.Block(peer, node))
	case workload.FaultEmptyDisk:
		return errors.Join(node.Kill(), node.EraseDisk())
	case workload.FaultOldDisk:
		return errors.Join(node.Kill(), node.RestoreDisk())
	default:
		return node.Kill()
	}
}

func (i *injector) healFault(node *localcluster.Node, kind string) error {
	switch kind {
	case workload.FaultPause:
		return node.Resume()
	case workload.FaultPartition, workload.FaultPartialPartition:
		i.cluster.Reconnect(node)
		return nil
	default:
		return node.Restart()
	}
}
