package groupservice

import (
	"slices"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// readAsDepositor calls read if the caller may make a deposit of epoch.
func (c *call) readAsDepositor(epoch uint64, read func(*group.View) error) error {
	return c.readSnapshot(func(view *group.View) error {
		if err := c.checkDepositor(view, epoch); err != nil {
			return err
		}
		return read(view)
	})
}

func (c *call) storeAttestation(request *korvelv1.DepositEscrowRequest) error {
	body := &grouppb.Command_StoreAttestation{}
	buildCommand := func(view *group.View) (err error) {
		if row := view.GetGroup(c.id); row.GetEpoch() == request.Epoch && row.GetEscrowUserCount() > 0 {
			body.StoreAttestation, err = view.BuildAttestation(c.id, request)
		}
		return err
	}
	err := c.runRead(func() error { return c.readAsDepositor(request.Epoch, buildCommand) })
	if err == nil && body.StoreAttestation != nil {
		_, err = c.proposeWrite(&grouppb.Command{Body: body})
	}
	return err
}

func (c *call) getEvictions(request *korvelv1.GetEvictionsRequest) (response *korvelv1.GetEvictionsResponse, err error) {
	err = c.runRead(func() error {
		return c.readAsDepositor(request.Epoch, func(view *group.View) error {
			response = view.GetEvictions(c.id, request.Epoch)
			if request.IncludeRejoiningUsers {
				response.RejoiningUsers = view.ListRejoiningUsers(c.id)
			}
			return nil
		})
	})
	return response, err
}

func (c *call) getCommitHistory(request *korvelv1.GetCommitHistoryRequest) (*korvelv1.GetCommitHistoryResponse, error) {
	response := &korvelv1.GetCommitHistoryResponse{}
	readRows := func(view *group.View) (err error) {
		if response.Commits, err = view.ListCommits(c.id, c.caller.User, request); err != nil || !request.IncludeTree {
			return err
		}
		row, err := view.GetEpochRow(c.id, request.FirstEpoch)
		response.Tree = &korvelv1.GetTreeResponse{GroupInfo: row.GetGroupInfo()}
		return err
	}
	return response, c.runRead(func() error {
		err := c.readSnapshot(readRows)
		if err == nil && request.IncludeTree {
			response.Tree.Tree, err = c.marshalTree(request.FirstEpoch)
		}
		return err
	})
}

// mayLeaveEvictedUsers follows an accepted commit.
func (c *handshakeCall) mayLeaveEvictedUsers() bool {
	isEviction := func(change *grouppb.MemberChange) bool { return change.State == korvelv1.Membership_EVICTED }
	return c.hasEvictedUsers || c.admission != nil && slices.ContainsFunc(c.admission.Command.Changes, isEviction)
}
