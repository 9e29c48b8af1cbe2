//go:build linux && !race

package limitstest

import (
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestReservationsOfGroup(t *testing.T) {
	const turnQuota = 5
	l := startLargeTest(t)
	member := l.enrolUser("member")
	requireValue(l.device.AddMembers(l.ctx, l.group, "member"))
	lost := requireValue(l.StartDevice(l.ctx, l.device.LinkSibling, l.BuildConfig(heavyUser, "lost")))
	lostID, lostSession := lost.ID(), l.OpenSession(heavyUser, requireValue(lost.ExportSecrets()).DeviceKey)
	// With no SDK running, the leaf stays stale.
	l.requireNoError(l.device.Close())
	if _, err := lostSession.Call(l.ctx, wrapBody(&korvelv1.RevokeRequest{DeviceKey: lostID[:]})); err != nil {
		l.checkRefusal(err, korvelv1.Error_DEVICE_REVOKED, "")
	}
	request := &korvelv1.Request{GroupId: l.group[:], Body: wrapBody(&korvelv1.GetGroupInfoRequest{Reserve: true}).Body}
	for index := range turnQuota + 1 {
		reservedMs := requireValue(l.session.Call(l.ctx, request)).GetGroupInfo().ReservedMs
		if (reservedMs > 0) != (index < turnQuota) {
			t.Fatalf("turn %d lasts %d ms, expected exactly %d turns", index+1, reservedMs, turnQuota)
		}
		time.Sleep(time.Duration(reservedMs) * time.Millisecond)
	}
	requireValue(member.UpdateLeaf(l.ctx, l.group))
}

func TestUnusedRepairLeaseExpires(t *testing.T) {
	const term = 3 * time.Second
	t.Parallel()
	l := startLimitTest(t)
	member := l.OpenSession("member", requireValue(l.enrolUser("member").ExportSecrets()).DeviceKey)
	join := requireValue(l.device.AddMembers(l.ctx, l.group, "member"))
	requestLease := func(session *transport.Session) bool {
		request := &korvelv1.Request{
			GroupId: l.group[:], Body: wrapBody(&korvelv1.LeaseRepairRequest{AfterSequence: join.Sequence}).Body,
		}
		return requireValue(session.Call(l.ctx, request)).GetRepairLease().GetGranted()
	}
	start := time.Now()
	for requestLease(l.session) && !requestLease(member) {
	}
	if elapsed := time.Since(start); elapsed < term {
		t.Errorf("the first holder lost the lease after %v, expected at least %v", elapsed, term)
	}
}

func TestOpenJoinsOfKeyPackage(t *testing.T) {
	l := startLimitTest(t)
	member := l.enrolUser("member")
	claimed := requireValue(l.device.ClaimKeyPackage(l.ctx, "member"))
	add := mls.NewAddProposal(requireValue(mls.ParseKeyPackage(claimed.Data)))
	state, commits := requireValue(l.device.ExportSecrets()).Groups[l.group], make([]*korvelv1.CommitRequest, 500)
	for index := range commits {
		result := requireValue(state.Group.Commit(mls.CommitOptions{Proposals: []*mls.Proposal{add}}))
		commits[index] = &korvelv1.CommitRequest{
			Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(),
			Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
		}
	}
	var acceptedCount atomic.Int64
	l.runConcurrently(len(commits), func(index int) error {
		response, err := l.session.Call(l.ctx, &korvelv1.Request{GroupId: l.group[:], Body: wrapBody(commits[index]).Body})
		if err != nil {
			l.checkRefusal(err, korvelv1.Error_KEY_PACKAGE_REJECTED, "use")
		} else if response.GetCommit().Sequence != 0 {
			acceptedCount.Add(1)
		}
		return nil
	})
	// A ninth attempt cancels the open ones, so possibly none was accepted.
	if count := acceptedCount.Load(); count == 0 {
		requireValue(l.device.AddMembers(l.ctx, l.group, "member"))
	} else if count > 1 {
		t.Fatalf("%d commits with one KeyPackage were accepted, expected at most 1", count)
	}
	l.requireNoError(member.SyncGroup(l.ctx, l.group))
	l.requireNoError(l.device.SyncGroup(l.ctx, l.group))
	l.requireNoError(member.ReceiveProbe(l.ctx, requireValue(fixture.SendProbe(l.ctx, []engine.GroupID{l.group}, l.device))))
}
