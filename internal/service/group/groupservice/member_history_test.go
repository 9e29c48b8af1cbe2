package groupservice

import (
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestEveryRetainedMembershipIsReadableAndNothingBetween(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		const membershipCount = 20
		committer := f.members[0]
		// Membership i has an Add at sequence 2+3i and epoch 1+2i, and a Remove. A message follows it.
		for range membershipCount {
			joiner := f.authority.NewMember("joiner")
			f.addMembers(committer, joiner)
			f.commitProposals(committer, joiner.BuildRemove())
			f.requireSuccess(committer, committer.BuildMessage("outside the memberships"))
		}
		time.Sleep(testRetention / 2)
		joiner := f.authority.NewMember("joiner")
		for index := range uint64(membershipCount) {
			sequence, epoch := 2+3*index, 1+2*index
			join := f.requireSuccess(joiner, &korvelv1.GetJoinRequest{MinSequence: sequence - 1}).GetJoin()
			records := f.fetchRecords(joiner, sequence-2).Records
			if join.Sequence != sequence || len(records) != 2 || records[0].Sequence != sequence {
				f.Fatalf("the join is at %d and has %d records, expected %d and 2", join.Sequence, len(records), sequence)
			}
			f.requireSuccess(joiner, &korvelv1.GetTreeRequest{Epoch: epoch})
			f.requireError(joiner, &korvelv1.GetTreeRequest{Epoch: epoch + 1}, korvelv1.Error_NOT_MEMBER)
		}
		time.Sleep(2 * testRetention)
		if rowCount := len(f.listRows()); rowCount > 8 {
			f.Fatalf("%d rows remain after the retention period, expected at most 8", rowCount)
		}
	})
}
