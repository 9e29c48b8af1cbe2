package deviceengine

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/escrow"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// depositRefusalTimeout bounds the time for which an exhausted quota delays the reading of a group.
const depositRefusalTimeout = 10 * time.Second

// errDepositPending asks for supplyPendingDeposit before the next record is applied.
var errDepositPending = errors.New("device: a deposit must precede the decryption of the record")

// submitDeposit lets the evicted users read the messages of epoch that the device has not decrypted (P7).
func (g *group) submitDeposit(ctx context.Context, epoch uint64, recipients *korvelv1.EscrowRecipients) error {
	var messageKeys []byte
	var isAdmitted []bool
	err := g.updateActive(func(t *transaction) (err error) {
		messageKeys, err = t.mls.ExportMessageKeys(epoch)
		if err == nil {
			isAdmitted, err = t.admitEvictedUsers(epoch, recipients.GetUsers())
		}
		return err
	})
	if err == nil {
		err = g.device.writer.Flush(ctx) // The event is durable before the keys leave.
	}
	if err != nil {
		return err
	}
	body := &korvelv1.Request_DepositEscrow{}
	err = g.device.config.Shared.limiter.run(ctx, func() (err error) {
		body.DepositEscrow, err = escrow.EncryptDepositForUsers(g.id[:], epoch, messageKeys, recipients, isAdmitted)
		return err
	})
	if err != nil {
		return err
	}
	g.device.config.Logger.Info("depositing message keys for evicted users", "group", g.id, "epoch", epoch)
	_, err = g.call(ctx, &korvelv1.Request{Body: body})
	return err
}

// supplyPendingDeposit makes the deposit that the sender of the next record could not make. That must
// precede the decryption, which deletes the message's key.
func (g *group) supplyPendingDeposit(ctx context.Context) error {
	records := g.getApplicableRecords()
	if len(records) == 0 || !g.isDepositPending(records[0]) {
		return nil
	}
	record := records[0]
	body := &korvelv1.Request_DepositEscrow{DepositEscrow: &korvelv1.DepositEscrowRequest{Epoch: record.Epoch}}
	callCtx, cancel := context.WithTimeout(ctx, depositRefusalTimeout)
	defer cancel()
	_, err := g.call(callCtx, &korvelv1.Request{Body: body})
	switch refusal, _ := errors.AsType[*korvelv1.Error](err); {
	case refusal.GetCode() == korvelv1.Error_ESCROW_REQUIRED:
		err = g.submitDeposit(ctx, record.Epoch, refusal.EscrowRecipients)
	case refusal.GetIsByteQuota():
		err = nil // The deposit is left to the other members.
	case err != nil && callCtx.Err() != nil:
		return context.Cause(ctx) // If that is nil, the caller repeats the call.
	}
	if err != nil && !isUnusable(err) && !isAnyError(err, errNotActive, mls.ErrWrongEpoch) {
		return err
	}
	g.lastDepositCheck.Store(&Position{Sequence: record.Sequence, Epoch: record.Epoch})
	return nil
}

func (g *group) isDepositPending(record *korvelv1.Record) bool {
	checked := g.lastDepositCheck.Load()
	return record.NeedsDeposit &&
		(checked == nil || checked.Epoch != record.Epoch || isLaterIncarnation(record.Sequence, checked.Sequence))
}
