// Command throughput measures durable message appends on local server processes, of Korvel
// or of NATS JetStream, with the same load generator. It prints one JSON line for each phase and
// then checks the acknowledged messages against the stored ones. It runs on Linux only.
// With -profile it uses a running Korvel cluster instead.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/benchmarks/internal/cpuset"
	"korvel.example/korvel/benchmarks/internal/natscluster"
	"korvel.example/korvel/internal/sim/localcluster"
)

const defaultNodeCount = 3

type options struct {
	rates                                                 []float64
	system, executable, profilePath                       string
	groupCount, shardCount, connectionCount, maxInFlight  int
	messageBytes, coresPerNode, nodeCount                 int
	zipfExponent                                          float64
	warmup, duration, segmentAge, retention, rebuildDelay time.Duration
	clientProfilePath                                     string
	startTime                                             time.Time
}

// system is a cluster under test with its client connections.
type system interface {
	// sendMessages is called by one goroutine for each connection.
	sendMessages(connection int, batch []message) error
	verifyMessages(ctx context.Context, acknowledged []message) error
	listProcessIDs() []int
	Close() error
}

func main() {
	localcluster.RunNodeIfRequested()
	natscluster.RunServerIfRequested()
	o := options{rates: []float64{40_000, 0}}
	flag.StringVar(&o.system, "system", "korvel", "korvel or nats")
	flag.Func("rates", "messages per second of each phase; 0 is a closed loop (default 40000,0)", o.parseRates)
	flag.IntVar(&o.groupCount, "groups", 100_000, "groups, or NATS subjects")
	flag.IntVar(&o.shardCount, "shards", 0, "group shards, or NATS streams; 0 is the default of the system")
	flag.IntVar(&o.connectionCount, "connections", 60, "client connections")
	flag.IntVar(&o.maxInFlight, "in-flight", 8192, "limit of unacknowledged messages")
	flag.IntVar(&o.messageBytes, "bytes", 400, "message size, at least 128")
	flag.IntVar(&o.nodeCount, "nodes", defaultNodeCount, "local Korvel nodes")
	flag.IntVar(&o.coresPerNode, "cores", 4, "cores of each server")
	flag.Float64Var(&o.zipfExponent, "zipf", 0.8, "Zipf exponent over groups")
	flag.DurationVar(&o.warmup, "warmup", 3*time.Second, "unmeasured load before each phase")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "measured time of each phase")
	flag.DurationVar(&o.segmentAge, "segment-age", 0, "storage.segment_age of the local Korvel nodes; 0 is the default")
	flag.DurationVar(&o.retention, "retention", 0,
		"if set, service.retention of the local Korvel nodes, which must outlast the check; then report disk usage as the messages expire")
	flag.DurationVar(&o.rebuildDelay, "rebuild-after", 0, "if set, erase a local Korvel node after this idle time and time its rebuild")
	flag.StringVar(&o.executable, "korvel", "", "korvel binary to measure instead of this checkout")
	flag.StringVar(&o.profilePath, "cpuprofile", "", "file for a CPU profile of the first Korvel node in the last phase")
	flag.StringVar(&o.clientProfilePath, "profile", "", "client profile of a running Korvel cluster with a development issuer; the server figures are then zero")
	flag.Func("start-time", "start of the first phase, in RFC 3339 or Unix seconds; generators with equal flags then run their phases together", o.parseStartTime)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, &o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (o *options) parseStartTime(text string) error {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		o.startTime = time.Unix(seconds, 0)
		return nil
	}
	return o.startTime.UnmarshalText([]byte(text))
}

func (o *options) parseRates(text string) error {
	if err := json.Unmarshal([]byte("["+text+"]"), &o.rates); err != nil || len(o.rates) == 0 || slices.Min(o.rates) < 0 {
		return errors.New("expected non-negative numbers separated by commas")
	}
	return nil
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	start := map[string]func(context.Context, *options, *generator) (system, error){"korvel": startKorvel, "nats": startNATS}[o.system]
	if start == nil || o.messageBytes < client.MinMessageBytes ||
		min(o.groupCount, o.connectionCount, o.maxInFlight, o.coresPerNode, o.nodeCount) < 1 {
		return errors.New("-system must be korvel or nats, -bytes at least 128, and each count positive")
	}
	if o.clientProfilePath != "" && (o.system != "korvel" || o.executable != "" || o.profilePath != "" || o.shardCount != 0) {
		return errors.New("-profile excludes -system nats, -korvel, -cpuprofile and -shards")
	}
	if max(o.rebuildDelay, o.retention) > 0 &&
		(o.system != "korvel" || o.clientProfilePath != "" || o.nodeCount < defaultNodeCount) {
		return errors.New("-rebuild-after and -retention need at least 3 local Korvel nodes")
	}
	outerContext := ctx // outlives the connections, which a rebuild breaks
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	load := newGenerator(o, fail)
	target, err := start(ctx, o, load)
	if target != nil {
		defer func() { err = errors.Join(err, target.Close()) }()
	}
	if err != nil {
		return err
	}
	if err := cpuset.PinProcesses(target.listProcessIDs(), o.coresPerNode); err != nil {
		return err
	}
	load.startSenders(ctx, target)
	if err := runPhases(ctx, load, target); err != nil {
		return err
	}
	expiryTime := time.Now().Add(o.retention)
	if err = target.verifyMessages(ctx, load.messages); err == nil && o.rebuildDelay > 0 {
		err = target.(*korvelSystem).measureRebuild(outerContext)
	}
	if err == nil && o.retention > 0 {
		err = target.(*korvelSystem).measureExpiry(outerContext, expiryTime)
	}
	return err
}
