package restore

import (
	"context"
	"errors"
	"sync"
	"time"

	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/shard"
)

// copyInterval is the period at which FollowLedgers compares the copy with all nodes.
const copyInterval = time.Second

// Cluster is implemented by *cluster.Node.
type Cluster interface {
	Router() shard.Router
	ListDataNodes() []shard.NodeID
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
	sources := listNodeSources(cluster)
	return visitShards(cluster.Router().Layout().ListShards(shard.KindAccount, shard.KindGroup), func(id shard.ID) error {
		copies := ledger.FindCopies(ctx, id, sources)
		if err := copies.UpdateStore(ctx, destination); err != nil || copies.HasMajority() {
			return err
		}
		return errors.New("a majority of the copies is unreachable")
	})
}

// FollowLedgers long-polls every voter of every shard until ctx ends, so an unresponsive node delays no entry.
// It also calls CopyLedgers periodically, which finds the voters, and passes each result to reportResult.
func FollowLedgers(ctx context.Context, cluster Cluster, destination *ledger.Store, reportResult func(error)) {
	var polls sync.WaitGroup
	defer polls.Wait()
	var activePolls sync.Map
	startPoll := func(id shard.ID, node shard.NodeID) {
		key := [2]uint64{uint64(id), uint64(node)}
		if _, isActive := activePolls.LoadOrStore(key, nil); !isActive {
			polls.Go(func() {
				defer activePolls.Delete(key)
				// CopyLedgers reports the failures that leave the copy behind.
				_ = destination.FollowSource(ctx, id, ledger.NodeSource{Router: cluster.Router(), NodeID: node})
			})
		}
	}
	for isActive := true; isActive; isActive = shard.SleepContext(ctx, copyInterval) {
		err := CopyLedgers(ctx, cluster, destination)
		for _, id := range cluster.Router().Layout().ListShards(shard.KindAccount, shard.KindGroup) {
			head := ledger.FindCopies(ctx, id, []ledger.Source{destination}).GetNewestHead()
			for _, voter := range head.GetVoterNodeIds() {
				startPoll(id, shard.NodeID(voter))
			}
		}
		if ctx.Err() == nil {
			reportResult(err)
		}
	}
}
