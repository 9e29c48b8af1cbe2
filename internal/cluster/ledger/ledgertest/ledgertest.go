// Package ledgertest gives the services of a shardtest cluster a ledger.
package ledgertest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
)

type soleVoterReplica struct{ shard.Replica }

func (soleVoterReplica) GetMembers() shard.Members {
	return shard.Members{Version: 1, Voters: []shard.Member{{NodeID: 1, ReplicaID: 1}}}
}

type guardedService interface {
	shard.Service
	GetArchiveRequests() <-chan struct{}
	FillChunk(ctx context.Context, next *archivepb.Chunk, hasMissingChunks bool) (isExtended bool, err error)
}

// archivingService does the work of the host's archive writer, and stores nothing.
type archivingService struct{ guardedService }

func (s archivingService) RunLeader(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.guardedService.RunLeader(ctx) })
	for chunk := (&archivepb.Chunk{}); ctx.Err() == nil; {
		if isExtended, _ := s.FillChunk(ctx, chunk, false); !isExtended {
			select {
			case <-s.GetArchiveRequests():
			case <-ctx.Done():
			}
		}
	}
}

// WrapFactory guards the services of factory with one ledger copy in memory, on node 1, and an archive that never fails.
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
		return archivingService{guarded(soleVoterReplica{replica}, router).(guardedService)}
	}
}
