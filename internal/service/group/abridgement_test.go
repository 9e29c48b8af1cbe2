package group_test

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRecordRunsHaveTheAbridgementPlan(t *testing.T) {
	g := newTestGroup(12)
	request := g.creator.BuildCommit(nil)
	request.AbridgedSignature = make([]byte, 65)
	if _, err := g.admitCommit(request); err == nil {
		t.Error("an abridged_signature of 65 bytes was admitted")
	}
	request.AbridgedSignature = make([]byte, 64)
	result := g.applyAdmission(grouptest.Must(g.admitCommit(request)))
	var plan servicepb.AbridgementPlan
	err := group.ReadSnapshot(g.store, func(view *group.View) error {
		read := &servicepb.ReadRecordsRequest{Cursors: []*korvelv1.GroupCursor{{GroupId: g.id[:], Sequence: result.Sequence - 1}}}
		return plan.UnmarshalVT(grouptest.Must(view.ReadRecordRuns(read)).Runs[0].AbridgementPlans[0])
	})
	if err != nil || len(plan.LeafUsers) != 11 || slices.Index(plan.LeafUsers, servicepb.HashUser("user7")) != 6 {
		t.Errorf("the plan has the users %v and the error %v, expected user1 to user11", plan.LeafUsers, err)
	}
}
