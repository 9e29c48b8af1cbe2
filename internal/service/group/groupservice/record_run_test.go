package groupservice

import (
	"reflect"
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) getHead(user string, knownSequence uint64) servicepb.GroupHead {
	request := servicepb.NewGroupHeadsRequest([]servicepb.GroupTopic{{ID: f.id, User: user, KnownSequence: knownSequence}})
	response := grouptest.Must(servicepb.GetHeads.Call(f.Context(), f.cluster.Router(2), groupShard, request))
	return grouptest.Must(response.ListGroupHeads(1))[0]
}

func TestHeadHasStartOfMembershipForOldCursor(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, guest := f.members[0], f.members[1]
		f.commitProposals(owner, guest.BuildRemove())
		f.addMembers(owner, guest)
		for user, expected := range map[string]uint64{owner.User: 1, guest.User: 4} {
			if head := f.getHead(user, 2); head.FirstSequence != expected || head.ReadableSequence != servicepb.UnlimitedSequence {
				f.Errorf("the head for %s is %+v, expected a membership from record %d", user, head, expected)
			}
		}
	})
}

func TestRecordRunsDirectlyFollowTheirCursors(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.requireSuccess(f.members[0], f.members[0].BuildMessage("first"))
		request := &servicepb.ReadRecordsRequest{Cursors: []*korvelv1.GroupCursor{{GroupId: f.id[:], Sequence: 1}, {GroupId: f.id[:], Sequence: 3}}}
		runs := grouptest.Must(servicepb.ReadRecords.Call(f.Context(), f.cluster.Router(2), groupShard, request)).Runs
		var expected [][]byte
		for _, record := range f.fetchRecords(f.members[0], 1).Records {
			expected = append(expected, grouptest.Must(record.MarshalVT()))
		}
		if len(runs) != 2 || len(expected) != 2 || !reflect.DeepEqual(runs[0].Records, expected) || len(runs[1].Records) != 0 {
			f.Fatalf("the runs are %v, expected records 2 and 3, and none", runs)
		}
	})
}
