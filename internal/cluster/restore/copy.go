package restore

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
)

// copyInterval is the period at which FollowLedgers compares the copy with all nodes.
const copyInterval = time.Second

// Cluster is implemented by *cluster.Node.
type Cluster interface {
	Router() shard.Router
	ListDataNodes() []shard.NodeID
	GetClusterIDs() (ownID, backupID uint64)
	OpenChainReader(clusterID uint64, id shard.ID) archive.Reader
	ReplaceChain(ctx context.Context, clusterID uint64, id shard.ID) error
	AcceptRollbacks(context.Context)
}

func listNodeSources(cluster Cluster) (sources []ledger.Source) {
	for _, node := range cluster.ListDataNodes() {
		sources = append(sources, ledger.NodeSource{Router: cluster.Router(), NodeID: node})
	}
	return sources
}

// CopyLedgers adds the nodes' new entries to destination. If it returns nil, destination has every entry
// that was acknowledged before the call.
func CopyLedgers(ctx context.Context, cluster Cluster, destination *ledger.Store) error {
	return copyShards(ctx, cluster, destination, func(shard.ID, shard.NodeID) {})
}

// copyShards is CopyLedgers. It also calls visitVoter for each shard whose history continues that of destination.
func copyShards(
	ctx context.Context, cluster Cluster, destination *ledger.Store, visitVoter func(shard.ID, shard.NodeID),
) error {
	sources, router := listNodeSources(cluster), cluster.Router()
	deploymentID, err := ledger.FindDeployment(ctx, sources)
	if err == nil {
		err = destination.BindDeployment(deploymentID)
	}
	if err != nil {
		return err
	}
	err = visitShards(router.Layout().ListShards(shard.KindAccount, shard.KindGroup), func(id shard.ID) error {
		voters, err := destination.CopyLedger(ctx, router, id, sources)
		for _, voter := range voters {
			visitVoter(id, shard.NodeID(voter))
		}
		return err
	})
	if err == nil {
		ledger.ReportCurrentCopy(ctx, sources)
	}
	return err
}

// FollowLedgers long-polls every voter of every shard until ctx ends, so an unresponsive node delays no entry.
// It also calls CopyLedgers periodically, which finds the voters, and passes each result to reportResult.
// connect calls its argument with a new connection. A restore creates a cluster that refuses the earlier ones.
func FollowLedgers[C Cluster](
	ctx context.Context, connect func(context.Context, func(C) error) error, destination *ledger.Store,
	reportResult func(error),
) {
	copyOnce := func(cluster C) error { return CopyLedgers(ctx, cluster, destination) }
	// The long polls of a connection continue until another one has done better.
	needsReconnection := func(err error) bool {
		hasFailed := err != nil
		if hasFailed {
			err = connect(ctx, copyOnce)
		}
		if ctx.Err() == nil {
			reportResult(err)
		}
		return hasFailed && err == nil
	}
	for ctx.Err() == nil {
		err := connect(ctx, func(cluster C) error {
			followCluster(ctx, cluster, destination, needsReconnection)
			return nil
		})
		if err != nil && ctx.Err() == nil {
			reportResult(err)
			shard.SleepContext(ctx, copyInterval)
		}
	}
}

// followCluster returns when ctx ends, or when isFinal returns true for a result of CopyLedgers.
func followCluster(ctx context.Context, cluster Cluster, destination *ledger.Store, isFinal func(error) bool) {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var activePolls sync.Map
	startPoll := func(id shard.ID, node shard.NodeID) {
		key := [2]uint64{uint64(id), uint64(node)}
		if _, isActive := activePolls.LoadOrStore(key, nil); !isActive {
			polls.Go(func() {
				defer activePolls.Delete(key)
				// copyShards reports the failures that leave the copy behind.
				_ = destination.FollowSource(ctx, id, ledger.NodeSource{Router: cluster.Router(), NodeID: node})
			})
		}
	}
	for isActive := true; isActive && !isFinal(copyShards(ctx, cluster, destination, startPoll)); {
		isActive = shard.SleepContext(ctx, copyInterval)
	}
}
