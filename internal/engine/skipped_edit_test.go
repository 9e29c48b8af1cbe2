package engine_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestEditSucceedsIfAResyncSkipsItsCarryingCommit(t *testing.T) {
	tier.SkipIfShort(t)
	for _, kind := range []engine.MemberChangeKind{engine.MemberRemoved, engine.MemberAdded} {
		t.Run(kind.String(), func(t *testing.T) {
			h := newHarness(t)
			// On a loaded machine, the edits may not be queued together.
			for isCarried := false; !isCarried; {
				isCarried = h.runSkippedEdit(kind)
			}
		})
	}
}

// setRoundTrip replaces a commit's measured round trip. The shortest one gets the next turn, which lasts for two.
func setRoundTrip(request *korvelv1.Request, roundTripMs uint32) {
	if commit := request.GetCommit(); commit.GetRoundTripMs() > 0 {
		commit.RoundTripMs = roundTripMs
	}
}

// runSkippedEdit checks the author's result if the other member's commit has carried the edit, which it reports.
func (h *harness) runSkippedEdit(kind engine.MemberChangeKind) bool {
	p, committerProxy, bystanderProxy := h.startProxy(), h.startProxy(), h.startProxy()
	author := h.enrolUser(p.configureDevice, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	committer, target, bystander := h.enrolUser(committerProxy.configureDevice), h.enrolUser(), h.enrolUser(bystanderProxy.configureDevice)
	group, editMembers := h.createGroup(committer, author, bystander), author.AddMembers
	if kind == engine.MemberRemoved {
		h.requireSuccess(author.AddMembers(h.ctx, group, target.User()))
		editMembers = author.RemoveMembers
	}
	var commitCount atomic.Int64
	var corruptsCommits atomic.Bool
	corruptCommit := func(record *korvelv1.Record) {
		if record.Kind == korvelv1.Record_COMMIT && corruptsCommits.Load() {
			record.Body, record.Abridgement = []byte("malformed"), nil
		}
	}
	p.setRecordEditor(corruptCommit)
	p.setExchangeEditor(func(_ *korvelv1.Request, response *korvelv1.Response) {
		for _, record := range response.GetCommit().GetConflict().GetRecords() {
			corruptCommit(record)
		}
	})
	observeAuthor := func(request *korvelv1.Request) {
		setRoundTrip(request, 2000)
		if request.GetGetGroupInfo() != nil {
			corruptsCommits.Store(false)
		}
	}
	p.observeRequest.Store(&observeAuthor)
	// The bystander loses an epoch and leaves its turn unused, so that both edits are queued.
	committerErrors, hasTurn, isFinished := make(chan error, 2), make(chan struct{}), make(chan struct{})
	defer close(isFinished)
	observeBystander := func(request *korvelv1.Request) {
		if request.GetCommit() == nil {
			return
		}
		setRoundTrip(request, 750)
		switch commitCount.Add(1) {
		case 1:
			committerErrors <- getError(committer.UpdateLeaf(h.ctx, group))
		case 2:
			close(hasTurn)
			<-isFinished
		}
	}
	h.requireNoError(bystander.SyncGroup(h.ctx, group))
	bystanderProxy.observeRequest.Store(&observeBystander)
	go func() { _, _ = bystander.Commit(h.ctx, group, engine.Change{UpdateLeaf: true}) }()
	select {
	case <-hasTurn:
	case <-h.ctx.Done():
		h.Fatal("the bystander has not repeated its commit")
	}
	h.requireNoError(author.SyncGroup(h.ctx, group))
	corruptsCommits.Store(true)
	isSubmitted := make(chan struct{})
	reportSubmission := sync.OnceFunc(func() { close(isSubmitted) })
	observeCommitter := func(request *korvelv1.Request) {
		setRoundTrip(request, 1000)
		if request.GetCommit() != nil {
			reportSubmission()
		}
	}
	committerProxy.observeRequest.Store(&observeCommitter)
	go func() {
		defer reportSubmission()
		committerErrors <- getError(committer.RemoveMembers(h.ctx, group, bystander.User()))
	}()
	<-isSubmitted
	position, editErr := editMembers(h.ctx, group, target.User())
	h.requireNoError(<-committerErrors)
	h.requireNoError(<-committerErrors)
	for carryingSequence := uint64(0); ; {
		event, err := committer.Receive(h.ctx)
		h.requireNoError(err)
		if slices.Contains(event.Changes, engine.MemberChange{User: bystander.User(), Kind: engine.MemberRemoved}) {
			carryingSequence = event.Sequence
		} else if slices.Contains(event.Changes, engine.MemberChange{User: target.User(), Kind: kind}) {
			if editErr != nil || position.Sequence != event.Sequence {
				h.Fatalf("the call returned %v and %v, expected sequence %d", position, editErr, event.Sequence)
			}
			h.Logf("the edit has sequence %d, and the other member's commit %d", event.Sequence, carryingSequence)
			return event.Sequence == carryingSequence
		}
	}
}
