package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

// P7. The backup has a user's eviction, and lacks the recovery and the rejoin. One member rebuilds the group, and another
// then sends before the user's return.
func TestRecoveredUserReadsANewSendersMessageAfterAnOldSDKsRebuild(t *testing.T) {
	tier.SkipIfShort(t)
	for name, rebuilderOptions := range map[string][]option{"0.3.0": {withClientVersion3}, "control": nil} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			var err error
			h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1})
			h.requireNoError(err)
			defer h.Close()
			lost, rebuilder, sender, directory := h.enrolUser(), h.enrolUser(rebuilderOptions...), h.enrolUser(), t.TempDir()
			group := h.createGroup(rebuilder, sender, lost)
			h.evictUser(group, rebuilder, lost, h.linkDevice(lost))
			h.requireNoError(sender.SyncGroup(h.ctx, group))
			sender.Disconnect()
			rebuilder.Disconnect()
			h.requireNoError(h.Cluster.CreateBackup(h.ctx, directory))
			recovered := h.startDevice(engine.Recover, lost.User())
			h.requireNoError(recovered.SyncGroup(h.ctx, group))
			recovered.Disconnect()
			h.requireNoError(h.Cluster.RestoreBackup(h.ctx, directory))
			h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{}))

			rebuilder.Connect()
			h.requireSuccess(rebuilder.Send(h.ctx, group, []byte("follows the rebuild")))
			sender.Connect()
			position := grouptest.Must(sender.Send(h.ctx, group, []byte("precedes the return")))
			h.requireDelivery(group, rebuilder, sender)
			recovered.Connect()
			h.requireMessageAt(recovered, position)
		})
	}
}
