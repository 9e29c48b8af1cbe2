package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/group/grouptest"
	"korvel.example/korvel/internal/servicepb"
)

func (f *fixture) getHead(user string, knownSequence uint64) servicepb.GroupHead {
	request := servicepb.NewGroupHeadsRequest([]servicepb.GroupTopic{{ID: f.id, User: user, KnownSequence: knownSequence}})
	response := grouptest.Must(servicepb.GetHeads.Call(f.Context(), f.cluster.Router(2), groupShard, request))
	return grouptest.Must(response.ListGroupHeads(1))[0]
}

func TestHeadComparisonReturnsMissedRecordsButNoRemoval(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, known := f.members[0], f.getHead("", 0).HeadSequence
		f.requireSuccess(owner, owner.BuildMessage("first"))
		f.requireSuccess(owner, owner.BuildMessage("second"))
		if head := f.getHead("", known); head.HeadSequence != known+2 || len(head.Records) != 2 || head.Records[0].Sequence != known+1 {
			f.Fatalf("the head is %v, expected the 2 records after %d", head, known)
		}
		f.commitProposals(owner, f.members[1].BuildRemove())
		if head := f.getHead("", known); head.LastRemovalSequence != known+3 || len(head.Records) != 0 {
			f.Fatalf("the head is %v, expected a removal and no records", head)
		}
	})
}
