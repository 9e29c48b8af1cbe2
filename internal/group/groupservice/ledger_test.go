package groupservice

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/ledger"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type soleVoterReplica struct{ shard.Replica }

func (soleVoterReplica) GetMembers() shard.Members {
	return shard.Members{Version: 1, Voters: []shard.Member{{NodeID: 1, ReplicaID: 1}}}
}

func wrapWithLedger(f *fixture, factory shard.ServiceFactory) shard.ServiceFactory {
	logger := slog.New(slog.DiscardHandler)
	store, err := ledger.OpenStore(vfs.NewMem(), "/ledgers", 1, logger)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = store.Close() })
	var once sync.Once
	guarded := ledger.NewGuards(nil).WrapFactory(factory, logger)
	return func(replica shard.Replica, router shard.Router) shard.Service {
		once.Do(func() { store.Serve(router) })
		return guarded(soleVoterReplica{replica}, router)
	}
}

func TestRepeatedRemovalWaitsForTheLedger(t *testing.T) {
	for memberCount, buildRemoval := range map[int]func(*fixture) proto.Message{
		1: func(*fixture) proto.Message { return &korvelv1.LeaveRequest{} },
		2: func(f *fixture) proto.Message { return f.members[0].BuildCommit(nil, mls.NewRemoveProposal(1)) },
	} {
		runWithWrapper(t, memberCount, 0, wrapWithLedger, func(f *fixture) {
			f.cluster.Router(1).RegisterNodeHandler(servicepb.NodeMethodAppendLedger, func(request shard.Request) {
				request.Reply(nil, shard.ErrNotApplied)
			})
			removal, user := buildRemoval(f), f.members[0].User
			caller := &servicepb.Caller{User: user, DeviceKey: []byte(user), HandlesDeposits: true}
			for attempt := range 2 {
				ctx, cancel := context.WithTimeout(f.Context(), 3*time.Second)
				request := &servicepb.DeviceRequest{Caller: caller, Request: wrapRequest(f.id, removal)}
				if response, err := servicepb.ServeDevice.Call(ctx, f.cluster.Router(2), groupShard, request); err == nil {
					f.Errorf("attempt %d of %T has the response %v, expected a timeout", attempt, removal, response)
				}
				cancel()
				f.cluster.ChangeLeader(groupShard)
			}
		})
	}
}
