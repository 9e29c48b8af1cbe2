package groupservice

import (
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestPauseOutlastsALongRoundTripButNoRequestDoes(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, committer := f.members[0], f.members[1]
		late := sender.BuildMessage("late")
		late.CommitPauseMs = 4500
		f.addMembers(committer, f.authority.NewMember("joiner"))
		f.requireError(sender, late, korvelv1.Error_WRONG_EPOCH)
		start := time.Now()
		for range 2 {
			f.requireConflict(committer, committer.BuildCommit(nil))
		}
		if elapsed := time.Since(start); elapsed != 2*maxWaitTime {
			f.Fatalf("two commits were held for %v, expected %v", elapsed, 2*maxWaitTime)
		}
		f.syncMembers(sender)
		f.requireSuccess(sender, sender.BuildMessage("again"))
		f.commitProposals(committer)
	})
}

func TestSealEndsAPause(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, committer, owner := f.members[0], f.members[1], f.members[2]
		late := sender.BuildMessage("late")
		late.CommitPauseMs = 5000
		f.sealMember(owner, 1, generateDeviceKey())
		f.refreshMember(owner, 1)
		f.requireError(sender, late, korvelv1.Error_WRONG_EPOCH)
		f.syncMembers(committer)
		start, expectedSequence := time.Now(), committer.Cursor+1
		response := f.startRequest(committer, committer.BuildCommit(nil))
		time.Sleep(time.Second)
		f.sealMember(owner, 2, generateDeviceKey())
		f.requireSequence(<-response, expectedSequence)
		if elapsed := time.Since(start); elapsed < time.Second || elapsed > 1500*time.Millisecond {
			f.Fatalf("the commit took %v, expected it to wait for 1s, until the seal", elapsed)
		}
	})
}
