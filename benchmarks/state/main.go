// Command state measures a cluster against the amount of stored state. In each stage it adds
// accounts, groups and messages through the public API, and then times sends, commits and fetches
// in groups drawn uniformly from all stages. It prints one JSON line for each step.
// It starts a local cluster, whose restart and rebuild it also times, unless -profile is set.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/benchmarks/internal/report"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/workload"
)

type options struct {
	workloadPath, profilePath, directory string
	membershipCounts                     []int
	metricsURLs                          []string
	nodeCount                            int
	messagesPerMembership, sendRate      float64
	duration, fillTimeout                time.Duration
}

// benchmark is one run.
type benchmark struct {
	options
	workload    *workload.Workload
	cluster     *localcluster.Cluster // nil with -profile
	connections []*client.Connection
	population
}

// stepReport is one line of output.
type stepReport struct {
	Step            string                    `json:"step"`
	Seconds         float64                   `json:"seconds"`
	MembershipCount int                       `json:"memberships"`
	MessageCount    int64                     `json:"messages"`
	Latencies       map[string]report.Latency `json:"latency,omitempty"`
	// Nodes holds the mean of each metric over the nodes.
	Nodes map[string]float64 `json:"nodes"`
}

func main() {
	localcluster.RunNodeIfRequested()
	b := &benchmark{options: options{membershipCounts: []int{100_000, 1_000_000}}}
	flag.StringVar(&b.workloadPath, "workload", "../workloads/peak.toml", "workload file that gives the group sizes and the groups per user")
	flag.Func("memberships", "total memberships after each stage (default 100000,1000000)", func(text string) error {
		return json.Unmarshal([]byte("["+text+"]"), &b.membershipCounts)
	})
	flag.Float64Var(&b.messagesPerMembership, "messages-per-membership", 0.4, "stored messages for each membership")
	flag.Float64Var(&b.sendRate, "rate", 2000, "timed sends per second; there are half as many fetches and a tenth as many commits")
	flag.DurationVar(&b.duration, "duration", 15*time.Second, "time for which each stage measures latency")
	flag.DurationVar(&b.fillTimeout, "fill-timeout", time.Hour, "time after which a stage starts no further organization")
	flag.IntVar(&b.nodeCount, "nodes", 3, "nodes of the local cluster")
	flag.StringVar(&b.directory, "directory", "", "directory in which to keep the local cluster; the default is temporary")
	flag.StringVar(&b.profilePath, "profile", "", "client profile of a running cluster with a development issuer")
	flag.Func("metrics", "comma-separated /metrics URLs of the nodes of -profile", func(text string) error {
		b.metricsURLs = strings.Split(text, ",")
		return nil
	})
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.runStages(ctx)
	stop()
	if b.cluster != nil {
		err = errors.Join(err, b.cluster.Close())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (b *benchmark) connectCluster(ctx context.Context, fail func(error)) (err error) {
	config := client.Config{Fail: fail}
	if b.profilePath != "" {
		config.Profile, err = client.LoadProfile(b.profilePath)
	} else if b.cluster, err = localcluster.Start(ctx, localcluster.Options{NodeCount: b.nodeCount, Directory: b.directory}); err == nil {
		config.Profile = b.cluster.Profile()
		for _, node := range b.cluster.Nodes() {
			b.metricsURLs = append(b.metricsURLs, "http://"+node.OperationsAddress+"/metrics")
		}
	}
	if err == nil {
		b.connections, err = client.OpenConnections(ctx, config, connectionCount)
	}
	return err
}

func (b *benchmark) runStages(parent context.Context) (err error) {
	if b.sendRate <= 0 {
		return errors.New("-rate must be positive")
	}
	if b.workload, err = workload.Load(b.workloadPath); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	if err = b.connectCluster(ctx, fail); err == nil {
		err = b.enrolOwners(ctx)
	}
	runStep := func(name string, step func(*stepReport) error) {
		if err == nil {
			err = b.reportStep(parent, name, step)
		}
	}
	for _, membershipCount := range b.membershipCounts {
		firstGroup := len(b.groups)
		runStep("add_memberships", func(*stepReport) error { return b.addMemberships(ctx, membershipCount) })
		runStep("add_messages", func(*stepReport) error { return b.addMessages(ctx, b.groups[firstGroup:]) })
		runStep("measure_latency", func(result *stepReport) error { return b.measureLatencies(ctx, result) })
	}
	if b.cluster != nil {
		runStep("restart_node", func(*stepReport) error { return b.restartNode(parent, false) })
		if b.nodeCount >= 3 {
			runStep("rebuild_node", func(*stepReport) error { return b.restartNode(parent, true) })
		}
	}
	return err
}

func (b *benchmark) reportStep(ctx context.Context, name string, step func(*stepReport) error) error {
	result, start := stepReport{Step: name}, time.Now()
	err := step(&result)
	if err != nil {
		return err
	}
	result.Seconds, result.MembershipCount, result.MessageCount = report.RoundFigure(time.Since(start).Seconds()), b.membershipCount, b.messageCount.Load()
	result.Nodes, err = averageMetrics(ctx, b.metricsURLs)
	return errors.Join(err, report.PrintLine(result))
}

// restartNode kills the first node, and returns when it serves clients and has all its replicas.
func (b *benchmark) restartNode(ctx context.Context, eraseDisk bool) error {
	node := b.cluster.Nodes()[0]
	err := node.Kill()
	if err == nil && eraseDisk {
		err = node.EraseDisk()
	}
	if err = errors.Join(err, node.Restart()); err != nil {
		return err
	}
	for { // a large rebuild outlasts the timeout of one wait
		if err := b.cluster.WaitHealthy(ctx); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}
