package rafthost

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCollectedEntryIsAppliedOnceBeforeTheStateIsReplaced(t *testing.T) {
	host, _ := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	r := host.getReplicas()[followerShard]
	err := host.awaitLoop(func(done func(error)) {
		host.deliverMessage(followerShard, buildCommittedAppend(2))
		r.processReady()
		host.loop.runAfterSync(func() {
			r.processReady()
			if len(r.nextBatch.entries) != 1 {
				t.Errorf("the follower collected %d entries, expected 1", len(r.nextBatch.entries))
			}
			r.replaceState(func() (appliedState, error) { return r.applier.state, nil }, func() {
				if observed := r.service.(*recordingService).observed; r.applied.Index != 2 || len(observed) != 1 || len(r.nextBatch.entries) != 0 {
					t.Errorf("applied %v with results %v, expected index 2, one result and no collected entry", r.applied, observed)
				}
				done(nil)
			})
		})
	})
	if err != nil {
		t.Fatal(err)
	}
}
