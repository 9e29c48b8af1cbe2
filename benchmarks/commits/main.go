// Command commits measures a burst of one commit in each of many groups, as a revocation causes, on three
// local nodes. The commits are built beforehand, so only the service is measured. It prints one JSON line
// for each burst.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"korvel.example/korvel/benchmarks/internal/client"
	"korvel.example/korvel/internal/sim/localcluster"
)

const (
	nodeCount       = 3
	connectionCount = 24
	// committerCount is the number of users who share the groups. Each has one session.
	committerCount = 96
)

type benchmark struct {
	groupCount, memberCount, coresPerNode, burstCount int
	replacesLeaf, isCold                              bool
	executable                                        string

	cluster          *localcluster.Cluster
	connections      []*client.Connection
	closeConnections context.CancelFunc
	fail             context.CancelCauseFunc
	population
}

func main() {
	localcluster.RunNodeIfRequested()
	b := &benchmark{}
	flag.IntVar(&b.groupCount, "groups", 3000, "groups, each of which gets one commit in a burst")
	flag.IntVar(&b.memberCount, "members", 30, "members of each group, at least 2")
	flag.IntVar(&b.coresPerNode, "cores", 8, "GOMAXPROCS of each node")
	flag.IntVar(&b.burstCount, "bursts", 3, "bursts")
	flag.BoolVar(&b.replacesLeaf, "replace", true, "each commit also removes a member and adds it again, with a Welcome")
	flag.BoolVar(&b.isCold, "cold", true, "restart the nodes before each burst, which empties their caches")
	flag.StringVar(&b.executable, "korvel", "", "korvel binary to measure instead of this checkout")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.runBenchmark(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (b *benchmark) runBenchmark(ctx context.Context) (err error) {
	if min(b.groupCount, b.memberCount-1, b.coresPerNode) < 1 {
		return errors.New("-groups and -cores must be positive, and -members at least 2")
	}
	b.cluster, err = localcluster.Start(ctx, localcluster.Options{
		NodeCount: nodeCount, Executable: b.executable, Environment: []string{fmt.Sprint("GOMAXPROCS=", b.coresPerNode)},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Close()) }()
	ctx, b.fail = context.WithCancelCause(ctx)
	defer b.fail(nil)
	if err = b.connect(ctx); err == nil {
		err = b.createGroups(ctx)
	}
	for index := 0; index < b.burstCount && err == nil; index++ {
		err = b.runBurst(ctx, index)
	}
	return err
}

// connect replaces the connections once the cluster is healthy.
func (b *benchmark) connect(ctx context.Context) (err error) {
	if err := b.cluster.WaitHealthy(ctx); err != nil {
		return err
	}
	connectionContext, cancel := context.WithCancel(ctx)
	b.closeConnections = cancel
	b.connections, err = client.OpenConnections(connectionContext, client.Config{Profile: b.cluster.Profile(), Fail: func(err error) {
		if connectionContext.Err() == nil {
			b.fail(err)
		}
	}}, connectionCount)
	return err
}

// restartNodes also resumes the committers' sessions.
func (b *benchmark) restartNodes(ctx context.Context) error {
	b.closeConnections()
	for _, step := range []func(*localcluster.Node) error{(*localcluster.Node).Stop, (*localcluster.Node).Restart} {
		if err := visitIndexes(nodeCount, nodeCount, func(index int) error { return step(b.cluster.Nodes()[index]) }); err != nil {
			return err
		}
	}
	previous := b.connections
	if err := b.connect(ctx); err != nil {
		return err
	}
	return visitIndexes(committerCount, committerCount, func(index int) error {
		return b.getConnection(index).ResumeSession(ctx, previous[index%connectionCount], getSessionID(index))
	})
}
