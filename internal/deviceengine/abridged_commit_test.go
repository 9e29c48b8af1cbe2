package deviceengine_test

import (
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAbridgedCommitIsAppliedOrFetchedAgain(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	var applied atomic.Pointer[deviceengine.Observation]
	receiver := h.enrolUser(p.configureDevice, func(config *deviceengine.Config) {
		config.Observe = func(observation deviceengine.Observation) {
			if observation.Kind == deviceengine.ObservedCommit {
				applied.Store(&observation)
			}
		}
	})
	committer, members := h.enrolUser(), []*fixture.Device{receiver}
	for range 8 {
		members = append(members, h.enrolUser())
	}
	group := h.createGroup(committer, members...)
	h.requireNoError(receiver.Sync(h.ctx))
	for _, isDamaged := range []bool{false, true} {
		var pushedSequence atomic.Uint64
		p.setRecordEditor(func(record *korvelv1.Record) {
			if record.Abridgement == nil {
				return
			} else if count := len(record.Abridgement.LeafCiphertexts); count != 1 {
				t.Errorf("the push has %d leaf ciphertexts, expected 1", count)
			} else if isDamaged {
				record.Abridgement.LeafCiphertexts = nil
			}
			pushedSequence.Store(record.Sequence)
		})
		h.requireDelivery(group, committer, receiver)
		h.requireSuccess(committer.UpdateLeaf(h.ctx, group))
		h.requireDelivery(group, committer, receiver)
		if last := applied.Load(); last.Sequence != pushedSequence.Load() || last.IsAbridged == isDamaged {
			t.Errorf("with isDamaged %t, commit %d was applied with IsAbridged %t, expected commit %d and %t",
				isDamaged, last.Sequence, last.IsAbridged, pushedSequence.Load(), !isDamaged)
		}
	}
}
