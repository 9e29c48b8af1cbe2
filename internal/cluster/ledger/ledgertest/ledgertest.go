// Package ledgertest gives the services of a shardtest cluster a ledger.
package ledgertest

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
)

type soleVoterReplica struct{ shard.Replica }

func (soleVoterReplica) ListVoterNodes() []shard.NodeID { return []shard.NodeID{1} }

type guardedService interface {
	shard.Service
	GetArchiveRequests() <-chan struct{}
	FillChunk(ctx context.Context, next *archivepb.Chunk, hasMissingChunks bool) (isExtended bool, err error)
}

// archivingService does the work of the host's archive writer, and stores nothing.
type archivingService struct {
	guardedService
	archive *Archive
}

// Archive stores nothing. The zero value never fails.
type Archive struct {
	// IsStalled stops the writers for good.
	IsStalled atomic.Bool
}

func (s archivingService) RunLeader(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.guardedService.RunLeader(ctx) })
	for chunk := (&archivepb.Chunk{}); ctx.Err() == nil && !s.archive.IsStalled.Load(); {
		if isExtended, _ := s.FillChunk(ctx, chunk, false); !isExtended {
			select {
			case <-s.GetArchiveRequests():
			case <-ctx.Done():
			}
		}
	}
}

// WrapFactory guards the services of factory.
func (a *Archive) WrapFactory(_ testing.TB, factory shard.ServiceFactory) shard.ServiceFactory {
	var once sync.Once
	guarded := ledger.NewGuards(nil).WrapFactory(factory, slog.New(slog.DiscardHandler))
	return func(replica shard.Replica, router shard.Router) shard.Service {
		once.Do(func() { new(ledger.LegacyStore).Serve(router, "") })
		return archivingService{guarded(soleVoterReplica{replica}, router).(guardedService), a}
	}
}
