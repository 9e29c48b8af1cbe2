package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/servicepb"
)

func (f *fixture) compareHead(knownSequence uint64) *servicepb.GroupHead {
	request := &servicepb.HeadsRequest{Topics: []*servicepb.Topic{{Key: f.id[:], KnownSequence: knownSequence}}}
	heads, err := servicepb.GetHeads.Call(f.Context(), f.cluster.Router(2), groupShard, request)
	if err != nil {
		f.Fatal(err)
	}
	return heads.Groups[0]
}

func TestHeadComparisonReturnsMissedRecordsButNoRemoval(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, known := f.members[0], f.compareHead(0).HeadSequence
		f.requireSuccess(owner, owner.BuildMessage("first"))
		f.requireSuccess(owner, owner.BuildMessage("second"))
		if head := f.compareHead(known); head.HeadSequence != known+2 || len(head.Records) != 2 || head.Records[0].Sequence != known+1 {
			f.Fatalf("the head is %v, expected the 2 records after %d", head, known)
		}
		f.commitProposals(owner, f.members[1].BuildRemove())
		if head := f.compareHead(known); head.LastRemovalSequence != known+3 || len(head.Records) != 0 {
			f.Fatalf("the head is %v, expected a removal and no records", head)
		}
	})
}
