package groupservice

import (
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Each user of a chain adds the next. A name starts with its organization, and the owner leaves on another device.
func TestOwnersLeaveConfinesNoAdministrator(t *testing.T) {
	for chain, expectedCount := range map[string]uint32{
		"foreign-1 foreign-2":        2,
		"home-1 foreign-1":           2,
		"partner-1 foreign-1":        2,
		"home-1 partner-1 foreign-1": 3,
	} {
		t.Run(chain, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				query, inviter := f.startTheft(), f.members[0]
				query.ForeignUsers = map[string]bool{f.members[1].User: false}
				for user := range strings.FieldsSeq(chain) {
					query.ForeignUsers[user] = strings.HasPrefix(user, "foreign")
					added := f.authority.NewMember(user)
					f.addMembers(inviter, added)
					inviter = added
				}
				caller := &servicepb.Caller{User: query.User, DeviceKey: []byte("phone")}
				leave := &servicepb.DeviceRequest{Caller: caller, Request: wrapRequest(f.id, &korvelv1.LeaveRequest{})}
				grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, leave))
				f.commitServiceProposals(f.members[1])
				query.IsAdministrator, query.Organizations = true, []string{"home", "partner"}
				f.requireUndo(query, expectedCount)
			})
		})
	}
}

// Only for an invitation does the account check the inviter's organization.
func TestReadditionOfAnExpelledUserIsAnInvitation(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		accomplice, query := f.addAccomplice()
		f.requireUndo(query, 1)
		colleague := f.members[1]
		f.syncMembers(colleague)
		var request servicepb.PrepareJoinRequest
		f.cluster.SetInterceptor(func(_ shard.ID, method shard.Method, payload []byte) shardtest.Fault {
			if method == servicepb.MethodPrepareJoin {
				_ = request.UnmarshalVT(payload) // The check below covers a failure.
			}
			return shardtest.NoFault
		})
		f.requireSuccess(colleague, colleague.BuildCommit(colleague.Proposals, accomplice.BuildAdd()))
		if len(request.Joins) != 1 || !request.Joins[0].IsInvitation {
			f.Fatalf("the joins are %v, expected one invitation", request.Joins)
		}
	})
}

func TestUndoLooksUpOrganizationsWithoutTheGroupsLock(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		_, query := f.addAccomplice()
		f.commitProposals(f.members[1], f.members[0].BuildRemove())
		isLookingUp, release := make(chan struct{}), make(chan struct{})
		signal := sync.OnceFunc(func() { close(isLookingUp) })
		f.cluster.SetInterceptor(func(id shard.ID, method shard.Method, _ []byte) shardtest.Fault {
			if id == groupShard || method != servicepb.LookUpAccounts.Method {
				return shardtest.NoFault
			}
			signal()
			<-release
			return shardtest.DropRequest
		})
		query.IsAdministrator, query.Organizations = true, []string{"home"}
		query.Undo = &korvelv1.UndoMembershipChangesRequest{All: true, GroupIds: [][]byte{f.id[:]}}
		go func() { _, _ = servicepb.UndoChanges.Call(f.Context(), f.cluster.Router(1), groupShard, query) }()
		<-isLookingUp
		start := time.Now()
		time.AfterFunc(time.Second, func() { close(release) })
		f.commitProposals(f.members[1])
		if duration := time.Since(start); duration >= time.Second {
			f.Errorf("the commit took %s, expected no wait for the lookup", duration)
		}
		<-release
	})
}
