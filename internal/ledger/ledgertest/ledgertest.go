// Package ledgertest gives the services of a shardtest cluster a ledger.
package ledgertest

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/shard"
)

type soleVoterReplica struct{ shard.Replica }

func (soleVoterReplica) GetMembers() shard.Members {
	return shard.Members{Version: 1, Voters: []shard.Member{{NodeID: 1, ReplicaID: 1}}}
}

// WrapFactory guards the services of factory with one ledger copy in memory, on node 1.
func WrapFactory(t testing.TB, factory shard.ServiceFactory) shard.ServiceFactory {
	logger := slog.New(slog.DiscardHandler)
	store, err := ledger.OpenStore(vfs.NewMem(), "/ledgers", 1, logger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	var once sync.Once
	guarded := ledger.NewGuards(nil).WrapFactory(factory, logger)
	return func(replica shard.Replica, router shard.Router) shard.Service {
		once.Do(func() { store.Serve(router) })
		return guarded(soleVoterReplica{replica}, router)
	}
}
