package groupservice

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestWelcomeCancelsTheEvictionOfASkippedUser(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		rebuilder, skipped := f.members[0], f.members[1]
		f.restoreGroup()
		f.syncMembers(rebuilder, rebuilder)
		f.resyncMember(rebuilder)
		finish := &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence}
		f.requireError(rebuilder, finish, korvelv1.Error_REBUILD_REQUIRED)
		f.commitProposals(rebuilder)
		f.requireProposalCount(rebuilder, 1)
		f.commitProposals(rebuilder, skipped.BuildRemove(), skipped.BuildAdd())
		f.requireProposalCount(rebuilder, 0)
		f.requireSuccess(rebuilder, finish)
	})
}
