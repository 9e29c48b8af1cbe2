package accountservice

import (
	"context"
	"errors"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/account"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	maxSyncBytes     = 2 << 20
	linkWaitTimeout  = 2 * time.Second
	linkPollInterval = 10 * time.Millisecond
)

// deviceCall is one request of one caller.
type deviceCall struct {
	*service
	ctx      context.Context
	caller   *servicepb.Caller
	deadline traffic.Deadline
	// isFromGateway is set if a gateway-only node has sent the request. No shard trusts it for a credential or an administrator.
	isFromGateway bool
}

func isFromGateway(request shard.Request) bool {
	return request.Sender != nil && request.Sender.Role == pki.RoleGateway
}

// serveDevice replies with a refusal as a Response, and with an error of the shard as an error.
func (s *service) serveDevice(request shard.Request) {
	replyWithoutReceipt, reply := request.Reply, ledger.AttachLogReceipt(s.replica, request.Reply)
	request.Reply = func(response []byte, err error) { reply(response, err) }
	servicepb.ServeDevice.ServeInGoroutine(request, func(ctx context.Context, input *servicepb.DeviceRequest) (*korvelv1.Response, error) {
		var response *korvelv1.Response
		c := deviceCall{s, ctx, input.Caller, request.Deadline, isFromGateway(request)}
		err := c.verifyAdministrator(input)
		if err == nil {
			response, err = c.dispatchRequest(input.Request)
		}
		if refusal, isRefusal := errors.AsType[*korvelv1.Error](err); isRefusal {
			if isOpenToUnknownKeys(input.Request) { // A receipt has the shard's count of commands, which reveals an account's activity.
				reply = replyWithoutReceipt
			}
			return servicepb.NewErrorResponse(refusal), nil
		}
		if response.GetAccount() != nil || response.GetRevocation() != nil || response.GetUndo() != nil {
			response.HistoryReceipt = ledger.GetReceipt(s.replica)
		}
		return response, err
	})
}

func isOpenToUnknownKeys(request *korvelv1.Request) bool {
	return request.GetEnrol() != nil || request.GetRequestLink() != nil || request.GetGetLink() != nil
}

func (c deviceCall) dispatchRequest(request *korvelv1.Request) (*korvelv1.Response, error) {
	if err := account.CheckUser(c.caller.GetUser()); err != nil {
		return nil, err
	}
	switch body := request.GetBody().(type) {
	case *korvelv1.Request_Enrol:
		return c.enrolDevice(body.Enrol)
	case *korvelv1.Request_RequestLink:
		return c.requestLink(body.RequestLink)
	case *korvelv1.Request_PrepareLink:
		return c.prepareLink(body.PrepareLink)
	case *korvelv1.Request_GetLink:
		return c.getLink()
	case *korvelv1.Request_InnerCommit:
		return c.commitInner(body.InnerCommit)
	case *korvelv1.Request_InnerMessage:
		return c.appendInnerMessage(body.InnerMessage)
	case *korvelv1.Request_GetInnerGroup:
		return c.getInnerGroup()
	case *korvelv1.Request_AnnounceCatchUpKey:
		return c.announceCatchUpKey(body.AnnounceCatchUpKey)
	case *korvelv1.Request_GetMissedSecrets:
		return c.getMissedSecrets(body.GetMissedSecrets)
	case *korvelv1.Request_SyncAccount:
		return c.syncAccount(body.SyncAccount)
	case *korvelv1.Request_Revoke:
		return c.revokeDevice(body.Revoke)
	case *korvelv1.Request_ApproveRecovery:
		return c.approveRecovery(body.ApproveRecovery)
	case *korvelv1.Request_GetRevocation:
		return c.getRevocation(body.GetRevocation)
	case *korvelv1.Request_ListDevices:
		return c.listDevices()
	case *korvelv1.Request_ListSentMessages:
		return c.listSentMessages(body.ListSentMessages)
	case *korvelv1.Request_ListMembershipChanges:
		return c.listChanges(body.ListMembershipChanges)
	case *korvelv1.Request_UndoMembershipChanges:
		return c.undoChanges(body.UndoMembershipChanges, c.caller.Administrator == "")
	case *korvelv1.Request_GetReview:
		return c.getReview(body.GetReview)
	case *korvelv1.Request_DecideReview:
		return c.decideReview(body.DecideReview)
	case *korvelv1.Request_RequestErasure:
		return c.requestErasure(body.RequestErasure)
	case *korvelv1.Request_ReserveGenerations:
		return c.reserveGenerations(body.ReserveGenerations)
	case *korvelv1.Request_UploadKeyPackages:
		return c.uploadKeyPackages(body.UploadKeyPackages)
	case *korvelv1.Request_ClaimKeyPackage:
		return c.claimKeyPackage(body.ClaimKeyPackage)
	case *korvelv1.Request_CountKeyPackages:
		return c.countKeyPackages()
	}
	return nil, korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "request body %T is not an account request", request.GetBody())
}

func (c deviceCall) proposeAsCaller(command *accountpb.Command) (*account.Result, error) {
	command.Caller = c.caller
	if err := c.chargeDiskReserve(command); err != nil {
		return nil, err
	}
	return c.proposeCommand(c.ctx, command)
}

// readAuthorized runs a linearizable read if the caller may read the account.
func readAuthorized[T any](c deviceCall, read func(shard.Reader, *accountpb.Account) (T, error)) (T, error) {
	return readLinearizably(c.ctx, c.service, func(reader shard.Reader) (value T, err error) {
		state, err := account.AuthorizeCaller(reader, c.caller)
		if err != nil {
			return value, err
		}
		return read(reader, state)
	})
}

