package groupservice

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/ledger/ledgertest"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func buildLedgerWrapper(archive *ledgertest.Archive) func(*fixture, shard.ServiceFactory) shard.ServiceFactory {
	return func(f *fixture, factory shard.ServiceFactory) shard.ServiceFactory {
		return archive.WrapFactory(f, factory)
	}
}

func TestRemovalIsAnsweredWithTheLedger(t *testing.T) {
	runWithWrapper(t, 2, buildLedgerWrapper(&ledgertest.Archive{}), func(f *fixture) {
		f.requireSuccess(f.members[0], f.members[0].BuildCommit(nil, mls.NewRemoveProposal(1)))
	})
}

func TestRepeatedRemovalWaitsForTheLedger(t *testing.T) {
	for memberCount, buildRemoval := range map[int]func(*fixture) proto.Message{
		1: func(*fixture) proto.Message { return &korvelv1.LeaveRequest{} },
		2: func(f *fixture) proto.Message { return f.members[0].BuildCommit(nil, mls.NewRemoveProposal(1)) },
	} {
		archive := &ledgertest.Archive{}
		runWithWrapper(t, memberCount, buildLedgerWrapper(archive), func(f *fixture) {
			archive.IsStalled.Store(true)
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
