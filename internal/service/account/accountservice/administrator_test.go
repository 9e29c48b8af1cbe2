package accountservice

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
)

func TestDeactivationCheckAsksAShardAsSoonAsItIsAvailable(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		checker := &DeactivationChecker{Router: f.cluster.Router(1)}
		for _, isAvailable := range []bool{false, true} {
			f.cluster.SetAvailable(shard.NewID(shard.KindAccount, 0), isAvailable)
			_, isComplete := checker.CheckIdentity(f.Context(), &signin.Identity{User: testUser, Subject: testUser}, false)
			requireEqual(f, "isComplete", isComplete, isAvailable)
		}
	})
}

func TestLeaderCopiesDeactivationsToOtherShards(t *testing.T) {
	runWithAccountShards(t, 2, func(f *fixture) {
		checker := &DeactivationChecker{Router: f.cluster.Router(1)}
		ownShard := servicepb.LocateAccount(checker.Router.Layout(), testUser)
		otherShard := shard.NewID(shard.KindAccount, 1-ownShard.Index())
		f.cluster.SetAvailable(otherShard, false)
		mustSucceed(DeactivateAccount.Call(f.Context(), checker.Router, ownShard, &servicepb.DeviceRequest{
			Caller: &servicepb.Caller{User: testUser, Administrator: "admin"},
		}))
		f.cluster.ChangeLeader(ownShard)
		f.cluster.SetAvailable(otherShard, true)
		advanceClock(time.Second)
		f.cluster.SetAvailable(ownShard, false)
		for user, expected := range map[string]bool{testUser: true, "ama": false} {
			isDeactivated, isComplete := checker.WaitForAnyShard(f.Context(), &signin.Identity{User: "renamed", Subject: user})
			requireEqual(f, "isComplete", isComplete, true)
			requireEqual(f, "isDeactivated of "+user, isDeactivated, expected)
		}
	})
}
