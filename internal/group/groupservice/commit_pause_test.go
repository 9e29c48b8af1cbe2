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
