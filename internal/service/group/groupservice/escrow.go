package groupservice

import (
	"context"
	"sync"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// depositLeaseDuration is how long the other members wait for the one that is making a pending deposit.
	depositLeaseDuration = time.Second
	// pendingDepositTimeout is the age from which a returning user stops waiting for a pending deposit.
	pendingDepositTimeout = 15 * time.Second
)

type depositKey struct {
	id    group.ID
	epoch uint64
}

// depositLeases keeps the members of a large group from all making the same pending deposit.
type depositLeases struct {
	leases sync.Map // depositKey to *depositLease
}

type depositLease struct {
	released <-chan struct{}
	release  context.CancelFunc
}

// acquireOrWait returns true if the caller now holds the lease. Otherwise it returns when the lease has ended.
func (l *depositLeases) acquireOrWait(key depositKey) (isAcquired bool) {
	ctx, release := context.WithTimeout(context.Background(), depositLeaseDuration)
	held, isHeld := l.leases.LoadOrStore(key, &depositLease{ctx.Done(), release})
	if isHeld {
		release()
		<-held.(*depositLease).released
	} else {
		context.AfterFunc(ctx, func() { l.leases.Delete(key) })
	}
	return !isHeld
}

func (l *depositLeases) releaseLease(key depositKey) {
	if held, isHeld := l.leases.Load(key); isHeld {
		held.(*depositLease).release()
	}
}

// findRequiredRecipients spares the caller's next message the round trip for ESCROW_REQUIRED. Like that refusal, its
// result is confirmed by a read barrier. After an error it returns nil, and the message gets the refusal.
func (c *call) findRequiredRecipients(sender group.Depositor, canWrap bool) (recipients *korvelv1.EscrowRecipients) {
	var list *grouppb.PendingDeposit
	err := c.readSnapshot(func(view *group.View) error { list = view.FindRequiredDeposit(c.id, sender, canWrap); return nil })
	if err == nil && list != nil && c.replica.ReadBarrier(c.ctx) == nil {
		_ = c.runRead(func() error { recipients = group.BuildRecipients(list, c.recipients); return nil })
	}
	return recipients
}

// deferDeposit lets an epoch accept the messages of clients that cannot deposit.
func (c *messageCall) deferDeposit(pending *grouppb.PendingDeposit) error {
	pending.UnixMs = c.config.readUnixMs()
	body := &grouppb.Command_DeferDeposit{DeferDeposit: pending}
	_, err := c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: body})
	return err
}

// checkPendingDeposit returns ESCROW_REQUIRED if the caller should make the pending deposit of epoch.
func (c *call) checkPendingDeposit(epoch uint64) error {
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return err
	}
	var pending *grouppb.PendingDeposit
	readPending := func(view *group.View) error {
		pending = view.GetPendingDeposit(c.id, epoch)
		return c.checkDepositor(view, epoch)
	}
	err := c.readSnapshot(readPending)
	if err == nil && pending != nil && !c.depositLeases.acquireOrWait(depositKey{c.id, epoch}) {
		err = c.readSnapshot(readPending)
	}
	if err != nil || pending == nil {
		return err
	}
	return c.runRead(func() error { return group.NewEscrowRefusal(pending, c.recipients) })
}

// checkDepositor admits a user who was evicted after epoch, and so holds its keys.
func (c *call) checkDepositor(view *group.View, epoch uint64) error {
	if _, err := view.GetEntitledMember(c.id, c.caller.User); err != nil {
		return err
	}
	return view.CheckEpochAccess(c.id, c.caller.User, epoch)
}

func (c *call) depositEscrow(request *korvelv1.DepositEscrowRequest) error {
	if len(request.Attestation) > 0 {
		return c.storeAttestation(request)
	} else if len(request.MessageKeys) == 0 {
		return c.checkPendingDeposit(request.Epoch)
	}
	defer c.depositWaiters.wakeAll(c.id) // An outdated deposit also ends its message's wait.
	// A leader that is behind would take the request as outdated, and its sender would then delete the keys.
	if err := c.replica.ReadBarrier(c.ctx); err != nil {
		return err
	}
	body := &grouppb.Command_DepositEscrow{}
	err := c.readAsDepositor(request.Epoch, func(view *group.View) (err error) {
		body.DepositEscrow, err = group.BuildDeposit(view.ListEscrowUsers(c.id, request.Epoch), request)
		return err
	})
	if err != nil || body.DepositEscrow == nil {
		return err
	}
	body.DepositEscrow.Depositor = group.NewDepositor(c.caller.User, c.caller.DeviceKey).Encode()
	body.DepositEscrow.MayBeSealed = c.caller.ClientVersion >= korvelv1.ClientVersion4
	defer c.depositLeases.releaseLease(depositKey{c.id, request.Epoch})
	_, err = c.proposeWrite(&grouppb.Command{Body: body})
	return err
}

func (c *call) getEscrow(request *korvelv1.GetEscrowRequest) (response *korvelv1.GetEscrowResponse, err error) {
	err = c.runRead(func() error {
		return c.readSnapshot(func(view *group.View) (err error) {
			response, err = view.GetEscrow(c.id, c.caller.User, c.caller.DeviceKey, request)
			if korvelv1.GetErrorCode(err) != korvelv1.Error_NOT_FOUND {
				return err
			}
			pending := view.GetPendingDeposit(c.id, request.Epoch)
			if pending != nil && c.config.ReadTime().Sub(time.UnixMilli(pending.UnixMs)).Abs() < pendingDepositTimeout {
				return korvelv1.Errorf(korvelv1.Error_ESCROW_REQUIRED, "the deposit of epoch %d is pending", request.Epoch)
			}
			return err
		})
	})
	return response, err
}
