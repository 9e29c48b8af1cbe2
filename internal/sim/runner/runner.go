package runner

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/operator/profile"
	"korvel.example/korvel/internal/platform/resourceusage"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/population"
	"korvel.example/korvel/internal/sim/probe"
	"korvel.example/korvel/internal/sim/workload"
)

const (
	// operationTimeout bounds one operation of the measured phase.
	operationTimeout = time.Minute
	// stepTimeout bounds one task of set-up or verification.
	stepTimeout = 10 * time.Minute
	// backgroundCoreFraction bounds the cores on which background devices process records while the
	// cluster runs on the same machine. See journal/one-machine.md.
	backgroundCoreFraction = 0.75
)

// Options describes one worker of a run.
type Options struct {
	Workload *workload.Workload
	// Directory receives the cluster's data, the siblings' stores and the logs.
	Directory   string
	HistoryPath string
	// External names a running cluster, on which no fault is injected. Nil starts a local one.
	External    *profile.Profile
	WorkerIndex int
	Workers     plan.Workers
	// StartDelay is added between set-up and the measured phase, whose start is printed before it.
	StartDelay time.Duration
	// MinSetupDuration fixes the start of the measured phase, so that faults can be scheduled before set-up.
	MinSetupDuration time.Duration
	// MeasurementsPath, if set, receives a history with only the measurements, before verification.
	MeasurementsPath string
	// SavePopulation is a directory. If it is set, the run only builds the population and saves it
	// there. LoadPopulation names such a directory, which replaces building.
	SavePopulation, LoadPopulation string
	// DerivesPopulation also replaces building: see package population. An external cluster must have been
	// populated, and SecretsDirectory must hold its service keys.
	DerivesPopulation bool
	SecretsDirectory  string
	// Simulation, if set, replaces the processes and sockets of a local cluster.
	Simulation Simulation
	// ConnectsToDataNodes spreads the devices over all nodes of a local cluster, even if it has gateway-only ones.
	ConnectsToDataNodes bool
	// CommitterDelay is added to each request by which a background device refreshes another user's leaf.
	CommitterDelay time.Duration
	// Progress receives one line for each step.
	Progress io.Writer
}

// worker holds the state of one run.
type worker struct {
	Options
	plan      *plan.Plan
	recorder  *history.Recorder
	metrics   *metrics
	startedAt time.Time
	logFile   *os.File
	logger    *slog.Logger

	cluster *localcluster.Cluster // nil with an external cluster
	// shardLayout is nil unless faults are injected.
	shardLayout *shard.Layout
	profile     profile.Profile
	tlsConfig   *tls.Config
	// nodeAddresses also has the local data nodes that profile omits, because a stolen device tries those too.
	nodeAddresses []string
	// nodeClients[i] stays on nodeAddresses[i]. The others fail over.
	setupClients, nodeClients, sharedClients []*transport.Client
	receivedBytes                            atomic.Int64
	shared                                   *engine.Shared
	barrier                                  *barrier
	latencyProbe                             *probe.Process // nil except in the last worker

	localUsers []int
	// organizations and groups are those with a local user.
	organizations []*plan.Organization
	groups        []*plan.Group
	// peerWorkers lists the workers with users in organizations.
	peerWorkers []int
	builder     atomic.Pointer[groupBuilder] // nil except while groups are built
	devices     []*simulatedDevice           // by plan index; nil for another worker's
	derived     *population.Population       // nil without DerivesPopulation
	devicesByID sync.Map                     // engine.ID to *simulatedDevice
	// keyPackages holds the last-resort KeyPackages with which set-up adds users, by user.
	keyPackages []*engine.KeyPackage
	revocations []*revocation
	incident    *incident // nil except in worker 0 of a workload with an incident
	// malformedCommits is the set of each malformedCommit that a device has reported.
	malformedCommits sync.Map
	scheduled        scheduledTraffic
	reservedHeap     [][]byte
	depositLog       depositLog
}

// Run executes the workload and writes the history to options.HistoryPath. It stops everything that
// it started. A broken promise is no error here: the checker finds it in the history.
func Run(ctx context.Context, options Options) error {
	w, err := newWorker(options)
	if err != nil {
		return err
	}
	defer w.logFile.Close()
	phases, err := w.selectPhases()
	if err != nil {
		return err
	}
	return w.runAndRecord(ctx, phases...)
}

