package accountservice

import (
	"testing"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/signin"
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
