package account

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) recordSeal(progress *accountpb.SealProgress) {
	body := &accountpb.Command_RecordSeal{RecordSeal: progress}
	Apply(f.store, &accountpb.Command{Caller: &servicepb.Caller{User: testUser}, UnixMs: f.unixMs, Body: body})
}

// newSealAction does what an account's leader does at any time after a revocation. skipsAbsentUser
// plants a bug: a group shard stores no minimum for a user who has not joined yet.
func newSealAction(skipsAbsentUser bool) action {
	return action{"start sealing", func(m *model) bool {
		count, requests := m.getAccount().RevocationCount, BuildSealRequests(m.store, testUser, testLayout)
		for id, request := range requests {
			progress := &accountpb.SealProgress{RevocationCount: count}
			for _, other := range testLayout.ListShards(id.Kind()) {
				if other != id && requests[other] != nil {
					progress.UnsealedShards = append(progress.UnsealedShards,
						&accountpb.SealProgress_Shard{Id: uint32(other), GroupCount: 1})
				}
			}
			m.network[fmt.Sprintf("seal %s at count %d", id, count)] = func(m *model) {
				isAbsent := false
				m.readGroups(func(view *group.View) { isAbsent = view.GetMember(group.ID(request.GroupIds[0]), testUser) == nil })
				if !isAbsent || !skipsAbsentUser {
					m.applyGroupCommand(&grouppb.Command{Body: &grouppb.Command_Seal{Seal: request}})
				}
				m.network[fmt.Sprintf("record seal of %s at count %d", id, count)] = func(m *model) { m.recordSeal(progress) }
			}
		}
		return len(requests) > 0
	}}
}

// checkSeals checks P8: a group with a stale leaf is either sealed or reported as unsealed.
func (m *model) checkSeals() {
	statuses := m.listStatuses()
	for index := range modelGroupCount {
		_, member := m.getGroupState(index)
		isStale := func(count uint64) bool {
			return member.GetState() == korvelv1.Membership_MEMBER && member.RevocationCount < count
		}
		var isSealed bool
		m.readGroups(func(view *group.View) {
			isSealed = view.GetGroup(group.ID(buildGroupID(index))).GetStaleLeafCount() > 0
		})
		if isSealed && !isStale(m.getAccount().RevocationCount) {
			m.reportViolation("group %d is sealed without a stale leaf", index)
		}
		for _, status := range statuses {
			isReportedUnsealed := !status.Sealed && slices.ContainsFunc(status.Pending, func(pending *korvelv1.PendingGroup) bool {
				return !pending.Sealed && bytes.Equal(pending.GroupId, buildGroupID(index))
			})
			if isStale(status.RevocationCount) && !isSealed && !isReportedUnsealed {
				m.reportViolation("P8: group %d accepts messages for a stale leaf but the status is {%v}", index, status)
			}
		}
	}
}

func TestInterleavingsDetectSealThatMissesAJoin(t *testing.T) {
	if err := newExploration([]action{addAction, revokeAction, newSealAction(true)}).visitState(newModel(t)); err == nil {
		t.Fatal("the exploration found no violation although a seal ignored an open join attempt")
	}
}