func (c deviceCall) syncAccount(cursors *korvelv1.SyncAccountRequest) (*korvelv1.Response, error) {
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return nil, err
	}
	// After a restart every device syncs, nearly all with nothing to read. They must not queue ahead of a theft's reporter.
	response, err := readThrough(c.replica.View, func(reader shard.Reader) (*korvelv1.Response, error) {
		state, err := account.AuthorizeCaller(reader, c.caller)
		if err != nil {
			return nil, err
		}
		head := account.BuildHead(state, c.readUnixMs())
		if cursors.GetAfterSequence() < head.HeadSequence || cursors.GetAfterMembershipVersion() < head.MembershipVersion {
			return nil, nil
		}
		return c.buildUpdateResponse(head, state), nil
	})
	if response != nil || err != nil {
		return response, err
	}
	return c.readUpdate(cursors)
}

// runInSlot runs task unless the request's deadline passes while it waits for one of slots.
func (c deviceCall) runInSlot(slots chan struct{}, task func() error) error {
	slots <- struct{}{}
	defer func() { <-slots }()
	if c.deadline.HasPassed() {
		return shard.ErrDeadlinePassed
	}
	return task()
}

func (c deviceCall) viewLargeRows(read func(shard.Reader) error) error {
	return c.runInSlot(c.readSlots, func() error { return c.replica.View(read) })
}

func (c deviceCall) readUpdate(cursors *korvelv1.SyncAccountRequest) (*korvelv1.Response, error) {
	return readThrough(c.viewLargeRows, func(reader shard.Reader) (*korvelv1.Response, error) {
		state, err := account.AuthorizeCaller(reader, c.caller)
		if err != nil {
			return nil, err
		}
		update := account.BuildUpdate(reader, c.caller.User, cursors, maxSyncBytes, c.readUnixMs())
		return c.buildUpdateResponse(update, state), nil
	})
}

func (s *service) buildUpdateResponse(update *korvelv1.AccountUpdate, state *accountpb.Account) *korvelv1.Response {
	return &korvelv1.Response{Body: &korvelv1.Response_Account{Account: update}}
}

func (c deviceCall) getLink() (*korvelv1.Response, error) {
	read := func(reader shard.Reader) (*korvelv1.GetLinkResponse, error) {
		link, err := account.GetLink(reader, c.caller)
		isUnknown := korvelv1.GetErrorCode(err) == korvelv1.Error_EXPIRED
		if isUnknown && account.IsRecoveryApproved(reader, c.caller, c.readUnixMs()) {
			return &korvelv1.GetLinkResponse{IsRecoveryApproved: true}, nil
		}
		return link, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, linkWaitTimeout)
	defer cancel()
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return nil, err
	}
	link, err := readThrough(c.viewLargeRows, read)
	for korvelv1.GetErrorCode(err) == korvelv1.Error_NOT_FOUND && shard.SleepContext(ctx, linkPollInterval) {
		link, err = readThrough(c.viewLargeRows, read)
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Link{Link: link}}, err
}

func (c deviceCall) getInnerGroup() (*korvelv1.Response, error) {
	return readAuthorized(c, func(reader shard.Reader, state *accountpb.Account) (*korvelv1.Response, error) {
		group, err := account.ExportInnerGroup(account.GetInnerGroup(reader, c.caller.User))
		if err != nil {
			return nil, err
		}
		group.HeadSequence = state.HeadSequence
		return &korvelv1.Response{Body: &korvelv1.Response_GroupInfo{GroupInfo: group}}, nil
	})
}

func (c deviceCall) getRevocation(request *korvelv1.GetRevocationRequest) (*korvelv1.Response, error) {
	listing := c.buildListing(c.caller.User)
	status, err := readAuthorized(c, func(reader shard.Reader, _ *accountpb.Account) (*korvelv1.RevocationStatus, error) {
		return account.GetRevocation(reader, c.caller.User, request, listing)
	})
	if err == nil && request.CountChanges {
		var counting sync.WaitGroup
		counting.Go(func() { status.MembershipChangeCount = c.countChanges(request.DeviceKey) })
		status.Review, err = c.readReviewForStatus(request.DeviceKey)
		counting.Wait()
	}
	return &korvelv1.Response{Body: &korvelv1.Response_Revocation{Revocation: status}}, err
}

func (c deviceCall) listDevices() (*korvelv1.Response, error) {
	return readAuthorized(c, func(reader shard.Reader, state *accountpb.Account) (*korvelv1.Response, error) {
		list := &korvelv1.ListDevicesResponse{
			Devices:         account.ListDevices(reader, c.caller.User),
			RevocationCount: state.RevocationCount, Deactivated: state.Deactivated, ApprovedKeys: state.ApprovedKeys,
		}
		return &korvelv1.Response{Body: &korvelv1.Response_Devices{Devices: list}}, nil
	})
}

func (c deviceCall) reserveGenerations(request *korvelv1.ReserveGenerationsRequest) (*korvelv1.Response, error) {
	if err := account.CheckReservation(request); err != nil {
		return nil, err
	}
	result, err := c.proposeAsCaller(&accountpb.Command{Body: &accountpb.Command_ReserveGenerations{ReserveGenerations: request}})
	if err != nil {
		return nil, err
	}
	return &korvelv1.Response{Body: &korvelv1.Response_GenerationRange{GenerationRange: result.Generations[0]}}, nil
}
