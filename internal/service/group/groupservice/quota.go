package groupservice

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const chargeIDBytes = 16

// listChargedUsers returns the new members among joins, and appends the former ones to replaced. The leaves of a
// rebuild are free. Those of evicted users are not, because a member can cause evictions.
func (c *handshakeCall) listChargedUsers(joins []*servicepb.PrepareJoin, replaced []string) (invitees, _ []string, err error) {
	for _, join := range joins {
		if join.IsInvitation {
			invitees = append(invitees, join.Attempt.User)
		}
	}
	if len(invitees) > 0 && c.lastRemovalSequence != 0 {
		err = c.readSnapshot(func(view *group.View) error {
			invitees = slices.DeleteFunc(invitees, func(user string) bool {
				member := view.GetMember(c.id, user)
				if member != nil {
					replaced = append(replaced, user)
				}
				return member != nil
			})
			return nil
		})
	}
	if c.restoreSequence != 0 {
		replaced = nil
	}
	return invitees, replaced, err
}

// chargeLeaves charges the caller's account, which refuses a revoked device.
func (c *call) chargeLeaves(invitees, replaced []string) (*servicepb.Inviter, error) {
	// A commit that lost its epoch is free. Another replacement of the same leaves adds nothing to a resync.
	slices.Sort(invitees)
	slices.Sort(replaced)
	chargeID := sha256.Sum256(fmt.Appendf(nil, "%x %q %q", c.id, invitees, replaced))
	destination := servicepb.LocateAccount(c.router.Layout(), c.caller.User)
	response, err := servicepb.Charge.Call(c.ctx, c.router, destination, &servicepb.ChargeRequest{
		User: c.caller.User, DeviceKey: c.caller.DeviceKey, ChargeId: chargeID[:chargeIDBytes],
		MembershipCount: uint64(len(invitees)), ReplacementCount: uint64(len(replaced)),
	})
	if err != nil {
		return nil, newAccountUnavailableError(destination, err)
	} else if response.Error != nil {
		return nil, response.Error
	}
	return response.Inviter, nil
}

// leaveGroup returns once the user's account has freed the group's slot. The removal of the leaf needs a
// commit, which the other members may never make.
func (c *call) leaveGroup(request *korvelv1.LeaveRequest) error {
	if err := c.requestLeave(request); err != nil {
		return err
	}
	member, _, err := c.readRemoval(c.caller.User)
	if err != nil || isLeaveOutdated(request, member) {
		return err
	}
	report := group.BuildLeaveReport(c.id, c.caller.User, member)
	destination := servicepb.LocateAccount(c.router.Layout(), c.caller.User)
	reports := &servicepb.MembershipReports{Reports: []*servicepb.MembershipReport{report}}
	if _, err := servicepb.ReportMemberships.Call(c.ctx, c.router, destination, reports); err != nil {
		return korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "shard %s has not confirmed the leave: %v", destination, err)
	}
	return nil
}
