package engine_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAbridgedCommitIsAppliedOrFetchedAgain(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p := h.startProxy()
	var applied atomic.Pointer[engine.Observation]
	receiver := h.enrolUser(p.configureDevice, func(config *engine.Config) {
		config.Observe = func(observation engine.Observation) {
			if observation.Kind == engine.ObservedCommit {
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

// returnAfterLargeCommit returns the sizes of the commits that a device receives when it catches up by a fetch.
func returnAfterLargeCommit(t *testing.T, editRecord func(*korvelv1.Record)) (bodySizes []int) {
	const offlineCount = 120 // Their ciphertexts exceed korvelv1.MinAbridgedFetchBytes.
	h := newHarness(t)
	p := h.startProxy()
	receiver, committer := h.enrolUser(p.configureDevice), h.enrolUser()
	group := h.createGroup(committer, receiver)
	h.requireSuccess(committer.AddMembers(h.ctx, group, h.enrolOfflineUsers(committer, offlineCount)...))
	h.requireNoError(receiver.SyncGroup(h.ctx, group))
	var mutex sync.Mutex
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		mutex.Lock()
		defer mutex.Unlock()
		frame.GroupUpdates = nil
		for _, response := range frame.Responses {
			for _, record := range response.GetFetch().GetRecords() {
				if record.Kind == korvelv1.Record_COMMIT {
					editRecord(record)
					bodySizes = append(bodySizes, len(record.Body))
				}
			}
		}
	})
	h.requireSuccess(committer.UpdateLeaf(h.ctx, group))
	position, err := committer.Send(h.ctx, group, nil)
	h.requireNoError(errors.Join(err, receiver.SyncGroup(h.ctx, group)))
	h.requireMessageAt(receiver, position)
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Compact(slices.Clone(bodySizes))
}

func TestFetchedCommitIsAbridgedUnlessThatFormFails(t *testing.T) {
	tier.SkipIfShort(t)
	const maxAbridgedBytes = korvelv1.MinAbridgedFetchBytes / 4
	t.Run("valid", func(t *testing.T) {
		if sizes := returnAfterLargeCommit(t, func(*korvelv1.Record) {}); len(sizes) != 1 || sizes[0] > maxAbridgedBytes {
			t.Errorf("fetched commits of %v bytes, expected one of at most %d", sizes, maxAbridgedBytes)
		}
	})
	t.Run("damaged", func(t *testing.T) {
		sizes := returnAfterLargeCommit(t, func(record *korvelv1.Record) {
			if record.Abridgement != nil {
				record.Abridgement.LeafCiphertexts = nil
			}
		})
		if len(sizes) < 2 || sizes[0] > maxAbridgedBytes || slices.Max(sizes) < korvelv1.MinAbridgedFetchBytes {
			t.Errorf("fetched commits of %v bytes, expected the abridged and then the complete form", sizes)
		}
	})
}

// The records behind such commits must not keep the queue space that the fetches wait for.
func TestFullQueuesDrainBehindUnusableAbridgedCommits(t *testing.T) {
	tier.SkipIfShort(t)
	const groupCount, messagesPerGroup = 5, 12
	h := newHarness(t)
	p := h.startProxy()
	receiver, committer := h.enrolUser(p.configureDevice, withStore(nil)), h.enrolUser()
	members := []*fixture.Device{receiver}
	for range 8 {
		members = append(members, h.enrolUser())
	}
	groups := make([]engine.GroupID, groupCount)
	for index := range groups {
		groups[index] = h.createGroup(committer, members...)
	}
	for _, member := range members[1:] {
		h.requireNoError(member.Close())
	}
	p.setRecordEditor(func(record *korvelv1.Record) {
		if record.Abridgement != nil {
			record.Abridgement.LeafCiphertexts = nil
		}
	})
	const inboxFillCount = 8 // Messages for each group. Together they exceed the capacity of the inbox.
	h.sendFlood(committer, groups, inboxFillCount)
	h.requireNoError(receiver.Sync(h.ctx))
	for _, group := range groups {
		h.requireSuccess(committer.UpdateLeaf(h.ctx, group))
	}
	for index, lastSequence := range h.sendFlood(committer, groups, messagesPerGroup) {
		h.waitUntil("the last message was pushed", func() bool {
			_, head := receiver.GetBacklogSequences(groups[index])
			return head == lastSequence
		})
	}
	for range groupCount * (inboxFillCount + messagesPerGroup) {
		h.receiveEvent(receiver, engine.EventMessage)
	}
}

func TestMalformedCommitIsJudgedInItsAbridgedForm(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	receiver, committer := h.enrolUser(p.configureDevice), h.enrolUser()
	members := []*fixture.Device{receiver}
	for range 8 {
		members = append(members, h.enrolUser())
	}
	group := h.createGroup(committer, members...)
	h.requireDelivery(group, committer, receiver)
	var damagedSequence atomic.Uint64
	p.setRecordEditor(func(record *korvelv1.Record) {
		if ciphertexts := record.Abridgement.GetLeafCiphertexts(); len(ciphertexts) == 1 && damagedSequence.CompareAndSwap(0, record.Sequence) {
			ciphertexts[0][len(ciphertexts[0])-1] ^= 1
		}
	})
	position, err := committer.UpdateLeaf(h.ctx, group)
	h.requireNoError(err)
	// The complete commit is valid, so a device that fetches it reports nothing.
	if event := h.receiveEvent(receiver, engine.EventMalformedCommit); event.Sequence != position.Sequence {
		t.Errorf("the event is for sequence %d, expected %d", event.Sequence, position.Sequence)
	}
}
