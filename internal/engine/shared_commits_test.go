package engine_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
)

func TestSharedCommitsReplaceFetchesOnlyWhileEnabled(t *testing.T) {
	h, shared := newHarness(t), engine.NewShared(0)
	withShared := func(config *engine.Config) { config.Shared, config.SelfUpdateInterval = shared, -1 }
	committer, follower, laggard := h.enrolUser(withShared), h.enrolUser(withShared), h.enrolUser(withShared)
	group := h.createGroup(committer, follower, laggard)
	var fetchCount atomic.Int64
	client := h.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
		if attempt.Request.GetFetch() != nil || attempt.Request.GetSubscribe().GetMaxRecordBytes() > 0 {
			fetchCount.Add(1)
		}
	}})
	if err := laggard.SetClient(client); !errors.Is(err, engine.ErrInvalidArgument) {
		t.Fatalf("SetClient of a connected device = %v, expected ErrInvalidArgument", err)
	}
	for _, commitCount := range []int{16, 0} {
		shared.SetSharedCommitCount(commitCount)
		laggard.Disconnect()
		position, err := committer.UpdateLeaf(h.ctx, group)
		h.requireNoError(errors.Join(err, follower.SyncGroup(h.ctx, group), laggard.SetClient(client)))
		laggard.Connect()
		h.waitUntil("the commit is applied", func() bool {
			state, _ := laggard.GetGroup(group)
			return state.Epoch > position.Epoch
		})
		if commitCount == 0 {
			// The records of a download precede its response, which Observe follows.
			h.waitUntil("a fetch is observed", func() bool { return fetchCount.Load() > 0 })
			continue
		}
		laggard.Disconnect() // This ends each call, so Observe has seen them all.
		if count := fetchCount.Load(); count > 0 {
			t.Errorf("%d fetches with %d shared commits", count, commitCount)
		}
	}
}
