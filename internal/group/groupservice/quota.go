package groupservice

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const chargeIDBytes = 16

// chargeInvitations charges the commit's new members to its sender's account. It returns nil if there
// are none.
func (c *handshakeCall) chargeInvitations() (*servicepb.Inviter, error) {
	var invitees []string
	for _, join := range c.admission.Joins {
		if join.IsInvitation {
			invitees = append(invitees, join.Attempt.User)
		}
	}
	if len(invitees) == 0 {
		return nil, nil
	}
	// Until the next removal, at most one commit can add these users. So one that lost its epoch is free.
	slices.Sort(invitees)
	chargeID := sha256.Sum256(fmt.Appendf(nil, "%x %d %q", c.id, c.lastRemovalSequence, invitees))
	destination := servicepb.LocateAccount(c.router.Layout(), c.caller.User)
	response, err := servicepb.Charge.Call(c.ctx, c.router, destination, &servicepb.ChargeRequest{
		User: c.caller.User, DeviceKey: c.caller.DeviceKey, MembershipCount: uint64(len(invitees)), ChargeId: chargeID[:chargeIDBytes],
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
func (c *call) leaveGroup() error {
	if err := c.requestLeave(); err != nil {
		return err
	}
	member, _, err := c.readRemoval(c.caller.User)
	if err != nil {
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
