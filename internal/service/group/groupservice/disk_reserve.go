package groupservice

import (
	"slices"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// checkDiskSpace lets a commit use the disk reserve only if it serves a revocation: it refreshes
// or removes a leaf and adds nobody, or it returns an evicted user.
func (c *handshakeCall) checkDiskSpace(admission *group.Admission) error {
	err := c.replica.CheckDiskSpace()
	if err == nil {
		return nil
	}
	endsAccess := slices.ContainsFunc(admission.Command.Changes, func(change *grouppb.MemberChange) bool {
		return change.JoinKind == korvelv1.GetJoinResponse_UNSPECIFIED || change.IsDelegated
	})
	if c.isRefresh() || c.member.State == korvelv1.Membership_EVICTED || endsAccess && len(admission.Command.WelcomeParts) == 0 {
		return nil
	}
	return err
}
