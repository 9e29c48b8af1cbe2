package restore

import (
	"context"
	"errors"

	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/shard"
)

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
