package runner

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/sim/report"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// nodeSampleInterval bounds the usage that is not counted when a node is killed.
const nodeSampleInterval = time.Second

// listMeasuredNodes returns all nodes of the cluster in the last worker, and none in the others.
func (w *worker) listMeasuredNodes(ctx context.Context) ([]*korvelv1.ClusterHealth_Node, error) {
	if w.WorkerIndex < w.Workers.Count-1 || w.Simulation != nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	health, err := w.fetchHealth(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the cluster's nodes: %w", err)
	}
	return health.Nodes, nil
}

// measureUsage records the resource use of this worker and of nodes from start until ctx ends, and prints progress.
func (w *worker) measureUsage(ctx context.Context, start time.Time, nodes []*korvelv1.ClusterHealth_Node) {
	sleepUntil(ctx, start)
	var samplers sync.WaitGroup
	defer samplers.Wait()
	for _, node := range nodes {
		samplers.Go(func() { w.measureNode(ctx, node) })
	}
	before, m := resourceusage.ReadSample(), w.metrics
	for sleepFor(ctx, progressInterval) {
		w.printProgress("measure: %v of %v, %.0f messages, %.0f commits, %d deliveries, %.0f skipped, %d queued jobs, %d goroutines",
			time.Since(start).Round(time.Second), m.duration, m.getCounter(report.CounterMessages),
			m.getCounter(report.CounterCommits), m.deliveryCount.Load(), m.getCounter(report.CounterSkipped),
			w.shared.CountQueuedJobs(), runtime.NumGoroutine())
	}
	after := resourceusage.ReadSample()
	m.addToCounter(report.CounterWorkerCores, (after.ProcessSeconds-before.ProcessSeconds)/time.Since(start).Seconds())
	busyFraction, niceFraction := after.ComputeCoreFractions(before)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.summary.MachineCpuFraction = busyFraction + niceFraction
}

// nodeUsage accumulates the samples of one node over restarts of its process.
type nodeUsage struct {
	latest                                         map[string]float64
	cpuSeconds, sentBytes, peakRSSBytes, diskBytes float64
	causedBytes                                    [traffic.CauseCount]float64
}

func (u *nodeUsage) addSample(sample map[string]float64) {
	previous := u.latest
	if previous == nil {
		previous = sample
	} else if sample["process_start_time_seconds"] != previous["process_start_time_seconds"] {
		previous = nil
	}
	computeIncrease := func(name string) float64 { return sample[name] - previous[name] }
	u.cpuSeconds += computeIncrease("process_cpu_seconds_total")
	u.sentBytes += computeIncrease("korvel_peer_sent_bytes_total") + computeIncrease("korvel_gateway_sent_bytes_total")
	for cause := range traffic.CauseCount {
		u.causedBytes[cause] += computeIncrease("korvel_gateway_caused_bytes_total:" + cause.String())
	}
	u.peakRSSBytes = max(u.peakRSSBytes, sample["process_resident_memory_bytes"])
	u.latest, u.diskBytes = sample, sample["korvel_store_bytes"]
}

// measureNode adds the usage of one node until ctx ends to the counters.
func (w *worker) measureNode(ctx context.Context, node *korvelv1.ClusterHealth_Node) {
	nodeIndex := int(node.Id) - 1
	a, start := &administrator{worker: w, nodeIndex: nodeIndex}, time.Now()
	defer a.close()
	if w.cluster != nil { // No other node can relay the metrics of a partitioned one.
		a.address = w.nodeAddresses[nodeIndex]
	}
	getNodeMetrics := func(ctx context.Context, client korvelgrpc.AdminClient) (*korvelv1.NodeMetrics, error) {
		return client.GetNodeMetrics(ctx, &korvelv1.GetNodeMetricsRequest{NodeId: node.Id})
	}
	var usage nodeUsage
	sampleNode := func() {
		if w.cluster != nil {
			local, _ := w.cluster.Nodes()[nodeIndex].GetUsage() // It is zero after an error.
			usage.peakRSSBytes = max(usage.peakRSSBytes, float64(local.PeakRSSBytes))
		}
		// A node that is unreachable has a fault. Its next sample covers the interval.
		if sample, err := attemptAsAdministrator(context.WithoutCancel(ctx), a, getNodeMetrics); err == nil {
			usage.addSample(sample.Values)
		} else {
			a.close()
		}
	}
	for isRunning := true; isRunning; isRunning = sleepFor(ctx, nodeSampleInterval) {
		sampleNode()
	}
	sampleNode()
	seconds := min(time.Since(start), w.metrics.duration).Seconds()
	if w.cluster != nil {
		diskBytes, _ := w.cluster.Nodes()[nodeIndex].MeasureDiskBytes() // This includes the write-ahead log.
		usage.diskBytes = float64(diskBytes)
	}
	if usage.latest == nil {
		w.printProgress("node %d answered no request for its metrics, and is not counted", node.Id)
		return
	}
	for cause := range traffic.CauseCount {
		w.metrics.addToCounter(report.CausedBytesPrefix+cause.String(), usage.causedBytes[cause])
	}
	rolePrefix := report.DataNodePrefix
	if node.GatewayOnly {
		rolePrefix = report.GatewayPrefix
	}
	for _, prefix := range []string{"", rolePrefix} {
		w.metrics.addToCounter(prefix+report.CounterServerNodes, 1)
		w.metrics.addToCounter(prefix+report.CounterServerCores, usage.cpuSeconds/seconds)
		w.metrics.addToCounter(prefix+report.CounterServerSendRate, usage.sentBytes/seconds)
		w.metrics.addToCounter(prefix+report.CounterServerRSS, usage.peakRSSBytes)
		w.metrics.addToCounter(prefix+report.CounterServerDisk, usage.diskBytes)
	}
}
