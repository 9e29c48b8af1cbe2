package groupservice

import (
	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (c *call) depositEscrow(request *korvelv1.DepositEscrowRequest) error {
	body := &grouppb.Command_DepositEscrow{}
	err := c.readSnapshot(func(view *group.View) (err error) {
		if view.GetMember(c.id, c.caller.User).GetState() != korvelv1.Membership_MEMBER {
			return group.NewNotMemberError(c.id, c.caller.User)
		}
		body.DepositEscrow, err = view.ListEscrowUsers(c.id).BuildDeposit(request)
		return err
	})
	if err != nil {
		return err
	}
	if body.DepositEscrow == nil {
		return c.replica.ReadBarrier(c.ctx)
	}
	_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: body})
	return err
}

func (c *call) getEscrow(request *korvelv1.GetEscrowRequest) (response *korvelv1.GetEscrowResponse, err error) {
	err = c.runRead(func() error {
		return c.readSnapshot(func(view *group.View) (err error) {
			response, err = view.GetEscrow(c.id, c.caller.User, c.caller.DeviceKey, request.Epoch)
			return err
		})
	})
	return response, err
}