func newWorker(options Options) (w *worker, err error) {
	w = &worker{Options: options, startedAt: time.Now(), plan: plan.New(options.Workload)}
	w.metrics = newMetrics(w.plan)
	w.logFile, err = os.OpenFile(filepath.Join(w.Directory, "devices.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	w.logger = slog.New(slog.NewTextHandler(w.logFile, nil))
	return w, err
}

func (w *worker) runAndRecord(ctx context.Context, phases ...func(context.Context) error) (err error) {
	if w.recorder, err = history.NewRecorder(w.HistoryPath); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	err = runPhases(ctx, phases...)
	cancel()
	w.stopProcesses(err == nil && w.SavePopulation == "")
	if err == nil && w.SavePopulation == "" {
		w.recordSummary(w.recorder)
	}
	return errors.Join(err, w.recorder.Close())
}

// selectPhases also prepares the files of a saved population.
func (w *worker) selectPhases() (phases []func(context.Context) error, err error) {
	phases = append(phases, w.connectCluster, w.selectShare)
	finalPhases := []func(context.Context) error{
		w.prepareRevocations, w.prepareIncident, w.runMeasuredPhase, w.saveMeasurements, w.verifyRun,
	}
	if w.DerivesPopulation {
		phases = append(phases, w.derivePopulation, w.joinBarrier, w.verifyFirstAccount, w.verifySample, w.settleHomes)
		return append(phases, finalPhases...), nil
	}
	phases = append(phases, w.joinWorkers)
	if w.SavePopulation != "" {
		w.HistoryPath = w.getPopulationPath(w.SavePopulation, "history")
		if _, err := os.Stat(w.HistoryPath); err == nil {
			return nil, fmt.Errorf("%s already holds a population", w.SavePopulation)
		}
		return append(phases, w.buildPopulation, w.spreadDevices, w.savePopulation), os.MkdirAll(w.SavePopulation, 0o700)
	}
	createPopulation := w.buildPopulation
	if w.LoadPopulation != "" {
		if createPopulation = w.loadPopulation; w.External == nil {
			err = os.CopyFS(filepath.Join(w.Directory, clusterDirectoryName), os.DirFS(filepath.Join(w.LoadPopulation, clusterDirectoryName)))
		}
		if err != nil {
			return nil, fmt.Errorf("copy the cluster of population %s: %w", w.LoadPopulation, err)
		}
	}
	return append(append(phases, createPopulation), finalPhases...), nil
}

func (w *worker) connectCluster(ctx context.Context) (err error) {
	if w.External != nil {
		w.profile, w.nodeAddresses = *w.External, w.External.Addresses
	} else {
		options := localcluster.Options{
			NodeCount: w.Workload.Cluster.NodeCount, ZoneCount: w.Workload.Cluster.ZoneCount,
			GatewayCount: w.Workload.Cluster.GatewayCount, Simulation: w.Simulation,
			Directory: filepath.Join(cmp.Or(w.SavePopulation, w.Directory), clusterDirectoryName),
			EnablePartitions: w.hasFault(
				workload.FaultPartition, workload.FaultPartialPartition, workload.FaultLimitBandwidth, workload.FaultJitter),
		}
		if w.DerivesPopulation {
			options.PrepareNode = func(n *localcluster.Node) error { return w.populateNode(ctx, n) }
		}
		if w.cluster, err = localcluster.Start(ctx, options); err != nil {
			return fmt.Errorf("start cluster: %w", err)
		}
		w.profile, w.nodeAddresses = w.cluster.Profile(), w.cluster.ClientAddresses()
		if options.GatewayCount > 0 && !w.ConnectsToDataNodes {
			w.profile.Addresses = w.nodeAddresses[options.NodeCount:]
		}
		go func() {
			if waitForClose(ctx, w.cluster.Failed()) {
				w.printProgress("a node exited by itself, which fails the run when it ends")
			}
		}()
		w.printProgress("started %d nodes in %s", len(w.nodeAddresses), w.Directory)
	}
	w.tlsConfig, err = w.profile.LoadTLSConfig()
	return err
}

func (w *worker) runMeasuredPhase(ctx context.Context) error {
	measuredNodes, err := w.listMeasuredNodes(ctx)
	if err = errors.Join(err, w.saveDisks()); err != nil {
		return err
	}
	w.shared.SetSharedCommitCount(0)
	if w.cluster != nil {
		previousCount := w.shared.SetSlotCount(int(math.Round(backgroundCoreFraction * float64(runtime.GOMAXPROCS(0)))))
		defer w.shared.SetSlotCount(previousCount)
	}
	w.reservedHeap = nil
	runtime.GC()
	sleepUntil(ctx, w.startedAt.Add(w.MinSetupDuration))
	lastArrival, err := w.waitForAllWorkers(ctx)
	if err != nil {
		return err
	}
	w.metrics.summary.SetupSeconds = time.Since(w.startedAt).Seconds()
	start := time.Now().Add(time.Until(lastArrival) + w.StartDelay + theftLeadTime)
	w.printProgress("the measured phase starts at Unix time %s", formatUnixTime(start))
	w.metrics.startTime.Store(history.ConvertTime(start))
	measured, cancel := context.WithDeadline(ctx, start.Add(w.Workload.Duration.Duration))
	defer cancel()

	var tasks sync.WaitGroup
	healed := make(chan struct{})
	for _, organization := range w.organizations {
		tasks.Go(func() { w.runTraffic(ctx, organization, start) })
	}
	tasks.Go(func() { w.runLatencyProbe(start) })
	tasks.Go(func() { w.recordPlacements(measured) })
	tasks.Go(func() { w.runSimulation(measured, start) })
	tasks.Go(func() { w.measureUsage(measured, start, measuredNodes) })
	tasks.Go(func() {
		w.runFaults(measured, start)
		close(healed)
	})
	for _, r := range w.revocations {
		tasks.Go(func() { r.runScenario(ctx, start.Add(r.ReportAt), healed) })
	}
	if w.incident != nil {
		tasks.Go(func() { w.reportError("run the incident", w.incident.runJob(ctx, start, healed)) })
	}
	var recoveredDevices []*simulatedDevice
	tasks.Go(func() { recoveredDevices = w.runEnrolments(ctx, start) })
	tasks.Wait()
	w.devices = append(w.devices, recoveredDevices...)
	for _, r := range w.revocations {
		r.setFullResources(ctx)
	}
	return ctx.Err()
}

// saveMeasurements keeps the figures of a run whose verification may not finish.
func (w *worker) saveMeasurements(context.Context) error {
	if w.MeasurementsPath == "" {
		return nil
	}
	recorder, err := history.NewRecorder(w.MeasurementsPath)
	if err == nil {
		for _, r := range w.revocations {
			r.recordThefts(recorder)
		}
		w.recordSummary(recorder)
		err = recorder.Close()
	}
	w.reportError("save measurements", err)
	return nil
}

func (w *worker) recordSummary(recorder *history.Recorder) {
	if w.incident != nil {
		recorder.Record(&history.History{Incidents: []*history.Incident{w.incident.record}})
	}
	summary := w.metrics.buildSummary()
	summary.Workload, summary.Seed = w.Workload.Name, w.Workload.Seed
	summary.Worker, summary.WorkerCount = uint32(w.WorkerIndex), uint32(w.Workers.Count)
	recorder.Record(&history.History{Summaries: []*history.Summary{summary}})
}

const replicaComparisonTimeout = 5 * time.Minute

func (w *worker) stopProcesses(isRunComplete bool) {
	if w.latencyProbe != nil {
		w.latencyProbe.Stop()
	}
	for _, r := range w.revocations {
		r.closeSiblings()
	}
	for _, d := range w.devices {
		if d != nil && d.Device != nil {
			d.Close()
		}
	}
	w.barrier.close()
	for _, client := range append(w.sharedClients, w.nodeClients...) {
		client.Close()
	}
	if w.cluster != nil && w.Simulation == nil && isRunComplete { // An operator's client cannot reach a simulated network.
		ctx, cancel := context.WithTimeout(context.Background(), replicaComparisonTimeout)
		defer cancel()
		w.reportError("compare replicas", w.cluster.CompareReplicas(ctx))
	}
	if w.cluster != nil {
		w.reportError("stop cluster", w.cluster.Close())
	}
}

func (w *worker) printProgress(format string, arguments ...any) {
	process := resourceusage.ReadSample()
	fmt.Fprintf(w.Progress, "%6.1fs %5.0f CPU-s %5d MB resident %5d MB received  %s\n",
		time.Since(w.startedAt).Seconds(), process.ProcessSeconds, process.ResidentBytes/1e6, w.receivedBytes.Load()/1e6, fmt.Sprintf(format, arguments...))
}

// reportError records that step could not be carried out, which fails the run. It returns err != nil.
func (w *worker) reportError(step string, err error) bool {
	if err != nil && w.metrics.addError(step+": "+err.Error()) {
		w.printProgress("error: %s: %v", step, err)
	}
	return err != nil
}
